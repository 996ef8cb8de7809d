#pragma once

#include "base/time.h"

namespace stackbond {

// Returns the time since the Unix epoch at which the monotonic clock reads `time`.
inline Duration convert_to_unix_time(TimePoint time) {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()) +
         (time - read_monotonic_clock());
}

}  // namespace stackbond
