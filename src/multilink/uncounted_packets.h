#pragma once

#include <utility>

#include "wire/count_mark.h"

namespace stackbond {

// The upstream packets of an agent's ended sessions that may be in no counter. A later session reports them as queue
// drops.
struct UncountedPackets {
  // Drops that no report has included.
  uint64_t drop_count = 0;
  // Unacknowledged packets, and reported drops. The account may have any part of them.
  uint64_t uncertain_count = 0;
  // The mark of an account that has all of those.
  CountMark expected_mark;

  // Returns how many of the uncertain packets an account with `mark` lacks, or 0 if the mark does not show that.
  uint64_t apply_mark(CountMark mark) {
    const CountMark expected = std::exchange(expected_mark, mark);
    const uint32_t missing_count = (expected.packet_count - mark.packet_count) % CountMark::packet_count_modulus;
    const uint64_t max_count = std::exchange(uncertain_count, 0);
    const bool is_plausible = missing_count <= max_count && missing_count < CountMark::packet_count_modulus / 2;
    return is_plausible && expected.failover_count == mark.failover_count ? missing_count : 0;
  }
};

}  // namespace stackbond
