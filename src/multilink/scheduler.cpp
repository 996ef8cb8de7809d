#include "multilink/scheduler.h"

#include <algorithm>
#include <utility>

#include "multilink/delay_estimator.h"
#include "multilink/sent_log.h"

namespace stackbond {
namespace {

// A channel becomes slow when its delay exceeds the fastest one's by the first value, until it is below the second.
constexpr Duration slow_entry_skew = 70ms;
constexpr Duration slow_exit_skew = 55ms;
// The backlog, at the rate of the other channels, that counts as saturation for a metered channel.
constexpr Duration metered_backlog_time = 100ms;
// A packet on a slower channel delays every later packet. That channel therefore starts only at most of the backlog
// for equal arrival times. While it is in use, that delay is there already, and a backlog would only add to it.
constexpr double start_skew_fraction = 0.75;
constexpr double stop_skew_fraction = 0.1;
constexpr double min_head_share = 0.015;
// Steady channels replace variable ones if they have this share of the capacity and this much more delay at most.
constexpr double min_steady_share = 0.05;
constexpr Duration max_steady_skew = 30ms;
// A backlog covers a channel from the first multiple of its lead time on, until it is below the second.
constexpr double cover_entry_share = 2;
constexpr double cover_exit_share = 1;
// The channels that carry the head of the queue in its place have this share of the capacity, and this much less delay.
constexpr double min_covering_share = 0.2;
constexpr Duration min_covered_skew = 8ms;
// A channel is replaceable if the others have this many times its capacity.
constexpr double replacement_ratio = 4;
// A channel becomes dominant with the first multiple of the faster ones' capacity, until it has less than the second.
constexpr double dominance_entry_ratio = 2;
constexpr double dominance_exit_ratio = 1.5;
// A channel that has never been full counts with at least this many bytes per second.
constexpr double presumed_capacity = 2.5e6;
// Within this skew it is also presumed to be dominant, unless the faster ones have carried `presumed_capacity` times
// dominance_entry_ratio. A wrong presumption costs one flow this delay, and a missing one most of its throughput.
constexpr Duration max_presumed_skew = 28ms;
constexpr Duration lead_margin = 15ms;
// Added to the queue target while a channel's rate is still rising fast.
constexpr Duration ramp_allowance = 250ms;
// A load above this share of the fastest channel's capacity will soon need a second channel.
constexpr double heavy_load_share = 0.7;
// Channels with less than this share of the faster ones' capacity do not repay a longer round trip.
constexpr double min_step_gain = 0.15;
// The capacity that a channel counts with until it has been full, in bytes per second.
constexpr double unknown_capacity = 1e9;

bool contains_channel(ChannelMask mask, const ChannelSnapshot& channel) {
  return (mask & get_channel_bit(channel.index)) != 0;
}

void set_membership(ChannelMask& mask, const ChannelSnapshot& channel, bool is_member) {
  mask = is_member ? mask | get_channel_bit(channel.index) : mask & ~get_channel_bit(channel.index);
}

// Returns the time from sending a payload on `channel` to its receipt.
Duration get_lead_time(const ChannelSnapshot& channel) {
  return channel.feedback_delay + get_receipt_delay(ReceiptMode::normal) + lead_margin;
}

// Returns how long `faster` should need for its share of the backlog before `assignment` is used. No
// packet is delivered sooner than those on the `first` channel.
Duration get_threshold_time(const Assignment& assignment, const ChannelSnapshot& faster, const ChannelSnapshot& first,
                            Scheduling scheduling) {
  const ChannelSnapshot& channel = assignment.channel;
  const Duration skew = std::max(channel.delay - std::max(faster.delay, first.delay), Duration::zero());
  const Duration policy_time = channel.policy > faster.policy ? metered_backlog_time : 0ms;
  if (!assignment.is_slow)
    return scale_duration(skew, channel.is_in_use ? stop_skew_fraction : start_skew_fraction) + policy_time;
  return (scheduling == Scheduling::late_binding ? get_lead_time(channel) : skew) + policy_time;
}

double get_total_capacity(const Schedule& schedule) {
  double capacity = 0;
  for (const Assignment& assignment : schedule.assignments) capacity += assignment.channel.capacity;
  return capacity;
}

double get_presumed_capacity(const ChannelSnapshot& channel) {
  return channel.is_starting ? std::max(channel.capacity, presumed_capacity) : channel.capacity;
}

// Late binding sends every lost or late payload on the channels that are not slow, and a bulk flow waits for those. If
// they have only a tiny share of the capacity, the next fastest channel therefore joins them.
void mark_slow_channels(Schedule& schedule, Duration fastest_delay) {
  std::ranges::sort(schedule.assignments, {}, [](const Assignment& assignment) { return assignment.channel.delay; });
  const double total_capacity = get_total_capacity(schedule);
  double head_capacity = 0;
  for (auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    const bool is_needed =
        head_capacity > 0 && head_capacity < total_capacity * (is_slow ? min_head_share : 2 * min_head_share);
    is_slow = !is_needed && channel.delay - fastest_delay > (is_slow ? slow_exit_skew : slow_entry_skew);
    if (!is_slow) head_capacity += channel.capacity;
  }
}

// Every drop in the rate of a channel that carries the head of the queue delays all flows. Variable channels therefore
// count as slow if steady ones of similar delay can take their place. The assignments are in order of delay.
void mark_variable_channels(Schedule& schedule, ChannelPolicy primary_policy) {
  const Duration max_delay = schedule.assignments.front().channel.delay + max_steady_skew;
  double steady_capacity = 0;
  for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    if (is_slow || channel.policy != primary_policy) continue;
    if (!channel.is_variable && channel.delay < max_delay) steady_capacity += channel.capacity;
  }
  if (steady_capacity < min_steady_share * get_total_capacity(schedule)) return;
  for (Assignment& assignment : schedule.assignments) assignment.is_slow |= assignment.channel.is_variable;
}

// A call has the delay of the slowest channel that carries the head of the queue. Late binding on a channel costs the
// other flows nothing if they wait for longer than its lead time anyway. Two channels keep the head and the receipts,
// so that one of them can fail. A channel that adds little is not worth its delay at any backlog. The assignments are
// in order of delay.
void mark_covered_channels(Schedule& schedule, ChannelPolicy primary_policy, size_t backlog_bytes) {
  const double total_capacity = get_total_capacity(schedule);
  const double backlog_seconds = static_cast<double>(backlog_bytes) / total_capacity;
  double head_capacity = 0;
  size_t head_count = 0;
  Duration head_delay{};
  for (auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    if (is_slow || channel.policy != primary_policy) continue;
    const bool was_slow = contains_channel(schedule.classes.slow, channel);
    const bool is_covered =
        head_count >= 2 && head_capacity > min_covering_share * total_capacity &&
        backlog_seconds > (was_slow ? cover_exit_share : cover_entry_share) * to_seconds(get_lead_time(channel));
    const bool adds_little = head_capacity > replacement_ratio * get_presumed_capacity(channel);
    is_slow = (is_covered || adds_little) && channel.delay - head_delay > (was_slow ? 0ms : min_covered_skew);
    if (is_slow) continue;
    head_capacity += channel.capacity;
    head_delay = channel.delay;
    ++head_count;
  }
}

// TCP and QUIC size their windows by the lowest round trip that they have seen, and take a higher one for a queue. If
// a slower channel will carry most of a transfer, the transfer must therefore see that channel's delay from its start.
// That channel goes first, and what the faster ones carry waits for it at the receiver anyway.
void prefer_dominant_channel(Schedule& schedule) {
  auto& assignments = schedule.assignments;
  const ChannelSnapshot& fastest = assignments.front().channel;
  const ChannelMask previous = std::exchange(schedule.classes.dominant, 0);
  auto dominant = assignments.begin();
  double faster_capacity = 0;
  double faster_load = 0;
  for (auto assignment = assignments.begin(); assignment != assignments.end(); ++assignment) {
    const ChannelSnapshot& channel = assignment->channel;
    if (assignment->is_slow || channel.policy != fastest.policy) break;
    const double ratio = contains_channel(previous, channel) ? dominance_exit_ratio : dominance_entry_ratio;
    const bool is_presumed = channel.is_starting && channel.delay - fastest.delay < max_presumed_skew &&
                             faster_load < dominance_entry_ratio * presumed_capacity;
    if (is_presumed || channel.capacity > ratio * faster_capacity) dominant = assignment;
    faster_capacity += get_presumed_capacity(channel);
    faster_load += channel.capacity;
  }
  set_membership(schedule.classes.dominant, dominant->channel, true);
  std::rotate(assignments.begin(), dominant, dominant + 1);
}

// This includes a channel that only its queue has made slow, since the stream still waits for that queue. The
// assignments are in order of preference.
void mark_replaceable_channels(Schedule& schedule) {
  double head_capacity = 0;
  for (const Assignment& assignment : schedule.assignments)
    head_capacity += assignment.is_slow ? 0 : assignment.channel.capacity;
  for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    const Duration base_skew = channel.base_feedback_delay - schedule.assignments.front().channel.base_feedback_delay;
    const double other_capacity = head_capacity - (is_slow ? 0 : channel.capacity);
    set_membership(schedule.classes.replaceable, channel,
                   (!is_slow || base_skew < slow_exit_skew) && other_capacity > replacement_ratio * channel.capacity);
  }
}

void set_thresholds(Schedule& schedule, Scheduling scheduling) {
  bool is_ramping = false;
  double capacity = 0;
  Duration head_feedback_delay{};
  QueueLimits& limits = schedule.queue_limits;
  for (Assignment& assignment : schedule.assignments) {
    const ChannelSnapshot& channel = assignment.channel;
    Duration threshold_time{};
    for (const Assignment* faster = schedule.assignments.data(); faster != &assignment && !faster->is_slow; ++faster) {
      const Duration time =
          get_threshold_time(assignment, faster->channel, schedule.assignments.front().channel, scheduling);
      threshold_time = std::max(threshold_time, time);
      const double bytes = get_presumed_capacity(faster->channel) * to_seconds(time);
      assignment.threshold_bytes = std::max(assignment.threshold_bytes + static_cast<size_t>(bytes), max_packet_size);
    }
    // After a congestion signal CUBIC keeps 70% of its window, which must still fill the channel and the threshold.
    if (!assignment.is_slow) head_feedback_delay = std::max(head_feedback_delay, channel.feedback_delay);
    limits.target = std::max(limits.target, min_queue_target + threshold_time * 3 / 2 + head_feedback_delay / 2);
    capacity += channel.capacity;
    is_ramping = is_ramping || channel.is_accelerating;
  }
  if (is_ramping) limits.target += ramp_allowance;
  limits.target_bytes = static_cast<size_t>(capacity * to_seconds(limits.target));
}

void add_floor_steps(DelayFloorLimits& limits, const Schedule& schedule, Scheduling scheduling) {
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  double capacity = 0;
  double step_capacity = 0;
  for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    if (channel.policy != first.policy || (is_slow && scheduling != Scheduling::late_binding)) continue;
    capacity += is_slow && channel.is_starting ? unknown_capacity : channel.capacity;
    if (capacity < (1 + min_step_gain) * step_capacity) continue;
    step_capacity = capacity;
    if (&channel != &first) limits.steps.push_back({get_lead_time(channel), capacity});
  }
}

}  // namespace

DelayFloorLimits get_delay_floor_limits(const Schedule& schedule, Scheduling scheduling) {
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  DelayFloorLimits limits{.rtt = first.base_feedback_delay, .heavy_rate = heavy_load_share * first.capacity};
  for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    if (is_slow) break;
    limits.skew_floor = std::max(limits.skew_floor, (channel.delay - first.delay) / 2);
    // BBR's window covers two of its lowest round trips.
    if (channel.delay - first.delay >= limits.rtt) continue;
    limits.base_capacity += channel.capacity;
    limits.is_capacity_known = limits.is_capacity_known || !channel.is_starting;
  }
  add_floor_steps(limits, schedule, scheduling);
  return limits;
}

Schedule make_schedule(std::span<const ChannelSnapshot> channels, const QueueSummary& queue, ChannelClasses previous) {
  Schedule schedule{.classes = previous};
  ChannelPolicy primary_policy = ChannelPolicy::backup;
  for (const ChannelSnapshot& channel : channels) primary_policy = std::min(primary_policy, channel.policy);
  Duration failed_delay = Duration::max();
  const ChannelSnapshot* fastest = nullptr;
  for (const ChannelSnapshot& channel : channels) {
    if (channel.policy > std::max(primary_policy, ChannelPolicy::metered) || !channel.has_delay) continue;
    if (channel.is_usable) schedule.assignments.push_back({channel, contains_channel(previous.slow, channel)});
    if (channel.policy != primary_policy) continue;
    if (!channel.is_usable) {
      failed_delay = std::min(failed_delay, channel.delay);
    } else if (fastest == nullptr || channel.delay < fastest->delay) {
      fastest = &channel;
    }
  }
  if (fastest == nullptr) return {.classes = previous};

  // The head of the queue waits for a failed channel because of the others' delay, but not of their past failures.
  mark_slow_channels(schedule, failed_delay < fastest->delay
                                   ? std::min(fastest->delay, failed_delay + fastest->failure_cost)
                                   : fastest->delay);
  if (queue.scheduling == Scheduling::late_binding) {
    if (queue.prefers_steady_channels) mark_variable_channels(schedule, primary_policy);
    if (queue.bytes_beside_call > 0) mark_covered_channels(schedule, primary_policy, queue.bytes_beside_call);
  }
  for (const Assignment& assignment : schedule.assignments)
    set_membership(schedule.classes.slow, assignment.channel, assignment.is_slow);
  std::ranges::sort(schedule.assignments, {}, [](const Assignment& assignment) {
    return std::tuple(assignment.is_slow, assignment.channel.policy, assignment.channel.delay);
  });
  const Assignment& first = schedule.assignments.front();
  if (first.is_slow || first.channel.policy != primary_policy) return {.classes = schedule.classes};
  mark_replaceable_channels(schedule);
  if (queue.needs_steady_delay) prefer_dominant_channel(schedule);
  set_thresholds(schedule, queue.scheduling);
  return schedule;
}

}  // namespace stackbond
