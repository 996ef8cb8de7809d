#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace stackbond {

// Bounds the true time, provided that at least half of the servers' hosts have a correct clock. The offsets are
// relative to the local clock. The default trusts the local clock.
struct GroupClock {
  Duration min_offset{};
  Duration max_offset{};
  // The bounds come from more than one host.
  bool has_several_hosts = false;
};

// `offsets` has one element per host: its clock minus the local one. The bounds are the lower and the upper median.
inline GroupClock estimate_group_clock(std::vector<Duration> offsets) {
  if (offsets.empty()) return {};
  std::ranges::sort(offsets);
  return {offsets[(offsets.size() - 1) / 2], offsets[offsets.size() / 2], offsets.size() > 1};
}

}  // namespace stackbond
