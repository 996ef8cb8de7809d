#include "api/change_queue.h"

#include <set>

namespace stackbond::ctl {

std::optional<Subscriber> ChangeQueue::commit_change(const SubscriberChange& change) {
  validate_change(change);
  Entry entry{change};
  std::unique_lock lock(mutex_);
  entries_.push_back(&entry);
  while (true) {
    batch_end_.wait(lock, [&] { return entry.is_done || !is_committing_; });
    if (entry.is_done) break;
    const std::vector<Entry*> batch = take_batch();
    is_committing_ = true;
    lock.unlock();
    commit_batch(batch);
    lock.lock();
    is_committing_ = false;
    for (Entry* const committed : batch) committed->is_done = true;
    batch_end_.notify_all();
  }
  if (entry.error) std::rethrow_exception(entry.error);
  return std::move(entry.result);
}

std::vector<ChangeQueue::Entry*> ChangeQueue::take_batch() {
  std::vector<Entry*> batch;
  std::set<std::string_view> names;
  for (Entry* const entry : std::exchange(entries_, {})) {
    if (names.insert(entry->change.name).second) {
      batch.push_back(entry);
    } else {
      entries_.push_back(entry);
    }
  }
  return batch;
}

void ChangeQueue::commit_batch(const std::vector<Entry*>& batch) {
  try {
    std::vector<SubscriberChange> changes;
    changes.reserve(batch.size());
    for (const Entry* const entry : batch) changes.push_back(entry->change);
    ChangeResult result = apply_changes(client_, changes);
    for (size_t index = 0; index < batch.size(); ++index) batch[index]->result = std::move(result.subscribers[index]);
    for (const size_t index : result.outdated_indexes) batch[index]->result.reset();
    for (const auto& [index, message] : result.errors)
      batch[index]->error = std::make_exception_ptr(std::runtime_error(message));
  } catch (const std::exception& error) {
    // Some of the changes may have been applied.
    for (Entry* const entry : batch) entry->error = std::make_exception_ptr(LedgerTimeout(error.what()));
  }
}

}  // namespace stackbond::ctl
