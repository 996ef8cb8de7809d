#pragma once

#include <variant>

#include "base/config_file.h"
#include "gateway/gateway.h"
#include "ledger/etcd/etcd_options.h"

namespace stackbond {

struct TunPortConfig {
  std::string device;
};

struct GenevePortConfig {
  SocketAddress local_address;
  SocketAddress remote_address;
};

using CorePortConfig = std::variant<TunPortConfig, GenevePortConfig>;

struct GatewayConfig {
  GatewayOptions options;
  EtcdOptions ledger;
  std::filesystem::path group_key_path;
  CorePortConfig core_port;
};

// Throws ConfigError.
GatewayConfig read_gateway_config(const ConfigFile& file);

}  // namespace stackbond
