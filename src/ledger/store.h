#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace stackbond {

// The store's revision at which a key was last modified. 0 means that the key does not exist.
using Revision = int64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;
};

struct Transaction {
  struct Condition {
    std::string key;
    Revision revision = 0;
  };
  struct Write {
    std::string key;
    // Nothing deletes the key.
    std::optional<std::string> value;
  };

  // The writes apply atomically if every key has the stated revision.
  std::vector<Condition> conditions;
  std::vector<Write> writes;
  // A busy store may delay the transaction by some tens of milliseconds more, to form larger batches.
  bool is_deferrable = false;
};

struct TransactionResult {
  // False is possible although an earlier attempt of the same transaction applied; `current` shows whether it did.
  bool is_applied = false;
  // If applied: the revision of the written keys.
  Revision revision = 0;
  // If not applied: the current state of each condition's key, in order.
  std::vector<KeyValue> current;
};

enum class WatchId : uint64_t {};

struct WatchUpdate {
  // True for the first update, and again after the watch had to start over: `entries` then holds every key of the
  // prefix from a linearizable read, and replaces all earlier updates. Otherwise a revision of 0 marks a deletion.
  bool is_snapshot = false;
  std::vector<KeyValue> entries;
  // The watch has now reported every change up to this revision. 0 if the store does not state it.
  Revision revision = 0;
};

// The replicated key-value store behind the ledger. One thread calls it, and callbacks run on that thread, never from
// inside one of these functions.
class Store {
 public:
  virtual ~Store() = default;

  // Retries until the outcome is known, however long that takes. The transaction must have a condition on a key that it
  // writes, which makes the retries idempotent. Concurrent transactions are batched and have no defined order.
  virtual void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) = 0;

  // Reports the keys under `prefix`, then every change in order. Survives the loss of any store member.
  virtual WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) = 0;
  virtual void cancel_watch(WatchId watch_id) = 0;

  // False before the first successful linearizable request, and when none has succeeded for about a second.
  [[nodiscard]] virtual bool has_quorum() const = 0;

  // Revisions are comparable only between stores with the same identifier, which a restore changes. It is 0 until the
  // cluster has answered, and then constant. The default suits a store whose cluster is never replaced.
  [[nodiscard]] virtual uint64_t get_cluster_id() const { return 1; }
};

}  // namespace stackbond
