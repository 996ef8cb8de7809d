#pragma once

#include "ctl/cli/report.h"
#include "ledger/radius.pb.h"
#include "provisioning/group_clock.h"
#include "provisioning/ledger_client.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace stackbond::ctl {

struct CommandHost;

// By name.
using RadiusInstances = std::map<std::string, radius::InstanceStatus>;

RadiusInstances read_radius_instances(LedgerClient& client);
// Returns objects with "name", "state", "problems" and the counters. The state is "leader", "standby" or "down".
Json describe_radius_instances(const RadiusInstances& instances, WallTime now, const GroupClock& clock);

void add_radius_commands(CLI::App& group, const CommandHost& host);

}  // namespace stackbond::ctl
