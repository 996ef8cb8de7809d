#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/address.h"
#include "crypto/group_keyring.h"
#include "crypto/keys.h"
#include "ledger/etcd/etcd_store.h"
#include "monitoring/prometheus_client.h"
#include "provisioning/ledger_client.h"
#include "provisioning/process_query.h"

namespace stackbond::ctl {

struct Config {
  GroupKeyring group_key;
  std::filesystem::path group_key_path;
  // Empty: stay in the current one.
  std::string network_namespace;
  EtcdOptions ledger;
  // The defaults of `subscriber config`, from the table [agent].
  std::optional<HostAndPort> agent_server;
  std::optional<Key> group_public_key;
  // No subscriber may get these, nor the addresses above.
  std::vector<IpPrefix> group_prefixes;
  std::vector<IpPrefix> subscriber_prefixes;
  DefaultRates default_rates;
  // Has the history of the channels.
  PrometheusClient prometheus{"http://127.0.0.1:9090"};
};

// Throws ConfigError.
Config read_config(const std::filesystem::path& path);

// What a command needs to reach the group.
struct Context : QueryOptions {
  Context(const Config& config, Duration ledger_timeout, Duration process_timeout);

  // Returns another connection to the same group. A context serves one thread at a time.
  std::function<std::unique_ptr<Context>()> create_copy;
  // A command that runs until it is stopped must follow this file with a GroupKeyWatcher.
  std::filesystem::path group_key_path;
  std::optional<HostAndPort> agent_server;
  std::optional<Key> group_public_key;
  PrometheusClient prometheus;
  EtcdOptions ledger_options;
  EtcdStore store;
  LedgerClient ledger;
};

}  // namespace stackbond::ctl
