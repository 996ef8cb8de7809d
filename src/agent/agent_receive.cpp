#include <algorithm>

#include "agent/agent_state.h"

namespace stackbond {
namespace {

// Exceeds a geostationary round trip.
constexpr Duration cookie_port_timeout = 1s;

}  // namespace

bool Agent::Impl::handle_datagram(ChannelIndex index, ByteView datagram, TimePoint now) {
  if (index < channels_.size() && is_version_refusal(datagram)) {
    handle_version_refusal(index, datagram, now);
    return false;
  }
  has_answer_ = false;
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  const auto drop_reason = header != nullptr ? dispatch_datagram(index, *header, datagram, now)
                                             : std::optional(std::get<DropReason>(parsed));
  if (drop_reason) ++drops_[*drop_reason];
  return has_answer_;
}

std::optional<DropReason> Agent::Impl::dispatch_datagram(ChannelIndex index, const ChannelHeader& header,
                                                         ByteView datagram, TimePoint now) {
  if (index >= channels_.size() || header.bundle_id != options_.bundle_id) return DropReason::unknown_bundle;
  if (header.type == DatagramType::join_response) return handle_join_response(index, header, datagram, now);
  if (header.type == DatagramType::cookie_challenge) return handle_cookie_challenge(index, header, datagram, now);
  if (!session_) return DropReason::stale_term;
  if (header.type == DatagramType::announcement)
    return handle_announcement(index, datagram, /*is_in_join_response=*/false, now);
  if (!session_->term || !header.matches_term(*session_->term)) return DropReason::stale_term;
  if (header.channel != index) return DropReason::malformed;
  if (header.type == DatagramType::channel_refusal) return handle_channel_refusal(header, datagram, now);
  if (header.type == DatagramType::stall_reply) return handle_stall_reply(header, datagram, now);
  if (header.type != DatagramType::data) return DropReason::malformed;
  // The listener needs the addresses before the link delivers the packets of this datagram.
  if (!session_->has_lease && !session_->link.verify_datagram(header, datagram)) set_lease(true);
  const ReceiveResult result = session_->link.handle_datagram(header, datagram, now);
  if (!result.drop_reason) accept_channel(index, now);
  has_answer_ = result.is_answer;
  if (result.has_new_document) listener_.handle_settings(session_->link.get_peer_document());
  return result.drop_reason;
}

// Returns whether an unauthenticated reply repeats the start of a request or confirmation of this agent.
bool Agent::Impl::is_own_echo(ByteView reply) const {
  if (reply.size() != echo_reply_size) return false;
  const uint64_t id = get_echoed_id(reply);
  const auto has_id = [id](const NoiseInitiator& handshake) {
    return ByteReader(handshake.get_request()).read<uint64_t>() == id;
  };
  return (handshake_ && has_id(*handshake_)) ||
         (session_ && (has_id(session_->handshake) || SessionId{id} == session_->keys.id));
}

std::optional<DropReason> Agent::Impl::handle_cookie_challenge(ChannelIndex index, const ChannelHeader& header,
                                                               ByteView datagram, TimePoint now) {
  if (!is_own_echo(datagram)) return DropReason::forged;
  Channel& channel = channels_[index];
  if (std::exchange(channel.cookie, get_cookie(header)) == get_cookie(header)) return std::nullopt;
  if (channel.state != JoinState::waiting) channel.next_send_time = now;
  // The cookie is valid only at the server that this port reaches.
  if (channel.state == JoinState::joining) channel.port_deadline = now + cookie_port_timeout;
  has_answer_ = true;
  return std::nullopt;
}

void Agent::Impl::handle_version_refusal(ChannelIndex index, ByteView datagram, TimePoint now) {
  if (!is_own_echo(datagram)) {
    ++drops_[DropReason::forged];
  } else if (channels_[index].state == JoinState::joining) {
    refuse_channel(index, make_refusal(RefusalReason::unsupported_version), now);
  }
}

std::optional<DropReason> Agent::Impl::handle_join_response(ChannelIndex index, const ChannelHeader& header,
                                                            ByteView datagram, TimePoint now) {
  if (datagram.size() < join_response_size) return DropReason::malformed;
  const ByteView message = datagram.first(join_response_size).subspan(channel_header_size);
  if (!session_ || !std::ranges::equal(message, session_->response)) {
    auto response = handshake_ ? read_join_response(*handshake_, message) : std::nullopt;
    const bool is_for_open_handshake = response.has_value();
    if (!response && session_) response = read_join_response(session_->handshake, message);
    if (!response) return handle_replaced_response(index, message, now);
    const JoinResponsePayload& payload = response->payload;
    if (!payload.is_accepted) {
      const RefusalReason reason = payload.refusal.reason;
      const bool is_key_in_transition =
          session_ && (is_for_open_handshake ? session_->has_unproven_keys && now < session_->key_result_time
                                             : session_->has_former_keys);
      if (reason == RefusalReason::unknown_subscriber && is_key_in_transition) return std::nullopt;
      if (!session_) renew_ignored_request(channels_[index], reason, now);
      // A refusal of the session's own request may be a replay from a suspension that has ended.
      // A pending session cannot start without the ledger, so its channels dial again and are refused.
      const bool ends_session =
          reason == RefusalReason::suspended_subscriber || (reason == RefusalReason::no_quorum && !get_term());
      if (session_ && (reason == RefusalReason::removed_subscriber || (ends_session && is_for_open_handshake)))
        end_session();
      handle_refusal(index, payload.refusal, now);
      return std::nullopt;
    }
    // A second acceptance of the session's request means that a server has lost that session's pending state.
    if (!is_for_open_handshake) {
      if (!session_->term && !std::exchange(session_->may_be_discarded, true)) next_rejoin_time_ = now;
      if (!session_->term) accept_channel(index, now);
      return DropReason::replayed;
    }
    start_session(response->result, message, header.owner, payload.addresses, now);
  }
  // The server that this port reaches works.
  has_answer_ = channels_[index].state == JoinState::joining;
  accept_channel(index, now);
  if (datagram.size() == join_response_size) return std::nullopt;
  return handle_announcement(index, datagram.subspan(join_response_size), /*is_in_join_response=*/true, now);
}

// Such a response ends the join of its channel, and changes no session.
std::optional<DropReason> Agent::Impl::handle_replaced_response(ChannelIndex index, ByteView message, TimePoint now) {
  if (!replaced_handshake_) return DropReason::forged;
  const auto response = read_join_response(*replaced_handshake_, message);
  if (!response) return DropReason::forged;
  if (channels_[index].state != JoinState::joining || (response->payload.is_accepted && !session_))
    return DropReason::replayed;
  if (response->payload.is_accepted) {
    accept_channel(index, now);
  } else {
    refuse_channel(index, response->payload.refusal, now);
  }
  return std::nullopt;
}

std::optional<DropReason> Agent::Impl::handle_announcement(ChannelIndex index, ByteView datagram,
                                                           bool is_in_join_response, TimePoint now) {
  const auto announcement = open_announcement(datagram, session_->keys.secret);
  if (!announcement) return DropReason::forged;
  if (announcement->term < session_->term) return DropReason::stale_term;
  if (announcement->term != session_->term) {
    start_term(*announcement, now);
  } else if (!is_in_join_response && session_->has_unproven_keys && now >= session_->key_result_time) {
    session_->has_unproven_keys = false;
    listener_.handle_keys_accepted();
  }
  // A later announcement of the term may be a replay.
  has_answer_ |= get_channel_status(index).state == ChannelState::joining;
  accept_channel(index, now);
  return std::nullopt;
}

void Agent::Impl::handle_refusal(ChannelIndex index, const Refusal& refusal, TimePoint now) {
  if (refusal.reason != RefusalReason::channel_limit) last_refusal_time_ = now;
  if (channels_[index].state == JoinState::joining) {
    refuse_channel(index, refusal, now);
  } else if (session_ && handshake_) {
    next_rejoin_time_ = now + draw_retry_delay(refusal);
  }
  const bool lacks_service =
      session_ && now >= std::min(get_rejoin_start_time(), session_->link.get_stall_start_time());
  const bool refuses_keys = session_ && session_->has_unproven_keys && refusal.reason != RefusalReason::timeout;
  if (lacks_service || refuses_keys) listener_.handle_resumption_refused(refusal.reason);
}

std::optional<DropReason> Agent::Impl::handle_stall_reply(const ChannelHeader& header, ByteView datagram,
                                                          TimePoint now) {
  const auto reply = open_stall_reply(datagram, session_->keys.secret);
  if (!reply) return DropReason::forged;
  // An owner's answer to data has no challenge.
  if (reply->challenge != 0 && !session_->stall_reporter.handle_reply(header.datagram_number, *reply, now))
    return DropReason::replayed;
  if (!reply->refusal_reason) return std::nullopt;
  last_refusal_time_ = now;
  listener_.handle_resumption_refused(*reply->refusal_reason);
  return std::nullopt;
}

std::optional<DropReason> Agent::Impl::handle_channel_refusal(const ChannelHeader& header, ByteView datagram,
                                                              TimePoint now) {
  const auto refusal = open_channel_refusal(datagram, session_->keys.secret);
  if (!refusal) return DropReason::forged;
  Channel& channel = channels_[header.channel];
  if (channel.refused_datagram_number) {
    // Serial number arithmetic on 24 bits.
    const uint32_t distance = (header.datagram_number - *channel.refused_datagram_number) & 0xffffff;
    if (distance == 0 || distance >= 0x800000) return DropReason::replayed;
  }
  channel.refused_datagram_number = header.datagram_number;
  if (channel.state == JoinState::joined) {
    // The channel's datagrams asked a full server for a slot.
    channel.state = JoinState::joining;
    listener_.handle_join_started(header.channel);
  }
  if (channel.state == JoinState::joining) refuse_channel(header.channel, *refusal, now);
  return std::nullopt;
}

}  // namespace stackbond
