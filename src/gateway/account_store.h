#pragma once

#include <map>

#include "gateway/shard_context.h"

namespace stackbond {

ledger::Account make_account_record(const standby::BundleState& state);

// Keeps a shard's accounts in the ledger, so that they outlive the failure of the holder and the standby together.
class AccountStore {
 public:
  // The store must run no callback after the destruction of this object.
  AccountStore(ShardContext& context, ShardId shard_id) : context_(context), shard_id_(shard_id) {}

  // `entry` is one key of make_account_prefix().
  void load_chunk(const KeyValue& entry, Replicator& replicator);
  // Writes some changed accounts, on the condition that the shard's record still has `shard_revision`. With
  // `is_urgent` it writes as fast as the ledger allows.
  TimePoint poll(Replicator& replicator, Revision shard_revision, bool is_urgent);
  [[nodiscard]] bool is_idle(const Replicator& replicator) const {
    return commit_count_ == 0 && failed_chunk_indexes_.empty() && !replicator.has_changed_chunk();
  }

 private:
  // Returns the number of accounts.
  size_t write_chunk(uint32_t chunk_index, Replicator& replicator, Revision shard_revision);

  ShardContext& context_;
  ShardId shard_id_;
  // By chunk index. A wrong one costs a retry.
  std::map<uint32_t, Revision> revisions_;
  std::vector<uint32_t> failed_chunk_indexes_;
  size_t commit_count_ = 0;
  // The accounts of the current interval.
  size_t written_count_ = 0;
  TimePoint next_write_time_ = distant_past;
};

}  // namespace stackbond
