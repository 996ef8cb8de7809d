#pragma once

// What gateway faults meant for the bundles of one shard. Without an observed record, a shard stays with the gateway of
// its identifier and has no standby.

#include <map>

#include "lab/checker/check_context.h"
#include "lab/checker/missing_packets.h"

namespace stackbond::lab {

// Returns the gateway to which the core sent the shard's packets at `time`.
GatewayId find_shard_holder(const DeploymentHistory& history, ShardId shard, Duration time);

// Returns the intervals in which the core sent the shard's packets to an impaired gateway.
std::vector<Interval> find_holder_impairments(const DeploymentHistory& history, ShardId shard);
// Returns those in which its holder was not impaired, but could have no lease.
std::vector<Interval> find_holder_lease_losses(const DeploymentHistory& history, ShardId shard);

// Returns whether its holder's process has ended before the counts of `time` had to be at another host.
bool loses_uncopied_counts(const DeploymentHistory& history, ShardId shard, Duration time);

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

// The downstream packets of one site that need not be counted. They ended with a gateway's process or before its
// interface, and either the shard's record lists an outage for that time, or a link failed too briefly for the probes.
class LossExcuses {
 public:
  // `uncounted_intervals` is the result of find_uncounted_intervals().
  LossExcuses(const DeploymentHistory& history, ShardId shard, std::span<const Interval> uncounted_intervals,
              const Scenario& scenario);

  [[nodiscard]] bool covers_packet(const MissingPacket& packet) const;
  // Returns whether one outage contains both ends of `interval`.
  [[nodiscard]] bool is_listed(Interval interval) const {
    return std::ranges::any_of(listed_outages_, [&](const Interval& outage) {
      return outage.contains(interval.begin) && outage.contains(interval.end);
    });
  }
  [[nodiscard]] bool has_server_fault(ServerId server, Interval interval) const {
    return std::ranges::any_of(server_impairments_, [&](const auto& entry) {
      return entry.first == server && entry.second.overlaps(interval);
    });
  }
  [[nodiscard]] std::span<const Interval> get_listed_outages() const { return listed_outages_; }
  // Returns the listed parts of `uncounted_intervals`.
  [[nodiscard]] std::span<const Interval> get_failover_intervals() const { return failover_intervals_; }

 private:
  struct GatewayIntervals {
    // When the core is assumed to have sent the shard's packets to the gateway.
    std::vector<Interval> routes;
    std::vector<Interval> crashes;
    std::vector<Interval> link_failures;
  };

  std::vector<std::pair<ServerId, Interval>> server_impairments_;
  std::vector<Interval> listed_outages_;
  std::vector<Interval> failover_intervals_;
  std::map<GatewayId, GatewayIntervals> gateways_;
};

}  // namespace stackbond::lab
