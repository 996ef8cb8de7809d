#pragma once

#include <span>

#include "ctl/provisioning.h"
#include "lab/deployment/deployment_options.h"

namespace stackbond::lab {

// Adds one pool for each gateway.
void add_lab_pools(LedgerClient& client, const DeploymentOptions& options);
// Adds the subscribers "site-0", "site-1", ... An empty ledger gives them the bundles 1, 2, ...
std::vector<Subscriber> add_lab_sites(LedgerClient& client, std::span<const Key> public_keys);

}  // namespace stackbond::lab
