#include "restore/account_merge.h"

#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

void AccountMerge::add_chunk(const KeyValue& entry) {
  const auto copy = parse_ledger_record<ledger::AccountChunk>(entry);
  const auto [stored, is_new] = chunks_.try_emplace(entry.key, copy);
  if (is_new) return;
  ledger::AccountChunk& chunk = stored->second;
  for (const ledger::Account& account : copy.accounts()) merge_account(account, chunk);
  chunk.set_unattributed_count(std::max(chunk.unattributed_count(), copy.unattributed_count()));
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
  for (const auto& [key, chunk] : chunks_) visit_entry({key, chunk.SerializeAsString()});
}

}  // namespace stackbond
