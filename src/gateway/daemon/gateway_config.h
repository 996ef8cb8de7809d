#pragma once

#include <variant>

#include "base/config_file.h"
#include "gateway/gateway.h"
#include "ledger/etcd/etcd_options.h"
#include "monitoring/monitoring_service.h"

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
  MonitoringConfig monitoring;
  // What a reload is compared with.
  std::optional<ConfigFile> file;
};

// Throws ConfigError.
GatewayConfig read_gateway_config(const ConfigFile& file);

}  // namespace stackbond
