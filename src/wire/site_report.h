#pragma once

#include <boost/container/static_vector.hpp>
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

  [[nodiscard]] uint64_t count_settled_packets() const { return delivered_count + passed_count + gap_timeout_count; }
  friend bool operator==(const SiteReport&, const SiteReport&) = default;
};

// What the site has seen in the earlier terms of its session. Their owner and holder may have failed with these counts.
// Agents before release 0.4.0 send none.
struct SiteTotals {
  uint64_t delivered_bytes = 0;
  // The upstream packets that were acknowledged as delivered.
  uint64_t acknowledged_count = 0;
  uint64_t acknowledged_bytes = 0;

  friend bool operator==(const SiteTotals&, const SiteTotals&) = default;
};

// Where the site stood when it began a term. That term's owner may have failed before it had told the holder.
struct TermStart {
  Term term;
  // The site has sent no upstream packet from this sequence number on in an earlier term.
  SequenceNumber next_sequence = 0;
  // See SiteReport::settled_before_term.
  uint64_t settled_count = 0;

  friend bool operator==(const TermStart&, const TermStart&) = default;
};

// The latest terms before the current one that the site has begun in its session, in ascending order.
using TermStarts = boost::container::static_vector<TermStart, 3>;

}  // namespace stackbond
