#pragma once

#include <ctime>

#include "base/time.h"

namespace stackbond {

// The fields have 32 bits on armv7, so `duration` must be below 68 years.
inline timespec to_timespec(Duration duration) {
  return {.tv_sec = static_cast<time_t>(duration / 1s),
          .tv_nsec = static_cast<decltype(timespec::tv_nsec)>((duration % 1s).count() * 1000)};
}

}  // namespace stackbond
