#pragma once

#include "ledger/site_log.h"
#include "provisioning/provisioning.h"

namespace stackbond {

struct ListedOutage {
  // An open one lasts until the time of the list.
  ledger::SiteOutage outage;
  bool is_open = false;
};

// Returns the outages of the site and of its channels that end within outage_retention before `now`, latest first.
std::vector<ListedOutage> read_site_outages(LedgerClient& client, BundleId id, WallTime now);

}  // namespace stackbond
