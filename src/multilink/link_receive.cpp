#include "multilink/link_state.h"

namespace stackbond {
namespace {

// A receiver sends a receipt without delay after this many datagrams.
constexpr uint32_t max_unreceipted_count = 128;

}  // namespace

ReceiveResult Link::State::handle_datagram(const ChannelHeader& header, ByteView datagram, TimePoint now) {
  PlaintextBuffer plaintext;
  Frames frames;
  const auto opened = open_datagram(header, datagram, plaintext, frames);
  if (const auto* const reason = std::get_if<DropReason>(&opened)) return {.drop_reason = *reason};
  const uint64_t number = std::get<uint64_t>(opened);

  Channel& channel = get_channel(header.channel, now);
  deadline_ = distant_past;
  const bool is_newest = channel.arrivals.is_newest(number);
  channel.received_bytes += datagram.size();
  channel.last_receive_time = last_receive_time_ = now;
  channel.answer_deadline = no_deadline;
  channel.is_joined = true;
  if (is_agent() && !header.requests_relay) channel.monitor.cancel_relay();
  channel.needs_answer = channel.needs_answer || frames.flags.is_probe;
  last_receive_channel_ = channel.index;
  is_searching_ = has_open_keepalive_ = false;

  apply_control_frames(channel, frames, now);
  const bool has_data = !frames.fragments.empty() || !frames.bindings.empty();
  if (has_data && now - std::exchange(last_data_receive_time_, now) > max_dense_gap) dense_receive_start_time_ = now;
  const bool is_stored = apply_data_frames(frames, now);
  const bool has_new_gap = channel.arrivals.add_datagram(number, is_stored, has_data, now);
  if (frames.payload_floor) reassembler_.discard_payloads_below(*frames.payload_floor);
  if (frames.floor) {
    const SequenceNumber floor = expand_number(*frames.floor, reassembler_.get_next_sequence());
    term_->highest_received_floor = std::max(term_->highest_received_floor, floor);
    channel.arrivals.add_floor(floor, now);
    reassembler_.add_floor(floor, now);
  }
  schedule_receipt(channel, frames.flags.receipt_mode, has_new_gap, now);
  return {.is_newest = is_newest, .is_answer = frames.flags.is_answer};
}

std::optional<DropReason> Link::State::verify_datagram(const ChannelHeader& header, ByteView datagram) const {
  PlaintextBuffer plaintext;
  Frames frames;
  const auto opened = open_datagram(header, datagram, plaintext, frames);
  const auto* const reason = std::get_if<DropReason>(&opened);
  return reason == nullptr ? std::nullopt : std::optional(*reason);
}

std::variant<uint64_t, DropReason> Link::State::open_datagram(const ChannelHeader& header, ByteView datagram,
                                                              PlaintextBuffer& plaintext, Frames& frames) const {
  if (!term_) return DropReason::stale_term;
  if (datagram.size() <= datagram_overhead || datagram.size() > max_channel_datagram_size ||
      header.channel >= max_channel_count) {
    return DropReason::malformed;
  }
  const Channel* const channel = channels_.find_channel(header.channel);
  const uint64_t number =
      channel == nullptr ? header.datagram_number : channel->arrivals.expand_datagram_number(header.datagram_number);
  const MutableByteView output = MutableByteView(plaintext).first(datagram.size() - datagram_overhead);
  if (!term_->receive_aead.open({header.channel, number}, datagram.first(channel_header_size),
                                datagram.subspan(channel_header_size), output)) {
    return DropReason::forged;
  }
  if (channel != nullptr && !channel->arrivals.is_new(number)) return DropReason::replayed;
  // An agent repeats its settings in every datagram until the owner has confirmed them.
  if (!parse_frames(output, frames) || (!term_->has_receive_position && !frames.settings)) return DropReason::malformed;
  return number;
}

void Link::State::apply_control_frames(Channel& channel, const Frames& frames, TimePoint now) {
  if (!is_agent()) {
    if (frames.settings) apply_settings(*frames.settings, now);
    if (frames.usage) apply_usage(*frames.usage);
    if (frames.report) apply_report(*frames.report, now);
  }
  if (frames.receipt) apply_receipt(channel, *frames.receipt, frames.flags, now);
  if (!is_agent()) return;
  if (frames.acknowledgement) apply_acknowledgement(*frames.acknowledgement);
  if (frames.hints) hints_ = *frames.hints;
  if (frames.probe_request == 0) return;
  channels_.wake_all();
  for (const auto& other : channels_) {
    if ((frames.probe_request & get_channel_bit(other->index)) != 0 && !other->monitor.is_probing()) {
      other->needs_probe = other->is_open;
    }
  }
}

bool Link::State::apply_data_frames(const Frames& frames, TimePoint now) {
  bool is_stored = true;
  // Bindings go first, because they let the fragments behind them be delivered without a copy.
  for (const BindingFrame& binding : frames.bindings) is_stored = reassembler_.add_binding(binding, now) && is_stored;
  for (const FragmentFrame& fragment : frames.fragments)
    is_stored = reassembler_.add_fragment(fragment, now) && is_stored;
  return is_stored;
}

void Link::State::apply_settings(const SettingsFrame& settings, TimePoint now) {
  if (!term_->has_receive_position) {
    term_->has_receive_position = true;
    listener_.skip_packets(settings.retained, LossReason::unconfirmed);
    reassembler_.restart(settings.retained.end, LossReason::unconfirmed);
  }
  if (settings.version <= term_->settings_version) return;
  term_->settings_version = settings.version;
  reassembler_.add_floor(settings.retained.begin, now);
  options_.queue_discipline = settings.is_fifo ? QueueDiscipline::fifo : QueueDiscipline::fair;
  options_.scheduling = settings.uses_late_binding ? Scheduling::late_binding : Scheduling::earliest_arrival;
  options_.duplicates_sparse_flows = settings.duplicates_sparse_flows;
  source_.set_options(options_);

  channels_.wake_all();
  light_route_.reset();
  for (const auto& channel : channels_) {
    if (settings.channels[channel->index] || !channel->is_configured) continue;
    channel->is_configured = false;
    channel->monitor.reset();
    channel->sender.handle_timeout(now);
  }
  for (ChannelIndex index = 0; index < max_channel_count; ++index) {
    const std::optional<ChannelSettings>& channel_settings = settings.channels[index];
    if (!channel_settings) continue;
    Channel& channel = get_channel(index, now);
    channel.is_configured = true;
    channel.policy = static_cast<ChannelPolicy>(channel_settings->policy);
    // Assumed delays are comparable with measured ones only if they also set the peer's clock.
    const bool is_clock_set = term_->newest_peer_time != distant_past;
    channel.sender.assume_path(std::chrono::milliseconds(is_clock_set ? 0 : channel_settings->rtt_ms),
                               channel_settings->hint);
  }
  assume_return_delay();
}

void Link::State::apply_usage(const UsageFrame& usage) {
  for (const auto& channel : channels_) {
    const auto raise_total = [](uint64_t& total, uint64_t reported) {
      return reported > total ? reported - std::exchange(total, reported) : 0;
    };
    channel->reported_received_bytes += raise_total(channel->received_bytes, usage.channels[channel->index].up_bytes);
    channel->reported_sent_bytes += raise_total(channel->sent_bytes, usage.channels[channel->index].down_bytes);
  }
}

void Link::State::apply_receipt(Channel& channel, const ReceiptFrame& receipt, DatagramFlags flags, TimePoint now) {
  const TimePoint peer_time =
      term_->peer_clock.convert_timestamp(receipt.timestamp, channel.sender.get_reverse_delay().get_mean(), now);
  const Duration delay = now - peer_time;
  channel.sender.add_reverse_delay(delay);
  // Probes and answers travel on every channel, whereas regular receipts take the fastest ones.
  if (flags.is_probe || flags.is_answer) {
    assume_return_delay();
  } else if (peer_time >= term_->newest_peer_time) {
    return_delay_.add_sample(delay);
  }
  if (peer_time >= term_->newest_peer_time) {
    term_->newest_peer_time = peer_time;
    source_.set_window(receipt.window);
  }
  SendBuffer& buffer = source_.get_buffer();
  buffer.advance_peer(expand_number(receipt.next_sequence, buffer.get_peer_sequence()));
  for (const ChannelReceipt& channel_receipt : receipt.channels) {
    if (Channel* const described = channels_.find_channel(channel_receipt.channel)) {
      channels_.wake_channel(channel_receipt.channel);
      if (described->sender.handle_receipt(channel_receipt, peer_time, now)) stall_start_time_ = no_deadline;
    }
  }
}

void Link::State::apply_acknowledgement(const AcknowledgementFrame& acknowledgement) {
  SendBuffer& buffer = source_.get_buffer();
  const SequenceNumber limit = std::min(acknowledgement.settled_below, buffer.get_range().end);
  const auto settle_below = [&](SequenceNumber sequence, bool is_delivered) {
    const SequenceRange range{report_.acknowledged_below, std::min(sequence, limit)};
    if (range.end <= range.begin) return;
    report_.acknowledged_below = range.end;
    buffer.release_below(range.end);
    listener_.handle_packets_acknowledged(range, is_delivered);
  };
  for (const SequenceRange& range : acknowledgement.undelivered) {
    settle_below(range.begin, true);
    settle_below(range.end, false);
  }
  settle_below(limit, true);
  // The owner may have further ranges, which it can send only when it knows that these have arrived.
  if (acknowledgement.undelivered.size() == max_undelivered_range_count)
    term_->state_timers.mark_lost(get_item_bit(StateItem::report));
}

void Link::State::apply_report(const SiteReport& report, TimePoint now) {
  const SiteReport previous = term_->peer_report.value_or(SiteReport());
  // Every field is cumulative, so the maximum of each discards a reordered report.
  term_->peer_report = {std::max(previous.delivered_count, report.delivered_count),
                        std::max(previous.passed_count, report.passed_count),
                        std::max(previous.gap_timeout_count, report.gap_timeout_count),
                        std::max(previous.settled_before_term, report.settled_before_term),
                        std::max(previous.queue_dropped_count, report.queue_dropped_count),
                        std::max(previous.acknowledged_below, report.acknowledged_below)};
  // One frame has room for only a few undelivered ranges, so progress of the agent can release the next ones.
  if (report.acknowledged_below > previous.acknowledged_below && report.acknowledged_below < term_->settled_below &&
      term_->undelivered.size() > max_undelivered_range_count) {
    term_->state_timers.mark_changed(StateItem::acknowledgement, now);
  }
}

void Link::State::schedule_receipt(const Channel& channel, ReceiptMode mode, bool has_new_gap, TimePoint now) {
  TimePoint& deadline = term_->receipt_deadline;
  if (has_new_gap) deadline = std::min(deadline, now + channel.arrivals.get_reorder_delay());
  if (mode == ReceiptMode::none) return;
  deadline =
      std::min(deadline, ++term_->unreceipted_count < max_unreceipted_count ? now + get_receipt_delay(mode) : now);
}

TimePoint Link::State::skip_gaps(TimePoint now) {
  TimePoint deadline = no_deadline;
  if (term_->highest_received_floor > reassembler_.get_next_sequence()) {
    SequenceNumber minimum = term_->highest_received_floor;
    for (const auto& channel : channels_) {
      if (!channel->is_configured || now - channel->last_receive_time > channel_live_timeout) continue;
      minimum = std::min(minimum, channel->arrivals.get_passed_sequence(now));
      deadline = std::min(deadline, channel->arrivals.get_pass_time());
    }
    reassembler_.skip_passed_gaps(minimum);
  }
  if (reassembler_.get_deadline() <= now) {
    reassembler_.skip_expired_gaps(now);
    // The sender may be waiting for its window to move.
    term_->receipt_deadline = now;
  }
  return std::min(deadline, reassembler_.get_deadline());
}

}  // namespace stackbond
