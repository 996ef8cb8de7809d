#pragma once

#include <map>

#include "base/ids.h"

namespace stackbond {

// What a holder keeps when a takeover has replaced it while it was paused or cut off. Only it has read the packets
// that the core sent until its route changed. It reports its totals once it is the successor's standby.
struct DeposedTenure {
  Incarnation tenure{};
  // The tenure of the takeover. Only that one can compare the totals with its own.
  Incarnation successor_tenure{};
  uint64_t unattributed_count = 0;
  std::map<BundleId, uint64_t> read_counts;
};

}  // namespace stackbond
