#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "base/time.h"

namespace stackbond::lab {

// One direction of a channel. Unlike a scenario's profile, every value may change during a run.
struct PathOptions {
  double rate_mbps = 25;
  Duration delay = 10ms;
  // A uniform extra delay that keeps the order of datagrams.
  Duration jitter{};
  double loss_percent = 0;
  double loss_burst_packets = 1;
  // The size of the tail-drop queue, at the initial rate.
  Duration queue_duration = 100ms;
  size_t mtu = 1500;
  // This share of the datagrams is overtaken by those sent up to reorder_delay later.
  double reorder_percent = 0;
  Duration reorder_delay = 10ms;
  // The queue does not drain for stall_duration at the end of each period. A period of 0 disables this.
  Duration stall_period{};
  Duration stall_duration{};
  // The path drops what leaves its queue in the last outage_duration of each period. A period of 0 disables this.
  Duration outage_period{};
  Duration outage_duration{};
  // The rate is drawn anew each second, uniformly within this share above and below rate_mbps.
  double rate_variation_percent = 0;
  // A token bucket after the queue drops what exceeds this rate. 0 disables it.
  double policer_mbps = 0;
  double policer_burst_bytes = 100'000;
  // If not empty, replaces the rate: each element is a time, in milliseconds, at which 1,500 bytes can leave.
  std::vector<int64_t> capacity_trace;
  // If not empty, replaces the delay: one value in milliseconds for each 10 ms.
  std::vector<int64_t> delay_trace;
};

class Path {
 public:
  Path(PathOptions initial_options, uint64_t seed);

  // Returns when an IP datagram of `size` bytes that enters at `now` arrives, unless it is dropped.
  std::optional<TimePoint> transmit(size_t size, TimePoint now);
  // Returns the rate in the second of `time`, unless the path has a trace.
  [[nodiscard]] double get_rate_mbps(TimePoint time) const;
  // Moves the departure of the queued datagrams' successors to `now`, as a modem does that resets its queue.
  void reset_queue(TimePoint now);

  PathOptions options;
  // The queue does not drain before this time.
  TimePoint stall_end_time = distant_past;

 private:
  struct Queued {
    TimePoint departure_time;
    size_t size;
  };

  TimePoint get_departure_time(size_t size, TimePoint now);
  double get_traced_departure(size_t size, double start_us);
  bool pass_policer(size_t size, TimePoint time);
  bool draw_loss();
  double draw_uniform() { return static_cast<double>(random_() >> 11) * 0x1p-53; }

  std::mt19937_64 random_;
  uint64_t seed_;
  double queue_capacity_;
  std::deque<Queued> queue_;
  size_t queued_bytes_ = 0;
  double idle_time_us_ = 0;
  TimePoint last_arrival_time_ = distant_past;
  // The time at which the policer's bucket was or will be empty.
  double policer_empty_time_us_ = -1e9;
  size_t trace_index_ = 0;
  size_t trace_credit_ = 0;
  bool is_dropping_ = false;
};

}  // namespace stackbond::lab
