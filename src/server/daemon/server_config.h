#pragma once

#include "base/config_file.h"
#include "ledger/etcd/etcd_options.h"
#include "monitoring/bird_monitor.h"
#include "monitoring/monitoring_service.h"
#include "server/server_options.h"

namespace stackbond {

struct ServerConfig {
  ServerOptions options;
  EtcdOptions ledger;
  std::filesystem::path group_key_path;
  // The device of the RouteAnnouncer. Empty: announce nothing.
  std::string announce_device;
  BirdOptions bird;
  MonitoringConfig monitoring;
  // What a reload is compared with.
  std::optional<ConfigFile> file;
};

// Throws ConfigError.
ServerConfig read_server_config(const ConfigFile& file);

}  // namespace stackbond
