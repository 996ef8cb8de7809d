#include "lab/checker/excuses.h"

#include "lab/checker/shard_history.h"

namespace stackbond::lab {
namespace {

void append_intervals(std::span<const Interval> source, std::vector<Interval>& destination) {
  destination.insert(destination.end(), source.begin(), source.end());
}

// An impairment that ended earlier has cost the site nothing.
bool can_cause_stall(Interval impairment, Interval stall) { return impairment.end > stall.begin - max_flight_time; }

}  // namespace

std::vector<Interval> split_interval(Interval interval, std::vector<Interval> excuses) {
  std::ranges::sort(excuses, {}, &Interval::begin);
  std::vector<Interval> parts;
  for (const Interval& excuse : excuses) {
    if (!excuse.overlaps(interval)) continue;
    if (excuse.begin > interval.begin) parts.push_back({interval.begin, excuse.begin});
    interval.begin = excuse.end;
  }
  if (interval.begin < interval.end) parts.push_back(interval);
  return parts;
}

Interval find_longest_part(Interval interval, std::vector<Interval> excuses) {
  const std::vector<Interval> parts = split_interval(interval, std::move(excuses));
  return parts.empty() ? Interval{} : std::ranges::max(parts, {}, &Interval::get_length);
}

std::vector<Interval> find_channel_outages(size_t channel, Interval range, const DeploymentHistory& history,
                                           const CheckContext& context) {
  const Scenario& scenario = context.plan.scenario;
  std::vector<Interval> outages = select_intervals(history.outages, OutageKind::ingress);
  for (const auto& [fault_index, target] : context.plan.site_faults[context.site_index]) {
    const Fault& fault = scenario.faults[fault_index];
    const bool drops_everything = fault.kind == FaultKind::channel_stall || fault.kind == FaultKind::channel_blackhole;
    if (drops_everything && (target.channel_mask >> channel & 1) != 0) {
      outages.push_back(get_fault_interval(scenario, fault));
    }
  }
  const ChannelPlan& plan = context.get_site().channels.at(channel);
  const ChannelProfile& profile = scenario.profiles[plan.profile_index];
  if (const Duration period = profile.outage_period; period > 0s) {
    for (Duration start = plan.outage_phase + (range.begin / period - 2) * period; start < range.end; start += period) {
      outages.push_back({start, start + profile.outage_duration});
    }
  }
  return outages;
}

std::vector<Interval> find_site_outages(Interval range, const DeploymentHistory& history, const CheckContext& context) {
  // The complement of the times at which any channel works.
  std::vector<Interval> working_intervals;
  for (size_t channel = 0; channel < context.get_site().channels.size(); ++channel) {
    append_intervals(split_interval(range, find_channel_outages(channel, range, history, context)), working_intervals);
  }
  return split_interval(range, std::move(working_intervals));
}

void OwnerHistory::add_term(const TermStarted& event, Duration time) {
  EpochRecord& record = epochs_[event.term.epoch];
  record.owner = event.owner;
  record.first_term_time = std::min(record.first_term_time, time);
  term_times_.push_back(time);
}

void OwnerHistory::add_commit(const OwnerCommitted& event, Duration time) {
  EpochRecord& record = epochs_[event.epoch];
  if (event.owner != no_server) record.owner = event.owner;
  Duration& event_time = event.owner == no_server ? record.release_time : record.commit_time;
  event_time = std::min(event_time, time);
}

Duration OwnerHistory::find_next_term_time(Duration time) const {
  const auto position = std::ranges::upper_bound(term_times_, time);
  return position == term_times_.end() ? Duration::max() : *position;
}

Duration OwnerHistory::find_lasting_term_time(Duration time) const {
  do {
    time = find_next_term_time(time);
  } while (time != Duration::max() && find_next_term_time(time) - time < max_flight_time);
  return time;
}

Duration OwnerHistory::find_successor_term_time(EpochIterator epoch) const {
  Duration time = Duration::max();
  while (++epoch != epochs_.end()) time = std::min(time, epoch->second.first_term_time);
  return time;
}

bool OwnerHistory::may_lose_counts(ShardId shard, const DeploymentHistory& history) const {
  for (auto epoch = epochs_.begin(); has_lost_power() && epoch != epochs_.end(); ++epoch) {
    const Interval service{epoch->second.first_term_time, find_successor_term_time(epoch)};
    const Duration next_time =
        service.end == Duration::max() ? service.end : find_lasting_term_time(service.end - Duration(1));
    const auto precedes_report = [&](Duration time) { return time >= service.begin && time - usage_delay < next_time; };
    if (std::ranges::none_of(power_loss_times_, precedes_report)) continue;
    for (const Interval& crash : select_intervals(history.server_crashes, epoch->second.owner)) {
      std::vector<Interval> causes = find_holder_impairments(history, shard);
      // An earlier fault may have cut the owner off from the holder.
      std::ranges::copy_if(select_intervals(history.server_impairments, epoch->second.owner),
                           std::back_inserter(causes),
                           [&](const Interval& other) { return other.begin < crash.begin; });
      const auto is_cause = [&](const Interval& cause) {
        return cause.overlaps(service) && cause.overlaps({crash.begin - usage_delay, crash.end});
      };
      if (crash.end > service.begin && std::ranges::any_of(causes, is_cause)) return true;
      if (service.contains(crash.begin) && loses_uncopied_counts(history, shard, crash.begin)) return true;
    }
  }
  return false;
}

// Returns those of the epoch's owner, cut off where the next epoch is known to have begun.
std::vector<Interval> OwnerHistory::find_impairments(EpochIterator epoch, const DeploymentHistory& history) const {
  const EpochRecord& record = epoch->second;
  Interval tenure{record.commit_time, find_successor_term_time(epoch)};
  if (tenure.begin == Duration::max()) tenure.begin = record.first_term_time - max_flight_time;
  if (++epoch != epochs_.end()) tenure.end = std::min(tenure.end, epoch->second.commit_time);
  return intersect_intervals({&tenure, 1}, select_intervals(history.server_impairments, record.owner));
}

std::vector<Interval> OwnerHistory::find_ownerless_intervals(Interval stall, const DeploymentHistory& history) const {
  std::vector<Interval> intervals;
  for (const Duration time : session_end_times_) intervals.push_back({time, find_next_term_time(time)});
  for (auto epoch = epochs_.begin(); epoch != epochs_.end(); ++epoch) {
    Interval interval{epoch->second.release_time, find_successor_term_time(epoch)};
    for (const Interval& impairment : find_impairments(epoch, history)) {
      if (can_cause_stall(impairment, stall)) interval.begin = std::min(interval.begin, impairment.begin);
    }
    if (interval.begin < interval.end) intervals.push_back(interval);
  }
  return intervals;
}

// Returns the intervals in which no owner would have helped the site.
std::vector<Interval> OwnerHistory::find_path_outages(Interval stall, ShardId shard, const DeploymentHistory& history,
                                                      const CheckContext& context) const {
  std::vector<Interval> without_gateway;
  std::vector<Interval> impairments = find_holder_impairments(history, shard);
  append_intervals(find_holder_lease_losses(history, shard), impairments);
  for (const Interval& impairment : impairments) {
    if (can_cause_stall(impairment, stall))
      without_gateway.push_back({impairment.begin, find_next_term_time(impairment.end)});
  }
  std::vector<Interval> outages =
      intersect_intervals(without_gateway, select_intervals(history.outages, OutageKind::gateway));
  append_intervals(select_intervals(history.outages, OutageKind::path), outages);
  append_intervals(find_site_outages(stall, history, context), outages);
  return outages;
}

std::vector<Interval> OwnerHistory::find_unplaced_intervals(Interval stall, ShardId shard,
                                                            const DeploymentHistory& history,
                                                            const CheckContext& context) const {
  return intersect_intervals(split_interval(stall, find_path_outages(stall, shard, history, context)),
                             intersect_intervals(find_ownerless_intervals(stall, history),
                                                 select_intervals(history.outages, OutageKind::owner)));
}

std::vector<Interval> OwnerHistory::find_excuses(Interval stall, ShardId shard, const DeploymentHistory& history,
                                                 const CheckContext& context) const {
  std::vector<Interval> excuses = find_path_outages(stall, shard, history, context);
  append_intervals(find_unplaced_intervals(stall, shard, history, context), excuses);

  // The first fault of each next owner starts a new limit. The latest delivery was up to one interval before the stall.
  const Duration delivery_time = stall.begin - context.plan.scenario.traffic.interactive_interval;
  for (auto epoch = epochs_.begin(); epoch != epochs_.end(); ++epoch) {
    if (epoch->second.first_term_time < delivery_time) continue;
    Duration fault_time = Duration::max();
    for (const Interval& impairment : find_impairments(epoch, history)) {
      if (impairment.begin > stall.begin) fault_time = std::min(fault_time, impairment.begin);
    }
    excuses.push_back({fault_time, fault_time});
  }
  return excuses;
}

}  // namespace stackbond::lab
