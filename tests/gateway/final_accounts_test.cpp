#include "gateway/counters/final_accounts.h"

#include <gmock/gmock.h>

#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

ledger::AccountChunk make_account_chunk(const std::map<uint32_t, uint64_t>& sent_bytes_by_id) {
  ledger::AccountChunk chunk;
  for (const auto& [bundle_id, sent_bytes] : sent_bytes_by_id) {
    ledger::Account account;
    account.set_bundle_id(bundle_id);
    account.set_sent_bytes(sent_bytes);
    merge_account(account, chunk);
  }
  return chunk;
}

TEST(FinalAccountWriter, RaisesOnlyTheAccountsOfShardsThatNameTheGateway) {
  MemoryStore store;
  store.repeats_transaction = [is_first = true](const Transaction& transaction) mutable {
    return transaction.conditions[0].revision != 0 && std::exchange(is_first, false);
  };
  FinalAccounts accounts;
  for (const ShardId shard_id : {ShardId{1}, ShardId{2}, ShardId{3}}) {
    accounts[{shard_id, 0}] = make_account_chunk({{1, 900}, {2, 5}, {4, 7}});
    ledger::ShardRecord shard;
    shard.set_holder_id(to_underlying(shard_id));
    if (shard_id != ShardId{3}) store.write_key(make_shard_key(shard_id), shard.SerializeAsString());
  }
  const std::string key = make_account_prefix(ShardId{1}) + "0";
  store.write_key(key, make_account_chunk({{1, 800}, {2, 800}, {3, 800}}).SerializeAsString());
  const auto writer = std::make_unique<FinalAccountWriter>(store, GatewayId{1}, accounts);
  EXPECT_FALSE(writer->is_finished());
  store.run_callbacks();
  EXPECT_TRUE(writer->is_finished());
  EXPECT_EQ(store.read_key(key).value, make_account_chunk({{1, 900}, {2, 800}, {3, 800}, {4, 7}}).SerializeAsString());
  for (const ShardId shard_id : {ShardId{2}, ShardId{3}})
    EXPECT_EQ(store.read_key(make_account_prefix(shard_id) + "0").revision, 0);
}

}  // namespace
}  // namespace stackbond
