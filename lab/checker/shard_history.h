#pragma once

// What gateway faults meant for the bundles of one shard. Without an observed record, a shard stays with the gateway of
// its identifier and has no standby.

#include "lab/checker/check_context.h"

namespace stackbond::lab {

// Returns the gateway to which the core sent the shard's packets at `time`.
GatewayId find_shard_holder(const DeploymentHistory& history, ShardId shard, Duration time);

// Returns the intervals in which the core sent the shard's packets to an impaired gateway.
std::vector<Interval> find_holder_impairments(const DeploymentHistory& history, ShardId shard);

// Returns whether the shard's holder must answer a query at `time`: it has had no fault, and has reached the ledger,
// for long enough.
bool is_shard_readable(const DeploymentHistory& history, ShardId shard, Duration time);

// Returns the fault of the shard's holder if it is the only fault near `stall` and a standby is expected, or null.
const Fault* find_single_gateway_fault(const DeploymentHistory& history, ShardId shard, Interval stall,
                                       const Scenario& scenario);

// Returns the faults of the shard's holder during which no standby could replace it.
std::vector<Interval> find_shard_outages(const DeploymentHistory& history, ShardId shard);

// Returns the intervals in which a downstream packet may reach no counter: from the last state that outlived the end of
// a holder's process until its successor counted. `has_lost_power` applies to the site of `context`.
std::vector<Interval> find_uncounted_intervals(const DeploymentHistory& history, ShardId shard, bool has_lost_power,
                                               const CheckContext& context);

// Returns the intervals in which a packet need not be counted: those parts of `uncounted_intervals`, and of
// the core's routes to a dead host or link, for which the shard's record lists an outage.
std::vector<Interval> find_loss_excuses(const DeploymentHistory& history, ShardId shard,
                                        std::span<const Interval> uncounted_intervals, const Scenario& scenario);

}  // namespace stackbond::lab
