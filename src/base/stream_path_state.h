#pragma once

#include <cstddef>

#include "base/time.h"

namespace stackbond {

// What TCP knows of a connection's path.
struct StreamPathState {
  // The smoothed round trip, or 0 if it is unknown.
  Duration round_trip{};
  // The appended bytes that TCP has not transmitted yet.
  size_t unsent_size = 0;
};

}  // namespace stackbond
