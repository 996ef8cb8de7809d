#include "multilink/data_sender.h"

#include "base/timing.h"

namespace stackbond {
namespace {

// A packet after a pause of this length may wait longer for its receipt, which can then join a packet that returns.
constexpr Duration lazy_receipt_pause = get_receipt_delay(ReceiptMode::relaxed);
// All channels must fail for this long to count as an outage.
constexpr Duration min_outage_duration = 100ms;
constexpr Duration max_recovery_time = 15s;
// A light load stays on its channel until another is faster by this much, or its delay rises by half of slow_exit_skew.
constexpr Duration light_route_hysteresis = 3ms;
// For this long a failed channel stays in the scheduler's view.
constexpr Duration grace_time = 200ms;
constexpr Duration max_use_gap = 10ms;
// The interval between the delay samples of an unused channel doubles up to about a minute.
constexpr Duration min_sample_interval = 1s;
constexpr uint8_t max_sample_backoff_exponent = 7;
// For this long after the rate limit has held a packet, a backlog does not show that the channels are full.
constexpr Duration rate_limit_memory = 100ms;
// While the rate limit holds no packet, the other channels may carry less than estimated. The metered channels' rate
// then rises by the plan's rate within this time.
constexpr Duration overflow_ramp_time = 30s;
// A burst at a rate near zero must not stop the metered channels for long, because the estimates change.
constexpr Duration max_overflow_debt = 500ms;
// The part of a channel's capacity that remains for packets, less a margin for errors of the estimate.
constexpr double usable_capacity_fraction = 0.93;
// A lost datagram of a metered channel wastes up to this many, because a timeout repeats all that are in flight, and a
// late payload is sent again.
constexpr double overflow_loss_weight = 5;

bool is_usable_or_in_grace(const Channel& channel, const ChannelSet& channels, TimePoint now) {
  if (channel.is_usable()) return true;
  if (!channel.is_active() || !channel.path.is_probing() || channel.has_inherited_failure()) return false;
  const Duration stall_duration = channel.path.get_probing_duration(now);
  if (stall_duration < grace_time) return true;
  // One lost receipt stalls a channel for the round trip of a probe, and under a sparse load nothing else arrives
  // meanwhile. That is no reason to move to channels with a more expensive policy.
  const Duration rtt = channel.sender.get_rtt();
  const bool is_silent = now - channel.last_receive_time >= grace_time;
  if (is_silent && !channel.is_joined) return false;
  return stall_duration < grace_time + (is_silent ? std::min(rtt, timing::max_channel_round_trip) : rtt) &&
         std::ranges::none_of(channels,
                              [&](const auto& other) { return other->is_usable() && other->policy <= channel.policy; });
}

ChannelSnapshot make_snapshot(const Channel& channel, TimePoint now) {
  const ChannelSender& sender = channel.sender;
  const RateController& controller = sender.get_controller();
  return {.index = channel.index,
          .policy = channel.policy,
          .is_usable = channel.is_usable(),
          .has_delay = sender.has_delay(),
          .is_in_use = now - channel.last_send_time < max_use_gap,
          .was_recently_full = sender.was_recently_full(now),
          .is_accelerating = controller.is_accelerating(),
          .is_starting = controller.is_starting(),
          .peak_delay = controller.get_peak_delay(),
          .delay = sender.get_expected_delay(now),
          .failure_cost = sender.get_failure_cost(now),
          .has_random_loss = sender.has_random_loss(),
          .is_variable = controller.is_variable(),
          .recent_stall_time = sender.get_recent_stall_time(now),
          .feedback_delay = sender.get_feedback_delay(now),
          .base_feedback_delay = sender.get_base_feedback_delay(),
          .capacity = controller.get_capacity(),
          .mean_capacity = controller.get_mean_capacity()};
}

// Requires channel.partial.
bool can_finish_packet(const Channel& channel) {
  return channel.is_usable() && channel.is_slow == (channel.partial->kind == Piece::Kind::payload);
}

bool is_overflow_channel(const Assignment& assignment, const Schedule& schedule) {
  return assignment.channel.policy > schedule.assignments.front().channel.policy;
}

// Returns the part of `sent_bytes` on `channel` that counts against the metered channels' rate.
size_t get_overflow_charge(const Channel& channel, uint64_t sent_bytes) {
  const double fraction = std::max(1 - overflow_loss_weight * channel.sender.get_loss_fraction(), 0.0);
  return static_cast<size_t>(static_cast<double>(sent_bytes) * fraction);
}

// Returns the rate that the metered channels must deliver beside the others for `max_rate` bytes per second.
uint32_t get_overflow_kbps(const Schedule& schedule, const ChannelSet& channels, double max_rate) {
  double rate = max_rate / usable_capacity_fraction;
  for (const Assignment& assignment : schedule.assignments) {
    if (is_overflow_channel(assignment, schedule)) continue;
    const ChannelSender& sender = channels.find_channel(assignment.channel.index)->sender;
    rate -= assignment.channel.capacity * (1 - sender.get_loss_fraction());
  }
  return static_cast<uint32_t>(std::clamp<double>(rate / 125, 0, UINT32_MAX));
}

}  // namespace

void DataSender::start_term(TimePoint now) {
  source_.restart();
  light_route_.reset();
  outage_end_time_ = now;
}

void DataSender::expect_backlog(TimePoint now) {
  recovery_end_time_ = std::max(recovery_end_time_, now + max_queue_delay);
}

void DataSender::run_maintenance(bool is_peer_silent, TimePoint now) {
  light_route_.reset();
  FlowQueue& queue = source_.get_queue();
  if (is_peer_silent) last_silence_time_ = now;
  const bool has_recovered = outage_start_time_ == no_deadline && now - outage_end_time_ > max_queue_delay;
  // Under overload, short outages follow each other although the peer is never silent for long.
  if (outage_end_time_ != distant_past && (has_recovered || now - last_silence_time_ > max_queue_delay))
    queue.drop_older_than(now - max_queue_delay);
  if (queue.needs_delay_floor_limits()) {
    const Schedule schedule = update_schedule(now, /*needs_steady_delay=*/true);
    if (!schedule.assignments.empty())
      queue.set_delay_floor_limits(get_delay_floor_limits(schedule, source_.get_max_rate()));
  }
  queue.run_maintenance(now);
  if (now - last_data_time_ < min_sample_interval) sample_unused_channels(now);
}

// An unused channel keeps its latest delay samples. One that came late would keep the load off it for ever.
void DataSender::sample_unused_channels(TimePoint now) {
  for (const auto& channel : channels_) {
    if (channel->sender.has_foreign_queue()) channel->idle_sample_count = 0;
    if (now - channel->last_send_time < min_sample_interval * (1 << channel->idle_sample_count) / 2 ||
        channel->policy != ChannelPolicy::normal || !channel->is_usable())
      continue;
    channel->idle_sample_count = std::min<uint8_t>(channel->idle_sample_count + 1, max_sample_backoff_exponent);
    channel->needs_null_datagram = true;
    channels_.wake_channel(channel->index);
  }
}

Schedule DataSender::update_schedule(TimePoint now, bool needs_steady_delay) {
  boost::container::static_vector<ChannelSnapshot, max_channel_count> snapshots;
  for (const auto& channel : channels_) {
    if (is_usable_or_in_grace(*channel, channels_, now)) snapshots.push_back(make_snapshot(*channel, now));
  }
  FlowQueue& queue = source_.get_queue();
  const QueueSummary summary{
      .real_time_rate = static_cast<double>(queue.get_real_time_rate()),
      .pending_bytes = source_.get_buffer().get_pending_bytes(),
      .has_tunneled_call = queue.has_tunneled_call(),
      .needs_steady_delay = needs_steady_delay,
      .may_number_ahead = needs_steady_delay && !has_real_time_flow() && source_.get_preloaded_bytes() == 0,
      .is_in_slow_start = queue.is_in_slow_start(),
      .needs_metered_channels = saturation_.is_full()};
  Schedule schedule = make_schedule({snapshots.data(), snapshots.size()}, summary, classes_);
  if (!schedule.assignments.empty()) {
    const bool is_rationed = schedule.assignments.front().channel.policy == ChannelPolicy::rationed;
    queue.set_flow_limits(schedule.flow_limits, is_rationed ? std::optional(rationed_rate_) : std::nullopt);
  }
  if (const size_t backlog_bytes = queue.take_unresponsive_backlog(); schedule.has_metered_channel) {
    const auto get_time = [&](size_t bytes) {
      return scale_duration(1s, static_cast<double>(bytes) / schedule.primary_capacity);
    };
    saturation_.update(
        {sent_bytes_, schedule.near_capacity, get_time(source_.get_backlog_bytes()), get_time(backlog_bytes)}, now);
  }
  const ChannelMask changed_mask =
      (classes_.slow ^ schedule.classes.slow) | (classes_.replaceable ^ schedule.classes.replaceable);
  classes_ = schedule.classes;
  channels_.wake_channels(changed_mask & channels_.get_in_flight_mask());
  for (Channel* const channel : channels_.select_channels(changed_mask)) {
    channel->is_slow = (classes_.slow & get_channel_bit(channel->index)) != 0;
    channel->sender.set_replaceable((classes_.replaceable & get_channel_bit(channel->index)) != 0);
  }
  return schedule;
}

TimePoint DataSender::send_data(TimePoint now) {
  source_.release_held_packets(now);
  const bool has_work = collect_work();
  const TimePoint batch_time = source_.get_batch_time();
  const bool is_due = has_work && now >= batch_time;
  if (is_due) {
    source_.get_queue().prefetch_packets(2);
    if (send_on_light_route(now)) return source_.get_release_time();
    if (const Schedule schedule = update_schedule(now, needs_steady_delay()); !schedule.assignments.empty())
      return send_by_schedule(schedule, now);
  }
  outage_start_time_ = is_due ? std::min(outage_start_time_, now) : no_deadline;
  for (Channel* const channel : channels_.list_awake()) channel->sender.set_waiting(false, now);
  return has_work && !is_due ? batch_time : no_deadline;
}

bool DataSender::collect_work() {
  bool has_work = !is_queue_drained();
  for (Channel* const channel : channels_.list_awake()) {
    if (!channel->partial) continue;
    has_work = true;
    if (!can_finish_packet(*channel)) source_.cancel_transmission(*std::exchange(channel->partial, std::nullopt));
  }
  return has_work;
}

TimePoint DataSender::send_by_schedule(const Schedule& schedule, TimePoint now) {
  const bool has_steady_delay = needs_steady_delay();
  cancel_stranded_packets(schedule);
  source_.get_queue().set_max_lead(schedule.assignments.back().threshold.bytes);
  const PacketSource::Context context =
      prepare_queue(get_channel(schedule.assignments.front()).sender, schedule.queue_limits, now);
  source_.set_duplicating(schedule.duplicate_channel.has_value());
  const auto get_threshold = [&](const Assignment& assignment) {
    return now < get_start_time(assignment, schedule) ? Threshold{PacketSource::infinite_lead} : assignment.threshold;
  };
  for (const Assignment& assignment : schedule.assignments) {
    Channel& channel = get_channel(assignment);
    if (!channel.sender.is_ready(now) || !has_data(channel, get_threshold(assignment))) continue;
    const uint64_t previous_sent_bytes = channel.sent_bytes;
    send_burst(channel, get_threshold(assignment), context);
    if (is_overflow_channel(assignment, schedule))
      charge_overflow(schedule, get_overflow_charge(channel, channel.sent_bytes - previous_sent_bytes), now);
    // A channel that has a backlog has no room, and a copy would wait for the transfer's repairs anyway.
    if (Channel* const other = source_.has_duplicates() ? channels_.find_channel(*schedule.duplicate_channel) : nullptr;
        other != nullptr && other != &channel && !other->sender.is_waiting())
      send_duplicates(*other, now);
    source_.discard_duplicates();
  }
  source_.get_queue().distribute_batch();
  TimePoint deadline = source_.get_release_time();
  const Duration added_batch_delay = source_.get_queue().get_added_batch_delay(now);
  for (const Assignment& assignment : schedule.assignments) {
    Channel& channel = get_channel(assignment);
    const bool is_waiting = has_data(channel, get_threshold(assignment));
    if (is_waiting) channels_.wake_channel(channel.index);
    deadline = std::min(deadline, channel.sender.set_waiting(is_waiting, now, added_batch_delay));
    if (const TimePoint time = get_start_time(assignment, schedule); time > now) deadline = std::min(deadline, time);
  }
  if (is_queue_drained()) set_light_route(schedule, has_steady_delay);
  return deadline;
}

void DataSender::cancel_stranded_packets(const Schedule& schedule) {
  for (Channel* const channel : channels_.list_awake()) {
    if (channel->partial &&
        (!can_finish_packet(*channel) || std::ranges::none_of(schedule.assignments, [&](const Assignment& assignment) {
          return assignment.channel.index == channel->index;
        })))
      source_.cancel_transmission(*std::exchange(channel->partial, std::nullopt));
  }
}

TimePoint DataSender::get_start_time(const Assignment& assignment, const Schedule& schedule) const {
  // The limit does not cover preloaded packets, so they would keep an overloaded owner busy, and then be dropped.
  const bool is_needless =
      is_agent_ && assignment.is_slow && 2 * source_.get_max_rate() < schedule.assignments.front().channel.capacity;
  if (is_needless) return source_.get_rate_limited_until() + rate_limit_memory;
  if (!is_overflow_channel(assignment, schedule)) return distant_past;
  if (get_overflow_kbps(schedule, channels_, source_.get_max_rate()) == 0)
    return source_.get_rate_limited_until() + rate_limit_memory;
  return overflow_limiter_.get_release_time();
}

void DataSender::charge_overflow(const Schedule& schedule, size_t size, TimePoint now) {
  const Duration elapsed = std::max(now - source_.get_rate_limited_until(), Duration::zero());
  const double max_rate = source_.get_max_rate() * (1 + to_seconds(elapsed) / to_seconds(overflow_ramp_time));
  overflow_limiter_.set_rate(elapsed < overflow_ramp_time ? get_overflow_kbps(schedule, channels_, max_rate) : 0);
  overflow_limiter_.charge_packet(size, now);
  overflow_limiter_.limit_debt(max_overflow_debt, now);
}

bool DataSender::send_on_light_route(TimePoint now) {
  if (!light_route_) return false;
  Channel& channel = *channels_.find_channel(light_route_->index);
  if (needs_steady_delay() == light_route_->needs_steady_delay && channel.is_usable() && !channel.is_slow &&
      channel.sender.is_ready(now) && source_.has_head_data() &&
      channel.sender.get_expected_delay(now) <= light_route_->max_delay &&
      has_real_time_flow() == light_route_->has_real_time_flow) {
    send_burst(channel, {}, prepare_queue(channel.sender, light_route_->queue_limits, now));
    if (is_queue_drained()) return true;
  }
  light_route_.reset();
  return false;
}

void DataSender::set_light_route(const Schedule& schedule, bool has_steady_delay) {
  // The recovery of a channel changes the schedule, and a duplicate or a partial packet needs another channel.
  const bool has_other_work = std::ranges::any_of(channels_, [](const auto& channel) {
    return channel->partial || (channel->is_active() && !channel->is_usable());
  });
  if (has_other_work || schedule.duplicate_channel) return;
  const Assignment& first = schedule.assignments.front();
  Duration max_delay = first.channel.delay + slow_exit_skew / 2;
  if (schedule.assignments.size() > 1)
    max_delay = std::clamp(schedule.assignments[1].channel.delay, first.channel.delay, max_delay);
  light_route_ = {max_delay + light_route_hysteresis, schedule.queue_limits, first.channel.index, has_real_time_flow(),
                  has_steady_delay};
}

PacketSource::Context DataSender::prepare_queue(const ChannelSender& fastest, const QueueLimits& limits,
                                                TimePoint now) {
  if (outage_start_time_ < now - min_outage_duration) {
    outage_end_time_ = now;
    // A load of 80% needs four times the outage to drain its backlog.
    recovery_end_time_ = std::max(
        recovery_end_time_, now + std::min(4 * (now - outage_start_time_ + min_outage_duration), max_recovery_time));
  }
  outage_start_time_ = no_deadline;

  queue_limits_.follow(limits, now - std::exchange(queue_limits_time_, now));
  const TimePoint abandon_before = now - std::max(repair_deadline, 3 * fastest.get_feedback_delay(now));
  QueueLimits current_limits =
      now < recovery_end_time_ ? QueueLimits{.target = 1000s, .max_priority_delay = 1000s} : queue_limits_;
  if (now - outage_end_time_ > max_queue_delay)
    current_limits.max_delay = backlog_limits_ ? backlog_limits_->max_delay : max_queue_delay;
  if (backlog_limits_) current_limits.target = std::max(current_limits.target, backlog_limits_->target);
  // Otherwise a queue that the rate limit causes would count as short until PreloadBudget stops the preloading.
  if (current_limits.needs_tail_drop) {
    current_limits.target_bytes = static_cast<size_t>(std::min(
        static_cast<double>(current_limits.target_bytes), source_.get_max_rate() * to_seconds(current_limits.target)));
  }
  return {.now = now,
          .queue_limits = current_limits,
          .abandon_before = abandon_before > outage_end_time_ ? abandon_before : distant_past};
}

bool DataSender::has_data(const Channel& channel, Threshold threshold) {
  if (channel.partial) return true;
  if (channel.is_slow) return source_.has_deep_data(threshold.bytes);
  if (threshold.numbers_ahead) return source_.has_data_ahead(threshold.bytes);
  return source_.has_head_data() && source_.get_backlog_bytes() >= threshold.bytes;
}

void DataSender::send_burst(Channel& channel, Threshold threshold, const PacketSource::Context& context) {
  const TimePoint now = context.now;
  const bool precedes_call = has_real_time_flow() && !channel.is_slow;
  channel.sender.set_sparing(precedes_call);
  const ChannelBurst burst =
      output_.open_burst(channel, channel.sender.start_burst(source_.get_queue().is_in_slow_start(),
                                                             source_.get_queue().get_batch_level(now), now));
  const bool uses_parity = precedes_call && is_parity_accepted_ && channel.sender.needs_parity(now);
  if (!uses_parity) channel.sent_parity.reset();
  const size_t max_size = channel.sender.get_max_datagram_size() - (uses_parity ? parity_header_size : 0);
  const size_t max_fill_size = precedes_call ? channel.sender.get_prompt_size() : max_size;
  // The receipt then joins the peer's data, and the shorter mode lets a failed channel time out sooner.
  const ReceiptMode longest_mode = output_.is_peer_dense(now) ? ReceiptMode::normal : ReceiptMode::relaxed;
  bool has_full_datagram = false;
  bool may_piggyback = !channel.is_slow;
  do {
    OutgoingDatagram datagram(max_size);
    output_.write_common_frames(datagram);
    if (std::exchange(may_piggyback, false)) output_.write_piggybacked_frames(datagram, now);
    if (channel.is_slow) {
      source_.write_deep_data(threshold.bytes, channel.partial, datagram.writer, datagram.pieces);
    } else if (channel.partial || threshold.numbers_ahead) {
      // A channel that no longer numbers ahead only finishes its packet, because repairs may wait for it.
      source_.write_data_ahead(context, threshold.numbers_ahead ? threshold.bytes : PacketSource::infinite_lead,
                               channel.partial, datagram.writer, datagram.pieces);
    } else {
      source_.write_head_data(context, max_fill_size, datagram.writer, datagram.pieces);
    }
    if (datagram.empty()) break;
    datagram.request_receipt(select_receipt_mode(burst, longest_mode));
    // Segmentation offload needs datagrams of equal size.
    if (datagram.writer.get_remaining_size() < 2 * max_fragment_header_size) {
      datagram.pad_to(max_size);
      has_full_datagram = true;
    }
    output_.send_datagram(burst, datagram);
    sent_bytes_ += datagram.size();
  } while (channel.sender.can_continue_burst(burst.pacing) && has_data(channel, threshold));
  if (uses_parity) send_parity(burst);
  // Beyond the first window, the probes would overflow the buffer of a thin line.
  if (has_full_datagram && channel.sender.has_window(now)) send_mtu_probes(channel, now);
}

ReceiptMode DataSender::select_receipt_mode(const ChannelBurst& burst, ReceiptMode longest_mode) {
  const TimePoint now = burst.pacing.now;
  if (now - std::exchange(last_data_time_, now) >= lazy_receipt_pause) return ReceiptMode::lazy;
  // Payloads wait for their receipts, and beside a real-time flow that is most of a transfer's round trip.
  if (burst.channel.is_slow && has_real_time_flow() && now >= next_prompt_receipt_time_) {
    next_prompt_receipt_time_ = now + immediate_receipt_interval;
    return ReceiptMode::immediate;
  }
  return std::max(burst.channel.sender.select_receipt_mode(burst.pacing), longest_mode);
}

void DataSender::send_parity(const ChannelBurst& burst) {
  Channel& channel = burst.channel;
  const TimePoint now = burst.pacing.now;
  std::unique_ptr<ParityGroup>& group = channel.sent_parity;
  if (!group) group = std::make_unique<ParityGroup>(channel.sender.get_next_number(), now);
  if (group->get_count() < min_parity_group_count || now - group->get_start_time() < immediate_receipt_interval) return;
  OutgoingDatagram datagram(channel.sender.get_max_datagram_size());
  output_.write_common_frames(datagram);
  write_frame(group->make_frame(datagram.writer.get_remaining_size()), datagram.writer);
  // The next group starts after this datagram.
  *group = ParityGroup(channel.sender.get_next_number() + 1, now);
  output_.send_datagram(burst, datagram);
  source_.get_queue().charge_transfers(datagram.size());
}

void DataSender::send_duplicates(Channel& channel, TimePoint now) {
  while (source_.has_duplicates() && channel.sender.has_window(now)) {
    OutgoingDatagram datagram(channel.sender.get_max_datagram_size());
    output_.write_common_frames(datagram);
    source_.write_duplicates(datagram.writer);
    datagram.request_receipt(ReceiptMode::relaxed);
    if (!datagram.empty()) output_.send_single_datagram(channel, datagram, now);
  }
}

void DataSender::send_mtu_probes(Channel& channel, TimePoint now) {
  for (const size_t size : channel.sender.get_mtu_prober().start_probes(now)) {
    OutgoingDatagram datagram(size);
    output_.write_common_frames(datagram);
    datagram.state_items = 0;
    datagram.is_mtu_probe = true;
    datagram.pad_to(size);
    output_.send_single_datagram(channel, datagram, now);
    // The receipt of a small datagram behind the probes shows which of them are missing.
    channel.needs_null_datagram = true;
  }
}

}  // namespace stackbond
