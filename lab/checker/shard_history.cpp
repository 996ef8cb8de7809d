#include "lab/checker/shard_history.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace stackbond::lab {
namespace {

// The documented ages of the counts that outlive a gateway: the owner's copy, those of the other hosts, and the
// ledger's.
constexpr Duration owner_copy_age = 100ms;
constexpr Duration replica_age = 600ms;
constexpr Duration checkpoint_age = 1200ms;
// From the core's route change until the new holder counts, and the restart of a gateway that has no successor.
constexpr Duration takeover_duration = 50ms;
constexpr Duration restart_duration = 1s;
// The core sends to a previous holder whose session has failed until BFD's timeout.
constexpr Duration route_change_duration = 200ms;
// A gateway has connected to the servers again this long after a fault.
constexpr Duration reconnection_duration = 1s;
// A longer pause of a holder is an outage.
constexpr Duration max_unlisted_pause = 450ms;
// A bundle may be without an owner for this long after another fault.
constexpr Duration recovery_duration = 3s;

struct Period {
  ShardObserved record;
  Interval interval;
};

// Returns each version of the shard's record, with the interval in which the core followed it.
std::vector<Period> list_periods(const DeploymentHistory& history, ShardId shard) {
  std::vector<Period> periods;
  for (const auto& [time, record] : history.shard_records) {
    if (record.shard != shard) continue;
    if (!periods.empty()) periods.back().interval.end = time;
    periods.push_back({record, {periods.empty() ? Duration::min() : time, Duration::max()}});
  }
  if (periods.empty())
    periods.push_back({{.shard = shard, .holder = static_cast<GatewayId>(shard)}, {Duration::min(), Duration::max()}});
  return periods;
}

// Returns the crashes of `gateway`, each with the preceding faults that kept it from reporting its counts, and a fault
// that kept its next process from starting.
std::vector<Interval> find_crash_intervals(const DeploymentHistory& history, GatewayId gateway) {
  std::vector<Interval> intervals = select_intervals(history.gateway_crashes, gateway);
  std::vector<Interval> impairments = select_intervals(history.gateway_impairments, gateway);
  std::ranges::sort(impairments, std::greater(), &Interval::end);
  for (Interval& crash : intervals) {
    for (const Interval& impairment : impairments) {
      if (impairment.end > crash.begin - reconnection_duration) crash.begin = std::min(crash.begin, impairment.begin);
    }
    const auto next =
        std::ranges::find_if(impairments, [&](const Interval& other) { return other.contains(crash.end); });
    if (next != impairments.end()) crash.end = next->end;
  }
  return intervals;
}

struct LinkFailure {
  Interval interval;
  Duration detection_time = min_link_detection_time;
};

// Returns the failures of the links from the core to `gateway`. Overlapping ones of one detection time are merged.
std::vector<LinkFailure> find_link_failures(const DeploymentHistory& history, GatewayId gateway,
                                            const Scenario& scenario) {
  std::vector<LinkFailure> failures;
  for (const auto& [time, event] : history.core_link_failures) {
    if (event.gateway == gateway) failures.push_back({{time, event.end}, event.detection_time});
  }
  for (const Fault& fault : scenario.faults) {
    const bool cuts_link =
        fault.is_gateway_fault() && fault.peers == PartitionPeers::core && fault.direction != FaultDirection::outbound;
    if ((cuts_link || fault.kind == FaultKind::gateway_route_loss) &&
        gateway == static_cast<GatewayId>(fault.gateway_index + 1)) {
      failures.push_back({get_fault_interval(scenario, fault)});
    }
  }
  std::ranges::sort(failures, {}, [](const LinkFailure& failure) {
    return std::pair(failure.detection_time, failure.interval.begin);
  });
  std::vector<LinkFailure> merged;
  for (const LinkFailure& failure : failures) {
    if (merged.empty() || merged.back().detection_time != failure.detection_time ||
        merged.back().interval.end < failure.interval.begin)
      merged.push_back(failure);
    merged.back().interval.end = std::max(merged.back().interval.end, failure.interval.end);
  }
  return merged;
}

Interval widen_interval(Interval interval, Duration margin) { return {interval.begin - margin, interval.end + margin}; }

// Returns the earliest start of a fault that overlaps `interval`, of `gateway` or of any gateway.
std::optional<Duration> find_fault_start(const DeploymentHistory& history, std::optional<GatewayId> gateway,
                                         Interval interval) {
  std::optional<Duration> start;
  for (const auto& [faulted_gateway, fault] : history.gateway_faults) {
    if (faulted_gateway != gateway.value_or(faulted_gateway) || !fault.overlaps(interval)) continue;
    start = std::min(start.value_or(fault.begin), fault.begin);
  }
  return start;
}

// Returns whether something but the fault at `fault_start` may have cost the bundle its owner's copy in `interval`.
bool has_other_fault(const DeploymentHistory& history, Duration fault_start, Interval interval,
                     const Scenario& scenario) {
  const auto overlaps = [&](const Interval& other) { return other.overlaps(interval); };
  return std::ranges::any_of(select_intervals(history.server_impairments), overlaps) ||
         std::ranges::any_of(history.route_delays, overlaps) ||
         std::ranges::any_of(
             history.gateway_faults,
             [&](const auto& fault) { return fault.second.begin != fault_start && overlaps(fault.second); }) ||
         std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
           return !fault.is_gateway_fault() && overlaps(get_fault_interval(scenario, fault));
         });
}

std::vector<Interval> list_outages(const DeploymentHistory& history, ShardId shard) {
  std::vector<Interval> outages = select_intervals(history.listed_outages, shard);
  for (const auto& [open_shard, start] : history.open_outages) {
    if (open_shard == shard) outages.push_back({start, Duration::max() - history.time_tolerance});
  }
  for (Interval& outage : outages) outage = widen_interval(outage, history.time_tolerance);
  return outages;
}

// A paused gateway sends no probe, so it cannot tell whether its link worked. It adds such a pause to `unobserved_ms`.
std::vector<Interval> list_reported_pauses(const DeploymentHistory& history, ShardId shard, GatewayId gateway) {
  const std::vector<Period> periods = list_periods(history, shard);
  std::vector<Interval> pauses;
  for (const Interval& pause : select_intervals(history.gateway_pauses, gateway)) {
    const auto period =
        std::ranges::find_if(periods, [&](const Period& other) { return pause.begin < other.interval.end; });
    const auto added_ms = static_cast<int64_t>(periods.back().record.unobserved_ms - period->record.unobserved_ms);
    if (period->record.holder == gateway && pause.get_length() <= max_unlisted_pause &&
        added_ms * 1ms + history.time_tolerance >= pause.get_length()) {
      pauses.push_back(widen_interval(pause, min_link_detection_time));
    }
  }
  return pauses;
}

bool has_gateway_restart(const Scenario& scenario) {
  return std::ranges::any_of(scenario.faults, [](const Fault& fault) {
    return fault.kind == FaultKind::rolling_restart && fault.restarts_gateways;
  });
}

// While most servers fail, they lose their copies, and no checkpoint is written.
Interval extend_over_outages(Interval interval, const DeploymentHistory& history) {
  std::vector<Interval> outages = select_intervals(history.outages);
  std::ranges::sort(outages, std::greater(), &Interval::end);
  for (const Interval& outage : outages) {
    if (outage.overlaps(interval)) interval.begin = std::min(interval.begin, outage.begin - checkpoint_age);
  }
  return interval;
}

// Returns the parts of `intervals` in which their gateway held the shard.
std::vector<Interval> select_holder_intervals(const std::vector<std::pair<GatewayId, Interval>>& intervals,
                                              const DeploymentHistory& history, ShardId shard) {
  // The shard is unknown if faults left the ledger unreadable.
  if (shard == ShardId{}) return select_intervals(intervals);
  std::vector<Interval> parts;
  for (const Period& period : list_periods(history, shard)) {
    for (const Interval& interval : select_intervals(intervals, period.record.holder)) {
      if (interval.overlaps(period.interval)) parts.push_back(interval.intersect(period.interval));
    }
  }
  return parts;
}

// Returns whether `fault` has ended the process of `gateway`, or its tenure of the shard.
bool ends_tenure(const DeploymentHistory& history, ShardId shard, GatewayId gateway, Interval fault) {
  const std::vector<Period> periods = list_periods(history, shard);
  const auto is_end = [&](const Period& period, const Period& next) {
    return period.record.holder == gateway && period.record.tenure != next.record.tenure &&
           Interval{fault.begin, fault.end + takeover_duration}.contains(period.interval.end);
  };
  return std::ranges::count(select_intervals(history.gateway_crashes, gateway), fault.begin, &Interval::begin) > 0 ||
         std::ranges::adjacent_find(periods, is_end) != periods.end();
}

ShardObserved find_shard_record(const DeploymentHistory& history, ShardId shard, Duration time) {
  const std::vector<Period> periods = list_periods(history, shard);
  return std::ranges::find_if(periods, [&](const Period& period) { return time < period.interval.end; })->record;
}

}  // namespace

GatewayId find_shard_holder(const DeploymentHistory& history, ShardId shard, Duration time) {
  return find_shard_record(history, shard, time).holder;
}

std::vector<Interval> find_holder_impairments(const DeploymentHistory& history, ShardId shard) {
  return select_holder_intervals(history.gateway_impairments, history, shard);
}

std::vector<Interval> find_holder_lease_losses(const DeploymentHistory& history, ShardId shard) {
  return select_holder_intervals(history.gateway_lease_losses, history, shard);
}

bool loses_uncopied_counts(const DeploymentHistory& history, ShardId shard, Duration time) {
  return std::ranges::any_of(select_holder_intervals(history.gateway_crashes, history, shard),
                             [&](const Interval& crash) {
                               return Interval{time, time + replica_age}.contains(crash.begin);
                             });
}

bool is_shard_readable(const DeploymentHistory& history, ShardId shard, Duration time) {
  const Interval recent{time - recovery_duration, Duration::max()};
  const auto is_recent = [&](const Interval& outage) { return outage.overlaps(recent); };
  return shard != ShardId{} && !find_fault_start(history, find_shard_holder(history, shard, time), recent) &&
         std::ranges::none_of(select_intervals(history.outages, OutageKind::gateway), is_recent);
}

const Fault* find_single_gateway_fault(const DeploymentHistory& history, ShardId shard, Interval stall,
                                       const Scenario& scenario) {
  const Interval window{stall.begin - recovery_duration, stall.end};
  const auto is_near = [&](const Interval& interval) { return interval.overlaps(window); };
  const auto is_cause = [&](const Fault& fault) {
    if (!fault.is_gateway_fault() || !is_near(get_fault_interval(scenario, fault))) return false;
    const ShardObserved record = find_shard_record(history, shard, fault.start);
    const bool is_standby_expected = scenario.servers.gateway_count > 1 && fault.start > recovery_duration;
    return record.holder == static_cast<GatewayId>(fault.gateway_index + 1) &&
           (record.standby != GatewayId{} || is_standby_expected) &&
           !has_other_fault(history, fault.start, window, scenario);
  };
  const auto fault = std::ranges::find_if(scenario.faults, is_cause);
  if (fault == scenario.faults.end() || std::ranges::any_of(select_intervals(history.outages), is_near)) return nullptr;
  return &*fault;
}

LossExcuses::LossExcuses(const DeploymentHistory& history, ShardId shard, std::span<const Interval> uncounted_intervals,
                         const Scenario& scenario)
    : server_impairments_(history.server_impairments),
      listed_outages_(list_outages(history, shard)),
      failover_intervals_(intersect_intervals(uncounted_intervals, listed_outages_)) {
  for (const auto& [gateway, fault] : history.gateway_faults) gateways_.try_emplace(gateway);
  for (const auto& [time, failure] : history.core_link_failures) gateways_.try_emplace(failure.gateway);
  const std::vector<Interval> service_outages = select_intervals(history.outages);
  for (const auto& [record, interval] : list_periods(history, shard)) {
    const Duration end = std::min(interval.end, get_run_end(scenario)) + route_change_duration;
    gateways_[record.holder].routes.push_back(
        widen_interval({std::max<Duration>(interval.begin, {}), end}, takeover_duration));
  }
  for (auto& [gateway, intervals] : gateways_) {
    for (const Interval& crash : find_crash_intervals(history, gateway)) {
      Interval interval = widen_interval(crash, takeover_duration);
      // The servers that had the counts of its queued packets have failed too.
      if (contains_time(service_outages, crash.begin)) interval.begin = crash.begin - replica_age;
      std::ranges::copy(intersect_intervals({&interval, 1}, listed_outages_), std::back_inserter(intervals.crashes));
    }
    std::vector<Interval> reported = list_reported_pauses(history, shard, gateway);
    reported.insert(reported.end(), listed_outages_.begin(), listed_outages_.end());
    for (const auto& [failure, detection_time] : find_link_failures(history, gateway, scenario)) {
      const Interval interval = widen_interval(failure, history.time_tolerance);
      const bool is_detected = failure.get_length() >= detection_time;
      std::ranges::copy(is_detected ? intersect_intervals({&interval, 1}, reported) : std::vector{interval},
                        std::back_inserter(intervals.link_failures));
      // Another fault can stop the probes before they have found a dead hash bucket.
      const Duration detection_end = std::min(failure.end, failure.begin + detection_time);
      for (const Interval& fault : select_intervals(history.gateway_faults, gateway)) {
        if (detection_time > min_link_detection_time && fault.begin > failure.begin && fault.begin < detection_end &&
            (fault.end >= detection_end || ends_tenure(history, shard, gateway, fault))) {
          intervals.link_failures.push_back({interval.begin, fault.begin});
        }
      }
    }
  }
}

bool LossExcuses::covers_packet(const MissingPacket& packet) const {
  const Duration time = packet.offer_time;
  if (contains_time(packet.gateway == GatewayId{} ? listed_outages_ : failover_intervals_, time)) return true;
  return std::ranges::any_of(gateways_, [&](const auto& entry) {
    const auto& [gateway, intervals] = entry;
    const bool is_routed = packet.gateway == MissingPacket::unknown_gateway ? contains_time(intervals.routes, time)
                                                                            : packet.gateway == gateway;
    return is_routed && (contains_time(intervals.crashes, time) ||
                         (!packet.has_arrived && contains_time(intervals.link_failures, time)));
  });
}

std::vector<Interval> find_shard_outages(const DeploymentHistory& history, ShardId shard) {
  const std::vector<Period> periods = list_periods(history, shard);
  std::vector<Interval> outages;
  for (const auto& [gateway, fault] : history.gateway_faults) {
    const auto is_unprotected = [&, faulted_gateway = gateway, interval = fault](const Period& period) {
      const ShardObserved& record = period.record;
      return record.holder == faulted_gateway && period.interval.overlaps(interval) &&
             (record.standby == GatewayId{} || find_fault_start(history, record.standby, interval));
    };
    // The shard is unknown if faults left the ledger unreadable.
    if (shard == ShardId{} || std::ranges::any_of(periods, is_unprotected)) outages.push_back(fault);
  }
  return outages;
}

std::vector<Interval> find_uncounted_intervals(const DeploymentHistory& history, ShardId shard, bool has_lost_power,
                                               const CheckContext& context) {
  const std::vector<Period> periods = list_periods(history, shard);
  std::vector<Interval> intervals;
  const Scenario& scenario = context.plan.scenario;
  for (size_t index = 0; index < periods.size(); ++index) {
    const auto& [record, period] = periods[index];
    for (const Interval& crash : find_crash_intervals(history, record.holder)) {
      if (!crash.overlaps(period)) continue;
      const Interval near = widen_interval({crash.begin, crash.begin}, recovery_duration + replica_age);
      const bool has_owner_copy = !has_lost_power && !has_other_fault(history, crash.begin, near, scenario);
      const Interval interval{crash.begin - (has_owner_copy ? owner_copy_age : replica_age),
                              std::min(crash.end, period.end) + takeover_duration};
      intervals.push_back(has_owner_copy ? interval : extend_over_outages(interval, history));
    }
    // A restart of the only gateway is no fault.
    if (index > 0 && record.tenure != periods[index - 1].record.tenure && record.source == StateSource::ledger &&
        has_gateway_restart(scenario)) {
      intervals.push_back(widen_interval({period.begin - restart_duration, period.begin}, restart_duration));
    }
  }
  return intervals;
}

}  // namespace stackbond::lab
