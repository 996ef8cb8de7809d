#pragma once

#include <map>
#include <set>
#include <string>

#include "backup/backup_file.h"
#include "base/ids.h"
#include "ledger/records.pb.h"
#include "wire/management.pb.h"

namespace stackbond {

// Merges the copies of the bundles' counters. Every function throws std::runtime_error for a malformed record.
class AccountMerge {
 public:
  // `entry` is a key under account_chunk_prefix.
  void add_chunk(const KeyValue& entry);
  // From a gateway or an owner.
  void add_cached_account(const management::CachedRecord& cached);
  // Makes the next holder of `shard_id` list an outage, as any chunk does.
  void add_empty_chunk(ShardId shard_id);

  // Returns whether a gateway has reported a bundle of `shard_id`.
  [[nodiscard]] bool has_gateway_copy(ShardId shard_id) const { return gateway_shard_ids_.contains(shard_id); }
  // Visits the keys under account_chunk_prefix.
  void visit_chunks(const EntryVisitor& visit_entry) const;

 private:
  // By key.
  std::map<std::string, ledger::AccountChunk> chunks_;
  std::set<ShardId> gateway_shard_ids_;
};

}  // namespace stackbond
