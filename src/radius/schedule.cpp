#include "radius/schedule.h"

#include <algorithm>

#include "radius/client.h"

namespace stackbond::radius {
namespace {

constexpr Duration retry_delay = 2s;

// Each has is_periodic, due_time and the subscriber.
using Candidates = std::vector<std::tuple<bool, TimePoint, BundleId>>;

// Keeps the `max_count` most urgent elements, and returns the subscribers of the others.
std::vector<BundleId> truncate_candidates(Candidates& candidates, size_t max_count) {
  if (candidates.size() <= max_count) return {};
  std::ranges::nth_element(candidates, candidates.begin() + static_cast<std::ptrdiff_t>(max_count));
  std::vector<BundleId> ids;
  for (; candidates.size() > max_count; candidates.pop_back()) ids.push_back(std::get<BundleId>(candidates.back()));
  return ids;
}

}  // namespace

uint64_t get_online_session_id(const ledger::BundleRecord& record) {
  return record.owner_id() != 0 || record.is_resigned() ? record.session().id() : 0;
}

BundleRecords Schedule::take_due_subscribers(const BundleRecords& records, TimePoint now) {
  const bool is_first_call = entries_.empty();
  changed_ids_.clear();
  Candidates candidates;
  Candidates unanswered_candidates;
  for (const auto& [id, record] : records) {
    if (record.is_removed()) removed_ids_by_name_[record.name()].insert(id);
    const uint64_t session_id = get_online_session_id(record);
    const auto [iterator, is_new] = entries_.try_emplace(id, Entry{session_id, now, is_first_call});
    Entry& entry = iterator->second;
    if (is_new && !record.is_removed()) ids_by_name_[record.name()] = id;
    if (entry.is_pending) continue;
    if (!is_first_call && session_id != 0 && (is_new || entry.session_id != session_id)) changed_ids_.push_back(id);
    if (entry.session_id != session_id) entry = {session_id, entry.is_periodic ? now + change_delay_ : entry.due_time};
    if (entry.due_time <= now)
      (entry.is_unanswered ? unanswered_candidates : candidates).emplace_back(entry.is_periodic, entry.due_time, id);
  }
  const size_t batch_size = std::min(batch_size_, max_batch_size);
  postponed_ids_ = truncate_candidates(candidates, batch_size - std::min(batch_size / 4, unanswered_candidates.size()));
  truncate_candidates(unanswered_candidates, batch_size - candidates.size());
  candidates.insert(candidates.end(), unanswered_candidates.begin(), unanswered_candidates.end());
  BundleRecords due_records;
  for (const auto& [is_periodic, due_time, id] : candidates) {
    entries_[id] = {entries_[id].session_id, now + retry_delay, true};
    due_records[id] = records.at(id);
  }
  return due_records;
}

std::set<BundleId> Schedule::list_removed_ids(const std::string& name) const {
  const auto entry = removed_ids_by_name_.find(name);
  return entry != removed_ids_by_name_.end() ? entry->second : std::set<BundleId>();
}

std::optional<BundleId> Schedule::find_latest_id(const std::string& name) const {
  const auto entry = ids_by_name_.find(name);
  return entry != ids_by_name_.end() ? std::optional(entry->second) : std::nullopt;
}

void Schedule::mark_processed(BundleId id, TimePoint now, Duration max_delay) {
  entries_[id].due_time = now + std::min(interval_, max_delay);
  entries_[id].is_pending = false;
}

bool Schedule::mark_urgent(BundleId id, TimePoint now) {
  Entry& entry = entries_[id];
  if (entry.is_pending) return false;
  entry = {entry.session_id, now};
  return true;
}

void Schedule::mark_unanswered(BundleId id, TimePoint now) {
  mark_processed(id, now, retry_delay);
  entries_[id].is_unanswered = true;
}

}  // namespace stackbond::radius
