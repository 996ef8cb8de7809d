#pragma once

// A gateway serves until it finds the ledger restored, and then restarts from that ledger. The owners restart too, so
// it stores its final accounts and upstream positions there first.

#include <map>

#include "base/ids.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

// By shard and the key's number.
using FinalAccounts = std::map<std::pair<ShardId, uint32_t>, ledger::AccountChunk>;

class EpochFence;

// Requires that the forwarder has closed the shard. Adds the positions too, unless `served_tenure` is 0.
void add_final_accounts(const EpochFence& fence, Incarnation served_tenure, FinalAccounts& accounts);

// Merges the accounts into those shards of `store` whose record names `gateway_id` as the holder. The store must run no
// callback after the destruction of this object.
class FinalAccountWriter {
 public:
  FinalAccountWriter(Store& store, GatewayId gateway_id, FinalAccounts accounts);
  FinalAccountWriter(const FinalAccountWriter&) = delete;
  FinalAccountWriter& operator=(const FinalAccountWriter&) = delete;

  [[nodiscard]] bool is_finished() const { return pending_chunks_.empty(); }
  // Returns whether positions were not stored, because another gateway has taken their shard.
  [[nodiscard]] bool has_successor() const { return has_successor_; }

 private:
  void add_chunk(ShardId shard_id, uint32_t key_id, ledger::AccountChunk chunk);
  void write_chunk(FinalAccounts::iterator chunk, const KeyValue& stored_chunk, const KeyValue& stored_shard);

  Store& store_;
  GatewayId gateway_id_;
  FinalAccounts pending_chunks_;
  bool has_successor_ = false;
};

}  // namespace stackbond
