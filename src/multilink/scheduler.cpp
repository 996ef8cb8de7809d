#include "multilink/scheduler.h"

#include <algorithm>
#include <cmath>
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
// A channel is replaceable if the others have this many times its capacity.
constexpr double replacement_ratio = 4;
// A transfer accepts this much more delay for twice the capacity.
constexpr Duration capacity_doubling_skew = slow_exit_skew;
// A channel's class changes only when it is better or worse by this much delay.
constexpr Duration class_hysteresis = 8ms;
// A channel that has never been full counts with at least this many bytes per second.
constexpr double presumed_capacity = 2.5e6;
constexpr Duration max_presumed_skew = slow_exit_skew / 2;
// A call tolerates this get_call_delay() even if a better channel exists.
constexpr Duration acceptable_call_delay = 52ms;
constexpr Duration lead_margin = 15ms;
// Added to the queue target while a channel's rate is still rising fast.
constexpr Duration ramp_allowance = 250ms;
// Channels with less than this share of the faster ones' capacity do not repay a longer round trip.
constexpr double min_step_gain = 0.15;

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

double get_presumed_capacity(const ChannelSnapshot& channel) {
  return channel.is_starting ? std::max(channel.capacity, presumed_capacity) : channel.capacity;
}

// Returns the feedback delay and the failure cost, without the queue that is usual under load.
Duration get_lasting_delay(const ChannelSnapshot& channel) {
  return std::max(channel.base_feedback_delay, channel.feedback_delay - channel.peak_delay) + channel.failure_cost;
}

// TCP and QUIC size their windows by the lowest round trip that they have seen, and take a higher one for a queue. A
// transfer must therefore see the delay of the channel that is best for it from its start.
const ChannelSnapshot& select_dominant_channel(const Schedule& schedule, const ChannelSnapshot& fastest) {
  const ChannelSnapshot* dominant = &fastest;
  double best_score = 0;
  for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    if (channel.policy != fastest.policy) continue;
    Duration skew = get_lasting_delay(channel) - fastest.base_feedback_delay;
    double capacity = channel.mean_capacity;
    if (channel.is_starting) {
      // A window of two round trips on the fastest channel would never find out whether this one is wider.
      const bool is_presumed_wider = skew > fastest.base_feedback_delay && skew < max_presumed_skew;
      capacity = std::max(capacity, (is_presumed_wider ? 2 : 1) * presumed_capacity);
    }
    if (contains_channel(schedule.classes.dominant, channel)) skew -= class_hysteresis;
    const double score = capacity * std::exp2(-to_seconds(skew) / to_seconds(capacity_doubling_skew));
    if (score > best_score) std::tie(dominant, best_score) = std::pair(&channel, score);
  }
  return *dominant;
}

Duration get_call_delay(const ChannelSnapshot& channel) { return get_lasting_delay(channel) + channel.peak_delay; }

// A call has the delay of the worst channel that carries the head of the queue, so late binding takes over on those
// that are too bad for it or add little. An unmarked call tolerates the dominant channel until transfers wait for its
// lead time anyway. A tunnel cannot use late binding, so it gives up only channels that add little.
void protect_call(Schedule& schedule, const QueueSummary& queue, const ChannelSnapshot& fastest) {
  boost::container::static_vector<Assignment*, max_channel_count> candidates;
  double remaining_capacity = 0;
  for (Assignment& assignment : schedule.assignments) {
    if (assignment.is_slow || assignment.channel.policy != fastest.policy) continue;
    candidates.push_back(&assignment);
    remaining_capacity += get_presumed_capacity(assignment.channel);
  }
  std::ranges::sort(candidates, {}, [](const Assignment* assignment) { return get_call_delay(assignment->channel); });
  const double backlog_seconds = static_cast<double>(queue.queued_bytes) / remaining_capacity;
  double head_capacity = 0;
  Duration head_delay{};
  for (Assignment* const assignment : candidates) {
    const ChannelSnapshot& channel = assignment->channel;
    const bool was_slow = contains_channel(schedule.classes.slow, channel);
    const bool is_needed_by_transfers = queue.call != CallKind::marked &&
                                        contains_channel(schedule.classes.dominant, channel) &&
                                        channel.base_feedback_delay - fastest.base_feedback_delay < slow_entry_skew &&
                                        backlog_seconds < to_seconds(get_lead_time(channel)) / (was_slow ? 4 : 1);
    const Duration delay = get_call_delay(channel) - (was_slow ? 0ms : class_hysteresis);
    const bool is_worthwhile = head_capacity <= replacement_ratio * remaining_capacity &&
                               (delay <= acceptable_call_delay || queue.call == CallKind::tunneled);
    if (head_capacity == 0 || is_needed_by_transfers || is_worthwhile) head_delay = get_call_delay(channel);
    // Late binding is not worth a small part of the delay.
    assignment->is_slow = delay > scale_duration(head_delay, 1 + min_step_gain);
    head_capacity += get_presumed_capacity(channel);
    remaining_capacity -= get_presumed_capacity(channel);
  }
}

// What the faster channels carry then waits for the dominant one at the receiver.
void move_dominant_channel_first(Schedule& schedule) {
  const auto dominant = std::ranges::find_if(schedule.assignments, [&](const Assignment& assignment) {
    return !assignment.is_slow && contains_channel(schedule.classes.dominant, assignment.channel);
  });
  if (dominant != schedule.assignments.end()) std::rotate(schedule.assignments.begin(), dominant, dominant + 1);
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
    limits.needs_tail_drop = limits.needs_tail_drop || (assignment.is_slow && scheduling == Scheduling::late_binding);
    capacity += channel.capacity;
    is_ramping = is_ramping || channel.is_accelerating;
  }
  if (is_ramping) limits.target += ramp_allowance;
  limits.target_bytes = static_cast<size_t>(capacity * to_seconds(limits.target));
}

}  // namespace

DelayFloorLimits get_delay_floor_limits(const Schedule& schedule, Scheduling scheduling, double max_rate) {
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  DelayFloorLimits limits{.rtt = first.base_feedback_delay, .first_capacity = first.capacity};
  // Something else limits a flow that has never filled its first channel.
  if (first.is_starting) return limits;
  double capacity = 0;
  double step_capacity = first.mean_capacity;
  for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
    if (channel.policy != first.policy || (is_slow && scheduling != Scheduling::late_binding)) continue;
    capacity += channel.is_starting ? std::max(first.capacity, get_presumed_capacity(channel)) : channel.mean_capacity;
    if (std::min(capacity, max_rate) < (1 + min_step_gain) * step_capacity) continue;
    const Duration delay = is_slow ? get_lead_time(channel) : channel.delay - first.delay;
    limits.steps.push_back({delay, std::exchange(step_capacity, capacity)});
  }
  limits.total_capacity = capacity;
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

  const ChannelSnapshot& dominant = select_dominant_channel(schedule, *fastest);
  schedule.classes.dominant = get_channel_bit(dominant.index);
  // The head of the queue waits for a failed channel because of the others' delay, but not of their past failures.
  const bool has_failure = failed_delay < fastest->delay;
  const Duration head_delay =
      has_failure ? std::min(fastest->delay, failed_delay + fastest->failure_cost) : fastest->delay;
  const Duration dominant_delay =
      has_failure && !contains_channel(previous.dominant & ~previous.slow, dominant) ? head_delay : dominant.delay;
  for (auto& [channel, is_slow, threshold_bytes] : schedule.assignments)
    is_slow = channel.delay > std::max(head_delay + (is_slow ? slow_exit_skew : slow_entry_skew), dominant_delay);
  if (queue.scheduling == Scheduling::late_binding && queue.call != CallKind::none)
    protect_call(schedule, queue, *fastest);
  for (const Assignment& assignment : schedule.assignments)
    set_membership(schedule.classes.slow, assignment.channel, assignment.is_slow);
  std::ranges::sort(schedule.assignments, {}, [](const Assignment& assignment) {
    return std::tuple(assignment.is_slow, assignment.channel.policy, assignment.channel.delay);
  });
  const Assignment& first = schedule.assignments.front();
  if (first.is_slow || first.channel.policy != primary_policy) return {.classes = schedule.classes};
  mark_replaceable_channels(schedule);
  if (queue.needs_steady_delay) move_dominant_channel_first(schedule);
  set_thresholds(schedule, queue.scheduling);
  return schedule;
}

}  // namespace stackbond
