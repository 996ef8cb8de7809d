#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/prefetch.h"

namespace stackbond {

// Tracks which bundles of a shard have changed since the standby and the ledger last received them. `Bundle` has the
// members `id` and `change_flags`, and a stable address.
template <typename Bundle>
class ChangeLog {
 public:
  // Consecutive identifiers that share one ledger key.
  static constexpr uint32_t chunk_size = 512;
  // A busy bundle is replicated once per this many calls of take_replica_changes().
  static constexpr uint64_t replication_tick_count = 8;

  // Returns whether mark_changed() would change nothing.
  static bool is_marked(const Bundle& bundle) { return (bundle.change_flags & changed_flags) == changed_flags; }
  void mark_changed(Bundle& bundle) {
    mark_for_replica(bundle, tick_ + replication_tick_count);
    mark_for_ledger(bundle);
  }

  // For a change that the bundle's owner has no copy of.
  void mark_urgent(Bundle& bundle) {
    mark_for_ledger(bundle);
    if (set_flag(bundle, urgent_flag)) urgent_bundles_.push_back(&bundle);
  }

  void mark_for_ledger(Bundle& bundle) {
    if (set_flag(bundle, ledger_flag)) mark_chunk(to_underlying(bundle.id) / chunk_size);
  }
  void mark_chunk(uint32_t chunk_index) { chunk_indexes_.insert(chunk_index); }

  // Makes all of the shard's `bundles` due.
  void restart_replica(std::deque<Bundle>& bundles) {
    queue_.clear();
    for (Bundle& bundle : bundles) {
      bundle.change_flags |= replica_flag;
      queue_.push_back({&bundle, 0});
    }
    std::ranges::sort(queue_, {}, [](const Entry& entry) { return entry.bundle->id; });
  }
  // Returns whether every bundle has been taken since restart_replica().
  [[nodiscard]] bool is_replica_complete() const { return queue_.empty() || queue_.front().due_tick != 0; }

  // Calls `handle_bundle` for the urgent bundles and for at most `max_count` due ones. SIZE_MAX takes every change.
  template <typename Handler>
  void take_replica_changes(size_t max_count, const Handler& handle_bundle) {
    const uint64_t last_tick = max_count == SIZE_MAX ? UINT64_MAX : ++tick_;
    for (Bundle* bundle : urgent_bundles_) {
      bundle->change_flags &= ~urgent_flag;
      handle_bundle(*bundle);
    }
    urgent_bundles_.clear();
    for (; max_count > 0 && !queue_.empty() && queue_.front().due_tick <= last_tick; --max_count) {
      if (queue_.size() > prefetch_distance) prefetch_object(*queue_[prefetch_distance].bundle);
      queue_.front().bundle->change_flags &= ~replica_flag;
      handle_bundle(*queue_.front().bundle);
      queue_.pop_front();
    }
  }

  // Returns the changed chunks in rotation. The caller calls clear_ledger_flag() for each bundle of the chunk.
  std::optional<uint32_t> take_changed_chunk() {
    if (chunk_indexes_.empty()) return std::nullopt;
    const auto next = chunk_indexes_.upper_bound(last_chunk_index_);
    return last_chunk_index_ =
               chunk_indexes_.extract(next == chunk_indexes_.end() ? chunk_indexes_.begin() : next).value();
  }
  static void clear_ledger_flag(Bundle& bundle) { bundle.change_flags &= ~ledger_flag; }
  [[nodiscard]] bool has_changed_chunk() const { return !chunk_indexes_.empty(); }

 private:
  static constexpr size_t prefetch_distance = 3;
  static constexpr uint8_t replica_flag = 1;
  static constexpr uint8_t ledger_flag = 2;
  static constexpr uint8_t urgent_flag = 4;
  static constexpr uint8_t changed_flags = replica_flag | ledger_flag;

  struct Entry {
    Bundle* bundle = nullptr;
    uint64_t due_tick = 0;
  };

  // Returns whether the flag was clear.
  static bool set_flag(Bundle& bundle, uint8_t flag) {
    return (std::exchange(bundle.change_flags, bundle.change_flags | flag) & flag) == 0;
  }

  void mark_for_replica(Bundle& bundle, uint64_t due_tick) {
    if (set_flag(bundle, replica_flag)) queue_.push_back({&bundle, due_tick});
  }

  std::deque<Entry> queue_;
  std::vector<Bundle*> urgent_bundles_;
  uint64_t tick_ = 0;
  std::set<uint32_t> chunk_indexes_;
  uint32_t last_chunk_index_ = UINT32_MAX;
};

}  // namespace stackbond
