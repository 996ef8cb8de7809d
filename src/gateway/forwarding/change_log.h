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

// The bundles of a shard that have changed since one receiver last got them. `Bundle` has the members `id`,
// `change_flags` and `counters`, and a stable address.
template <typename Bundle>
class ChangeQueue {
 public:
  // A busy bundle is taken once per this many calls of take_changes().
  static constexpr uint64_t tick_count_per_copy = 8;

  // The queue uses these two bits of `change_flags`.
  ChangeQueue(uint8_t changed_flag, uint8_t urgent_flag) : changed_flag_(changed_flag), urgent_flag_(urgent_flag) {}

  void mark_changed(Bundle& bundle) {
    if (set_flag(bundle, changed_flag_)) queue_.push_back({&bundle, tick_ + tick_count_per_copy});
  }
  void mark_urgent(Bundle& bundle) {
    if (set_flag(bundle, urgent_flag_)) urgent_bundles_.push_back(&bundle);
  }

  // Makes those of the shard's `bundles` due that are changed or satisfy `is_needed`.
  template <typename Predicate>
  void restart_queue(std::deque<Bundle>& bundles, const Predicate& is_needed) {
    queue_.clear();
    for (Bundle& bundle : bundles) {
      if (is_needed(bundle)) bundle.change_flags |= changed_flag_;
      if ((bundle.change_flags & changed_flag_) != 0) queue_.push_back({&bundle, 0});
    }
    std::ranges::sort(queue_, {}, [](const Entry& entry) { return entry.bundle->id; });
  }
  // Returns whether every bundle of restart_queue() has been taken.
  [[nodiscard]] bool is_complete() const { return queue_.empty() || queue_.front().due_tick != 0; }
  [[nodiscard]] bool empty() const { return queue_.empty() && urgent_bundles_.empty(); }

  // Calls `handle_bundle` for the urgent bundles and for at most `max_count` due ones. SIZE_MAX takes every change.
  template <typename Handler>
  void take_changes(size_t max_count, const Handler& handle_bundle) {
    const uint64_t last_tick = max_count == SIZE_MAX ? UINT64_MAX : ++tick_;
    for (Bundle* bundle : urgent_bundles_) {
      bundle->change_flags &= ~urgent_flag_;
      handle_bundle(*bundle);
    }
    urgent_bundles_.clear();
    for (; max_count > 0 && !queue_.empty() && queue_.front().due_tick <= last_tick; --max_count) {
      // Each step needs the pointers that the previous one has loaded.
      if (queue_.size() > 3) prefetch_object(*queue_[3].bundle);
      if (queue_.size() > 2) queue_[2].bundle->counters.prefetch_sections();
      if (queue_.size() > 1) queue_[1].bundle->counters.prefetch_rows();
      queue_.front().bundle->change_flags &= ~changed_flag_;
      handle_bundle(*queue_.front().bundle);
      queue_.pop_front();
    }
  }

  // Returns whether the flag was clear.
  static bool set_flag(Bundle& bundle, uint8_t flag) {
    return (std::exchange(bundle.change_flags, bundle.change_flags | flag) & flag) == 0;
  }

 private:
  struct Entry {
    Bundle* bundle = nullptr;
    uint64_t due_tick = 0;
  };

  uint8_t changed_flag_;
  uint8_t urgent_flag_;
  std::deque<Entry> queue_;
  std::vector<Bundle*> urgent_bundles_;
  uint64_t tick_ = 0;
};

// Tracks which bundles of a shard have changed since the standby, the witnesses and the ledger last received them.
template <typename Bundle>
class ChangeLog {
 public:
  // Consecutive identifiers that share one ledger key.
  static constexpr uint32_t chunk_size = 512;

  // Returns whether mark_changed() would change nothing.
  static bool is_marked(const Bundle& bundle) { return (bundle.change_flags & changed_flags) == changed_flags; }
  void mark_changed(Bundle& bundle) {
    replica_queue_.mark_changed(bundle);
    witness_queue_.mark_changed(bundle);
    mark_for_ledger(bundle);
  }
  // For a change that the bundle's owner has no copy of.
  void mark_urgent(Bundle& bundle) {
    replica_queue_.mark_urgent(bundle);
    witness_queue_.mark_urgent(bundle);
    mark_for_ledger(bundle);
  }
  void mark_for_ledger(Bundle& bundle) {
    if (ChangeQueue<Bundle>::set_flag(bundle, ledger_flag)) mark_chunk(to_underlying(bundle.id) / chunk_size);
  }
  void mark_chunk(uint32_t chunk_index) { chunk_indexes_.insert(chunk_index); }

  ChangeQueue<Bundle>& get_replica_queue() { return replica_queue_; }
  ChangeQueue<Bundle>& get_witness_queue() { return witness_queue_; }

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
  static constexpr uint8_t replica_flag = 1;
  static constexpr uint8_t witness_flag = 2;
  static constexpr uint8_t ledger_flag = 4;
  static constexpr uint8_t urgent_replica_flag = 8;
  static constexpr uint8_t urgent_witness_flag = 16;
  static constexpr uint8_t changed_flags = replica_flag | witness_flag | ledger_flag;

  ChangeQueue<Bundle> replica_queue_{replica_flag, urgent_replica_flag};
  ChangeQueue<Bundle> witness_queue_{witness_flag, urgent_witness_flag};
  std::set<uint32_t> chunk_indexes_;
  uint32_t last_chunk_index_ = UINT32_MAX;
};

}  // namespace stackbond
