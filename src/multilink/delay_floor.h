#pragma once

#include "base/time.h"

namespace stackbond {

// What the channels require of a flow that keeps no backlog. Rates are in bytes per second.
struct DelayFloorLimits {
  // The queueing delay that hides the difference between the channels that are not slow.
  Duration skew_floor{};
  // The queueing delay at which every slow channel is used. It is 0 if they would add little.
  Duration lead_time{};
  // A load above this rate will soon need a second channel.
  double heavy_rate = 0;
  // A load above this rate fills the channels that are not slow.
  double saturation_rate = 0;
};

// The shortest queueing delay of one heavy flow (journal/bbr_delay_floor.md). BBR sizes its window by its lowest
// round-trip time, so without a floor it would fill only the fastest channel. It measures that time anew every 10 s,
// and sends only four packets per round trip meanwhile. Such a pause identifies BBR and predicts its next measurement,
// just before which the floor rises to the lead time. The floor returns unless the load then rises.
class DelayFloor {
 public:
  // What was queued since the previous call of update().
  struct Load {
    double flow_packet_rate = 0;
    double total_rate = 0;
    // The flow has a backlog that already reaches a slow channel.
    bool uses_slow_channel = false;
  };

  // The flow has become heavy at `now`.
  explicit DelayFloor(TimePoint now) : start_time_(now), previous_pause_end_time_(now), pause_{now, now} {}

  // A packet of the flow arrives `gap` after the previous one.
  void add_arrival(Duration gap, TimePoint now);
  // Call it about once per second.
  void update(const Load& load, const DelayFloorLimits& limits, TimePoint now);

  [[nodiscard]] Duration get_duration(const DelayFloorLimits& limits, TimePoint now) const;
  // Returns whether the floor has risen to the lead time. The flow's rate first falls because of that.
  [[nodiscard]] bool is_raised(TimePoint now) const { return now >= raise_time_ && lead_time_ > Duration::zero(); }

 private:
  // A period in which the flow has less than half its usual packet rate.
  struct Pause {
    TimePoint start_time;
    TimePoint end_time;
    // The time beyond what its packets would take at half the usual rate, and the highest value of that.
    Duration excess{};
    Duration max_excess{};
    Duration max_gap{};
  };

  void finish_pause();
  void check_gain(double total_rate, TimePoint now);

  TimePoint start_time_;
  TimePoint previous_pause_end_time_;
  Pause pause_;
  Duration usual_gap_ = 1s;
  TimePoint raise_time_ = no_deadline;
  Duration lead_time_{};
  // Moving averages of Load::total_rate before and after the floor rose.
  double rate_before_ = 0;
  double rate_after_ = 0;
  bool has_failed_ = false;
};

}  // namespace stackbond
