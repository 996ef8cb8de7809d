#pragma once

#include <stop_token>

#include "radius/daemon/instance.h"

namespace stackbond::radius {

// Runs a Leader on an event loop until a stop is requested. It sends only while `lease` is valid. Throws what the
// Leader and its tasks throw.
void run_leader(Instance& instance, const LeaderLease& lease, Connection& connection,
                const std::stop_token& stop_token);

}  // namespace stackbond::radius
