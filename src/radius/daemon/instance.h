#pragma once

#include "base/host_prefix.h"
#include "ledger/etcd/etcd_store.h"
#include "provisioning/group_prefixes.h"
#include "provisioning/process_query.h"
#include "provisioning/radius_config.h"
#include "radius/daemon/corrected_clock.h"
#include "radius/leader_lease.h"
#include "radius/status.h"

namespace stackbond::radius {

// What the threads of the process share.
struct Instance {
  const Config& config;
  QueryOptions query_options{config.group_key, 1s};
  Status status;
  CorrectedClock clock;
};

// One thread's connection to the ledger.
struct Connection {
  explicit Connection(const Config& config) : store(config.ledger), ledger(store, LeaderLease::lease_time) {
    ledger.create_stamp = [actor = "RADIUS via " + config.name] { return ChangeStamp{read_wall_clock(), actor}; };
    ledger.subscriber_prefixes = config.subscriber_prefixes;
    for (const std::string& endpoint : config.ledger.endpoints) add_endpoint_prefix(endpoint, ledger.group_prefixes);
    std::ranges::transform(list_peer_addresses(config.options), std::back_inserter(ledger.group_prefixes),
                           make_host_prefix);
    if (config.coa_address) ledger.group_prefixes.push_back(make_host_prefix(config.coa_address->address));
  }

  EtcdStore store;
  LedgerClient ledger;
};

}  // namespace stackbond::radius
