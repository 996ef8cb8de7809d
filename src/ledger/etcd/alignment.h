#pragma once

#include "base/time.h"

namespace stackbond::etcd {

// Returns the time until the next multiple of `interval` on the wall clock. Requests that all clients send at such
// times share etcd's wake-ups. A wrong clock forfeits only that.
inline Duration get_time_until_multiple(Duration interval) {
  return interval - std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch()) % interval;
}

}  // namespace stackbond::etcd
