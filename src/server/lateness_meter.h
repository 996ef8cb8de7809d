#pragma once

#include "base/time.h"

namespace stackbond {

// Tells whether datagrams have recently waited in the servers for longer than a link's timeouts allow.
class LatenessMeter {
 public:
  void record_delay(Duration queue_delay, TimePoint now) {
    if (queue_delay >= min_delay) end_time_ = now + memory;
  }
  [[nodiscard]] bool is_late(TimePoint now) const { return now < end_time_; }

 private:
  static constexpr Duration min_delay = 40ms;
  // Each change costs a datagram per bundle.
  static constexpr Duration memory = 1s;

  TimePoint end_time_ = distant_past;
};

}  // namespace stackbond
