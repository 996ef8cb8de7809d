#include "restore/member_records.h"

#include <gtest/gtest.h>

#include "ledger/account_record.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

TEST(MemberAccountsTest, KeepsEachBundlesHighestCounters) {
  const auto serialize_chunk = [](const std::map<uint32_t, uint64_t>& bytes_by_id, uint64_t unattributed_count) {
    ledger::AccountChunk chunk;
    chunk.set_unattributed_count(unattributed_count);
    for (const auto& [id, sent_bytes] : bytes_by_id) {
      ledger::Account account;
      account.set_bundle_id(id);
      account.set_sent_bytes(sent_bytes);
      merge_account(account, chunk);
    }
    return chunk.SerializeAsString();
  };
  const std::string key = make_account_prefix(ShardId{4}) + "0";
  supervisor::MemberSnapshot snapshot;
  supervisor::MemberSnapshot::Entry& entry = *snapshot.add_accounts();
  entry.set_key(key);
  entry.set_value(serialize_chunk({{1, 900}, {2, 5}, {3, 7}}, 4));
  LedgerContents contents{{key, serialize_chunk({{1, 100}, {2, 100}}, 1)}};
  merge_member_accounts(snapshot, contents);
  EXPECT_EQ(contents.at(key), serialize_chunk({{1, 900}, {2, 100}, {3, 7}}, 4));
}

}  // namespace
}  // namespace stackbond
