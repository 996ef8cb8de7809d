#pragma once

#include <span>
#include <vector>

#include "accounting/counter_rows.h"

namespace stackbond {

// The last of `terms` has started without a position, so no holder has written a packet of its session since the latest
// takeover. Returns the session's earlier terms that were granted in that time.
inline std::vector<Term> list_unwritten_terms(std::span<const TermRow> terms) {
  std::optional<uint64_t> takeover_index;
  for (const TermRow& term : terms) {
    if (term.holder.follows_takeover)
      takeover_index = std::max(takeover_index.value_or(0), term.holder.writer.tenure_index);
  }
  std::vector<Term> keys;
  for (const TermRow& term : terms) {
    const TermRow& last = terms.back();
    // The order of the keys proves nothing, because a new holder can grant an epoch that is outdated.
    if (term.key < last.key && term.session_id == last.session_id &&
        term.holder.writer.tenure_index >= takeover_index.value_or(last.holder.writer.tenure_index)) {
      keys.push_back(term.key);
    }
  }
  return keys;
}

}  // namespace stackbond
