#pragma once

#include <array>
#include <deque>

#include "lab/link_pair/flows.h"

namespace stackbond::lab {

// BBR version 1 with the parameters of Linux, without its loss recovery and policer detection. Rates count segments
// per second.
class BbrFlow final : public BulkFlow {
 public:
  // `seed` selects the phases at which the gain cycle starts.
  BbrFlow(FlowNetwork& network, Side sender, uint64_t seed = 1, Transport transport = Transport::tcp);

 private:
  enum class Mode { startup, drain, probe_bandwidth, probe_rtt };

  // The state of the connection when a segment left, from which its ACK yields a delivery rate.
  struct Snapshot {
    uint64_t acked_end = 0;
    TimePoint ack_time;
    // When the newest acknowledged segment had left.
    TimePoint acked_send_time;
  };

  void send_segments() override;
  void handle_ack(const Ack& ack) override;
  void handle_timeout() override;
  // Returns whether a round trip has ended.
  bool update_rate(const Ack& ack);
  void update_aggregation(const Ack& ack);
  void update_phase(const Ack& ack);
  void update_startup(bool is_new_round);
  void update_min_rtt(Duration rtt);
  void update_window(const Ack& ack);
  void start_gain_cycle();
  [[nodiscard]] double get_rate() const { return std::ranges::max(round_rates_); }
  [[nodiscard]] double get_pacing_gain() const;
  [[nodiscard]] double get_burst_size() const;
  // Returns `gain` times the bandwidth-delay product, plus room for bursts.
  [[nodiscard]] double get_target_window(double gain) const;

  std::mt19937_64 random_;
  std::deque<Snapshot> snapshots_;
  Snapshot current_;
  Mode mode_ = Mode::startup;
  double window_ = 10;
  // 0 until the first ACK, which sends the initial window at once.
  double pacing_rate_ = 0;
  TimePoint next_send_time_;
  bool is_send_scheduled_ = false;
  // The highest delivery rate, and the most segments acknowledged ahead of that rate, in each recent round trip.
  std::array<double, 10> round_rates_{};
  std::array<double, 8> round_aggregations_{};
  uint64_t round_count_ = 0;
  uint64_t round_end_ = 0;
  TimePoint aggregation_start_time_;
  double aggregation_count_ = 0;
  // Startup ends after three round trips that have not exceeded plateau_rate_ by a quarter.
  double plateau_rate_ = 0;
  int plateau_round_count_ = 0;
  size_t phase_ = 0;
  TimePoint phase_start_time_;
  Duration min_rtt_ = 3600s;
  TimePoint min_rtt_time_;
  // Mode::probe_rtt lasts until this time and the end of this round trip.
  TimePoint probe_end_time_ = no_deadline;
  uint64_t probe_round_ = 0;
  double saved_window_ = 0;
  // The segments below this one left during Mode::probe_rtt or earlier, and cannot lower the rate.
  uint64_t limited_end_ = 0;
};

}  // namespace stackbond::lab
