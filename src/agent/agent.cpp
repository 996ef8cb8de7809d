#include "agent/agent.h"

#include <algorithm>

#include "agent/agent_state.h"
#include "base/prefetch.h"
#include "base/timing.h"

namespace stackbond {
namespace {

// It counts from the start of the join, because a slow channel has no time to wait for the answer to its confirmation.
constexpr Duration pending_rejoin_timeout = timing::max_channel_round_trip + timing::heartbeat_interval;
// By then an owner that failed just after its acceptance has been evicted.
constexpr Duration min_pending_rejoin_delay = timing::silence_timeout;

}  // namespace

void Agent::Impl::enqueue_packet(ByteView packet, TimePoint now) {
  if (session_) {
    session_->link.enqueue_packet(packet, now);
  } else {
    ++uncounted_packets_.drop_count;
    listener_.handle_packet_dropped(packet);
  }
}

void Agent::Impl::set_channel_available(ChannelIndex index, bool is_available, TimePoint now) {
  Channel& channel = channels_.at(index);
  if (is_available == (channel.state != JoinState::unavailable)) return;
  if (session_) session_->link.close_channel(index, now);
  release_turn(channel, now);
  channel.state = is_available ? JoinState::waiting : JoinState::unavailable;
  channel.next_send_time = now;
}

void Agent::Impl::set_channel_transport(ChannelIndex index, ChannelTransport transport, TimePoint now) {
  channels_.at(index).transport = transport;
  if (!get_term()) return;
  session_->link.set_channel_transport(index, transport, now);
  if (transport == ChannelTransport::tcp) session_->link.resume_channel(index, now);
  session_->link.request_probe(index);
}

OwnerContact Agent::Impl::get_owner_contact() const {
  if (!get_term()) return {};
  return {session_->link.get_last_receive_time(), session_->link.get_outage_policy(),
          session_->link.get_stall_start_time() == no_deadline && !session_->has_unproven_keys};
}

void Agent::Impl::change_keys(const KeyPair& keys) {
  if (std::exchange(options_.keys, keys).public_key == keys.public_key) return;
  handshake_.reset();
  if (!session_) return;
  session_->has_unproven_keys = session_->has_former_keys = true;
  session_->key_result_time = no_deadline;
  next_rejoin_time_ = distant_past;
}

void Agent::Impl::set_channel_policies(const std::vector<ChannelPolicy>& policies, TimePoint now) {
  channels_.resize(std::max(channels_.size(), policies.size()), {.state = JoinState::unavailable});
  options_.channel_policies.resize(channels_.size());
  for (ChannelIndex index = 0; index < policies.size(); ++index) {
    options_.channel_policies[index] = policies[index];
    if (session_) session_->link.set_channel_policy(index, policies[index], now);
  }
}

void Agent::Impl::set_link_options(const LinkOptions& options, TimePoint now) {
  options_.link = options;
  if (session_) session_->link.set_link_options(options, now);
}

void Agent::Impl::set_rationed_rate(uint32_t bytes_per_second) {
  if (std::exchange(rationed_rate_, bytes_per_second) != bytes_per_second && session_)
    session_->link.set_rationed_rate(bytes_per_second);
}

TimePoint Agent::Impl::poll(TimePoint now) {
  TimePoint deadline = no_deadline;
  if (session_)
    deadline = std::min({poll_confirmation_ports(now), poll_rejoin(now), poll_confirmation(now), poll_lease(now)});
  for (ChannelIndex index = 0; index < channels_.size(); ++index) {
    deadline = std::min({deadline, poll_channel(index, now), poll_late_join(index, now)});
  }
  return session_ ? std::min(deadline, poll_link(now)) : deadline;
}

TimePoint Agent::Impl::probe_channels(TimePoint now) {
  for (ChannelIndex index = 0; index < channels_.size(); ++index) session_->link.request_probe(index);
  return session_->link.poll(now);
}

TimePoint Agent::Impl::poll_link(TimePoint now) {
  AgentLink& link = session_->link;
  TimePoint deadline = link.poll(now);
  if (session_->stall_reporter.take_due_probes(channels_.size(), now)) deadline = probe_channels(now);
  if (const auto round = session_->stall_reporter.poll(link.get_stall_start_time(), now)) {
    // The probes go first, so that their answers precede the replies to the reports.
    deadline = probe_channels(now);
    ChannelHeader header{.owner = session_->owner,
                         .bundle_id = options_.bundle_id,
                         .epoch = session_->term->epoch,
                         .claim_tag = static_cast<uint8_t>(session_->term->claim_index),
                         .datagram_number = round->number};
    for (; header.channel < channels_.size(); ++header.channel) {
      if (channels_[header.channel].state == JoinState::joined || channels_[header.channel].state == JoinState::joining)
        send_datagram(header.channel, seal_stall_report(header, round->report, session_->keys.secret));
    }
  }
  return std::min(deadline, session_->stall_reporter.get_deadline());
}

void Agent::Impl::prefetch_state(LinkAccess access, int level) const {
  if (level == 0) return prefetch_object(*this);
  if (level == 1) prefetch_memory(channels_.data(), channels_.size() * sizeof(Channel));
  if (!session_) return;
  if (level == 1) {
    prefetch_object(session_->has_lease);
    prefetch_object(session_->link);
  } else {
    session_->link.prefetch_state(access, level - 2);
  }
}

ChannelStatus Agent::Impl::get_channel_status(ChannelIndex index) const {
  return session_ ? session_->link.get_channel_status(index) : ChannelStatus{};
}

void Agent::Impl::start_session(const NoiseResult& result, ByteView message, ServerId owner,
                                const SubscriberAddresses& addresses, TimePoint now) {
  const bool had_session = session_ != nullptr;
  if (had_session) discard_session();
  session_ = std::make_unique<Session>(*this, *handshake_, now);
  handshake_.reset();
  session_->link.set_uncounted_packets(uncounted_packets_);
  session_->link.set_rationed_rate(rationed_rate_);
  session_->response.assign(message.begin(), message.end());
  session_->keys = SessionKeys::from_handshake(result);
  session_->owner = owner;
  session_->addresses = addresses;
  TimePoint join_start_time = now;
  for (const Channel& channel : channels_) {
    if (!had_session && channel.state == JoinState::joining)
      join_start_time = std::min(join_start_time, channel.join_start_time);
  }
  session_->pending_rejoin_time = std::max(join_start_time + pending_rejoin_timeout, now + min_pending_rejoin_delay);
  // A refusal of the bundle no longer applies, and joined channels must confirm the session.
  for (Channel& channel : channels_) {
    if (had_session || channel.state != JoinState::joining) channel.next_send_time = now;
    channel.has_turn = false;
  }
  next_rejoin_time_ = distant_past;
  request_renewal_time_ = no_deadline;
  confirmation_port_deadline_ = now + confirmation_port_timeout;
  listener_.handle_session_started(addresses);
}

void Agent::Impl::end_session() {
  discard_session();
  handshake_.reset();
  for (Channel& channel : channels_) {
    if (channel.state == JoinState::joined) channel.state = JoinState::waiting;
  }
}

void Agent::Impl::discard_session() {
  replaced_handshake_ = session_->term ? nullptr : std::make_unique<NoiseInitiator>(session_->handshake);
  uncounted_packets_ = session_->link.finish_session();
  listener_.handle_session_ended();
  session_.reset();
}

void Agent::Impl::start_term(const Announcement& announcement, TimePoint now) {
  session_->term = announcement.term;
  session_->stall_reporter.start_term();
  session_->owner = announcement.owner;
  session_->key_result_time = no_deadline;
  session_->link.start_term({.bundle_id = options_.bundle_id,
                             .owner = announcement.owner,
                             .term = announcement.term,
                             .send_key = announcement.derive_upstream_key(session_->keys.secret),
                             .receive_key = announcement.derive_downstream_key(session_->keys.secret)},
                            now);
  for (ChannelIndex index = 0; index < channels_.size(); ++index) {
    Channel& channel = channels_[index];
    channel.refused_datagram_number.reset();
    // A refusal of the bundle no longer applies.
    if (channel.state == JoinState::waiting) channel.next_send_time = now;
    if (channel.state == JoinState::joining || channel.state == JoinState::joined) open_channel(index, now);
  }
  listener_.handle_term_started(announcement.term, announcement.owner);
}

void Agent::Impl::open_channel(ChannelIndex index, TimePoint now) {
  if (!get_term()) return;
  channels_[index].next_probe_time = now + first_receipt_timeout;
  session_->link.open_channel(index, options_.channel_policies[index], now);
  session_->link.set_channel_transport(index, channels_[index].transport, now);
}

TimePoint Agent::Impl::poll_lease(TimePoint now) {
  const TimePoint expiry_time = session_->link.get_last_receive_time() + address_lease_duration;
  const bool has_lease = now < expiry_time;
  set_lease(has_lease);
  return has_lease ? expiry_time : no_deadline;
}

void Agent::Impl::set_lease(bool has_lease) {
  const bool had_lease = std::exchange(session_->has_lease, has_lease);
  if (has_lease && !had_lease) listener_.handle_lease_renewed(session_->addresses);
  if (!has_lease && had_lease) listener_.handle_lease_expired();
}

Agent::Agent(AgentOptions options, PacketPool& pool, AgentListener& listener, RandomSource& random)
    : impl_(std::make_unique<Impl>(std::move(options), pool, listener, random)) {}

Agent::~Agent() = default;

void Agent::enqueue_packet(ByteView packet, TimePoint now) { impl_->enqueue_packet(packet, now); }

bool Agent::handle_datagram(ChannelIndex channel, ByteView datagram, TimePoint now) {
  return impl_->handle_datagram(channel, datagram, now);
}

void Agent::set_channel_available(ChannelIndex channel, bool is_available, TimePoint now) {
  impl_->set_channel_available(channel, is_available, now);
}

void Agent::set_channel_transport(ChannelIndex channel, ChannelTransport transport, TimePoint now) {
  impl_->set_channel_transport(channel, transport, now);
}

bool Agent::is_settled() const { return impl_->is_settled(); }

void Agent::set_uncounted_packets(const UncountedPackets& packets) { impl_->set_uncounted_packets(packets); }

UncountedPackets Agent::finish_counting() { return impl_->finish_counting(); }

OwnerContact Agent::get_owner_contact() const { return impl_->get_owner_contact(); }

TimePoint Agent::get_last_refusal_time() const { return impl_->get_last_refusal_time(); }

void Agent::change_keys(const KeyPair& keys) { impl_->change_keys(keys); }

void Agent::set_channel_policies(const std::vector<ChannelPolicy>& policies, TimePoint now) {
  impl_->set_channel_policies(policies, now);
}

void Agent::set_link_options(const LinkOptions& options, TimePoint now) { impl_->set_link_options(options, now); }

void Agent::set_rationed_rate(uint32_t bytes_per_second) { impl_->set_rationed_rate(bytes_per_second); }

void Agent::send_status(Bytes document) { impl_->send_status(std::move(document)); }

bool Agent::is_status_confirmed() const { return impl_->is_status_confirmed(); }

TimePoint Agent::poll(TimePoint now) { return impl_->poll(now); }

void Agent::prefetch_state(LinkAccess access, int level) const { impl_->prefetch_state(access, level); }

std::optional<Term> Agent::get_term() const { return impl_->get_term(); }

ChannelStatus Agent::get_channel_status(ChannelIndex channel) const { return impl_->get_channel_status(channel); }

const Counters<DropReason>& Agent::get_drop_counters() const { return impl_->get_drop_counters(); }

}  // namespace stackbond
