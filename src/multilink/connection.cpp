#include "multilink/connection.h"

#include "base/timing.h"

namespace stackbond {
namespace {

// A channel that has been probed in vain for this long is reported as down.
constexpr Duration down_time = 3s;
// The failure of an owner stalls all channels within this time. A channel that stalled earlier has failed itself.
constexpr Duration max_common_failure_skew = 1s;
// A channel that has sent nothing for this long may become dormant.
constexpr Duration min_dormancy_pause = 900ms;
constexpr Duration floor_interval = 200ms;
// At 70% loss, a receipt with this many further copies arrives in 94% of the cases.
constexpr int receipt_copy_count = 7;
// Over a third of the datagrams that ArrivalLog::count_recent_losses() examines.
constexpr int min_heavy_loss_count = 6;

ChannelState get_channel_state(const Channel& channel) {
  if (!channel.is_active()) return ChannelState::down;
  if (!channel.is_joined) return ChannelState::joining;
  if (channel.path.get_probing_duration(channel.last_send_time) > down_time) return ChannelState::down;
  return channel.sender.is_stalled() ? ChannelState::stalled : ChannelState::up;
}

bool needs_receipt_copies(const Channel& channel, const ChannelSet& channels, TimePoint now) {
  const ArrivalLog::RecentLoss loss = channel.arrivals.count_recent_losses();
  // An outage leaves only one range.
  if (loss.missing_count < min_heavy_loss_count || loss.range_count < 2 || now - channel.last_receive_time > down_time)
    return false;
  // A receipt on any channel ends a stall, so one working channel makes the copies unnecessary.
  return std::ranges::none_of(channels, [&](const auto& other) {
    return now - other->last_receive_time < timing::min_reported_stall &&
           other->arrivals.count_recent_losses().missing_count <= 1;
  });
}

void start_channel_terms(const ChannelSet& channels, TimePoint now) {
  Duration min_probing_duration = Duration::max();
  for (const auto& channel : channels) {
    if (channel->is_active())
      min_probing_duration = std::min(min_probing_duration, channel->path.get_probing_duration(now));
  }
  for (const auto& channel : channels)
    channel->start_term(channel->path.get_probing_duration(now) - max_common_failure_skew > min_probing_duration, now);
}

}  // namespace

Connection::Connection(RoleTraits traits, const LinkOptions& options, PacketPool& pool, LinkListener& listener,
                       PathManager& paths, TimePoint now)
    : listener_(listener),
      paths_(paths),
      sender_(pool, traits.retains_packets, channels_, *this, *this),
      receiver_(pool, options.gap_timeout, channels_, *this, now),
      next_maintenance_time_(now + maintenance_interval),
      min_datagram_size_(traits.min_datagram_size) {
  set_options(options);
}

void Connection::set_options(const LinkOptions& options) {
  options_ = options;
  sender_.set_options(options);
  receiver_.get_reassembler().set_gap_timeout(options.gap_timeout);
}

void Connection::apply_owner_lateness(bool is_late) {
  if (std::exchange(is_owner_late_, is_late) == is_late) return;
  for (Channel* const channel : channels_) channel->sender.set_owner_late(is_late);
  channels_.wake_channels(channels_.get_in_flight_mask());
  request_poll();
}

void Connection::set_rate_limit(uint32_t kilobits_per_second) {
  sender_.get_source().set_rate_limit(kilobits_per_second);
  request_poll();
}

void Connection::set_rationed_rate(uint32_t bytes_per_second) {
  sender_.set_rationed_rate(bytes_per_second);
  request_poll();
}

void Connection::start_term(const TermParameters& parameters, TimePoint now) {
  receiver_.start_term(parameters.first_receive_sequence.value_or(0), now);
  sender_.start_term(now);
  cipher_.emplace(parameters);
  state_timers_ = {};
  peer_clock_ = {};
  attachments_.start_term(now);
  apply_owner_lateness(false);
  documents_.start_term();
  has_unconfirmed_document_ = is_document_part_due_ = false;
  newest_peer_time_ = next_floor_time_ = distant_past;
  announced_payload_floor_ = 0;
  request_poll();
  channels_.wake_all();
  start_channel_terms(channels_, now);
  return_delay_ = {};
  assume_return_delay();
}

Channel& Connection::get_channel(ChannelIndex index, TimePoint now) {
  STACKBOND_CHECK(index < max_channel_count);
  channels_.wake_channel(index);
  if (Channel* const channel = channels_.find_channel(index)) return *channel;
  auto channel = std::make_unique<Channel>(index, sender_.get_source().get_buffer(),
                                           static_cast<SentLogListener&>(*this), return_delay_, now);
  channel->is_configured = is_new_channel_configured();
  channel->sender.set_owner_late(is_owner_late_);
  return channels_.add_channel(std::move(channel));
}

bool Connection::set_channel_open(Channel& channel) {
  if (std::exchange(channel.is_open, true)) return false;
  sender_.invalidate_schedule();
  request_poll();
  return true;
}

[[gnu::flatten]] void Connection::enqueue_packet(ByteView packet, TimePoint now) {
  if (packet.empty() || packet.size() > max_packet_size) {
    handle_packet_dropped(packet);
    return request_poll();
  }
  PacketSource& source = sender_.get_source();
  source.get_queue().enqueue(packet, now);
  // A packet that only joins a batch needs no work before the batch leaves.
  const Duration delay = source.get_queue().get_backlog_delay(now);
  deadline_ = std::min(deadline_, std::max(source.get_batch_time(), delay > 0ms ? now + delay : distant_past));
}

void Connection::handle_packet_dropped(ByteView packet) {
  ++queue_dropped_count_;
  listener_.handle_packet_dropped(packet);
}

ReceiveResult Connection::handle_datagram(const ChannelHeader& header, ByteView datagram, TimePoint now,
                                          bool is_oversized, Duration queue_delay) {
  PlaintextBuffer plaintext;
  Frames frames;
  const auto opened = open_datagram(header, datagram, plaintext, frames);
  if (const auto* const reason = std::get_if<DropReason>(&opened)) return {.drop_reason = *reason};
  const uint64_t number = std::get<uint64_t>(opened);
  if (is_oversized && frames.fragments.empty()) return {};

  Channel& channel = get_channel(header.channel, now);
  const bool is_newest = channel.arrivals.is_newest(number);
  request_poll();
  channel.is_joined = true;
  channel.needs_answer = channel.needs_answer || frames.flags.is_probe;
  receiver_.record_arrival(channel, datagram.size(), now);
  paths_.handle_arrival(channel, header, channel.arrivals.follows_gap(number), now);
  if (frames.attachment) attachments_.apply_frame(*frames.attachment);
  apply_role_frames(frames, now);
  if (frames.receipt && apply_receipt(channel, *frames.receipt, frames.flags, now)) paths_.handle_progress(header, now);
  receiver_.apply_frames(channel, number, frames, is_oversized, now - queue_delay, now);
  if (frames.parity || channel.received_parity) {
    receiver_.apply_parity(channel, number, ByteView(plaintext).first(datagram.size() - datagram_overhead),
                           frames.parity, now);
  }
  return {.is_newest = is_newest,
          .is_answer = frames.flags.is_answer,
          .has_new_document = frames.document && documents_.apply_frame(*frames.document)};
}

std::optional<DropReason> Connection::verify_datagram(const ChannelHeader& header, ByteView datagram) const {
  PlaintextBuffer plaintext;
  Frames frames;
  const auto opened = open_datagram(header, datagram, plaintext, frames);
  const auto* const reason = std::get_if<DropReason>(&opened);
  return reason == nullptr ? std::nullopt : std::optional(*reason);
}

std::variant<uint64_t, DropReason> Connection::open_datagram(const ChannelHeader& header, ByteView datagram,
                                                             PlaintextBuffer& plaintext, Frames& frames) const {
  if (!cipher_) return DropReason::stale_term;
  if (datagram.size() <= datagram_overhead || datagram.size() > max_channel_datagram_size ||
      header.channel >= max_channel_count) {
    return DropReason::malformed;
  }
  const Channel* const channel = channels_.find_channel(header.channel);
  const uint64_t number =
      channel == nullptr ? header.datagram_number : channel->arrivals.expand_datagram_number(header.datagram_number);
  const MutableByteView output = MutableByteView(plaintext).first(datagram.size() - datagram_overhead);
  if (!cipher_->open_datagram(header.channel, number, datagram, output)) return DropReason::forged;
  if (channel != nullptr && !channel->arrivals.is_new(number)) return DropReason::replayed;
  if (!parse_frames(output, frames) || !accepts_frames(frames)) return DropReason::malformed;
  return number;
}

bool Connection::apply_receipt(Channel& channel, const ReceiptFrame& receipt, DatagramFlags flags, TimePoint now) {
  const TimePoint peer_time =
      peer_clock_.convert_timestamp(receipt.timestamp, channel.sender.get_reverse_delay().get_mean(), now);
  const Duration delay = now - peer_time;
  const bool is_newest = peer_time >= newest_peer_time_;
  channel.sender.add_reverse_delay(delay, now);
  // Probes and answers travel on every channel, whereas regular receipts take the fastest ones.
  if (flags.is_probe || flags.is_answer) {
    assume_return_delay();
  } else if (is_newest) {
    return_delay_.add_sample(delay);
  }
  PacketSource& source = sender_.get_source();
  if (is_newest) {
    newest_peer_time_ = peer_time;
    source.set_window(receipt.window);
  }
  SendBuffer& buffer = source.get_buffer();
  buffer.advance_peer(expand_number(receipt.next_sequence, buffer.get_peer_sequence()));
  // Their timeouts depend on the return delay.
  channels_.wake_channels(channels_.get_in_flight_mask());
  bool has_progress = false;
  for (const ChannelReceipt& channel_receipt : receipt.channels) {
    if (Channel* const described = channels_.find_channel(channel_receipt.channel)) {
      channels_.wake_channel(channel_receipt.channel);
      has_progress |= described->sender.handle_receipt(channel_receipt, peer_time, now);
    }
  }
  return has_progress;
}

void Connection::assume_return_delay() {
  if (return_delay_.has_sample()) return;
  for (const auto& channel : channels_) {
    const DelayEstimator& delay = channel->sender.get_reverse_delay();
    if (delay.is_known() && (!return_delay_.is_known() || delay.get_mean() < return_delay_.get_mean())) {
      return_delay_.assume(delay.get_mean());
    }
  }
}

TimePoint Connection::run_timers_and_send(TimePoint now) {
  if (now >= next_maintenance_time_) run_maintenance(now);
  if (!cipher_) return no_deadline;
  channels_.wake_due_channels(now);
  TimePoint deadline = receiver_.skip_gaps(now);
  expire_datagrams(now);
  mark_changed_state(now);
  deadline = std::min(deadline, sender_.send_data(now));
  deadline = std::min({deadline, paths_.poll(now), schedule_floor(now)});
  for (Channel* const channel : channels_.list_awake()) {
    if (!channel->is_active()) continue;
    paths_.poll_channel(*channel, now);
    if (channel->needs_answer || channel->needs_probe || channel->needs_null_datagram)
      send_channel_control(*channel, now);
  }
  // Sending can drop packets and release payloads.
  mark_changed_state(now);
  deadline = std::min(deadline, send_link_control(now));
  if (is_document_part_due_) send_document_part(now);
  if (get_queued_bytes() > 0 || receiver_.get_reassembler().exceeds_guarantee())
    deadline = std::min(deadline, next_maintenance_time_);
  return std::min(deadline,
                  channels_.update_deadlines([this](const Channel& channel) { return get_channel_deadline(channel); }));
}

void Connection::expire_datagrams(TimePoint now) {
  for (Channel* const channel : channels_.list_awake()) {
    if (channel->sender.get_deadline() > now) continue;
    const bool was_stalled = channel->sender.is_stalled();
    channel->sender.handle_timeout(now);
    paths_.handle_timeout(was_stalled, now);
    if (channel->is_active()) channel->path.start_probing(now);
  }
}

TimePoint Connection::schedule_floor(TimePoint now) {
  if (!sender_.get_source().get_buffer().get_floor()) return no_deadline;
  if (now >= next_floor_time_) {
    next_floor_time_ = now + floor_interval;
    channels_.wake_all();
    for (const auto& channel : channels_) channel->needs_null_datagram |= channel->is_usable();
  }
  return next_floor_time_;
}

TimePoint Connection::get_channel_deadline(const Channel& channel) const {
  return std::min(channel.sender.get_deadline(),
                  channel.is_active() ? paths_.get_channel_deadline(channel) : no_deadline);
}

void Connection::mark_state_changed(StateItem item, TimePoint now) {
  state_timers_.mark_changed(item, now);
  deadline_ = std::min(deadline_, state_timers_.get_deadline());
}

void Connection::mark_changed_state(TimePoint now) {
  if (sender_.get_source().get_payload_floor() != announced_payload_floor_)
    state_timers_.mark_changed(StateItem::payload_floor, now);
}

void Connection::run_maintenance(TimePoint now) {
  next_maintenance_time_ = now + maintenance_interval;
  is_document_part_due_ = has_unconfirmed_document_;
  sender_.run_maintenance(now - get_last_receive_time() > maintenance_interval, now);
  for (Channel* const channel : channels_.list_used()) {
    if (now - channel->last_send_time < min_dormancy_pause || !channel->is_quiescent(now)) continue;
    channel->sender.trim();
    channels_.set_dormant(channel->index);
  }
  if (now - std::max(sender_.get_last_data_time(), receiver_.get_last_data_time()) < maintenance_interval) return;
  sender_.get_source().trim();
  receiver_.get_reassembler().trim();
  for (Channel* const channel : channels_.list_used()) channel->sender.trim();
}

void Connection::send_channel_control(Channel& channel, TimePoint now) {
  // The probe would take a pending receipt to a channel that may be slow or dead.
  if (channel.needs_probe && !channel.sender.has_delay() && receiver_.get_receipt_deadline() != no_deadline &&
      channels_.has_working_channel()) {
    receiver_.request_receipt(now);
    send_link_control(now);
  }
  OutgoingDatagram datagram(MtuProber::min_size);
  datagram.flags.is_answer = std::exchange(channel.needs_answer, false);
  datagram.flags.is_probe = std::exchange(channel.needs_probe, false);
  if (std::exchange(channel.needs_null_datagram, false) || datagram.flags.is_probe)
    datagram.request_receipt(ReceiptMode::immediate);
  paths_.prepare_control_datagram(channel, datagram, now);
  write_common_frames(datagram);
  if (channel.is_usable() && !channel.is_slow && datagram.flags.is_probe) write_state(datagram, now);
  if (datagram.flags.is_probe || datagram.flags.is_answer) receiver_.write_receipt(datagram, now);
  send_single_datagram(channel, datagram, now);
  if (datagram.flags.is_probe || datagram.flags.is_answer) send_receipt_copies(channel, datagram, now);
}

// An agent whose channels lose all receipts for a second reports a stall of its owner.
void Connection::send_receipt_copies(Channel& channel, OutgoingDatagram& datagram, TimePoint now) {
  if (!needs_receipt_copies(channel, channels_, now) || !channel.receipt_copy_budget.try_acquire_token(now)) return;
  // The loss of a copy needs no repair.
  datagram.state_items = 0;
  for (int count = 0; count < receipt_copy_count && listener_.try_acquire_receipt_copy(); ++count)
    send_single_datagram(channel, datagram, now);
}

TimePoint Connection::send_link_control(TimePoint now) {
  if (get_link_control_deadline() > now && !paths_.has_probe_request()) return get_link_control_deadline();
  const TimePoint receipt_deadline = receiver_.get_receipt_deadline();
  Channel* channel = select_control_channel(now);
  // Without a usable channel, state waits for one, and a receipt returns on the channel that worked last.
  if (channel == nullptr && receipt_deadline <= now) channel = channels_.find_channel(receiver_.get_last_channel());
  if (channel == nullptr || !channel->is_open) return receipt_deadline > now ? receipt_deadline : no_deadline;
  OutgoingDatagram datagram(MtuProber::min_size);
  write_common_frames(datagram);
  write_state(datagram, now);
  if (receipt_deadline != no_deadline) receiver_.write_receipt(datagram, now);
  if (paths_.has_probe_request()) write_probe_request_frame(paths_.take_probe_request(), datagram.writer);
  if (!datagram.empty()) send_single_datagram(*channel, datagram, now);
  if (receipt_deadline <= now) send_receipt_copies(*channel, datagram, now);
  return get_link_control_deadline();
}

void Connection::confirm_state(uint8_t state_items, TimePoint send_time) {
  if (contains_item(state_items, StateItem::attachment)) attachments_.confirm_frame(send_time);
  if (!contains_item(state_items, StateItem::document)) return;
  is_document_part_due_ |= documents_.confirm_frame(send_time);
  has_unconfirmed_document_ = documents_.has_unconfirmed_part();
}

// A lost TCP segment blocks all later ones for up to a retransmission timeout. With that as its cost, a TCP channel is
// slow beside a UDP channel of similar delay, so the ordered stream does not wait for it.
void Connection::set_channel_transport(ChannelIndex index, ChannelTransport transport, TimePoint now) {
  constexpr Duration tcp_retransmission_timeout = 200ms;
  get_channel(index, now)
      .sender.set_transport_cost(transport == ChannelTransport::tcp ? tcp_retransmission_timeout : 0ms);
}

void Connection::resume_channel(ChannelIndex index, TimePoint now) {
  get_channel(index, now).sender.end_stall();
  request_poll();
}

bool Connection::send_attachment(TimePoint now) {
  Channel* const channel = attachments_.is_confirmed() ? nullptr : select_control_channel(now);
  if (channel == nullptr) return false;
  OutgoingDatagram datagram(MtuProber::min_size);
  write_common_frames(datagram);
  write_frame(attachments_.make_frame(), datagram.writer);
  datagram.state_items |= get_item_bit(StateItem::attachment);
  datagram.request_receipt(ReceiptMode::lazy);
  send_single_datagram(*channel, datagram, now);
  return true;
}

void Connection::send_document(Bytes document) {
  STACKBOND_CHECK(document.size() <= max_document_size);
  documents_.set_document(std::move(document));
  has_unconfirmed_document_ = is_document_part_due_ = true;
  request_poll();
}

// A part leaves no room for the repeated frames. Each maintenance sends an unconfirmed part again.
void Connection::send_document_part(TimePoint now) {
  is_document_part_due_ = has_unconfirmed_document_;
  Channel* const channel = !has_unconfirmed_document_ || has_repeated_frames() ? nullptr : select_control_channel(now);
  const std::optional<DocumentFrame> frame = channel == nullptr ? std::nullopt : documents_.try_take_frame(now);
  if (!frame) return;
  is_document_part_due_ = false;
  OutgoingDatagram datagram(MtuProber::min_size);
  write_common_frames(datagram);
  write_frame(*frame, datagram.writer);
  datagram.state_items |= get_item_bit(StateItem::document);
  datagram.request_receipt(ReceiptMode::lazy);
  send_single_datagram(*channel, datagram, now);
}

// A schedule would nearly always select the same channel, and would load the state of all.
Channel* Connection::find_sole_data_channel(TimePoint now) const {
  if (!may_skip_control_schedule(now)) return nullptr;
  Channel* const channel = channels_.find_channel(receiver_.get_last_channel());
  const bool is_suitable =
      channel != nullptr && channel->policy == ChannelPolicy::normal && !channel->is_slow && channel->is_usable();
  return is_suitable ? channel : nullptr;
}

Channel* Connection::select_control_channel(TimePoint now) {
  if (Channel* const channel = find_sole_data_channel(now)) return channel;
  const Schedule schedule = sender_.update_schedule(now);
  if (schedule.assignments.empty()) return nullptr;
  // Alternating between the two fastest channels that the peer uses keeps receipts flowing when one of them fails.
  uses_second_control_channel_ = !uses_second_control_channel_;
  const ChannelSnapshot& first = schedule.assignments.front().channel;
  Channel* selected = nullptr;
  for (const auto& [candidate, is_slow, threshold] : schedule.assignments) {
    if (candidate.policy != first.policy) continue;
    // A channel that is slow only because of its past failures can replace silent ones.
    if (is_slow && (selected != nullptr || candidate.delay - candidate.failure_cost > first.delay + slow_exit_skew))
      continue;
    Channel* const channel = channels_.find_channel(candidate.index);
    // The peer's timeouts allow for receipts on a slower channel only while it sends data there.
    const TimePoint use_time =
        selected == nullptr ? channel->last_receive_time : channel->arrivals.get_last_data_time();
    if (get_last_receive_time() - use_time > max_control_channel_silence) continue;
    if (std::exchange(selected, channel) != nullptr || !uses_second_control_channel_) break;
  }
  return selected == nullptr ? channels_.find_channel(first.index) : selected;
}

void Connection::write_common_frames(OutgoingDatagram& datagram) {
  if (const auto floor = sender_.get_source().get_buffer().get_floor())
    write_floor_frame(truncate_number(*floor), datagram.writer);
  write_repeated_frames(datagram);
}

void Connection::write_piggybacked_frames(OutgoingDatagram& datagram, TimePoint now) {
  write_state(datagram, now);
  if (receiver_.is_piggyback_due(now)) receiver_.write_receipt(datagram, now);
}

void Connection::write_state(OutgoingDatagram& datagram, TimePoint now) {
  const uint8_t items = state_timers_.take_items(now);
  if (items == 0) return;
  write_state_items(items, datagram.writer);
  if (contains_item(items, StateItem::payload_floor)) {
    announced_payload_floor_ = sender_.get_source().get_payload_floor();
    write_payload_floor_frame(truncate_number(announced_payload_floor_), datagram.writer);
  }
  datagram.state_items |= items;
  datagram.request_receipt(ReceiptMode::lazy);
}

ChannelBurst Connection::open_burst(Channel& channel, const ChannelSender::Burst& pacing) {
  channels_.wake_channel(channel.index);
  return {channel, pacing, cipher_->encode_header(channel.index, paths_.is_relayed(channel, pacing.now))};
}

[[gnu::flatten]] void Connection::send_datagram(const ChannelBurst& burst, OutgoingDatagram& datagram) {
  Channel& channel = burst.channel;
  datagram.pad_to(min_datagram_size_);
  const size_t size = datagram.size();
  const MutableByteView plaintext = datagram.writer.get_written();
  datagram.flags.batch_level = announced_batch_level_;
  plaintext[0] = encode_flags(datagram.flags);
  const uint64_t number = channel.sender.add_datagram(burst.pacing,
                                                      SentDatagram{.size = static_cast<uint16_t>(size),
                                                                   .state_items = datagram.state_items,
                                                                   .receipt_mode = datagram.flags.receipt_mode,
                                                                   .is_probe = datagram.flags.is_probe,
                                                                   .is_mtu_probe = datagram.is_mtu_probe},
                                                      {datagram.pieces.data(), datagram.pieces.size()});
  if (channel.sent_parity && !channel.sent_parity->add_datagram(number, plaintext)) channel.sent_parity.reset();
  channel.sent_bytes += size;
  ++channel.sent_datagrams;
  channel.last_send_time = burst.pacing.now;
  cipher_->seal_datagram(burst.header, {channel.index, number}, plaintext,
                         listener_.append_datagram(channel.index, size));
}

SettingsFrame Connection::make_settings(const HintsFrame& hints) const {
  SettingsFrame settings{
      .is_fifo = options_.queue_discipline == QueueDiscipline::fifo, .uses_late_binding = true, .accepts_parity = true};
  for (const auto& channel : channels_) {
    if (!channel->is_active()) continue;
    // Without a round-trip time the owner sends no data on the channel before it has measured it.
    const auto rtt = channel->has_inherited_failure()
                         ? 0ms
                         : std::chrono::ceil<std::chrono::milliseconds>(channel->sender.get_rtt());
    settings.channels[channel->index] =
        ChannelSettings{static_cast<uint8_t>(std::min(channel->policy, ChannelPolicy::backup)),
                        static_cast<uint16_t>(rtt.count()), hints.channels[channel->index]};
  }
  return settings;
}

ChannelStatus Connection::get_channel_status(ChannelIndex index) const {
  const Channel* const channel = channels_.find_channel(index);
  if (channel == nullptr) return {};
  return {.state = get_channel_state(*channel),
          .policy = channel->policy,
          .is_slow = channel->is_slow,
          .rtt = channel->sender.get_rtt(),
          .rate_bits_per_second = uint64_t{channel->sender.get_hint().kilobits_per_second} * 1000,
          .max_datagram_size = channel->sender.get_max_datagram_size(),
          .sent_bytes = channel->sent_bytes,
          .received_bytes = channel->received_bytes,
          .sent_datagrams = channel->sent_datagrams,
          .lost_datagrams = channel->sender.get_lost_count(),
          .loss_fraction = channel->sender.get_loss_fraction(),
          .loss_time = channel->sender.get_loss_time(),
          .own_sent_bytes = channel->sent_bytes - channel->reported_sent_bytes,
          .own_received_bytes = channel->received_bytes - channel->reported_received_bytes,
          .is_confirmed = channel->is_active() && channel->sender.is_confirmed() && !channel->sender.is_stalled(),
          .is_configured = channel->is_configured,
          .last_receive_time = channel->last_receive_time};
}

}  // namespace stackbond
