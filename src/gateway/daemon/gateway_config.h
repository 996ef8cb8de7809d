#pragma once

#include "base/config_file.h"
#include "gateway/daemon/core_port_config.h"
#include "gateway/gateway.h"
#include "ledger/etcd/etcd_options.h"
#include "monitoring/bird_monitor.h"
#include "monitoring/monitoring_service.h"

namespace stackbond {

struct GatewayConfig {
  GatewayOptions options;
  EtcdOptions ledger;
  std::filesystem::path group_key_path;
  CorePortConfig core_port;
  // Empty: the gateway announces no route.
  std::string announce_device;
  BirdOptions bird;
  MonitoringConfig monitoring;
  // What a reload is compared with.
  std::optional<ConfigFile> file;
};

// Throws ConfigError.
GatewayConfig read_gateway_config(const ConfigFile& file);

}  // namespace stackbond
