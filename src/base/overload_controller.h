#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// The packets per second that one bundle may send to an overloaded thread. 0 means no limit.
struct FairShare {
  uint32_t down_packet_rate = 0;
  uint32_t up_packet_rate = 0;

  friend bool operator==(const FairShare&, const FairShare&) = default;
};

// Returns the lower of two rates of FairShare.
constexpr uint32_t select_lower_rate(uint32_t first, uint32_t second) {
  return first == 0 || (second != 0 && second < first) ? second : first;
}

// A bundle that offers more than its share gets less than it, so the share can be higher, and its variation spares the
// bundles that stay below. The gateway's kernel and ShareFollower apply this.
inline constexpr double min_share_fraction = 1.0 / 3;
constexpr double get_admitted_share_fraction(double offered_rate, double share) {
  return std::clamp(3 - 2 * offered_rate / share, min_share_fraction, 1.0);
}

// Finds the FairShare at which a packet thread stays busy and its queues stay short. The limits apply before the thread
// has spent work on a packet: in the gateway's kernel, and at the sites (journal/fair_share.md).
//
// A queue that grows while the thread works causes a *cut* to the max-min fair share of a sample of the packets. After
// that, the share falls with the queues' delays and rises with idle time, until it limits nothing. The backlog of a
// stall shrinks by itself, so it causes no cut.
class OverloadController {
 public:
  struct Options {
    // The thread's time for an upstream packet, divided by that for a downstream one.
    double upstream_cost = 1;
    // Otherwise the bundles take turns in the downstream queue, so only the heavy ones wait in it.
    bool is_downstream_fifo = true;
  };

  // How long the packets have waited that the thread has handled since the previous update.
  struct QueueDelays {
    Duration down{};
    Duration up{};
    // What is left in the queues whose size is known, in any unit. The delay of a single burst grows while this
    // shrinks.
    size_t backlog_size = 0;
    // The upstream packets that wait for their bundles' turns at a gateway. `up` is the delay before that.
    size_t up_backlog_count = 0;
  };

  explicit OverloadController(Options options) : options_(options) {}

  // Call these for each packet when it leaves its queue.
  void count_downstream_packet(BundleId bundle_id, size_t size) { count_packet(down_, bundle_id, size); }
  void count_upstream_packet(BundleId bundle_id, size_t size) { count_packet(up_, bundle_id, size); }
  // Without these calls, as in the simulator, there is no limit.
  void add_busy_time(Duration duration) { busy_time_ += duration; }
  // Returns whether the thread has had no noticeable idle time since the previous update.
  [[nodiscard]] bool is_saturated(TimePoint now) const;
  // Call it once per iteration of the thread.
  void update_share(QueueDelays delays, TimePoint now);

  [[nodiscard]] const FairShare& get_share() const { return share_; }
  [[nodiscard]] bool is_limiting() const { return share_.down_packet_rate != 0; }
  // Returns when the thread last went from no limit to a limit.
  [[nodiscard]] TimePoint get_limit_start_time() const { return limit_start_time_; }
  // Returns the recent rate of the downstream packets, in get_packet_cost() per second.
  [[nodiscard]] double get_downstream_cost_rate() const { return down_.cost_rate; }

  // Returns a packet's weight in queues. A small packet takes nearly as much CPU time as a large one.
  static constexpr size_t get_packet_cost(size_t packet_size) { return packet_size + 256; }

 private:
  struct Direction {
    // Since `interval_start_time_`.
    size_t packet_count = 0;
    size_t cost = 0;
    // Moving averages, per second.
    double packet_rate = 0;
    double cost_rate = 0;
    // The bundle of each packet since `sample_start_time_`, and the delay at that time.
    std::vector<BundleId> sample;
    Duration sample_start_delay{};
    // The integral of the delay since `interval_start_time_`, in square seconds.
    double delay_integral = 0;
  };

  // The queue delay since the thread last had idle time or a short queue. The counts are of consecutive rises.
  struct Trend {
    Duration delay{};
    int rising_update_count = 0;
    Duration period_start_delay = Duration::max();
    TimePoint period_end_time = distant_past;
    int rising_period_count = 0;
  };

  void count_packet(Direction& direction, BundleId bundle_id, size_t size) {
    ++direction.packet_count;
    direction.cost += get_packet_cost(size);
    if (sample_start_time_ != no_deadline) [[unlikely]]
      direction.sample.push_back(bundle_id);
  }
  void update_sample(QueueDelays delays, Duration up_delay, Duration idle_time, Duration elapsed, TimePoint now);
  // Returns whether the upstream backlog has grown during the sample as fast as at 1.3 times the capacity.
  [[nodiscard]] bool has_steep_backlog(size_t backlog_count, TimePoint now) const;
  // `delay` includes the upstream backlog, and `head_delay` does not.
  void update_trend(Duration head_delay, Duration delay, TimePoint now);
  void restart_sample(QueueDelays delays, TimePoint start_time);
  // Returns the downstream rate at which the sample's bundles would have offered no more than the thread has handled.
  [[nodiscard]] double estimate_fair_rate(QueueDelays delays, TimePoint now);
  void finish_interval(TimePoint now);
  // Returns the downstream share divided by the upstream one.
  [[nodiscard]] double get_direction_ratio() const;
  void publish_share(Duration down_delay, Duration up_delay);

  Options options_;
  Direction down_;
  Direction up_;
  FairShare share_;
  // The downstream share at the target delay, or 0 without a limit.
  double base_rate_ = 0;
  // Since `update_time_`.
  Duration busy_time_{};
  TimePoint update_time_ = no_deadline;
  // The time between the latest two updates.
  Duration iteration_duration_{};
  TimePoint interval_start_time_ = no_deadline;
  // Since then.
  Duration interval_idle_time_{};
  TimePoint sample_start_time_ = no_deadline;
  size_t sample_start_backlog_size_ = 0;
  size_t sample_start_backlog_count_ = 0;
  int sample_update_count_ = 0;
  // Until then, the packets of a stall move from the sockets to the upstream backlog, which therefore grows.
  TimePoint stall_backlog_end_time_ = distant_past;
  Trend trend_;
  TimePoint cut_time_ = distant_past;
  TimePoint limit_start_time_ = distant_past;
  // The end of the latest interval without idle time.
  TimePoint saturation_time_ = distant_past;
};

}  // namespace stackbond
