#pragma once

#include <filesystem>
#include <string>

#include "base/config_file.h"
#include "ledger/etcd/etcd_options.h"

namespace stackbond::supervisor {

struct SupervisorConfig {
  // This member's element of `ledger.endpoints`.
  std::string endpoint;
  std::string zone;
  std::filesystem::path data_directory = "/var/lib/stackbond-ledger";
  // A path, or a name to find in PATH.
  std::string etcd_program = "etcd";
  EtcdOptions ledger;
};

// Throws ConfigError.
SupervisorConfig read_supervisor_config(const ConfigFile& file);

}  // namespace stackbond::supervisor
