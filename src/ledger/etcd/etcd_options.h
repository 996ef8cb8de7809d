#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace stackbond {

class ConfigValue;

struct EtcdOptions {
  // The client address of each member, as "HOST:PORT".
  std::vector<std::string> endpoints;
  // PEM files. `ca_file` turns TLS on; the other two add a client certificate.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  // An idle client notices a silent member after this time and 140 ms more. The default suits an eviction.
  Duration probe_interval = 150ms;
  // A busy client gathers its transactions for some milliseconds. That only delays one that waits for each result.
  bool gathers_transactions = true;
};

// Reads the [ledger] table of a configuration file: read_etcd_options(root.get("ledger")). Throws ConfigError.
EtcdOptions read_etcd_options(const ConfigValue& table);

// Returns a warning for the operator if the ledger is reached over a network without a client certificate. Whoever
// reaches such a ledger can read and change it.
std::optional<std::string> find_ledger_security_warning(const EtcdOptions& options);

}  // namespace stackbond
