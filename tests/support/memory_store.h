#pragma once

#include <deque>
#include <map>
#include <utility>

#include "ledger/store.h"

namespace stackbond {

// A Store in memory. Nothing takes effect before run_callbacks().
class MemoryStore final : public Store {
 public:
  void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override {
    tasks_.emplace_back([=, this] {
      if (before_transaction) before_transaction(transaction);
      if (repeats_transaction && repeats_transaction(transaction)) apply_transaction(transaction);
      handle_result(apply_transaction(transaction));
    });
  }

  WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override {
    const WatchId watch_id{++last_watch_id_};
    watches_[watch_id] = {std::move(prefix), std::move(handle_update)};
    tasks_.emplace_back([this, watch_id] { send_snapshot(watch_id); });
    return watch_id;
  }

  void cancel_watch(WatchId watch_id) override { watches_.erase(watch_id); }
  [[nodiscard]] bool has_quorum() const override { return true; }

  // Models the end of every client process.
  void drop_clients() {
    tasks_.clear();
    watches_.clear();
  }

  void run_callbacks() {
    for (; !tasks_.empty(); tasks_.pop_front()) tasks_.front()();
  }

  // Applies `transaction` at once. Watches learn of it in run_callbacks().
  TransactionResult apply_transaction(const Transaction& transaction) {
    TransactionResult result{.is_applied = true};
    for (const auto& condition : transaction.conditions) {
      result.is_applied &= result.current.emplace_back(read_key(condition.key)).revision == condition.revision;
    }
    if (!result.is_applied) return result;
    revision_ += !transaction.writes.empty();
    for (const auto& [key, value] : transaction.writes) {
      entries_.erase(key);
      if (value) entries_[key] = {key, *value, revision_};
      notify_watches(read_key(key));
    }
    return {.is_applied = true, .revision = revision_};
  }

  void write_key(const std::string& key, const std::string& value) { apply_transaction({.writes = {{key, value}}}); }

  [[nodiscard]] KeyValue read_key(const std::string& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? KeyValue{.key = key} : entry->second;
  }

  [[nodiscard]] Revision get_revision() const { return revision_; }

  // Returns the latest change of a key that does not start with `prefix`.
  [[nodiscard]] Revision get_revision_outside(const std::string& prefix) const {
    Revision revision = 0;
    for (const auto& [key, entry] : entries_) {
      if (!key.starts_with(prefix)) revision = std::max(revision, entry.revision);
    }
    return revision;
  }

  size_t snapshot_entry_count = 0;
  // If set, no watch learns of a change of a key with this prefix.
  std::optional<std::string> unwatched_prefix;
  // Lets a test commit a competing write.
  std::function<void(const Transaction&)> before_transaction;
  // Returning true models a lost response: the transaction is attempted twice.
  std::function<bool(const Transaction&)> repeats_transaction;

 private:
  struct Watch {
    std::string prefix;
    std::function<void(WatchUpdate)> handle_update;
    bool has_snapshot = false;
  };

  void send_snapshot(WatchId watch_id) {
    if (!watches_.contains(watch_id)) return;
    Watch& watch = watches_[watch_id];
    watch.has_snapshot = true;
    WatchUpdate update{.is_snapshot = true};
    for (const auto& [key, entry] : entries_) {
      if (key.starts_with(watch.prefix)) update.entries.push_back(entry);
    }
    snapshot_entry_count += update.entries.size();
    // The callback may cancel its own watch.
    std::function(watch.handle_update)(std::move(update));
  }

  void notify_watches(const KeyValue& entry) {
    if (unwatched_prefix && entry.key.starts_with(*unwatched_prefix)) return;
    for (const auto& [id, watch] : watches_) {
      if (!watch.has_snapshot || !entry.key.starts_with(watch.prefix)) continue;
      tasks_.emplace_back([this, entry, watch_id = id] {
        if (watches_.contains(watch_id)) watches_[watch_id].handle_update({.entries = {entry}});
      });
    }
  }

  std::map<std::string, KeyValue> entries_;
  Revision revision_ = 0;
  std::map<WatchId, Watch> watches_;
  uint64_t last_watch_id_ = 0;
  std::deque<std::function<void()>> tasks_;
};

}  // namespace stackbond
