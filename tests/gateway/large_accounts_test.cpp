#include "ledger/account_record.h"
#include "restore/account_merge.h"
#include "tests/gateway/gateway_fixture.h"

namespace stackbond {
namespace {

using testing::ElementsAre;

constexpr uint64_t bytes_per_generation = 1000;

// Each generation has one term, in a session that has the generation's number.
ledger::AccountChunk make_restored_chunk(uint32_t generation_count) {
  Account account;
  for (uint32_t number = 1; number <= generation_count; ++number) {
    const RowKey holder{number, Incarnation{UINT64_MAX - number}};
    account.merge_term(
        Generation{UINT64_MAX - number},
        {{Epoch{number}, 0}, SessionId{number}, {.writer = holder}, {.sent_bytes = bytes_per_generation}});
  }
  ledger::AccountChunk chunk;
  const ledger::Account record = make_account_record(bundle_id, account);
  for (uint32_t id = 1; id < account_chunk_size; ++id) (*chunk.add_accounts() = record).set_bundle_id(id);
  return chunk;
}

// The ledger has a chunk of almost 1 MiB, which is all that a transaction can hold.
class LargeAccountsTest : public GatewayTest {
 protected:
  static constexpr size_t max_value_size = (size_t{1} << 20) - 1024;

  LargeAccountsTest() {
    while (make_restored_chunk(stored_generation_count + 1).ByteSizeLong() < max_value_size) ++stored_generation_count;
    store_.write_key(prefix + "0", make_restored_chunk(stored_generation_count).SerializeAsString());
    store_.repeats_transaction = [](const Transaction& transaction) {
      for (const auto& write : transaction.writes)
        EXPECT_LT(write.value.value_or("").size(), max_value_size) << write.key;
      return false;
    };
  }

  void expect_stored_bytes(uint64_t byte_count) {
    std::map<uint32_t, Account> accounts;
    store_.start_watch(prefix, [&](const WatchUpdate& update) {
      for (const KeyValue& entry : update.entries) {
        ledger::AccountChunk chunk;
        ASSERT_TRUE(chunk.ParseFromString(entry.value));
        for (const ledger::Account& record : chunk.accounts())
          accounts[record.bundle_id()].merge_account(read_account(record));
      }
    });
    store_.run_callbacks();
    store_.drop_clients();
    EXPECT_EQ(accounts.size(), account_chunk_size - 1);
    for (const auto& [id, account] : accounts)
      EXPECT_EQ(account.compute_totals().down.delivered_bytes, byte_count) << id;
  }

  const std::string prefix = make_account_prefix(ShardId{1});
  uint32_t stored_generation_count = 1;
};

TEST_F(LargeAccountsTest, HolderStoresAccountsThatOutgrowTheirChunk) {
  restart_gateway();
  TrunkPeer owner = connect_trunk(first_owner);
  const Bytes grown = read_account(make_restored_chunk(2 * stored_generation_count).accounts(0)).encode_bytes();
  for (uint32_t id = 1; id < account_chunk_size; ++id)
    owner.send_records(trunk::FinalAccount{ShardId{1}, BundleId{id}, grown});
  gateway_->start_shutdown(now_, Gateway::shutdown_timeout);
  run_ledger();
  EXPECT_TRUE(gateway_->is_finished());
  expect_stored_bytes(2 * stored_generation_count * bytes_per_generation);
}

TEST_F(LargeAccountsTest, FinalAccountsOutgrowTheirChunk) {
  FinalAccounts accounts;
  ledger::AccountChunk& chunk = accounts[{ShardId{1}, 0}] = make_restored_chunk(2 * stored_generation_count);
  chunk.set_final_tenure(5);
  UpstreamPosition position;
  position.start_session(first_session);
  position.record_delivered(3);
  (*chunk.mutable_final_positions())[to_underlying(bundle_id)] = to_byte_string(encode_to_bytes(position));
  store_.drop_clients();
  ledger::ShardRecord restored;
  restored.set_holder_id(1);
  restored.set_tenure(1);
  restored.set_restored_tenure(5);
  store_.write_key(make_shard_key(ShardId{1}), restored.SerializeAsString());
  commit_epoch(1001, Incarnation{});
  const FinalAccountWriter writer(store_, GatewayId{1}, accounts);
  store_.run_callbacks();
  EXPECT_TRUE(writer.is_finished());
  expect_stored_bytes(2 * stored_generation_count * bytes_per_generation);
  restart_gateway();
  EXPECT_THAT(connect_trunk(second_owner).send_claim(1002), ElementsAre("accepted at 3"));
}

TEST_F(LargeAccountsTest, RestoreMergesCopiesThatOutgrowTheirChunk) {
  AccountMerge merge;
  AccountMerge merge_again;
  merge.add_chunk({prefix + "0", make_restored_chunk(2 * stored_generation_count).SerializeAsString()});
  merge.visit_chunks([&](const KeyValue& entry) { merge_again.add_chunk(entry); });
  merge_again.add_chunk({prefix + "0", make_restored_chunk(3 * stored_generation_count).SerializeAsString()});
  merge_again.visit_chunks([&](const KeyValue& entry) {
    EXPECT_LT(entry.value.size(), max_value_size);
    store_.write_key(entry.key, entry.value);
  });
  expect_stored_bytes(3 * stored_generation_count * bytes_per_generation);
}

// A session that counts as new would start at 0, and its packets would reach the core again.
TEST_F(LargeAccountsTest, OlderCopyInASplitChunkDoesNotHideTheLastSession) {
  AccountMerge merge;
  merge.add_chunk({prefix + "0", make_restored_chunk(2 * stored_generation_count).SerializeAsString()});
  merge.visit_chunks([&](const KeyValue& entry) { store_.write_key(entry.key, entry.value); });
  restart_gateway();
  EXPECT_THAT(connect_trunk(first_owner).send_claim(1001, 0, SessionId{2 * stored_generation_count}),
              ElementsAre("accepted without position"));
}

}  // namespace
}  // namespace stackbond
