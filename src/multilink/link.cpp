#include "multilink/link.h"

#include "multilink/link_state.h"

namespace stackbond {
namespace {

constexpr Duration maintenance_interval = 1s;
// An owner drops what has waited this long for a site that does not answer.
constexpr Duration owner_queue_timeout = 4s;
// While channels work, no packet stays queued for longer than this, even if its flow is shrinking.
// It keeps the backlog of an outage up to the resume limit.
constexpr Duration max_queue_delay = 3s;
// A channel that has been probed in vain for this long is reported as down.
constexpr Duration down_time = 3s;
// A channel that has sent nothing for this long may become dormant.
constexpr Duration min_dormancy_pause = 900ms;

bool differs_significantly(PathHint first, PathHint second) {
  const auto [low, high] = std::minmax(first.kilobits_per_second, second.kilobits_per_second);
  return first.max_datagram_size != second.max_datagram_size || high - low > high / 4;
}

ChannelState get_channel_state(const Channel& channel) {
  if (!channel.is_active()) return ChannelState::down;
  if (!channel.is_joined) return ChannelState::joining;
  if (channel.monitor.get_probing_duration(channel.last_send_time) > down_time) return ChannelState::down;
  return channel.sender.is_stalled() ? ChannelState::stalled : ChannelState::up;
}

}  // namespace

Link::State::TermState::TermState(const TermParameters& parameters)
    : header{.owner = parameters.owner,
             .bundle_id = parameters.bundle_id,
             .epoch = parameters.term.epoch,
             .claim_tag = static_cast<uint8_t>(parameters.term.claim_index)},
      send_aead(parameters.send_key),
      receive_aead(parameters.receive_key),
      has_receive_position(parameters.first_receive_sequence.has_value()) {}

Link::State::State(LinkRole role, const LinkOptions& options, PacketPool& pool, LinkListener& listener, TimePoint now)
    : role_(role),
      options_(options),
      listener_(listener),
      source_(pool, role == LinkRole::agent, *this),
      reassembler_(pool, options.gap_timeout, *this),
      last_receive_time_(now),
      next_maintenance_time_(now + maintenance_interval) {
  source_.set_options(options);
}

void Link::State::start_term(const TermParameters& parameters, TimePoint now) {
  // An owner frees packets on their receipt, so it cannot repeat them in another term.
  STACKBOND_CHECK(is_agent() || !term_);
  reassembler_.restart(parameters.first_receive_sequence.value_or(0), LossReason::owner_failure);
  report_.settled_before_term = report_.delivered_count + report_.passed_count + report_.gap_timeout_count;
  source_.restart();
  if (term_) expect_backlog(now);
  const bool has_earlier_term = term_.has_value();
  term_.emplace(parameters);
  term_->has_unconfirmed_usage = has_earlier_term;
  deadline_ = distant_past;
  channels_.wake_all();
  light_route_.reset();
  for (const auto& channel : channels_) {
    channel->sender.start_term();
    channel->monitor.start_term();
    channel->arrivals = {};
    channel->partial.reset();
    channel->is_joined = channel->needs_answer = channel->needs_null_datagram = false;
    channel->answer_deadline = no_deadline;
    channel->last_receive_time = now;
  }
  return_delay_ = {};
  assume_return_delay();
  last_receive_time_ = outage_end_time_ = now;
  is_searching_ = has_open_keepalive_ = false;
  stall_start_time_ = no_deadline;
  if (is_agent()) {
    term_->retained = source_.get_buffer().get_range();
    change_settings(now);
  }
}

void Link::State::open_channel(ChannelIndex index, ChannelPolicy policy, TimePoint now) {
  Channel& channel = get_channel(index, now);
  if (channel.is_open) return;
  channel.is_open = true;
  light_route_.reset();
  deadline_ = distant_past;
  if (!is_agent()) return;
  channel.policy = policy;
  channel.is_configured = true;
  channel.last_receive_time = now;
  change_settings(now);
}

void Link::State::close_channel(ChannelIndex index, TimePoint now) {
  Channel* const channel = channels_.find_channel(index);
  if (channel == nullptr || !channel->is_open) return;
  channel->is_open = channel->is_joined = false;
  channels_.wake_channel(index);
  deadline_ = distant_past;
  channel->answer_deadline = no_deadline;
  channel->monitor.reset();
  // The channel stays stalled until a probe gets through after it is opened again.
  channel->sender.handle_timeout(now);
  if (!is_agent()) return;
  channel->is_configured = false;
  change_settings(now);
}

void Link::State::enqueue_packet(ByteView packet, TimePoint now) {
  if (packet.empty() || packet.size() > max_packet_size) {
    handle_packet_dropped(packet);
    deadline_ = distant_past;
    return;
  }
  source_.get_queue().enqueue(packet, now);
  // A packet that only joins a batch needs no work before the batch leaves.
  deadline_ = std::min(deadline_, source_.get_batch_time());
}

void Link::State::acknowledge_packets(SequenceNumber settled_below, std::span<const SequenceRange> undelivered,
                                      TimePoint now) {
  if (!term_ || settled_below < term_->settled_below) return;
  term_->settled_below = settled_below;
  term_->undelivered.assign(undelivered.begin(), undelivered.end());
  if (settled_below > term_->peer_report.value_or(SiteReport()).acknowledged_below) {
    term_->state_timers.mark_changed(StateItem::acknowledgement, now);
    deadline_ = std::min(deadline_, term_->state_timers.get_deadline());
  }
}

TimePoint Link::State::poll(TimePoint now) {
  if (now >= deadline_) deadline_ = std::max(run_timers_and_send(now), now + 1us);
  return deadline_;
}

TimePoint Link::State::run_timers_and_send(TimePoint now) {
  if (now >= next_maintenance_time_) run_maintenance(now);
  if (!term_) return no_deadline;
  if (now >= channels_.get_wake_time()) channels_.wake_all();
  TimePoint deadline = skip_gaps(now);
  expire_datagrams(now);
  mark_changed_state(now);
  deadline = std::min(deadline, send_data(now));
  deadline = std::min({deadline, schedule_keepalive(now), schedule_floor(now)});
  if (is_searching_) channels_.wake_all();
  for (Channel* const channel : channels_.list_awake()) {
    if (!channel->is_active()) continue;
    if (is_agent()) {
      schedule_agent_probe(*channel, now);
    } else {
      schedule_owner_probe(*channel, now);
    }
    if (channel->needs_answer || channel->needs_probe || channel->needs_null_datagram)
      send_channel_control(*channel, now);
  }
  // Sending can drop packets and release payloads.
  mark_changed_state(now);
  deadline = std::min(deadline, send_link_control(now));
  for (Channel* const channel : channels_.list_awake()) deadline = std::min(deadline, get_channel_deadline(*channel));
  if (!source_.get_queue().empty()) deadline = std::min(deadline, next_maintenance_time_);
  return std::min(deadline, channels_.get_wake_time());
}

ChannelStatus Link::State::get_channel_status(ChannelIndex index) const {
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
          .own_sent_bytes = channel->sent_bytes - channel->reported_sent_bytes,
          .own_received_bytes = channel->received_bytes - channel->reported_received_bytes,
          .is_confirmed = channel->is_active() && channel->sender.is_confirmed() && !channel->sender.is_stalled()};
}

void Link::State::deliver_packet(SequenceNumber sequence, ByteView packet) {
  ++report_.delivered_count;
  listener_.deliver_packet(sequence, packet);
}

void Link::State::skip_packets(SequenceRange range, LossReason reason) {
  if (reason == LossReason::passed) report_.passed_count += range.size();
  if (reason == LossReason::gap_timeout) report_.gap_timeout_count += range.size();
  listener_.skip_packets(range, reason);
}

void Link::State::handle_packet_numbered(SequenceNumber sequence, ByteView packet) {
  listener_.handle_packet_numbered(sequence, packet);
}

void Link::State::handle_packet_dropped(ByteView packet) {
  ++report_.queue_dropped_count;
  listener_.handle_packet_dropped(packet);
}

void Link::State::confirm_state(uint8_t state_items, TimePoint send_time) {
  if ((state_items & get_item_bit(StateItem::settings)) != 0 && send_time > term_->settings_change_time) {
    term_->are_settings_confirmed = true;
    term_->has_unconfirmed_usage = false;
  }
}

void Link::State::repair_state(uint8_t state_items) {
  if (term_->are_settings_confirmed) state_items &= ~get_item_bit(StateItem::settings);
  term_->state_timers.mark_lost(state_items);
}

Channel& Link::State::get_channel(ChannelIndex index, TimePoint now) {
  STACKBOND_CHECK(index < max_channel_count);
  channels_.wake_channel(index);
  if (Channel* const channel = channels_.find_channel(index)) return *channel;
  auto channel = std::make_unique<Channel>(index, static_cast<SentLogListener&>(*this), return_delay_, now);
  channel->is_configured = !is_agent() && (!term_ || term_->settings_version == 0);
  return channels_.add_channel(std::move(channel));
}

void Link::State::change_settings(TimePoint now) {
  if (!term_) return;
  ++term_->settings_version;
  term_->settings_change_time = now;
  term_->are_settings_confirmed = false;
  term_->state_timers.mark_changed(StateItem::settings, now);
}

void Link::State::assume_return_delay() {
  if (return_delay_.has_sample()) return;
  for (const auto& channel : channels_) {
    const DelayEstimator& delay = channel->sender.get_reverse_delay();
    if (delay.is_known() && (!return_delay_.is_known() || delay.get_mean() < return_delay_.get_mean())) {
      return_delay_.assume(delay.get_mean());
    }
  }
}

void Link::State::mark_changed_state(TimePoint now) {
  if (is_agent() && report_ != announced_report_) term_->state_timers.mark_changed(StateItem::report, now);
  if (source_.get_payload_floor() != term_->announced_payload_floor) {
    term_->state_timers.mark_changed(StateItem::payload_floor, now);
  }
}

void Link::State::run_maintenance(TimePoint now) {
  next_maintenance_time_ = now + maintenance_interval;
  light_route_.reset();
  if (!is_agent() && now - last_receive_time_ > maintenance_interval) {
    source_.get_queue().drop_older_than(now - owner_queue_timeout);
  }
  if (now - last_receive_time_ > maintenance_interval) last_silence_time_ = now;
  const bool has_recovered = outage_start_time_ == no_deadline && now - outage_end_time_ > max_queue_delay;
  // Under overload, short outages follow each other although the peer is never silent for long.
  if (term_ && (has_recovered || now - last_silence_time_ > max_queue_delay)) {
    source_.get_queue().drop_older_than(now - max_queue_delay);
  }
  if (!is_agent() && term_) update_hints(now);
  if (source_.get_queue().has_responsive_load()) {
    const Schedule schedule = schedule_channels(now);
    if (!schedule.assignments.empty()) {
      source_.get_queue().set_delay_floor_limits(get_delay_floor_limits(schedule, options_.scheduling, now));
    }
  }
  source_.get_queue().run_maintenance(now);
  if (!is_agent() && term_ && last_data_send_time_ != distant_past) repeat_first_measurements(now);
  mark_dormant_channels(now);
  if (now - std::max(last_data_send_time_, last_data_receive_time_) < maintenance_interval) return;
  source_.trim();
  reassembler_.trim();
  for (Channel* const channel : channels_.list_awake()) channel->sender.trim();
}

// An unused channel has only the delay sample of its join. A late one would keep a light load off the fastest channel.
void Link::State::repeat_first_measurements(TimePoint now) {
  if (std::exchange(term_->has_repeated_measurements, true)) return;
  for (const auto& channel : channels_) {
    if (!channel->is_usable() || channel->is_slow || now - channel->last_send_time < maintenance_interval / 2) continue;
    channel->needs_null_datagram = true;
    channels_.wake_channel(channel->index);
  }
}

void Link::State::mark_dormant_channels(TimePoint now) {
  for (Channel* const channel : channels_.list_awake()) {
    if (now - channel->last_send_time < min_dormancy_pause || !channel->is_quiescent(now)) continue;
    channel->sender.trim();
    channels_.set_dormant(*channel, get_channel_deadline(*channel));
  }
}

void Link::State::update_hints(TimePoint now) {
  for (Channel* const channel : channels_.list_awake()) {
    const PathHint hint = channel->sender.get_hint();
    if (!differs_significantly(hint, hints_.channels[channel->index])) continue;
    hints_.channels[channel->index] = hint;
    term_->state_timers.mark_changed(StateItem::hints, now);
  }
}

Link::Link(LinkRole role, const LinkOptions& options, PacketPool& pool, LinkListener& listener, TimePoint now)
    : state_(std::make_unique<State>(role, options, pool, listener, now)) {}

Link::~Link() = default;

void Link::start_term(const TermParameters& parameters, TimePoint now) { state_->start_term(parameters, now); }

void Link::open_channel(ChannelIndex channel, ChannelPolicy policy, TimePoint now) {
  state_->open_channel(channel, policy, now);
}

void Link::close_channel(ChannelIndex channel, TimePoint now) { state_->close_channel(channel, now); }

void Link::request_probe(ChannelIndex channel) { state_->request_probe(channel); }

void Link::set_rate_limit(uint32_t kilobits_per_second) { state_->set_rate_limit(kilobits_per_second); }

void Link::enqueue_packet(ByteView packet, TimePoint now) { state_->enqueue_packet(packet, now); }

ReceiveResult Link::handle_datagram(const ChannelHeader& header, ByteView datagram, TimePoint now) {
  return state_->handle_datagram(header, datagram, now);
}

std::optional<DropReason> Link::verify_datagram(const ChannelHeader& header, ByteView datagram) const {
  return state_->verify_datagram(header, datagram);
}

void Link::acknowledge_packets(SequenceNumber settled_below, std::span<const SequenceRange> undelivered,
                               TimePoint now) {
  state_->acknowledge_packets(settled_below, undelivered, now);
}

TimePoint Link::poll(TimePoint now) { return state_->poll(now); }

TimePoint Link::get_deadline() const { return state_->get_deadline(); }

std::optional<SiteReport> Link::get_site_report() const { return state_->get_site_report(); }

uint64_t Link::get_queue_dropped_count() const { return state_->get_queue_dropped_count(); }

size_t Link::get_queued_bytes() const { return state_->get_queued_bytes(); }

TimePoint Link::get_last_receive_time() const { return state_->get_last_receive_time(); }

TimePoint Link::get_stall_start_time() const { return state_->get_stall_start_time(); }

ChannelStatus Link::get_channel_status(ChannelIndex channel) const { return state_->get_channel_status(channel); }

}  // namespace stackbond
