#pragma once

// Traffic for a LinkPair. A flow must exist for as long as the pair runs.

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

// Evenly paced UDP packets.
class UdpFlow {
 public:
  // Cycles through `packet_sizes`, each 40 to 1,500 bytes.
  UdpFlow(LinkPair& pair, Side sender, double rate_mbps, std::vector<size_t> packet_sizes = {1500});
  UdpFlow(const UdpFlow&) = delete;
  UdpFlow& operator=(const UdpFlow&) = delete;
  ~UdpFlow() = default;

  // A rate of 0 pauses the flow.
  void set_rate(double rate_mbps);
  // Marks the following packets for Expedited Forwarding.
  void mark_expedited() { is_expedited_ = true; }
  // Restarts the delay and gap statistics.
  void reset_statistics();

  [[nodiscard]] uint64_t get_sent_count() const { return sent_count_; }
  [[nodiscard]] uint64_t get_delivered_count() const { return delivered_count_; }
  [[nodiscard]] uint64_t get_delivered_bytes() const { return delivered_bytes_; }
  // Returns a percentile of the one-way delay.
  [[nodiscard]] Duration get_delay(double percentile) const;
  // Returns the longest time between two deliveries.
  [[nodiscard]] Duration get_max_gap() const { return max_gap_; }

 private:
  void send_next_packet(uint32_t generation, double time_us);
  void handle_packet(ByteView packet);

  LinkPair& pair_;
  Side sender_;
  uint16_t port_;
  std::vector<size_t> packet_sizes_;
  double rate_mbps_ = 0;
  bool is_expedited_ = false;
  // Rises with each change of rate, which cancels the scheduled packet.
  uint32_t generation_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t delivered_count_ = 0;
  uint64_t delivered_bytes_ = 0;
  std::vector<Duration> delays_;
  std::optional<TimePoint> last_delivery_time_;
  Duration max_gap_{};
};

// QUIC uses smaller packets, on UDP port 443.
enum class Transport { tcp, quic };

// A model of one unlimited CUBIC connection (RFC 9438) with HyStart, delayed ACKs and perfect SACK. A lost
// segment reduces the window and is not sent again, which does not change the goodput.
class CubicFlow {
 public:
  CubicFlow(FlowNetwork& network, Side sender, Transport transport = Transport::tcp);
  CubicFlow(const CubicFlow&) = delete;
  CubicFlow& operator=(const CubicFlow&) = delete;
  ~CubicFlow() = default;

  void stop() { is_stopped_ = true; }
  // Returns the delivered payload.
  [[nodiscard]] uint64_t get_delivered_bytes() const;

 private:
  void send_segments();
  void handle_segment(ByteView packet);
  void handle_ack(ByteView packet);
  void grow_window(uint64_t acked_count, Duration rtt);
  void reduce_window();
  void check_timeout();

  FlowNetwork& network_;
  Side sender_;
  Transport transport_;
  uint16_t data_port_;
  uint16_t ack_port_;
  // Sender. Windows count segments.
  uint64_t next_segment_ = 0;
  uint64_t acked_end_ = 0;
  uint64_t recovery_end_ = 0;
  uint32_t known_lost_count_ = 0;
  double window_ = 10;
  double max_window_ = 0;
  double reno_window_ = 0;
  // The seconds from epoch_start_time_ until the window is max_window_ again.
  double plateau_time_ = 0;
  bool is_slow_start_ = true;
  bool is_stopped_ = false;
  TimePoint epoch_start_time_;
  TimePoint last_ack_time_;
  Duration min_rtt_ = Duration::max();
  Duration rtt_ = 1s;
  int delayed_sample_count_ = 0;
  // Receiver.
  uint64_t received_end_ = 0;
  uint64_t received_count_ = 0;
};

}  // namespace stackbond::lab
