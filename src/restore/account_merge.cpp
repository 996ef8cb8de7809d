#include "restore/account_merge.h"

#include "ledger/account_chunks.h"
#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

void AccountMerge::add_chunk(const KeyValue& entry) {
  const auto copy = parse_ledger_record<ledger::AccountChunk>(entry);
  const auto [stored, is_new] = chunks_.try_emplace(entry.key, copy);
  if (!is_new) merge_chunk(copy, stored->second);
}

void AccountMerge::add_cached_account(const management::CachedRecord& cached) {
  const auto shard_id = static_cast<ShardId>(cached.shard_id());
  if (cached.revision() == 0) gateway_shard_ids_.insert(shard_id);
  if (cached.account().empty()) return;
  const std::string key = make_account_prefix(shard_id) + std::to_string(cached.bundle_id() / account_chunk_size);
  merge_account(parse_ledger_record<ledger::Account>({key, cached.account()}), chunks_[key]);
}

void AccountMerge::add_empty_chunk(ShardId shard_id) { chunks_.try_emplace(make_account_prefix(shard_id) + "0"); }

void AccountMerge::visit_chunks(const EntryVisitor& visit_entry) const {
  std::map<std::string, AccountChunks> chunks_by_prefix;
  for (const auto& [key, chunk] : chunks_) {
    const std::optional<uint32_t> key_id = parse_key_id(key);
    if (!key_id) throw std::runtime_error("the key of an account record ends in no number: " + key);
    chunks_by_prefix[key.substr(0, key.rfind('/') + 1)][*key_id] = chunk;
  }
  for (auto& [prefix, chunks] : chunks_by_prefix) {
    split_large_chunks(chunks);
    for (const auto& [key_id, chunk] : chunks)
      visit_entry({prefix + std::to_string(key_id), chunk.SerializeAsString()});
  }
}

}  // namespace stackbond
