#pragma once

#include "ledger/radius.pb.h"
#include "operations/report.h"
#include "provisioning/group_clock.h"
#include "provisioning/ledger_client.h"

namespace stackbond::ctl {

// By name.
using RadiusInstances = std::map<std::string, radius::InstanceStatus>;

RadiusInstances read_radius_instances(LedgerClient& client);
// Returns objects with "name", "state", "problems" and the counters. The state is "leader", "standby" or "down".
Json describe_radius_instances(const RadiusInstances& instances, WallTime now, const GroupClock& clock);

}  // namespace stackbond::ctl
