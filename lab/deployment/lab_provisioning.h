#pragma once

#include <span>

#include "lab/deployment/deployment_options.h"
#include "provisioning/provisioning.h"

namespace stackbond::lab {

// Returns one pool that is divided among the shards of `settings`, or else one pool for each gateway.
std::vector<Pool> list_lab_pools(const ServerSettings& settings, size_t gateway_count);
// More than two gateway threads get the default division of `pool add`.
void add_lab_pools(LedgerClient& client, const DeploymentOptions& options);
// Adds the subscribers "site-0", "site-1", ... An empty ledger gives them the bundles 1, 2, ...
std::vector<Subscriber> add_lab_sites(LedgerClient& client, std::span<const Key> public_keys);

}  // namespace stackbond::lab
