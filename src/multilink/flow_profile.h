#pragma once

#include <tuple>

#include "base/time.h"
#include "multilink/ip_packet.h"

namespace stackbond {

// Voice codecs send a packet at least this often.
inline constexpr Duration max_voice_interval = 70ms;

// Classifies one flow by its behaviour (journal/real_time_flows.md).
//   transfer   TCP and QUIC, unless they are marked, and any flow that has recently exceeded the rate for real-time
//              flows, or has changed its rate with its queue.
//   candidate  Any other flow. It has priority, so its queue is empty, and one that wants more rate soon exceeds that.
//   real-time  A candidate whose rate is steady.
// It fits into one cache line, so its times are relative to the latest packet.
class FlowProfile {
 public:
  // `max_rate` is the bytes per second of a real-time flow that the channels can carry.
  void add_packet(const FlowIdentity& identity, size_t size, float max_rate, TimePoint now);
  // The flow has a backlog despite its priority. If it then changes its rate, it has congestion control.
  void handle_backlog();
  // From now on the flow has priority only while it is established.
  void expect_transfer() { expects_transfer_ = true; }

  [[nodiscard]] TimePoint get_last_time() const { return last_time_; }
  [[nodiscard]] bool has_priority() const { return has_priority_ && (!expects_transfer_ || is_established()); }
  // Among the flows with priority, the lowest goes first: those that delay the others by little, and then the oldest of
  // those that have caused the least congestion.
  [[nodiscard]] std::tuple<bool, uint8_t, TimePoint> get_rank() const {
    return {!is_light_, demotion_count_, last_time_ - priority_age_};
  }
  // In bytes per second. It is 0 unless the flow is real-time.
  [[nodiscard]] uint32_t get_real_time_rate() const { return steady_score_ > 0 && has_priority() ? rate_ : 0; }
  // Returns the rate so far of a candidate that is too young to be steady, or else 0.
  [[nodiscard]] uint32_t get_presumed_rate() const;
  // Returns whether the flow has been real-time for seconds.
  [[nodiscard]] bool is_established() const { return steady_score_ > max_steady_score / 2; }
  // Returns whether small packets of one size keep a steady interval, as those of voice do.
  [[nodiscard]] bool has_call() const { return call_memory_ > 0us; }
  // Returns whether they do so in a transfer, as in a VPN with a call inside.
  [[nodiscard]] bool is_tunnel_with_call() const { return !has_priority_ && has_call(); }
  // Returns whether the latest packet may be the handshake of a connection inside a VPN, and whether any one was.
  [[nodiscard]] bool has_inner_handshake() const { return has_inner_handshake_; }
  [[nodiscard]] bool may_be_tunnel() const { return may_be_tunnel_; }
  // Returns whether the latest packet is among the first of a TCP or QUIC connection.
  [[nodiscard]] bool is_in_slow_start() const { return is_responsive_ && packet_count_ < slow_start_packet_count; }
  // Returns whether the flow's packets may wait for a batch. A short transfer takes a fixed number of round trips.
  [[nodiscard]] bool is_bulk() const {
    return ((has_full_packet_ && packet_count_ > 8) || mean_gap_ < min_sparse_gap) && !is_in_first_flights();
  }
  // Returns whether the flow is TCP, or has had a handshake of QUIC.
  [[nodiscard]] bool is_responsive() const { return is_responsive_; }
  // Returns whether the flow is a transfer of QUIC or inside a VPN, which its next packets would not show.
  [[nodiscard]] bool is_known_by_handshake() const {
    return is_responsive_ ? !is_tcp_ && !has_priority() : may_be_tunnel_ && has_full_packet_;
  }
  [[nodiscard]] bool is_tcp() const { return is_tcp_; }

 private:
  using ShortDuration = std::chrono::duration<int32_t, std::micro>;

  // Voice and games send at most one packet in this time.
  static constexpr Duration min_sparse_gap = 7ms;
  static constexpr uint16_t slow_start_packet_count = 1000;
  static constexpr uint8_t max_steady_score = 32;

  [[nodiscard]] bool is_in_first_flights() const {
    return (is_responsive_ || may_be_tunnel_) && packet_count_ < slow_start_packet_count;
  }
  void remove_priority();
  void update_priority(size_t size, ShortDuration gap, float max_rate);
  void measure_steadiness(size_t size, ShortDuration gap, float max_rate);
  void track_period(size_t size, ShortDuration gap);

  TimePoint last_time_ = distant_past;
  // The moving average of the time between packets. The gap before the first one starts it.
  ShortDuration mean_gap_{};
  // The level of a leaky bucket that drains at the highest rate of a real-time flow.
  float excess_bytes_ = 0;
  // It is negative while the flow must still stay within that rate to regain its priority.
  ShortDuration priority_age_{};
  // The current sample of the rate, and the moving average of the earlier ones.
  ShortDuration sample_duration_{};
  uint32_t sample_bytes_ = 0;
  uint32_t rate_ = 0;
  // The age of the latest packet of the series that may be a call, the usual interval, and the packets' size.
  ShortDuration periodic_age_{};
  ShortDuration period_{};
  // How much longer the flow counts as having a call inside.
  ShortDuration call_memory_{};
  uint16_t periodic_size_ = 0;
  // It stops at slow_start_packet_count.
  uint16_t packet_count_ = 0;
  // These two rise with each interval or sample that resembles the previous ones, and fall with any other.
  uint8_t periodic_score_ = 0;
  uint8_t steady_score_ = 0;
  uint8_t sample_packet_count_ = 0;
  uint8_t demotion_count_ = 0;
  bool is_responsive_ : 1 = false;
  bool is_tcp_ : 1 = false;
  // The flow is sparse, and its latest packet is as small as one of voice.
  bool is_light_ : 1 = false;
  bool has_full_packet_ : 1 = false;
  bool has_priority_ : 1 = false;
  bool has_inner_handshake_ : 1 = false;
  bool may_be_tunnel_ : 1 = false;
  bool expects_transfer_ : 1 = false;
};

}  // namespace stackbond
