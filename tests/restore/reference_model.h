#pragma once

// What a restore must return, in terms of the true order of all changes. It reads no stamp, epoch or revision.

#include <map>
#include <string>

#include "base/ids.h"
#include "ledger/stamp.h"

namespace stackbond::model {

// The number of a command, and of a site's or a restore's completion of it. Both count over the whole run.
using Time = std::pair<int, int>;

struct Version {
  std::string value;
  Time time;
};

using SubscriberState = std::map<Setting, Version>;

// What the ledger or one copy of it knows.
struct State {
  std::map<BundleId, SubscriberState> subscribers;
  // Servers, gateways, drains, profiles, API tokens and the outage policy by key. A deleted one's value is empty.
  std::map<std::string, Version> group;
  // The settings by IPv4 prefix, or an empty value after the pool's removal.
  std::map<std::string, Version> pools;
  // No identifier up to this one may be given out.
  uint32_t last_id = 0;
};

// Returns the lasting value of `setting` as text, which is empty by default.
std::string describe_setting(const ledger::BundleRecord& record, Setting setting);

// Dates a change of `setting` that follows from the command that has set `cause`.
void complete_setting(SubscriberState& subscriber, Setting setting, Setting cause, std::string value, int completion);

// Returns the latest version of each value in `copies`, without the contradictions between subscribers or pools.
State restore_state(const std::vector<State>& copies, int completion);

}  // namespace stackbond::model
