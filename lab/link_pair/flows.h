#pragma once

// Traffic for a LinkPair. A flow must exist for as long as the pair runs.

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

// Evenly paced UDP packets.
class UdpFlow {
 public:
  // Cycles through `packet_sizes`, each 40 to 1,500 bytes.
  UdpFlow(FlowNetwork& network, Side sender, double rate_mbps, std::vector<size_t> packet_sizes = {1500});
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

  FlowNetwork& network_;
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

// The frames of a video call or a game. The packets of a frame leave at 2.5 times the mean rate, as in WebRTC.
class FrameFlow {
 public:
  FrameFlow(FlowNetwork& network, Side sender, double rate_mbps, int frames_per_second = 30, size_t packet_size = 1178);
  FrameFlow(const FrameFlow&) = delete;
  FrameFlow& operator=(const FrameFlow&) = delete;
  ~FrameFlow() = default;

  void stop() { is_stopped_ = true; }
  // Returns a percentile of the time from sending a frame's last packet until the frame is complete.
  [[nodiscard]] Duration get_delay(double percentile) const;
  // Returns the percentage of the frames that are incomplete or exceed `deadline`.
  [[nodiscard]] double get_late_percent(Duration deadline = 150ms) const;

 private:
  void send_packet();
  void handle_packet(ByteView packet);

  FlowNetwork& network_;
  Side sender_;
  uint16_t port_;
  size_t packet_size_;
  uint32_t frame_packet_count_;
  Duration frame_interval_;
  TimePoint start_time_;
  uint32_t sent_count_ = 0;
  // The index of the next packet if no packet of the current frame is missing.
  uint32_t expected_index_ = 0;
  bool is_stopped_ = false;
  std::vector<Duration> delays_;
};

// QUIC uses smaller packets, on UDP port 443. A VPN hides a TCP connection and its handshake in UDP. IPsec has no
// ports, so all its connections share one flow.
enum class Transport { tcp, quic, vpn, ipsec };

// A model of one connection with delayed ACKs and perfect SACK. A lost segment is not sent again, which does
// not change the goodput. A derived class adds the congestion control. Windows count segments.
class BulkFlow {
 public:
  BulkFlow(const BulkFlow&) = delete;
  BulkFlow& operator=(const BulkFlow&) = delete;
  virtual ~BulkFlow() = default;

  void stop() { is_stopped_ = true; }
  // Lets the flow send only `size` further bytes, until the next call.
  void request_bytes(size_t size);
  // Returns the delivered payload.
  [[nodiscard]] uint64_t get_delivered_bytes() const;

 protected:
  // An ACK that confirms new segments.
  struct Ack {
    uint64_t segment_count = 0;
    Duration rtt{};
    bool has_loss = false;
  };

  BulkFlow(FlowNetwork& network, Side sender, Transport transport);

  // Sends what the congestion control allows. It is also called after each of the two functions below.
  virtual void send_segments() = 0;
  virtual void handle_ack(const Ack& ack) = 0;
  // The segments in flight are about to be given up.
  virtual void handle_timeout() = 0;

  void send_segment();
  [[nodiscard]] bool has_window(double window) const {
    return !is_stopped_ && next_segment_ < requested_end_ && get_flight_size() < window;
  }
  [[nodiscard]] double get_flight_size() const { return static_cast<double>(next_segment_ - acked_end_); }
  [[nodiscard]] uint64_t get_next_segment() const { return next_segment_; }
  [[nodiscard]] uint64_t get_acked_end() const { return acked_end_; }
  [[nodiscard]] FlowNetwork& get_network() const { return network_; }

  // A socket buffer of 32 MB.
  static constexpr double max_window = 16'000;

 private:
  void receive_segment(ByteView packet);
  void receive_ack(ByteView packet);
  void schedule_timeout_check();

  FlowNetwork& network_;
  Side sender_;
  Transport transport_;
  uint16_t data_port_;
  uint16_t ack_port_;
  // Sender.
  uint64_t next_segment_ = 0;
  uint64_t acked_end_ = 0;
  uint64_t requested_end_ = UINT64_MAX;
  uint32_t known_lost_count_ = 0;
  bool is_stopped_ = false;
  TimePoint last_ack_time_;
  Duration rtt_ = 1s;
  // Receiver.
  uint64_t received_end_ = 0;
  uint64_t received_count_ = 0;
};

// All but the first judge the delay only at the start of each round trip.
enum class CubicVariant {
  standard,
  // It also ends slow start at a long train of ACKs, and grows by 5% per round trip until its first loss.
  linux_kernel,
  // It paces, and its window grows only up to 2.89 times its highest rate times its lowest round trip.
  ngtcp2,
  // It paces, and grows as Reno does, but only by the ACKs that find the window full.
  quic_go,
};

// CUBIC (RFC 9438) with HyStart.
class CubicFlow final : public BulkFlow {
 public:
  CubicFlow(FlowNetwork& network, Side sender, Transport transport = Transport::tcp,
            CubicVariant variant = CubicVariant::standard);

 private:
  void send_segments() override;
  void handle_ack(const Ack& ack) override;
  void handle_timeout() override { reduce_window(); }
  void grow_window(uint64_t acked_count, Duration rtt);
  void reduce_window();
  void start_round();
  // Returns whether the ACK ends slow start.
  bool update_hystart(Duration rtt);

  CubicVariant variant_;
  uint64_t recovery_end_ = 0;
  double window_ = 10;
  double plateau_window_ = 0;
  double reno_window_ = 0;
  // The seconds from epoch_start_time_ until the window is plateau_window_ again.
  double plateau_time_ = 0;
  bool is_slow_start_ = true;
  TimePoint epoch_start_time_;
  Duration min_rtt_ = Duration::max();
  int delayed_sample_count_ = 0;
  Duration mean_rtt_{};
  TimePoint next_send_time_ = distant_past;
  bool is_send_scheduled_ = false;
  // In segments per second.
  double max_rate_ = 0;
  // The current round trip, and the end of the closely spaced ACKs at its start.
  uint64_t round_begin_ = 0;
  uint64_t round_end_ = 0;
  TimePoint round_start_time_;
  TimePoint train_end_time_;
  bool has_prompt_sample_ = false;
};

}  // namespace stackbond::lab
