#include "multilink/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "multilink/delay_estimator.h"
#include "multilink/sent_log.h"

namespace stackbond {
namespace {

// A packet on a slower channel delays every later packet. That channel therefore starts only at most of the backlog
// for equal arrival times. While it is in use, that delay is there already, and a backlog would only add to it.
constexpr double start_skew_fraction = 0.75;
constexpr double stop_skew_fraction = 0.1;
// Packets that are numbered ahead would arrive just in time at 1. BBR needs less to find the channel.
constexpr double ahead_skew_fraction = 0.6;
// A channel is replaceable if the others have this many times its capacity.
constexpr double replacement_ratio = 4;
// A channel's class changes only when it is better or worse by this much delay.
constexpr Duration class_hysteresis = 8ms;
// A channel that has never been full counts with at least this many bytes per second.
constexpr double presumed_capacity = 2.5e6;
// Real-time flows may take this share of a capacity. A transfer takes more.
constexpr double real_time_share = 0.8;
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
Duration get_lead_time(const ChannelSnapshot& channel, const Schedule& schedule) {
  return channel.feedback_delay + schedule.receipt_delay + lead_margin;
}

// Returns how long `faster` should need for its share of the backlog before `assignment` is used. No
// packet is delivered sooner than those on the `first` channel.
Duration get_threshold_time(const Assignment& assignment, const ChannelSnapshot& faster, const Schedule& schedule,
                            const QueueSummary& queue) {
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  const ChannelSnapshot& channel = assignment.channel;
  // A short backlog keeps the cheaper channel full.
  const Duration policy_time = channel.policy > faster.policy ? lead_margin / 3 : 0ms;
  if (assignment.is_slow) return get_lead_time(channel, schedule) + policy_time;
  const Duration skew = std::max(channel.delay - std::max(faster.delay, first.delay), Duration::zero());
  if (!queue.may_number_ahead)
    return scale_duration(skew, channel.is_in_use ? stop_skew_fraction : start_skew_fraction) + policy_time;
  if (!queue.is_in_slow_start) return scale_duration(skew, ahead_skew_fraction) + policy_time;
  // A short transfer ends with its latest packet, so none may arrive later than on the faster channel.
  const double extra_seconds = max_packet_size * std::max(1 / channel.capacity - 1 / faster.capacity, 0.0);
  return skew + scale_duration(1s, extra_seconds) + policy_time;
}

double get_presumed_capacity(const ChannelSnapshot& channel) {
  return channel.is_starting ? std::max(channel.capacity, presumed_capacity) : channel.capacity;
}

double get_usual_capacity(const ChannelSnapshot& channel) {
  return channel.is_starting ? get_presumed_capacity(channel) : channel.mean_capacity;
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
  for (const auto& [channel, is_slow, threshold] : schedule.assignments) {
    if (channel.policy != fastest.policy) continue;
    Duration skew = get_lasting_delay(channel) - fastest.base_feedback_delay;
    double capacity = channel.mean_capacity;
    if (channel.is_starting) {
      // A window of two round trips on the fastest channel would never find out whether this one is wider.
      const bool is_presumed_wider = skew > fastest.base_feedback_delay / 2 && skew < slow_exit_skew / 2;
      capacity = std::max(capacity, (is_presumed_wider ? 2 : 1) * presumed_capacity);
    }
    if (contains_channel(schedule.classes.dominant, channel)) skew -= class_hysteresis;
    if (capacity <= best_score && skew >= 0ms) continue;
    // Twice the capacity is worth the skew of a channel that is almost slow.
    const double score = capacity * std::exp2(-to_seconds(skew) / to_seconds(slow_exit_skew));
    if (score > best_score) std::tie(dominant, best_score) = std::pair(&channel, score);
  }
  return *dominant;
}

// Only a load corrects these two estimates, so an old one must not keep the load away.
Duration get_packet_time(const ChannelSnapshot& channel) {
  const double capacity = std::max(get_usual_capacity(channel), presumed_capacity / 16);
  return channel.was_recently_full ? scale_duration(1s, max_packet_size / capacity) : 0ms;
}

Duration get_queue_peak(const ChannelSnapshot& channel) {
  return channel.was_recently_full ? channel.peak_delay : std::min(channel.peak_delay, class_hysteresis);
}

// Returns the feedback delay that a numbered packet seldom exceeds under load.
Duration get_tail_delay(const ChannelSnapshot& channel) {
  return get_lasting_delay(channel) + get_queue_peak(channel) + get_packet_time(channel) + channel.recent_stall_time +
         (channel.has_random_loss || channel.is_variable ? channel.base_feedback_delay : 0ms);
}

// A real-time flow waits for every packet with a lower number. So only the channel with the best tail delay carries
// numbers, with its equals, and with the next ones if the flows or the pending packets need their capacity. A tunnel
// cannot use late binding, so beside a call in one only the channels that add little do.
void select_numbered_channels(Schedule& schedule, const QueueSummary& queue, ChannelPolicy primary_policy) {
  boost::container::static_vector<std::pair<Duration, Assignment*>, max_channel_count> candidates;
  for (Assignment& assignment : schedule.assignments) {
    const bool is_near = !assignment.is_slow && assignment.channel.policy == primary_policy;
    if (is_near || queue.real_time_rate > 0) assignment.is_slow = true;
    const Duration bonus = contains_channel(schedule.classes.slow, assignment.channel) ? 0ms : class_hysteresis / 2;
    if (is_near) candidates.emplace_back(get_tail_delay(assignment.channel) - bonus, &assignment);
  }
  std::ranges::sort(candidates);
  const double pending_rate = static_cast<double>(queue.pending_bytes) / to_seconds(slow_entry_skew);
  const double needed_capacity = queue.real_time_rate > 0
                                     ? std::max(queue.real_time_rate / real_time_share, pending_rate)
                                     : schedule.near_capacity * replacement_ratio / (replacement_ratio + 1);
  double capacity = 0;
  Duration max_delay{};
  for (const auto& [delay, assignment] : candidates) {
    if (capacity < needed_capacity) max_delay = delay + class_hysteresis;
    assignment->is_slow = delay > max_delay;
    capacity += get_usual_capacity(assignment->channel);
  }
}

// Requires assignments in order of preference.
std::optional<ChannelIndex> select_duplicate_channel(const Schedule& schedule, double real_time_rate) {
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  if (!first.has_random_loss && first.recent_stall_time < lead_margin) return std::nullopt;
  for (const auto& [channel, is_slow, threshold] : schedule.assignments) {
    if (channel.index != first.index && channel.policy == ChannelPolicy::normal &&
        channel.delay < first.delay + slow_entry_skew && get_presumed_capacity(channel) > 2 * real_time_rate)
      return channel.index;
  }
  return std::nullopt;
}

// What the faster channels carry then waits for the dominant one at the receiver.
void move_dominant_channel_first(Schedule& schedule) {
  const auto dominant = std::ranges::find_if(schedule.assignments, [&](const Assignment& assignment) {
    return !assignment.is_slow && contains_channel(schedule.classes.dominant, assignment.channel);
  });
  if (dominant != schedule.assignments.end()) std::rotate(schedule.assignments.begin(), dominant, dominant + 1);
}

double get_numbered_capacity(const Schedule& schedule) {
  double capacity = 0;
  for (const Assignment& assignment : schedule.assignments)
    capacity += assignment.is_slow ? 0 : assignment.channel.capacity;
  return capacity;
}

// This includes a channel that only its queue has made slow, since the stream still waits for that queue. The
// assignments are in order of preference.
void mark_replaceable_channels(Schedule& schedule) {
  const double head_capacity = get_numbered_capacity(schedule);
  for (const auto& [channel, is_slow, threshold] : schedule.assignments) {
    const Duration base_skew = channel.base_feedback_delay - schedule.assignments.front().channel.base_feedback_delay;
    const double other_capacity = head_capacity - (is_slow ? 0 : channel.capacity);
    set_membership(schedule.classes.replaceable, channel,
                   (!is_slow || base_skew < slow_exit_skew) && other_capacity > replacement_ratio * channel.capacity);
  }
}

void set_thresholds(Schedule& schedule, const QueueSummary& queue) {
  // The share of the numbered channels that remains for transfers.
  const double transfer_share =
      std::max(1 - queue.real_time_rate / get_numbered_capacity(schedule), 1 - real_time_share);
  bool is_ramping = false;
  double capacity = 0;
  Duration head_feedback_delay{};
  QueueLimits& limits = schedule.queue_limits;
  for (Assignment& assignment : schedule.assignments) {
    const ChannelSnapshot& channel = assignment.channel;
    Duration threshold_time{};
    for (const Assignment* faster = schedule.assignments.data(); faster != &assignment && !faster->is_slow; ++faster) {
      const Duration time = get_threshold_time(assignment, faster->channel, schedule, queue);
      threshold_time = std::max(threshold_time, time);
      const double bytes =
          get_presumed_capacity(faster->channel) * to_seconds(time) * (assignment.is_slow ? transfer_share : 1);
      assignment.threshold.bytes = std::max(assignment.threshold.bytes + static_cast<size_t>(bytes), max_packet_size);
    }
    assignment.threshold.numbers_ahead = queue.may_number_ahead && assignment.threshold.bytes > 2 * max_packet_size;
    // After a congestion signal CUBIC keeps 70% of its window, which must still fill the channel and the threshold.
    if (!assignment.is_slow) head_feedback_delay = std::max(head_feedback_delay, channel.feedback_delay);
    limits.target = std::max(limits.target, min_queue_target + threshold_time * 3 / 2 + head_feedback_delay / 2);
    limits.needs_tail_drop = limits.needs_tail_drop || assignment.is_slow;
    capacity += channel.capacity;
    is_ramping = is_ramping || channel.is_accelerating;
  }
  if (is_ramping) limits.target += ramp_allowance;
  limits.target_bytes = static_cast<size_t>(capacity * to_seconds(limits.target));
}

}  // namespace

DelayFloorLimits get_delay_floor_limits(const Schedule& schedule, double max_rate) {
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  DelayFloorLimits limits{.rtt = first.base_feedback_delay,
                          .first_capacity = first.capacity,
                          .handshake_delay = schedule.flow_limits.handshake_delay};
  // Something else limits a flow that has never filled its first channel.
  if (first.is_starting) return limits;
  double capacity = 0;
  double step_capacity = first.mean_capacity;
  for (const auto& [channel, is_slow, threshold] : schedule.assignments) {
    capacity += channel.is_starting ? std::max(first.capacity, get_presumed_capacity(channel)) : channel.mean_capacity;
    if (std::min(capacity, max_rate) < (1 + min_step_gain) * step_capacity) continue;
    const Duration delay = is_slow ? get_lead_time(channel, schedule) : channel.delay - first.delay;
    limits.steps.push_back({delay, std::exchange(step_capacity, capacity)});
  }
  limits.total_capacity = capacity;
  return limits;
}

Schedule make_schedule(std::span<const ChannelSnapshot> channels, const QueueSummary& queue, ChannelClasses previous) {
  Schedule schedule{.classes = previous};
  schedule.receipt_delay =
      queue.real_time_rate > 0 ? immediate_receipt_interval : get_receipt_delay(ReceiptMode::normal);
  ChannelPolicy primary_policy = ChannelPolicy::rationed;
  for (const ChannelSnapshot& channel : channels) primary_policy = std::min(primary_policy, channel.policy);
  Duration failed_delay = Duration::max();
  const ChannelSnapshot* fastest = nullptr;
  for (const ChannelSnapshot& channel : channels) {
    if (channel.policy > std::max(primary_policy, ChannelPolicy::metered) || !channel.has_delay) continue;
    const bool is_overflow = channel.policy != primary_policy;
    schedule.has_metered_channel = schedule.has_metered_channel || (is_overflow && channel.is_usable);
    if (is_overflow && !queue.needs_metered_channels) {
      set_membership(schedule.classes.slow, channel, false);
    } else if (channel.is_usable) {
      schedule.assignments.push_back({channel, contains_channel(previous.slow, channel)});
    }
    if (is_overflow) continue;
    if (!channel.is_usable) {
      failed_delay = std::min(failed_delay, channel.delay);
    } else if (fastest == nullptr || channel.delay < fastest->delay) {
      fastest = &channel;
    }
  }
  if (fastest == nullptr) return {.classes = previous};

  const ChannelSnapshot dominant = select_dominant_channel(schedule, *fastest);
  schedule.classes.dominant = get_channel_bit(dominant.index);
  // The head of the queue waits for a failed channel because of the others' delay, but not of their past failures.
  const bool has_failure = failed_delay < fastest->delay;
  const Duration head_delay =
      has_failure ? std::min(fastest->delay, failed_delay + fastest->failure_cost) : fastest->delay;
  const Duration dominant_delay =
      has_failure && !contains_channel(previous.dominant & ~previous.slow, dominant) ? head_delay : dominant.delay;
  double usual_capacity = 0;
  for (auto& [channel, is_slow, threshold] : schedule.assignments) {
    is_slow = channel.delay > std::max(head_delay + (is_slow ? slow_exit_skew : slow_entry_skew), dominant_delay);
    if (channel.policy != primary_policy) continue;
    schedule.primary_capacity += get_presumed_capacity(channel);
    schedule.near_capacity += is_slow ? 0 : std::min(get_presumed_capacity(channel), get_usual_capacity(channel));
    usual_capacity += is_slow ? 0 : get_usual_capacity(channel);
  }
  if (queue.real_time_rate > 0 || queue.has_tunneled_call) select_numbered_channels(schedule, queue, primary_policy);
  for (const Assignment& assignment : schedule.assignments)
    set_membership(schedule.classes.slow, assignment.channel, assignment.is_slow);
  std::ranges::sort(schedule.assignments, {}, [](const Assignment& assignment) {
    return std::tuple(assignment.is_slow, assignment.channel.policy, assignment.channel.delay);
  });
  const Assignment& first = schedule.assignments.front();
  if (first.is_slow || first.channel.policy != primary_policy) return {.classes = schedule.classes};
  mark_replaceable_channels(schedule);
  schedule.flow_limits = {.max_real_time_rate = static_cast<float>(real_time_share * usual_capacity),
                          .times_unknown_flows = dominant.mean_capacity > get_usual_capacity(*fastest)};
  // A window of twice the lowest round trip then covers the lead time.
  if (contains_channel(schedule.classes.slow, dominant) && dominant.mean_capacity > get_usual_capacity(first.channel))
    schedule.flow_limits.handshake_delay = get_lead_time(dominant, schedule) / 2;
  if (queue.needs_steady_delay) move_dominant_channel_first(schedule);
  if (queue.real_time_rate > 0) schedule.duplicate_channel = select_duplicate_channel(schedule, queue.real_time_rate);
  set_thresholds(schedule, queue);
  return schedule;
}

}  // namespace stackbond
