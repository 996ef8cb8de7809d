#pragma once

#include <optional>

#include "base/time.h"
#include "wire/channel_transport.h"

namespace stackbond {

// Decides whether one channel uses UDP or TCP. It moves to TCP only while servers answer there and do not answer pings
// over UDP, so the failure of an owner, of the uplink or of the whole group moves nothing. It does no I/O.
class TransportSelector {
 public:
  // The channel gets no answers.
  void handle_silence(TimePoint now);
  // A pong or another answer has arrived over UDP.
  void handle_udp_answer(TimePoint now);
  // `is_tcp_answered` tells whether servers answer over TCP. Returns true if a ping over UDP is due.
  bool poll(bool is_tcp_answered, TimePoint now);
  // Reports the address family of the ping that poll() has requested.
  void handle_ping_sent(bool is_ipv4);

  [[nodiscard]] TimePoint get_deadline() const;
  // Returns true while TCP carries the channel and the pings test whether a recent pong repeats.
  [[nodiscard]] bool is_confirming_return() const { return state_ == State::tcp && has_recent_pong(); }
  [[nodiscard]] bool needs_tcp_connection() const { return state_ != State::udp && state_ != State::pinging; }
  [[nodiscard]] ChannelTransport get_transport() const {
    return state_ == State::tcp ? ChannelTransport::tcp : ChannelTransport::udp;
  }

 private:
  // Before `tcp`, one answer over UDP leads back to `udp`.
  //   udp        Nothing suggests that UDP is blocked.
  //   pinging    The channel is silent, and pings test UDP.
  //   dialing    The pings got no answer, so TCP is tested too.
  //   comparing  TCP has answered. UDP gets a little longer, in case an outage of both has just ended.
  //   tcp        TCP carries the channel, until several pings in a row get their pongs.
  //   returning  UDP carries it again, and the connection delivers what is in flight.
  enum class State : uint8_t { udp, pinging, dialing, comparing, tcp, returning };

  void enter_state(State state, TimePoint end_time = no_deadline);
  [[nodiscard]] TimePoint get_ping_time() const;
  [[nodiscard]] bool has_recent_pong() const;

  State state_ = State::udp;
  TimePoint state_end_time_ = no_deadline;
  TimePoint silence_start_time_;
  TimePoint last_ping_time_;
  TimePoint last_pong_time_ = distant_past;
  std::optional<bool> was_last_ping_ipv4_;
  bool are_families_alternating_ = false;
  int consecutive_pong_count_ = 0;
};

}  // namespace stackbond
