#include "gateway/counters/final_accounts.h"

#include "ledger/account_record.h"
#include "ledger/keys.h"

namespace stackbond {

FinalAccountWriter::FinalAccountWriter(Store& store, GatewayId gateway_id, FinalAccounts accounts)
    : store_(store), gateway_id_(gateway_id), pending_chunks_(std::move(accounts)) {
  // No key has this revision, so the first attempt only reads both keys.
  constexpr Revision unknown_revision = INT64_MAX;
  for (auto chunk = pending_chunks_.begin(); chunk != pending_chunks_.end(); ++chunk) {
    const auto [shard_id, chunk_index] = chunk->first;
    write_chunk(chunk, {.key = make_account_prefix(shard_id) + std::to_string(chunk_index)},
                {.key = make_shard_key(shard_id), .revision = unknown_revision});
  }
}

void FinalAccountWriter::write_chunk(FinalAccounts::iterator chunk, const KeyValue& stored_chunk,
                                     const KeyValue& stored_shard) {
  ledger::AccountChunk merged;
  if (!merged.ParseFromString(stored_chunk.value)) merged.Clear();
  for (const ledger::Account& account : chunk->second.accounts()) merge_account(account, merged);
  const auto handle_result = [this, chunk](const TransactionResult& result) {
    ledger::ShardRecord shard;
    if (!result.is_applied && shard.ParseFromString(result.current[1].value) &&
        shard.holder_id() == to_underlying(gateway_id_)) {
      return write_chunk(chunk, result.current[0], result.current[1]);
    }
    pending_chunks_.erase(chunk);
  };
  store_.commit_transaction({{{stored_chunk.key, stored_chunk.revision}, {stored_shard.key, stored_shard.revision}},
                             {{stored_chunk.key, merged.SerializeAsString()}}},
                            handle_result);
}

}  // namespace stackbond
