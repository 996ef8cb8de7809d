#include "ctl/setup/member_records.h"

#include <gtest/gtest.h>

#include "ctl/ledger_client.h"
#include "ctl/setup/lineage.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// A member remains from the restore of an earlier backup. The backup of revision 20 has subscriber 1 suspended.
class SecondRestoreTest : public testing::Test {
 protected:
  static constexpr Revision lineage_revision = 5;

  SecondRestoreTest() {
    ledger::BundleRecord record = make_subscriber(1, /*epoch=*/2);
    record.set_is_suspended(true);
    backup_.contents[make_bundle_key(BundleId{1})] = record.SerializeAsString();
  }

  static ledger::BundleRecord make_subscriber(uint32_t id, uint32_t epoch) {
    ledger::BundleRecord record;
    record.set_name("site-" + std::to_string(id));
    record.set_ipv4_address(0x64400001 + id);
    record.set_epoch(epoch);
    return record;
  }

  void set_first_backup_revision(Revision revision) {
    snapshot_.mutable_lineage()->set_value(
        derive_lineage({.revision = revision}, {}, /*generation=*/7).SerializeAsString());
    snapshot_.mutable_lineage()->set_revision(lineage_revision);
  }

  // The first restore has raised the record's epoch.
  void add_member_record(uint32_t id, Revision revision) {
    supervisor::MemberSnapshot::Entry& entry = *snapshot_.add_bundles();
    entry.set_key(make_bundle_key(BundleId{id}));
    entry.set_value(make_subscriber(id, /*epoch=*/1001).SerializeAsString());
    entry.set_revision(revision);
  }

  [[nodiscard]] ledger::BundleRecord restore_subscriber(uint32_t id) const {
    GroupKnowledge knowledge;
    append_member_records(snapshot_, backup_, knowledge.records);
    const Reconciliation result = reconcile_backup(backup_.contents, knowledge, {}, backup_.revision, {});
    const std::string key = make_bundle_key(BundleId{id});
    return parse_ledger_record<ledger::BundleRecord>({key, result.contents.at(key)});
  }

  Backup backup_{.revision = 20};
  supervisor::MemberSnapshot snapshot_;
};

TEST_F(SecondRestoreTest, PrefersANewerBackupToARecordThatTheFirstRestoreWrote) {
  set_first_backup_revision(backup_.revision - 1);
  add_member_record(1, lineage_revision - 1);
  EXPECT_TRUE(restore_subscriber(1).is_suspended());
}

TEST_F(SecondRestoreTest, KeepsARecordThatChangedAfterTheFirstRestore) {
  set_first_backup_revision(backup_.revision - 1);
  add_member_record(1, lineage_revision + 1);
  EXPECT_FALSE(restore_subscriber(1).is_suspended());
}

TEST_F(SecondRestoreTest, KeepsARecordThatTheNewerBackupLacks) {
  set_first_backup_revision(backup_.revision - 1);
  add_member_record(2, lineage_revision - 1);
  EXPECT_EQ(restore_subscriber(2).name(), "site-2");
}

TEST_F(SecondRestoreTest, PrefersTheMemberToTheSameBackup) {
  set_first_backup_revision(backup_.revision);
  add_member_record(1, lineage_revision - 1);
  EXPECT_FALSE(restore_subscriber(1).is_suspended());
}

TEST(MemberAccountsTest, KeepsEachBundlesHighestCounters) {
  const auto serialize_chunk = [](const std::map<uint32_t, uint64_t>& bytes_by_id, uint64_t unattributed_count) {
    ledger::AccountChunk chunk;
    chunk.set_unattributed_count(unattributed_count);
    for (const auto& [id, sent_bytes] : bytes_by_id) {
      ledger::Account& account = *chunk.add_accounts();
      account.set_bundle_id(id);
      account.set_sent_bytes(sent_bytes);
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
