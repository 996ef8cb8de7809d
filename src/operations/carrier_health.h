#pragma once

// The outages that many sites have in common.

#include "ledger/site_tallies.h"
#include "operations/report.h"

namespace stackbond::ctl {

// Returns an object for each sort of channel in the group, with "carrier", "kind", "interface", "sites" and "down".
Json describe_carriers(const SiteTallies& tallies);

// Returns an object for each sort of channel, or for the whole sites, that has failed at many sites of the group or of
// one region within two intervals, and is still down there. It has "subject", "carrier", "kind", "interface", "region",
// "since", "down" and "sites". The first three after "subject" are null for the whole sites.
Json list_common_outages(const SiteTallies& tallies);

inline bool is_outage_of_sites(const Json& outage) {
  return outage["carrier"].is_null() && outage["kind"].is_null() && outage["interface"].is_null();
}

// Both take an element of list_common_outages(). The first has no figure that changes while the outage lasts.
std::string format_outage_problem(const Json& outage);
std::string format_outage_summary(const Json& outage);

}  // namespace stackbond::ctl
