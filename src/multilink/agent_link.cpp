#include "multilink/agent_link.h"

namespace stackbond {
namespace {

// An owner without a rate plan may send no attachment. One with a plan repeats it every second.
constexpr Duration rate_plan_timeout = 5s;

}  // namespace

// A server that is not the owner answers only datagrams that are as long as its answer.
AgentLink::AgentLink(const LinkOptions& options, PacketPool& pool, LinkListener& listener, TimePoint now)
    : Connection({.retains_packets = true, .min_datagram_size = announcement_size}, options, pool, listener,
                 path_manager_, now),
      path_manager_(get_channels(), get_sender(), get_receiver(), listener) {
  static_assert(sizeof STACKBOND_VERSION <= max_agent_version_size);
  get_attachments().set_agent_version(view_bytes(STACKBOND_VERSION));
}

void AgentLink::start_term(const TermParameters& parameters, TimePoint now) {
  settings_state_ = has_term() ? SettingsState::resumed : SettingsState::unknown;
  if (has_term()) get_sender().expect_backlog(now);
  TermStarts term_starts = get_attachments().get_term_starts();
  if (term_starts.size() == TermStarts::capacity()) term_starts.erase(term_starts.begin());
  if (has_term()) term_starts.push_back({term_, retained_.end, report_.settled_before_term});
  term_ = parameters.term;
  Connection::start_term(parameters, now);
  path_manager_.start_term();
  rate_plan_expiry_time_ = no_deadline;
  report_.settled_before_term = report_.count_settled_packets();
  has_unsent_totals_ = !term_starts.empty();
  if (has_unsent_totals_) get_attachments().set_earlier_terms(totals_, term_starts, now);
  retained_ = get_sender().get_source().get_buffer().get_range();
  settings_version_ = 0;
  change_settings(now);
}

void AgentLink::enqueue_packet(ByteView packet, TimePoint now) {
  share_follower_.count_packet(packet, now);
  if (share_follower_.has_share()) apply_fair_share();
  Connection::enqueue_packet(packet, now);
}

void AgentLink::open_channel(ChannelIndex index, ChannelPolicy policy, TimePoint now) {
  Channel& channel = get_channel(index, now);
  if (!set_channel_open(channel)) return;
  channel.policy = policy;
  channel.is_configured = true;
  channel.last_receive_time = now;
  change_settings(now);
}

void AgentLink::close_channel(ChannelIndex index, TimePoint now) {
  Channel* const channel = get_channels().find_channel(index);
  if (channel == nullptr || !channel->is_open) return;
  channel->is_open = channel->is_joined = false;
  channel->answer_deadline = no_deadline;
  channel->remove_from_settings(now);
  get_channels().wake_channel(index);
  request_poll();
  change_settings(now);
}

void AgentLink::set_channel_policy(ChannelIndex index, ChannelPolicy policy, TimePoint now) {
  Channel* const channel = get_channels().find_channel(index);
  if (channel == nullptr || std::exchange(channel->policy, policy) == policy) return;
  get_channels().wake_all();
  get_sender().invalidate_schedule();
  change_settings(now);
}

void AgentLink::set_link_options(const LinkOptions& options, TimePoint now) {
  if (options == get_options()) return;
  set_options(options);
  get_channels().wake_all();
  get_sender().invalidate_schedule();
  change_settings(now);
}

void AgentLink::request_probe(ChannelIndex index) {
  Channel* const channel = get_channels().find_channel(index);
  if (!has_term() || channel == nullptr || !channel->is_active()) return;
  channel->needs_probe = true;
  get_channels().wake_channel(index);
  request_poll();
}

void AgentLink::run_maintenance(TimePoint now) {
  get_attachments().set_value(get_listener().get_channel_report(), now);
  // The settings fill much of each datagram until then.
  if (settings_state_ == SettingsState::confirmed) send_attachment(now);
  if (now >= rate_plan_expiry_time_) apply_rate_plan();
  Connection::run_maintenance(now);
}

// The owner polices the plan without regard to flows. Just below its rate, the excess waits in the flow queue instead.
void AgentLink::apply_rate_plan() {
  rate_plan_expiry_time_ = no_deadline;
  ByteReader reader(get_attachments().get_peer_value());
  const auto kilobits_per_second = reader.read<uint32_t>();
  const uint32_t limit_kbps = reader.is_valid() ? kilobits_per_second - kilobits_per_second / 256 : 0;
  set_rate_limit(limit_kbps);
  get_sender().set_backlog_limits(std::nullopt);
  share_follower_.set_share(limit_kbps, get_attachments().get_peer_load().share_packet_rate);
  if (share_follower_.has_share()) apply_fair_share();
}

void AgentLink::apply_fair_share() {
  get_sender().get_source().set_rate_limit(share_follower_.get_rate_limit_kbps());
  get_sender().set_backlog_limits(share_follower_.get_backlog_limits());
}

void AgentLink::apply_count_mark() {
  const ByteView value = get_attachments().get_peer_value();
  if (value.size() % sizeof(uint32_t) == CountMark::encoded_size)
    add_queue_drops(uncounted_packets_.apply_mark(CountMark::decode_bytes(value.last(CountMark::encoded_size))));
}

UncountedPackets AgentLink::finish_session() {
  PacketSource& source = get_sender().get_source();
  source.get_queue().drop_older_than(no_deadline);
  const SequenceRange unacknowledged = source.get_buffer().get_range();
  const uint64_t reported_count = announced_report_.queue_dropped_count;
  const CountMark& mark = uncounted_packets_.expected_mark;
  return {.drop_count = get_queue_dropped_count() - reported_count,
          .uncertain_count = uncounted_packets_.uncertain_count + unacknowledged.size() + reported_count,
          .expected_mark =
              CountMark::from_totals(mark.packet_count + unacknowledged.end + reported_count, mark.failover_count)};
}

std::optional<OutagePolicy> AgentLink::get_outage_policy() const {
  ByteReader reader(get_attachments().get_peer_value());
  reader.read_bytes(sizeof(uint32_t));
  const OutagePolicy policy{reader.read<uint32_t>()};
  return reader.is_valid() ? std::optional(policy) : std::nullopt;
}

void AgentLink::change_settings(TimePoint now) {
  if (!has_term()) return;
  ++settings_version_;
  settings_change_time_ = now;
  if (settings_state_ == SettingsState::confirmed) settings_state_ = SettingsState::unknown;
  mark_state_changed(StateItem::settings, now);
}

void AgentLink::apply_role_frames(const Frames& frames, TimePoint /*now*/) {
  get_sender().get_source().get_queue().set_batch_level(frames.flags.batch_level);
  if (frames.acknowledgement) apply_acknowledgement(*frames.acknowledgement);
  if (frames.attachment) {
    apply_rate_plan();
    apply_count_mark();
    apply_owner_lateness(get_attachments().get_peer_load().is_late);
  }
  if (frames.hints) hints_ = *frames.hints;
  if (frames.probe_request != 0) path_manager_.handle_probe_request(frames.probe_request);
}

void AgentLink::apply_acknowledgement(const AcknowledgementFrame& acknowledgement) {
  SendBuffer& buffer = get_sender().get_source().get_buffer();
  const SequenceNumber limit = std::min(acknowledgement.settled_below, buffer.get_range().end);
  const auto settle_below = [&](SequenceNumber sequence, bool is_delivered) {
    const SequenceRange range{report_.acknowledged_below, std::min(sequence, limit)};
    if (range.end <= range.begin) return;
    report_.acknowledged_below = range.end;
    const size_t released_bytes = buffer.release_below(range.end);
    if (is_delivered) {
      totals_.acknowledged_count += range.size();
      totals_.acknowledged_bytes += released_bytes;
    }
    get_listener().handle_packets_acknowledged(range, is_delivered);
  };
  for (const SequenceRange& range : acknowledgement.undelivered) {
    settle_below(range.begin, true);
    settle_below(range.end, false);
  }
  settle_below(limit, true);
  // The owner may have further ranges, which it can send only when it knows that these have arrived.
  if (acknowledgement.undelivered.size() == max_undelivered_range_count)
    get_state_timers().mark_lost(get_item_bit(StateItem::report));
}

void AgentLink::write_repeated_frames(OutgoingDatagram& datagram) {
  if (settings_state_ == SettingsState::confirmed) return;
  SettingsFrame settings = make_settings(hints_);
  settings.version = settings_version_;
  settings.accepts_batch_level = true;
  settings.retained = retained_;
  settings.has_term_start_in_retained =
      std::ranges::any_of(get_attachments().get_term_starts(), [this](const TermStart& start) {
        return start.next_sequence >= retained_.begin && start.next_sequence < retained_.end;
      });
  write_frame(settings, datagram.writer);
  write_frame(make_report(), datagram.writer);
  datagram.state_items |= get_item_bit(StateItem::settings);
  if (settings_state_ != SettingsState::resumed) return;
  UsageFrame usage;
  for (const auto& channel : get_channels())
    usage.channels[channel->index] = {channel->sent_bytes, channel->received_bytes};
  write_frame(usage, datagram.writer);
}

void AgentLink::write_state_items(uint8_t items, ByteWriter& writer) {
  if (!contains_item(items, StateItem::report)) return;
  announced_report_ = make_report();
  // Until then the report is among the repeated frames.
  if (settings_state_ == SettingsState::confirmed) write_frame(announced_report_, writer);
}

void AgentLink::mark_changed_state(TimePoint now) {
  if (has_unsent_totals_ && settings_state_ == SettingsState::confirmed && send_attachment(now))
    has_unsent_totals_ = false;
  if (make_report() != announced_report_) get_state_timers().mark_changed(StateItem::report, now);
  Connection::mark_changed_state(now);
}

SiteReport AgentLink::make_report() const {
  SiteReport report = report_;
  report.queue_dropped_count = get_queue_dropped_count();
  return report;
}

void AgentLink::deliver_packet(SequenceNumber sequence, ByteView packet) {
  ++report_.delivered_count;
  totals_.delivered_bytes += packet.size();
  Connection::deliver_packet(sequence, packet);
}

void AgentLink::skip_packets(SequenceRange range, LossReason reason) {
  if (reason == LossReason::passed) report_.passed_count += range.size();
  if (reason == LossReason::gap_timeout) report_.gap_timeout_count += range.size();
  Connection::skip_packets(range, reason);
}

void AgentLink::confirm_state(uint8_t state_items, TimePoint send_time) {
  if (contains_item(state_items, StateItem::settings) && send_time > settings_change_time_) {
    settings_state_ = SettingsState::confirmed;
    if (get_attachments().get_peer_value().empty())
      rate_plan_expiry_time_ = std::min(rate_plan_expiry_time_, send_time + rate_plan_timeout);
  }
  Connection::confirm_state(state_items, send_time);
}

void AgentLink::repair_state(uint8_t state_items) {
  if (settings_state_ == SettingsState::confirmed) state_items &= ~get_item_bit(StateItem::settings);
  Connection::repair_state(state_items);
}

}  // namespace stackbond
