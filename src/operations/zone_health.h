#pragma once

#include "operations/group_observation.h"

namespace stackbond::ctl {

// Returns whether any server or gateway declares a zone.
bool has_zones(const GroupRecords& group);
// Returns the zone of each ledger member that `stackbond-ledger` runs, or that shares its address with a server.
std::map<std::string, std::string> query_ledger_zones(const Context& context, const GroupRecords& group);
// Returns the result of list_zone_risks() for the processes that are ready.
std::vector<std::string> list_present_zone_risks(const GroupObservation& observation, uint64_t bundle_count);

}  // namespace stackbond::ctl
