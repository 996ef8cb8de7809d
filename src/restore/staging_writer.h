#pragma once

#include <absl/container/flat_hash_map.h>

#include "backup/backup_file.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

// Holds a RestoreProgress until the restore has reported its result. It is outside ledger_prefix, so no backup has it.
inline constexpr std::string_view restore_progress_key = "/stackbond/restore";

// Fills a staged cluster, which may have keys of an interrupted restore. Every function throws std::runtime_error, also
// once another command has claimed the cluster.
class StagingWriter {
 public:
  explicit StagingWriter(LedgerClient& client) : client_(client) {}

  // Ends the writes of any other command, unless that has finished: the result then has a report, and this object must
  // not write. The start_time is that of an earlier command for the same backup, so that both write equal values.
  backup::RestoreProgress claim_cluster(const std::string& backup_checksum, WallTime now);
  // Call it after claim_cluster() for each key under ledger_prefix that the cluster has.
  void add_stored_entry(const KeyValue& entry);

  // Ignores a key that it has had before. Commits in batches, and only what the cluster lacks.
  void write_entry(KeyValue entry);
  // Returns whether the cluster has a key that write_entry() has not had.
  [[nodiscard]] bool has_stale_keys() const { return stale_key_count_ > 0; }
  void delete_if_stale(const std::string& key);
  // Commits the remaining writes, and then `lineage` and `report` together.
  void finish_cluster(const ledger::LineageRecord& lineage, const backup::RestoreReport& report);

  // Returns the number of keys that an earlier command had written.
  [[nodiscard]] size_t get_resumed_key_count() const { return resumed_key_count_; }

 private:
  using KeyHash = std::pair<uint64_t, uint64_t>;

  struct KeyState {
    uint64_t value_hash = 0;
    bool is_written = false;
  };

  static KeyHash hash_text(std::string_view text);
  void add_write(Transaction::Write write);
  void commit_pending_writes();

  LedgerClient& client_;
  backup::RestoreProgress progress_;
  Transaction::Condition claim_;
  absl::flat_hash_map<KeyHash, KeyState> keys_;
  size_t stale_key_count_ = 0;
  size_t resumed_key_count_ = 0;
  std::vector<Transaction> pending_transactions_;
  size_t transaction_size_ = 0;
  size_t pending_size_ = 0;
};

}  // namespace stackbond
