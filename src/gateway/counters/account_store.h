#pragma once

#include <map>
#include <set>

#include "gateway/shard/shard_context.h"
#include "ledger/scoped_watch.h"

namespace stackbond {

// Keeps a shard's accounts in the ledger, so that they outlive the failure of the holder and the standby together.
class AccountStore {
 public:
  // The store must run no callback after the destruction of this object.
  AccountStore(ShardContext& context, EpochFence& fence) : context_(context), fence_(fence) {}

  // Call it after the commit of a tenure. The ledger's accounts are merged into the fence before any is written.
  // `restored_tenure` is that of the replaced ShardRecord.
  void start_merge(Incarnation restored_tenure);
  // Requires !is_merged(). Returns when to call it again.
  TimePoint merge_next_chunk();
  // Requires is_merged(), and that no term has started. Gives the bundles the final positions of `restored_tenure`.
  void restore_positions();
  // Returns whether each bundle's saved_usage is known.
  [[nodiscard]] bool is_merged() const { return !watch_; }
  // Returns whether the ledger has had any account of the shard.
  [[nodiscard]] bool has_stored_chunk() const { return !revisions_.empty(); }
  // Returns the shard's downstream packets that a kernel dropped under release 0.2.0, which knew no bundle for them.
  [[nodiscard]] uint64_t get_unattributed_count() const { return unattributed_count_; }

  // Has poll() write the bundle's account without the usual delay.
  void request_write(BundleId bundle_id);
  // At the holder. Writes some changed accounts, on the condition that the shard's record still has `shard_revision`.
  // A stopping gateway writes as fast as the ledger allows.
  TimePoint poll(Revision shard_revision);
  [[nodiscard]] bool is_idle() const { return commit_count_ == 0 && !fence_.get_changes().has_changed_chunk(); }

 private:
  // See account_chunks.h.
  struct PartWrite {
    uint32_t chunk_index = 0;
    uint32_t key_id = 0;
    bool is_requested = false;
  };

  void merge_parts(std::span<const KeyValue> entries);
  void read_final_positions(const ledger::AccountChunk& chunk);
  // Returns the number of accounts.
  size_t write_chunk(uint32_t chunk_index, Revision shard_revision, bool is_requested);
  void commit_part(PartWrite write, const ledger::AccountChunk& part, Revision shard_revision);

  ShardContext& context_;
  EpochFence& fence_;
  // By the key's number. A wrong one costs a retry.
  std::map<uint32_t, Revision> revisions_;
  std::set<uint32_t> requested_chunk_indexes_;
  // The keys that a stopping gateway has written at least once.
  std::set<uint32_t> final_key_ids_;
  // Both exist only until the merge has ended.
  std::optional<ScopedWatch> watch_;
  std::optional<std::map<uint32_t, std::vector<KeyValue>>> unmerged_chunks_;
  Incarnation restored_tenure_{};
  std::vector<std::pair<BundleId, UpstreamPosition>> final_positions_;
  uint64_t unattributed_count_ = 0;
  size_t commit_count_ = 0;
  // The accounts of the current interval.
  size_t written_count_ = 0;
  TimePoint next_write_time_ = distant_past;
};

}  // namespace stackbond
