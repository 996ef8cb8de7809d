#pragma once

#include <cstdint>

#include "base/ids.h"

namespace stackbond {

// What an agent reports to the owner. Every value is cumulative over the session, so reports may be lost or repeated.
struct SiteReport {
  // Downstream packets.
  uint64_t delivered_count = 0;
  uint64_t passed_count = 0;
  uint64_t gap_timeout_count = 0;
  // The sum of the three counts above when this term began.
  uint64_t settled_before_term = 0;
  // Upstream packets dropped before they had a sequence number.
  uint64_t queue_dropped_count = 0;
  // The agent has seen the acknowledgement of every lower upstream sequence number.
  SequenceNumber acknowledged_below = 0;

  friend bool operator==(const SiteReport&, const SiteReport&) = default;
};

}  // namespace stackbond
