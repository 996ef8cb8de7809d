#include <algorithm>

#include "agent/agent_state.h"
#include "base/timing.h"

namespace stackbond {
namespace {

constexpr Duration confirmation_interval = 100ms;
// A session that stays pending waits for a busy group, so its confirmations and their ports slow down to this factor.
constexpr int max_confirmation_backoff_factor = 6;
constexpr Duration rejoin_interval = 500ms;
// After this much silence the agent also sends join requests, in case its session or its owner no longer exists.
// Unlike a stall report, such a request needs no coordinator: any server can refuse it.
constexpr Duration rejoin_timeout = timing::resume_limit - timing::join_limit;
// The same for a stall, in which an owner that receives nothing may still send. A stall starts late, with a timeout.
constexpr Duration stalled_rejoin_timeout = rejoin_timeout - timing::max_channel_round_trip;
constexpr Duration request_renewal_delay = timing::resume_limit;
constexpr int min_renewal_timeout_count = 3;
// From the first request under new keys, or the first in a new term.
constexpr Duration key_result_delay = 2 * timing::join_limit;
constexpr Duration max_retry_delay = 300s;
constexpr int max_timeout_backoff_exponent = 4;
// More `timeout` refusals in a row than a failover causes.
constexpr int min_busy_timeout_count = 5;
// After this many refusals for no_quorum on one channel, the delay doubles, which halves the dial rate at the end of a
// long outage of the ledger.
constexpr int max_fast_quorum_retry_count = 3;

// Between these times of silence the link's search changes ports every 125 ms, and each port must carry a request.
constexpr Duration min_search_silence = 500ms;
constexpr Duration max_search_silence = 5s;
constexpr Duration search_request_interval = 120ms;

// The port selects the server, which may have failed. A geostationary channel cannot wait to find that out, so each
// repeat leaves from a new port. A flooded server answers only a source that repeats its request, so the first port of
// each second carries two.
constexpr Duration request_interval = timing::heartbeat_interval;
constexpr Duration first_port_timeout = 3 * request_interval / 2;
constexpr Duration late_request_interval = 250ms;
// While the owner is late, the interval doubles up to this. The channel's probes can join it meanwhile.
constexpr Duration max_late_owner_request_interval = 2s;

// A request that is sent this late leaves a geostationary channel no time to wait for the group.
constexpr Duration urgent_request_delay = 150ms;

// A request until this time is answered within the join limit on a geostationary channel.
constexpr Duration last_timely_request_time = 340ms;

// A burst of losses can last for a number of datagrams instead of a time, so a late join sends up to 40 further probes.
constexpr Duration late_probe_interval = 10ms;
constexpr Duration last_late_probe_time = first_receipt_timeout + 40 * late_probe_interval;
// The agent cannot see an outage end, so a channel whose bytes are free keeps probing. No queue fills, because the
// first probe that arrives ends the join.
constexpr Duration outage_probe_interval = 2 * late_probe_interval;

// The later requests take 5.5 kbit/s, so that they do not fill the queue of a slow channel. Without a term that channel
// may be the only one, so the first second has fewer requests too.
Duration get_request_interval(Duration elapsed, bool has_term) {
  if (has_term) return elapsed < timing::join_limit ? request_interval : late_request_interval;
  if (elapsed < first_port_timeout) return request_interval;
  if (elapsed < last_timely_request_time) return 40ms;
  return elapsed < timing::max_channel_round_trip ? 2 * request_interval : late_request_interval;
}

}  // namespace

void Agent::Impl::accept_channel(ChannelIndex index, TimePoint now) {
  Channel& channel = channels_[index];
  if (channel.state != JoinState::joining) return;
  channel.state = JoinState::joined;
  channel.next_send_time = now;
  channel.port_deadline = no_deadline;
  channel.timeout_count = channel.refusal_count = 0;
  listener_.handle_join_accepted(index);
}

void Agent::Impl::refuse_channel(ChannelIndex index, const Refusal& refusal, TimePoint now) {
  Channel& channel = channels_[index];
  channel.has_turn = false;
  Duration retry_delay = draw_retry_delay(refusal);
  if (refusal.reason == RefusalReason::timeout) {
    // Repeated timeouts mean overload, which quick retries would sustain.
    retry_delay *= 1 << std::clamp(channel.timeout_count++ - 1, 0, max_timeout_backoff_exponent);
  } else if (refusal.reason != RefusalReason::channel_limit && ++channel.refusal_count > 1 && !session_) {
    if (refusal.reason == RefusalReason::no_quorum && channel.refusal_count > max_fast_quorum_retry_count)
      retry_delay *= 2;
    // The whole bundle is refused, so its channels take turns. An acceptance on one starts all of the others.
    TimePoint last_turn_time = now;
    for (const Channel& other : channels_) {
      if (other.has_turn && other.state == JoinState::waiting)
        last_turn_time = std::max(last_turn_time, other.next_send_time);
    }
    retry_delay += last_turn_time - now;
    channel.has_turn = true;
  }
  channel.state = JoinState::waiting;
  channel.next_send_time = now + retry_delay;
  // These refusals can be particular to the server that this port reaches.
  const bool needs_other_server = refusal.reason == RefusalReason::channel_limit ||
                                  refusal.reason == RefusalReason::no_quorum || channel.timeout_count > 1;
  channel.port_deadline = needs_other_server ? now : no_deadline;
  if (session_ && refusal.reason == RefusalReason::channel_limit) session_->link.close_channel(index, now);
  listener_.handle_join_refused(index, refusal.reason, retry_delay);
}

// Each later channel takes the turn of its predecessor, so that the bundle misses no attempt.
void Agent::Impl::release_turn(Channel& channel, TimePoint now) {
  if (!std::exchange(channel.has_turn, false)) return;
  TimePoint free_time = channel.state == JoinState::waiting ? channel.next_send_time : now;
  std::vector<Channel*> successors;
  for (Channel& other : channels_) {
    if (other.has_turn && other.state == JoinState::waiting && other.next_send_time > free_time)
      successors.push_back(&other);
  }
  std::ranges::sort(successors, {}, &Channel::next_send_time);
  for (Channel* successor : successors) std::swap(successor->next_send_time, free_time);
}

// The group ignores the request of a session that another router with the same key has replaced, and the site then gets
// only timeouts. Those of an overload rarely last as long.
void Agent::Impl::renew_ignored_request(const Channel& channel, RefusalReason reason, TimePoint now) {
  if (reason == RefusalReason::timeout) {
    if (now < request_renewal_time_ || channel.timeout_count < min_renewal_timeout_count) return;
    replaced_handshake_ = std::move(handshake_);
  }
  request_renewal_time_ = no_deadline;
}

// Adds up to 50%, so that refused sites do not return together.
Duration Agent::Impl::draw_retry_delay(const Refusal& refusal) {
  const Duration delay = std::clamp<Duration>(std::chrono::milliseconds(refusal.retry_delay_ms), 10ms, max_retry_delay);
  return delay + Duration(random_.generate_uint64() % static_cast<uint64_t>(delay.count() / 2));
}

TimePoint Agent::Impl::poll_channel(ChannelIndex index, TimePoint now) {
  Channel& channel = channels_[index];
  const bool has_term = get_term().has_value();
  if (channel.state == JoinState::joining && has_term && get_channel_status(index).is_confirmed)
    accept_channel(index, now);
  if (channel.state == JoinState::unavailable || (channel.state == JoinState::joined && has_term)) return no_deadline;
  if (channel.state == JoinState::joining && now - channel.join_start_time >= timing::join_limit)
    release_turn(channel, now);
  if (now < channel.next_send_time) return channel.next_send_time;

  const bool is_new_join = channel.state == JoinState::waiting;
  const bool has_new_port = channel.state != JoinState::joined && now >= channel.port_deadline;
  if (has_new_port) {
    listener_.request_new_port(index);
    const Duration elapsed = now - channel.join_start_time;
    channel.port_deadline = now + (elapsed >= timing::join_limit && elapsed % timing::join_limit < late_request_interval
                                       ? late_request_interval + first_port_timeout
                                       : 0s);
    // The receipt of a probe returns on the fastest channel, so it can still be in time.
    if (has_term && elapsed >= first_receipt_timeout && elapsed < timing::join_limit)
      session_->link.request_probe(index);
  }
  if (is_new_join) {
    channel.state = JoinState::joining;
    channel.join_start_time = now;
    channel.port_deadline = now + first_port_timeout;
    open_channel(index, now);
    listener_.handle_join_started(index);
  }
  if (channel.state == JoinState::joined) {
    send_confirmation(index);
    return channel.next_send_time = now + confirmation_interval * get_confirmation_backoff_factor(now);
  }
  const Duration elapsed = now - channel.join_start_time;
  // The probe from the first port is probably on its way, and leaving that port would move the channel at the owner.
  const bool is_redundant = has_new_port && !is_new_join && has_term && elapsed < first_receipt_timeout;
  if (!session_) request_renewal_time_ = std::min(request_renewal_time_, now + request_renewal_delay);
  send_join_request(index, session_ ? session_->handshake : get_open_handshake(), elapsed >= urgent_request_delay,
                    is_redundant ? session_->owner : no_server);
  if (is_redundant) listener_.restore_previous_port(index);
  // The servers answer such a channel, only late, so quick repeats would add to their load and take a port each.
  const bool is_group_busy = channel.timeout_count >= min_busy_timeout_count;
  Duration interval = is_group_busy ? late_request_interval : get_request_interval(elapsed, has_term);
  if (has_late_owner()) interval = std::clamp(elapsed, late_request_interval, max_late_owner_request_interval);
  const Duration silence = has_term ? now - session_->link.get_last_receive_time() : 0s;
  const bool is_searching = silence > min_search_silence && silence < max_search_silence;
  return channel.next_send_time = now + (is_searching ? std::min(interval, search_request_interval) : interval);
}

// In a stall the owner is the likely cause, and may be overloaded. These probes would keep a late owner late.
TimePoint Agent::Impl::poll_late_join(ChannelIndex index, TimePoint now) {
  Channel& channel = channels_[index];
  if (channel.state != JoinState::joining || !get_term()) return no_deadline;
  const bool is_outage = now - channel.join_start_time >= last_late_probe_time;
  if (is_outage && options_.channel_policies[index] != ChannelPolicy::normal) return no_deadline;
  if (session_->link.get_stall_start_time() != no_deadline || has_late_owner()) return no_deadline;
  if (now < channel.next_probe_time) return channel.next_probe_time;
  session_->link.request_probe(index);
  return channel.next_probe_time = now + (is_outage ? outage_probe_interval : late_probe_interval);
}

int Agent::Impl::get_confirmation_backoff_factor(TimePoint now) const {
  return static_cast<int>(
      std::clamp<int64_t>((now - session_->start_time) / timing::join_limit, 1, max_confirmation_backoff_factor));
}

TimePoint Agent::Impl::poll_confirmation_ports(TimePoint now) {
  if (session_->term) return no_deadline;
  if (now < confirmation_port_deadline_) return confirmation_port_deadline_;
  for (ChannelIndex index = 0; index < channels_.size(); ++index) {
    if (channels_[index].state != JoinState::unavailable) listener_.request_new_port(index);
  }
  return confirmation_port_deadline_ = now + confirmation_port_timeout * get_confirmation_backoff_factor(now);
}

// A channel that has not joined confirms too: a late refusal may have ended the join of the channel that brought the
// acceptance, or that channel may have failed since.
TimePoint Agent::Impl::poll_confirmation(TimePoint now) {
  if (session_->term) return no_deadline;
  if (now < next_confirmation_time_) return next_confirmation_time_;
  for (ChannelIndex index = 0; index < channels_.size(); ++index) {
    if (channels_[index].state == JoinState::waiting) send_confirmation(index);
  }
  return next_confirmation_time_ = now + confirmation_interval * get_confirmation_backoff_factor(now);
}

TimePoint Agent::Impl::get_rejoin_start_time() const {
  if (!session_->term) return session_->pending_rejoin_time;
  const TimePoint silence_deadline = session_->link.get_last_receive_time() + rejoin_timeout;
  return std::min(silence_deadline - stalled_rejoin_timeout, session_->link.get_stall_start_time()) +
         stalled_rejoin_timeout;
}

TimePoint Agent::Impl::poll_rejoin(TimePoint now) {
  const TimePoint start_time = get_rejoin_start_time();
  if (now < start_time && !session_->has_unproven_keys && (session_->term || !session_->may_be_discarded)) {
    handshake_.reset();
    next_rejoin_time_ = distant_past;
    return start_time;
  }
  if (now < next_rejoin_time_) return next_rejoin_time_;
  session_->key_result_time = std::min(session_->key_result_time, now + key_result_delay);
  // A port may select a failed server. In a term, the link's search changes the ports.
  const bool is_searching = now < start_time + (session_->term ? timing::join_limit : rejoin_interval);
  for (ChannelIndex index = 0; index < channels_.size(); ++index) {
    if (channels_[index].state == JoinState::unavailable) continue;
    if (is_searching && !session_->term) listener_.request_new_port(index);
    send_join_request(index, get_open_handshake());
  }
  return next_rejoin_time_ = now + (is_searching ? search_request_interval : rejoin_interval);
}

const NoiseInitiator& Agent::Impl::get_open_handshake() {
  if (!handshake_) {
    const JoinRequestPayload payload{session_ ? session_->keys.id : SessionId{}, /*reads_rejections=*/true};
    handshake_ = std::make_unique<NoiseInitiator>(options_.keys, options_.group_public_key,
                                                  random_.generate_array<sizeof(Key)>(),
                                                  make_noise_prologue(options_.bundle_id), encode_to_bytes(payload));
  }
  return *handshake_;
}

void Agent::Impl::send_join_request(ChannelIndex index, const NoiseInitiator& handshake, bool is_urgent,
                                    ServerId owner) {
  send_datagram(index, make_join_request(options_.bundle_id, index, handshake.get_request(), options_.group_public_key,
                                         channels_[index].cookie, is_urgent, owner));
}

void Agent::Impl::send_confirmation(ChannelIndex index) {
  send_datagram(index,
                make_confirmation(session_->keys, options_.bundle_id, session_->owner, index, channels_[index].cookie));
}

void Agent::Impl::send_datagram(ChannelIndex index, const Bytes& datagram) {
  std::ranges::copy(datagram, listener_.append_datagram(index, datagram.size()).begin());
}

}  // namespace stackbond
