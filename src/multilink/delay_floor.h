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
  // Without the channels that would add little.
  boost::container::static_vector<Step, max_channel_count> steps;

  // Returns whether `rate` will soon need more than the first channel.
  [[nodiscard]] bool is_heavy(double rate) const;
};

// The shortest queueing delay of one heavy flow (journal/bbr_delay_floor.md). A sender that limits its window to twice
// its rate times its lowest recent round-trip time, as BBR does, reaches only channels of similar delay. The floor
// therefore raises that time by less than such a window covers, and again each time the sender has forgotten the
// previous value. It returns to 0 if the load falls instead.
class DelayFloor {
 public:
  explicit DelayFloor(TimePoint flow_start_time);

  // Call it about once per second. `rate` is the link's responsive load, and `is_heavy` means that the flow is a large
  // part of a heavy one. Returns false if the flow no longer needs a floor.
  bool update(double rate, bool is_heavy, const DelayFloorLimits& limits, TimePoint now);

  [[nodiscard]] Duration get_duration(TimePoint now) const { return now < onset_time_ ? Duration::zero() : duration_; }

 private:
  // Just before the sender forgets the round trip of its handshake.
  TimePoint onset_time_;
  TimePoint step_time_;
  Duration duration_{};
  // The wait after a step that has lowered the load. It doubles each time.
  Duration retry_interval_;
  // The moving average of the load, now and at the latest step.
  double mean_rate_ = 0;
  double step_rate_ = 0;
  // Consecutive updates that were not heavy, and that were well below step_rate_.
  int light_update_count_ = 0;
  int slow_update_count_ = 0;
};

}  // namespace stackbond
