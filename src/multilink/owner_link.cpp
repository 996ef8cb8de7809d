#include "multilink/owner_link.h"

#include "wire/codec.h"

namespace stackbond {
namespace {

// What has waited this long for a site that does not answer is dropped.
constexpr Duration owner_queue_timeout = 4s;
// While its channels work, an agent binds or gives up every payload within the time for which it queues a packet.
constexpr Duration stored_data_timeout = 2 * owner_queue_timeout;
// The default idle timeout, after which a silent site loses its numbered packets too.
constexpr Duration unconfirmed_data_timeout = 60s;

bool differs_significantly(PathHint first, PathHint second) {
  const auto [low, high] = std::minmax(first.kilobits_per_second, second.kilobits_per_second);
  return first.max_datagram_size != second.max_datagram_size || high - low > high / 4;
}

// Raises `total` to `reported`, and returns the difference.
uint64_t raise_total(uint64_t& total, uint64_t reported) {
  return reported > total ? reported - std::exchange(total, reported) : 0;
}

ChannelPolicy apply_rationing(ChannelPolicy policy, ChannelIndex index, ChannelMask rationed_channels) {
  if (policy < ChannelPolicy::backup) return policy;
  return (rationed_channels & get_channel_bit(index)) != 0 ? ChannelPolicy::rationed : ChannelPolicy::backup;
}

}  // namespace

OwnerLink::OwnerLink(const LinkOptions& options, const TermParameters& parameters, PacketPool& pool,
                     LinkListener& listener, TimePoint now)
    : Connection({}, options, pool, listener, path_manager_, now),
      path_manager_(get_sender(), get_receiver(), listener),
      has_receive_position_(parameters.first_receive_sequence.has_value()) {
  start_term(parameters, now);
}

void OwnerLink::request_probe(ChannelIndex index) {
  path_manager_.add_probe_request(index);
  request_poll();
}

void OwnerLink::set_batch_level(uint8_t level) {
  get_sender().get_source().get_queue().set_batch_level(level);
  announce_batch_level(accepts_batch_level_ ? level : 0);
}

void OwnerLink::set_rationed_channels(ChannelMask channels) {
  if (std::exchange(rationed_channels_, channels) == channels) return;
  for (const auto& channel : get_channels())
    channel->policy = apply_rationing(channel->policy, channel->index, channels);
  get_channels().wake_all();
  get_sender().invalidate_schedule();
  request_poll();
}

void OwnerLink::announce_policies(uint32_t kilobits_per_second, std::optional<OutagePolicy> outage_policy,
                                  TimePoint now) {
  const bool has_mark = count_mark_ != CountMark();
  Bytes value = kilobits_per_second != 0 || outage_policy || has_mark ? encode_to_bytes(kilobits_per_second) : Bytes();
  if (outage_policy) std::ranges::copy(encode_to_bytes(outage_policy->fallback_delay_s), std::back_inserter(value));
  if (has_mark) count_mark_.append_bytes(value);
  get_attachments().set_value(value, now);
  if (std::exchange(announced_rate_kbps_, kilobits_per_second) == kilobits_per_second) return;
  has_unsent_rate_plan_ = true;
  request_poll();
}

void OwnerLink::announce_load(OwnerLoad load, TimePoint now) {
  if (!get_attachments().set_load(load, now)) return;
  apply_owner_lateness(load.is_late);
  has_unsent_rate_plan_ = true;
}

// An agent that does not know its plan sends its whole queue at the rate of its channels.
void OwnerLink::mark_changed_state(TimePoint now) {
  if (has_unsent_rate_plan_ && send_attachment(now)) has_unsent_rate_plan_ = false;
  Connection::mark_changed_state(now);
}

void OwnerLink::acknowledge_packets(SequenceNumber settled_below, std::span<const SequenceRange> undelivered,
                                    TimePoint now) {
  if (settled_below < settled_below_) return;
  settled_below_ = settled_below;
  undelivered_.assign(undelivered.begin(), undelivered.end());
  if (settled_below > get_acknowledged_below()) mark_state_changed(StateItem::acknowledgement, now);
}

void OwnerLink::apply_role_frames(const Frames& frames, TimePoint now) {
  if (frames.settings) apply_settings(*frames.settings, now);
  if (frames.usage) apply_usage(*frames.usage);
  if (frames.report) apply_report(*frames.report, now);
  if (frames.attachment && frames.attachment->site_totals) site_totals_ = *frames.attachment->site_totals;
  if (frames.attachment && term_starts_.empty()) {
    term_starts_ = frames.attachment->term_starts;
    apply_term_starts();
  }
}

void OwnerLink::apply_term_starts() {
  is_awaiting_term_starts_ = false;
  if (!uncertain_range_) return;
  for (const TermStart& start : term_starts_) {
    if (std::ranges::count(unwritten_terms_, start.term) > 0)
      uncertain_range_->end = std::clamp(start.next_sequence, uncertain_range_->begin, uncertain_range_->end);
  }
}

void OwnerLink::apply_settings(const SettingsFrame& settings, TimePoint now) {
  Reassembler& reassembler = get_receiver().get_reassembler();
  if (!std::exchange(has_receive_position_, true)) {
    reassembler.restart(settings.retained.begin, LossReason::unconfirmed);
    reassembler.suspend_delivery();
    uncertain_range_ = settings.retained;
    is_awaiting_term_starts_ = settings.has_term_start_in_retained && !unwritten_terms_.empty();
    skip_uncertain_packets(now);
  }
  if (settings.version <= settings_version_) return;
  settings_version_ = settings.version;
  accepts_batch_level_ = settings.accepts_batch_level;
  reassembler.add_floor(settings.retained.begin, now);
  LinkOptions options = get_options();
  options.queue_discipline = settings.is_fifo ? QueueDiscipline::fifo : QueueDiscipline::fair;
  set_options(options);
  get_sender().set_parity_accepted(settings.accepts_parity);

  get_channels().wake_all();
  get_sender().invalidate_schedule();
  for (const auto& channel : get_channels()) {
    if (!settings.channels[channel->index] && channel->is_configured) channel->remove_from_settings(now);
  }
  for (ChannelIndex index = 0; index < max_channel_count; ++index) {
    const std::optional<ChannelSettings>& channel_settings = settings.channels[index];
    if (!channel_settings) continue;
    Channel& channel = get_channel(index, now);
    channel.is_configured = true;
    channel.policy = apply_rationing(static_cast<ChannelPolicy>(channel_settings->policy), index, rationed_channels_);
    // Assumed delays are comparable with measured ones only if they also set the peer's clock.
    channel.sender.assume_path(std::chrono::milliseconds(is_peer_clock_set() ? 0 : channel_settings->rtt_ms),
                               channel_settings->hint);
  }
  assume_return_delay();
}

TimePoint OwnerLink::skip_uncertain_packets(TimePoint now) {
  const auto [begin, end] = *uncertain_range_;
  const SequenceRange range{begin, std::min(end, std::max(begin, write_bound_))};
  // A bound from the gateway is exact, or from an earlier owner that has waited likewise.
  if (is_awaiting_term_starts_ && write_bound_ == UINT64_MAX) return no_deadline;
  if (range.size() > 0 && now < write_bound_deadline_) return write_bound_deadline_;
  uncertain_range_.reset();
  get_listener().skip_packets(range, LossReason::unconfirmed);
  get_receiver().get_reassembler().resume_delivery(range.end);
  // The site may be waiting for its window to move.
  get_receiver().request_receipt(now);
  request_poll();
  return no_deadline;
}

void OwnerLink::apply_usage(const UsageFrame& usage) {
  for (const auto& channel : get_channels()) {
    channel->reported_received_bytes += raise_total(channel->received_bytes, usage.channels[channel->index].up_bytes);
    channel->reported_sent_bytes += raise_total(channel->sent_bytes, usage.channels[channel->index].down_bytes);
  }
}

void OwnerLink::apply_report(const SiteReport& report, TimePoint now) {
  const SiteReport previous = site_report_.value_or(SiteReport());
  // Every field is cumulative, so the maximum of each discards a reordered report.
  site_report_ = {std::max(previous.delivered_count, report.delivered_count),
                  std::max(previous.passed_count, report.passed_count),
                  std::max(previous.gap_timeout_count, report.gap_timeout_count),
                  std::max(previous.settled_before_term, report.settled_before_term),
                  std::max(previous.queue_dropped_count, report.queue_dropped_count),
                  std::max(previous.acknowledged_below, report.acknowledged_below)};
  // One frame has room for only a few undelivered ranges, so progress of the agent can release the next ones.
  if (report.acknowledged_below > previous.acknowledged_below && report.acknowledged_below < settled_below_ &&
      undelivered_.size() > max_undelivered_range_count) {
    mark_state_changed(StateItem::acknowledgement, now);
  }
}

void OwnerLink::write_state_items(uint8_t items, ByteWriter& writer) {
  if (contains_item(items, StateItem::acknowledgement)) write_frame(make_acknowledgement(), writer);
  if (contains_item(items, StateItem::hints)) write_frame(hints_, writer);
}

AcknowledgementFrame OwnerLink::make_acknowledgement() const {
  AcknowledgementFrame frame{.settled_below = settled_below_};
  SequenceNumber position = get_acknowledged_below();
  for (const SequenceRange& range : undelivered_) {
    const SequenceRange unseen{std::max(range.begin, position), std::min(range.end, frame.settled_below)};
    if (unseen.end <= unseen.begin) continue;
    if (!frame.undelivered.empty() && frame.undelivered.back().end == unseen.begin) {
      frame.undelivered.back().end = unseen.end;
    } else if (frame.undelivered.size() < max_undelivered_range_count) {
      frame.undelivered.push_back(unseen);
    } else {
      frame.settled_below = unseen.begin;
      break;
    }
    position = unseen.end;
  }
  return frame;
}

void OwnerLink::send_channel_control(Channel& channel, TimePoint now) {
  if (channel.needs_answer && !channel.sender.has_delay() && now - channel.last_send_time > slow_answer_skew &&
      get_channels().has_working_channel()) {
    // The first probe of a slow channel also gets a receipt on a fast one, which completes its join.
    channel.arrivals.repeat_receipt();
    send_link_control(now);
  }
  Connection::send_channel_control(channel, now);
}

void OwnerLink::run_maintenance(TimePoint now) {
  if (now - get_last_receive_time() > maintenance_interval)
    get_sender().get_source().get_queue().drop_older_than(now - owner_queue_timeout);
  update_hints(now);
  send_attachment(now);
  if (now >= next_expiry_check_time_) {
    next_expiry_check_time_ = now + stored_data_timeout;
    Reassembler& reassembler = get_receiver().get_reassembler();
    has_expired_data_ =
        (reassembler.check_stored_data() && reassembler.exceeds_guarantee()) || check_unconfirmed_data(now);
  }
  Connection::run_maintenance(now);
}

bool OwnerLink::check_unconfirmed_data(TimePoint now) {
  const PacketSource& source = get_sender().get_source();
  const SequenceRange unconfirmed = source.get_buffer().get_range();
  if (unconfirmed.begin >= checked_send_end_) {
    checked_send_end_ = unconfirmed.end;
    send_check_time_ = now;
  }
  return now - send_check_time_ >= unconfirmed_data_timeout && source.exceeds_guarantee();
}

void OwnerLink::update_hints(TimePoint now) {
  for (Channel* const channel : get_channels().list_used()) {
    const PathHint hint = channel->sender.get_hint();
    if (!differs_significantly(hint, hints_.channels[channel->index])) continue;
    hints_.channels[channel->index] = hint;
    mark_state_changed(StateItem::hints, now);
  }
}

void OwnerLink::start_flush(const std::function<void(ByteView, TimePoint)>& handle_queued_packet) {
  get_sender().get_source().get_queue().extract_packets(handle_queued_packet);
  request_poll();
  // The site then repeats fewer upstream packets in the next term.
  if (settled_below_ > get_acknowledged_below()) get_state_timers().mark_lost(get_item_bit(StateItem::acknowledgement));
  if (is_flushed()) return;
  // A null datagram gets its receipt without delay.
  get_channels().wake_all();
  for (const auto& channel : get_channels()) channel->needs_null_datagram = channel->is_usable();
}

bool OwnerLink::is_flushed() const {
  const PacketSource& source = get_sender().get_source();
  return source.get_buffer().get_range().size() == 0 && source.get_queue().empty();
}

Bytes OwnerLink::export_settings() const {
  if (settings_version_ == 0) return {};
  SettingsFrame settings = make_settings(hints_);
  settings.version = settings_version_;
  for (const auto& channel : get_channels()) {
    std::optional<ChannelSettings>& channel_settings = settings.channels[channel->index];
    if (!channel_settings) continue;
    channel_settings->hint = channel->sender.get_hint();
    // Without a round-trip time the next owner does not send on the channel before it has heard from it.
    if (!channel->is_usable()) channel_settings->rtt_ms = 0;
  }
  OutgoingDatagram datagram(max_channel_datagram_size);
  write_frame(settings, datagram.writer);
  return {datagram.writer.get_written().begin(), datagram.writer.get_written().end()};
}

void OwnerLink::import_settings(ByteView settings, TimePoint now) {
  Frames frames;
  if (!has_receive_position_ || !parse_frames(settings, frames) || !frames.settings) return;
  apply_settings(*frames.settings, now);
  // The agent's own settings of this term replace these.
  settings_version_ = 0;
  get_sender().expect_backlog(now);
  // The receipt tells the agent which upstream packets it need not repeat.
  get_receiver().request_receipt(now);
  request_poll();
}

}  // namespace stackbond
