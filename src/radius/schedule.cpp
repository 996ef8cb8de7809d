#include "radius/schedule.h"

#include <algorithm>

#include "radius/client.h"

namespace stackbond::radius {

uint64_t get_online_session_id(const ledger::BundleRecord& record) {
  return record.owner_id() != 0 || record.is_resigned() ? record.session().id() : 0;
}

BundleRecords Schedule::take_due_subscribers(const BundleRecords& records, TimePoint now) {
  constexpr Duration retry_delay = 2s;
  const bool is_first_call = entries_.empty();
  std::vector<std::tuple<bool, TimePoint, BundleId>> candidates;
  for (const auto& [id, record] : records) {
    const uint64_t session_id = get_online_session_id(record);
    Entry& entry = entries_.try_emplace(id, Entry{session_id, now, is_first_call}).first->second;
    if (entry.session_id != session_id) entry = {session_id, entry.is_periodic ? now + change_delay_ : entry.due_time};
    if (entry.due_time <= now) candidates.emplace_back(entry.is_periodic, entry.due_time, id);
  }
  if (candidates.size() > max_batch_size) {
    std::ranges::nth_element(candidates, candidates.begin() + max_batch_size);
    candidates.resize(max_batch_size);
  }
  BundleRecords due_records;
  for (const auto& [is_periodic, due_time, id] : candidates) {
    entries_[id] = {entries_[id].session_id, now + retry_delay, true};
    due_records[id] = records.at(id);
  }
  return due_records;
}

void Schedule::mark_processed(BundleId id, TimePoint now, Duration max_delay) {
  entries_[id].due_time = now + std::min(interval_, max_delay);
}

}  // namespace stackbond::radius
