#pragma once

// The lists of all sites and channels, and one site's outages. They come from the ledger, so they include the sites
// that are offline. Bad input throws std::invalid_argument.

#include "operations/group_view.h"
#include "provisioning/usage_query.h"

namespace stackbond::ctl {

// An empty text matches everything. Case is ignored.
struct SiteFilter {
  // Of a site: "online", "offline", "new", "suspended", "restricted" or "unknown". Of a channel: "up", "down", "off" or
  // "unknown".
  std::string state;
  // A site matches if one of its channels does.
  std::string kind;
  std::string carrier;
  Labels labels;
  size_t offset = 0;
  size_t max_count = SIZE_MAX;
};

// Both return "match_count", and the rows in "sites" or "channels": first those with an outage, the latest first, and
// then the others by identifier. `group` has had apply_server_responses().
Json list_sites(const GroupView& group, const BundleRecords& records, const SiteFilter& filter);
Json list_channels(const GroupView& group, const BundleRecords& records, const SiteFilter& filter);

// Returns "events": objects with "interface", "start", "end", "down_s", "count", "cause" and "message", latest first.
Json list_site_events(LedgerClient& client, BundleId id);

}  // namespace stackbond::ctl
