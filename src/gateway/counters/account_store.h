#pragma once

#include <map>
#include <set>

#include "gateway/counters/loss_reporter.h"
#include "ledger/scoped_watch.h"

namespace stackbond {

ledger::Account make_account_record(const standby::BundleState& state);

// Keeps a shard's accounts in the ledger, so that they outlive the failure of the holder and the standby together.
class AccountStore {
 public:
  // The store must run no callback after the destruction of this object.
  AccountStore(ShardContext& context, ShardId shard_id, LossReporter& reporter)
      : context_(context), shard_id_(shard_id), reporter_(reporter) {}

  // Call it after the commit of a tenure. Unless the caller `is_loading` the accounts with load_chunk(), poll() merges
  // the ledger's into the fence before it writes any, because they can be newer than a replica.
  void start_tenure(bool is_loading);
  // `entry` is one key of make_account_prefix(), and `first_tenure` is that of the failed holder.
  void load_chunk(const KeyValue& entry, Incarnation first_tenure, Replicator& replicator);
  // Returns whether each bundle's saved_usage is known.
  [[nodiscard]] bool is_merged() const { return !watch_; }
  // Has poll() write the bundle's account without the usual delay.
  void request_write(BundleId bundle_id);
  // Writes some changed accounts, on the condition that the shard's record still has `shard_revision`. With
  // `is_urgent` it writes as fast as the ledger allows.
  TimePoint poll(Replicator& replicator, Revision shard_revision, bool is_urgent);
  [[nodiscard]] bool is_idle(const Replicator& replicator) const {
    return commit_count_ == 0 && failed_chunk_indexes_.empty() && !replicator.has_changed_chunk();
  }

 private:
  // Returns nothing for a malformed `entry`.
  std::optional<ledger::AccountChunk> read_chunk(const KeyValue& entry);
  void merge_next_chunk(EpochFence& fence);
  // Returns the number of accounts.
  size_t write_chunk(uint32_t chunk_index, Replicator& replicator, Revision shard_revision, bool is_requested);

  ShardContext& context_;
  ShardId shard_id_;
  LossReporter& reporter_;
  // By chunk index. A wrong one costs a retry.
  std::map<uint32_t, Revision> revisions_;
  std::vector<uint32_t> failed_chunk_indexes_;
  std::set<uint32_t> requested_chunk_indexes_;
  // Both exist only until the merge has ended.
  std::optional<ScopedWatch> watch_;
  std::optional<std::vector<KeyValue>> unmerged_chunks_;
  size_t commit_count_ = 0;
  // The accounts of the current interval.
  size_t written_count_ = 0;
  TimePoint next_write_time_ = distant_past;
};

}  // namespace stackbond
