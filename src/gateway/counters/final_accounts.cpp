#include "gateway/counters/final_accounts.h"

#include "gateway/counters/fence_report.h"
#include "ledger/account_chunks.h"
#include "ledger/keys.h"

namespace stackbond {

void add_final_accounts(const EpochFence& fence, Incarnation served_tenure, FinalAccounts& accounts) {
  for (const FencedBundle& bundle : fence.get_bundles()) {
    if (bundle.counters.get_account().is_empty()) continue;
    ledger::AccountChunk& chunk = accounts[{fence.get_shard_id(), to_underlying(bundle.id) / account_chunk_size}];
    *chunk.add_accounts() = export_account(bundle);
    if (served_tenure == Incarnation{}) continue;
    chunk.set_final_tenure(to_underlying(served_tenure));
    (*chunk.mutable_final_positions())[to_underlying(bundle.id)] = to_byte_string(encode_to_bytes(bundle.position));
  }
}

FinalAccountWriter::FinalAccountWriter(Store& store, GatewayId gateway_id, FinalAccounts accounts)
    : store_(store), gateway_id_(gateway_id) {
  for (auto& [key, chunk] : accounts) add_chunk(key.first, key.second, std::move(chunk));
}

void FinalAccountWriter::add_chunk(ShardId shard_id, uint32_t key_id, ledger::AccountChunk chunk) {
  // No key has this revision, so the first attempt only reads both keys.
  constexpr Revision unknown_revision = INT64_MAX;
  write_chunk(pending_chunks_.try_emplace({shard_id, key_id}, std::move(chunk)).first,
              {.key = make_account_prefix(shard_id) + std::to_string(key_id)},
              {.key = make_shard_key(shard_id), .revision = unknown_revision});
}

void FinalAccountWriter::write_chunk(FinalAccounts::iterator chunk, const KeyValue& stored_chunk,
                                     const KeyValue& stored_shard) {
  const auto [shard_id, key_id] = chunk->first;
  AccountChunks parts;
  ledger::AccountChunk& merged = parts[key_id];
  if (!merged.ParseFromString(stored_chunk.value)) merged.Clear();
  merge_chunk(chunk->second, merged);
  merged.set_final_tenure(chunk->second.final_tenure());
  *merged.mutable_final_positions() = chunk->second.final_positions();
  split_large_chunks(parts);
  if (!parts.contains(key_id)) {
    pending_chunks_.erase(chunk);
    for (auto& [part_key_id, part] : parts) add_chunk(shard_id, part_key_id, std::move(part));
    return;
  }
  const auto handle_result = [this, chunk](const TransactionResult& result) {
    ledger::ShardRecord shard;
    if (!result.is_applied && shard.ParseFromString(result.current[1].value) &&
        shard.holder_id() == to_underlying(gateway_id_)) {
      return write_chunk(chunk, result.current[0], result.current[1]);
    }
    if (!result.is_applied && chunk->second.final_tenure() != 0) has_successor_ = true;
    pending_chunks_.erase(chunk);
  };
  store_.commit_transaction({{{stored_chunk.key, stored_chunk.revision}, {stored_shard.key, stored_shard.revision}},
                             {{stored_chunk.key, merged.SerializeAsString()}}},
                            handle_result);
}

}  // namespace stackbond
