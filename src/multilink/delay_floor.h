#pragma once

#include <boost/container/static_vector.hpp>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// What the channels require of a flow that keeps no backlog. Rates are in bytes per second.
struct DelayFloorLimits {
  // The queueing delay at which a flow reaches a channel, and the capacity of the channels that it reaches before.
  struct Step {
    Duration delay{};
    double preceding_capacity = 0;
  };

  // The round-trip time and the capacity of the channel that transfers take first.
  Duration rtt{};
  double first_capacity = 0;
  double total_capacity = 0;
  // The value of FlowLimits::handshake_delay.
  Duration handshake_delay{};
  // Without the channels that would add little.
  boost::container::static_vector<Step, max_channel_count> steps;

  // Returns whether `rate` will soon need more than the first channel.
  [[nodiscard]] bool is_heavy(double rate) const;
  // Returns the delay at which a flow reaches the channels that a load of `rate` needs next.
  [[nodiscard]] Duration get_needed_delay(double rate) const;
};

// The shortest queueing delay of one transfer (journal/bbr_delay_floor.md). A sender that limits its window to twice
// its rate times its lowest recent round-trip time, as BBR does, reaches only channels of similar delay. The floor
// therefore applies from the handshake on. Otherwise it raises that time by less than such a window covers, and again
// each time the sender has forgotten the previous value. It returns to 0 if the load falls instead.
class DelayFloor {
 public:
  // A QUIC sender may never forget its lowest round trip, so only TCP `may_rise`.
  DelayFloor(TimePoint flow_start_time, bool may_rise, Duration handshake_delay = {});

  // Call it about once per second. `rate` is the link's responsive load, and `is_heavy` means that the flow is a large
  // part of a heavy one. Returns false if the flow no longer needs a floor.
  bool update(double rate, bool is_heavy, const DelayFloorLimits& limits, TimePoint now);

  [[nodiscard]] Duration get_duration(TimePoint now) const { return now < onset_time_ ? handshake_delay_ : duration_; }
  // Returns whether the flow has been heavy for longer than a page or a segment of a video takes.
  [[nodiscard]] bool is_large() const { return heavy_update_count_ >= 5; }

 private:
  // Just before the sender forgets the round trip of its handshake.
  TimePoint onset_time_;
  TimePoint step_time_;
  Duration handshake_delay_;
  Duration duration_;
  // The wait after a step that has lowered the load. It doubles each time.
  Duration retry_interval_;
  // The moving average of the load, now and at the latest step.
  double mean_rate_ = 0;
  double step_rate_ = 0;
  double previous_rate_ = 0;
  // Consecutive updates that were heavy, that were not, and that were well below step_rate_.
  int heavy_update_count_ = 0;
  int light_update_count_ = 0;
  int slow_update_count_ = 0;
  bool may_rise_;
};

}  // namespace stackbond
