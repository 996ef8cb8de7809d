#include "api/revision_log.h"

#include <algorithm>

namespace stackbond::ctl {

void RevisionLog::record_revision(Revision revision, TimePoint now) {
  // Over a minute at the highest rate of changes.
  constexpr size_t max_entry_count = 65'536;
  const std::lock_guard lock(mutex_);
  if (!entries_.empty() && revision <= entries_.back().second) return;
  entries_.emplace_back(entries_.empty() ? now : std::max(now, entries_.back().first), revision);
  if (entries_.size() > max_entry_count) entries_.pop_front();
}

Revision RevisionLog::find_revision(TimePoint time) const {
  const std::lock_guard lock(mutex_);
  const auto later = std::ranges::upper_bound(entries_, time, {}, &std::pair<TimePoint, Revision>::first);
  return later == entries_.begin() ? 0 : std::prev(later)->second;
}

}  // namespace stackbond::ctl
