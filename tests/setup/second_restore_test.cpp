#include <gmock/gmock.h>

#include "gateway/shard/notice_reader.h"
#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "provisioning/ledger_client.h"
#include "provisioning/record_editor.h"
#include "provisioning/record_origin.h"
#include "restore/lineage.h"
#include "restore/member_records.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

using testing::ElementsAre;

constexpr uint32_t old_address = 0x64400002;
constexpr uint32_t new_address = 0x64400064;

ledger::BundleRecord make_subscriber(bool is_suspended = false, uint32_t address = old_address) {
  ledger::BundleRecord record;
  record.set_name("farm");
  record.set_ipv4_address(address);
  record.set_epoch(2);
  record.set_is_suspended(is_suspended);
  return record;
}

Backup make_backup(const ledger::BundleRecord& record, Revision revision) {
  return {.contents = {{make_bundle_key(BundleId{1}), record.SerializeAsString()}}, .revision = revision};
}

// A member's copy ranks like a server's.
GroupKnowledge make_member_copy(const ledger::BundleRecord& record, Revision revision = 4) {
  supervisor::MemberSnapshot snapshot;
  supervisor::MemberSnapshot::Entry& entry = *snapshot.add_bundles();
  entry.set_key(make_bundle_key(BundleId{1}));
  entry.set_value(record.SerializeAsString());
  entry.set_revision(revision);
  GroupKnowledge knowledge;
  append_member_records(snapshot, knowledge.records);
  return knowledge;
}

void add_gateway_copy(uint32_t epoch, uint32_t address, Revision notice_revision, GroupKnowledge& knowledge) {
  ledger::BundleRecord record;
  record.set_epoch(epoch);
  record.set_ipv4_address(address);
  management::CachedRecord& cached = knowledge.records.emplace_back();
  cached.set_bundle_id(1);
  cached.set_record(record.SerializeAsString());
  cached.set_notice_revision(notice_revision);
}

ledger::BundleRecord restore_subscriber(const Backup& backup, const GroupKnowledge& knowledge = {}) {
  const Reconciliation result = reconcile_backup(backup.contents, knowledge, {}, backup.revision, {});
  const std::string key = make_bundle_key(BundleId{1});
  return parse_ledger_record<ledger::BundleRecord>({key, result.contents.at(key)});
}

class SecondRestoreTest : public testing::Test {
 protected:
  Backup older_backup_ = make_backup(make_subscriber(), 19);
  Backup newer_backup_ = make_backup(make_subscriber(/*is_suspended=*/true), 20);
  // The result of the first restore.
  ledger::BundleRecord record_ = restore_subscriber(older_backup_);
};

TEST_F(SecondRestoreTest, PrefersANewerBackupToARecordThatTheFirstRestoreWrote) {
  EXPECT_TRUE(restore_subscriber(newer_backup_, make_member_copy(record_)).is_suspended());
}

TEST_F(SecondRestoreTest, KeepsTheOrderAcrossFurtherRestores) {
  record_ = restore_subscriber(older_backup_, make_member_copy(record_));
  const Backup backup_of_restored_ledger = make_backup(record_, 500);
  record_ = restore_subscriber(backup_of_restored_ledger);
  for (const Backup& backup : {newer_backup_, older_backup_, backup_of_restored_ledger}) {
    const uint32_t previous_epoch = record_.epoch();
    record_ = restore_subscriber(backup, make_member_copy(record_));
    EXPECT_TRUE(record_.is_suspended());
    EXPECT_GT(record_.epoch(), previous_epoch);
  }
}

TEST_F(SecondRestoreTest, TakesTheLatestVersionOfEachSetting) {
  ledger::BundleRecord newer = make_subscriber(/*is_suspended=*/true);
  newer.set_public_key("replaced");
  newer.set_next_public_key("replaced too");
  newer.set_down_rate_kbps(100);
  newer.set_up_rate_kbps(200);
  record_.set_public_key("enrolled");
  record_.set_down_rate_kbps(300);
  record_ = restore_subscriber(make_backup(newer, 20), make_member_copy(record_));
  EXPECT_TRUE(record_.is_suspended());
  EXPECT_EQ(record_.public_key(), "enrolled");
  EXPECT_EQ(record_.next_public_key(), "");
  EXPECT_EQ(record_.down_rate_kbps(), 300);
  EXPECT_EQ(record_.up_rate_kbps(), 200);
}

TEST_F(SecondRestoreTest, KeepsARevocationDespiteALaterRotationAndToken) {
  ledger::BundleRecord newer = make_subscriber();
  newer.set_public_key("replacement");
  record_.set_next_public_key("next");
  record_.mutable_enrolment()->set_secret_hash("hash");
  record_.mutable_session()->set_id(9);
  record_ = restore_subscriber(make_backup(newer, 20), make_member_copy(record_));
  EXPECT_EQ(record_.public_key(), "replacement");
  EXPECT_EQ(record_.next_public_key(), "next");
  EXPECT_EQ(record_.enrolment().secret_hash(), "hash");
  EXPECT_FALSE(record_.has_session());
}

TEST_F(SecondRestoreTest, KeepsARemovalDespiteALaterAddressAndRate) {
  ledger::BundleRecord removed = make_subscriber();
  mark_removed(removed);
  record_.set_ipv4_address(new_address);
  record_.set_down_rate_kbps(300);
  record_ = restore_subscriber(make_backup(removed, 20), make_member_copy(record_));
  EXPECT_TRUE(record_.is_removed());
  EXPECT_EQ(record_.ipv4_address(), 0);
}

TEST_F(SecondRestoreTest, TakesTheRadiusAnswerWithASettingAndIgnoresCoas) {
  const auto apply_coa = [](ledger::BundleRecord& record, uint32_t rate_kbps) {
    radius::CoaOverride& coa = *record.mutable_radius_state()->mutable_coa();
    coa.mutable_base()->set_down_rate_kbps(record.down_rate_kbps());
    coa.mutable_settings()->set_down_rate_kbps(rate_kbps);
    record.set_down_rate_kbps(rate_kbps);
  };
  ledger::BundleRecord newer = make_subscriber(/*is_suspended=*/true);
  newer.mutable_radius_state()->mutable_answer()->set_is_suspended(true);
  newer.set_down_rate_kbps(100);
  apply_coa(newer, 900);
  record_.mutable_radius_state()->mutable_answer()->set_up_rate_kbps(200);
  record_.set_up_rate_kbps(200);
  apply_coa(record_, 800);
  record_ = restore_subscriber(make_backup(newer, 20), make_member_copy(record_));
  EXPECT_EQ(record_.down_rate_kbps(), 100);
  EXPECT_FALSE(record_.radius_state().has_coa());
  EXPECT_TRUE(record_.radius_state().answer().is_suspended());
  EXPECT_EQ(record_.radius_state().answer().up_rate_kbps(), 200);
}

TEST_F(SecondRestoreTest, CombinesALaterPrefixWithTheBackupsAddressUnlessThatIsInUse) {
  const Backup backup = make_backup(make_subscriber(/*is_suspended=*/false, new_address), 20);
  record_.add_routed_prefixes("203.0.113.0/28");
  GroupKnowledge knowledge = make_member_copy(record_, 9);
  record_ = restore_subscriber(backup, knowledge);
  EXPECT_EQ(record_.ipv4_address(), new_address);
  EXPECT_THAT(record_.routed_prefixes(), ElementsAre("203.0.113.0/28"));

  ledger::BundleRecord other = make_subscriber(/*is_suspended=*/false, new_address);
  other.set_name("mill");
  knowledge.records.emplace_back(make_member_copy(other, 8).records.front()).set_bundle_id(2);
  EXPECT_EQ(restore_subscriber(backup, knowledge).ipv4_address(), 0);
}

TEST_F(SecondRestoreTest, OrdersAGatewaysBindingsByTheOriginsInItsNotices) {
  ledger::BundleRecord newer = make_subscriber(/*is_suspended=*/false, new_address);
  newer.add_routed_prefixes("203.0.113.0/28");
  MemoryStore store;
  const std::vector<PoolBlock> blocks;
  NoticeReader reader(store, ShardId{4}, blocks);
  record_.set_gateway_id(4);
  for (const uint32_t address : {old_address, old_address + 1, old_address}) {
    const bool is_changed = address != record_.ipv4_address();
    record_.set_ipv4_address(address);
    clear_outdated_origins(record_);
    store.apply_transaction({.writes = {make_notice(BundleId{1}, record_)}});
    store.run_callbacks();
    GroupKnowledge knowledge;
    add_gateway_copy(record_.epoch(), address, 0, knowledge);
    reader.export_routed_prefixes(knowledge.records.back());
    const ledger::BundleRecord restored = restore_subscriber(make_backup(newer, 20), knowledge);
    EXPECT_EQ(restored.ipv4_address(), is_changed ? address : new_address);
    EXPECT_THAT(restored.routed_prefixes(), ElementsAre("203.0.113.0/28"));
  }
}

TEST_F(SecondRestoreTest, KeepsAReturnToTheRestoredValues) {
  for (const bool is_suspended : {true, false}) {
    record_.set_is_suspended(is_suspended);
    clear_outdated_origins(record_);
  }
  EXPECT_FALSE(restore_subscriber(newer_backup_, make_member_copy(record_)).is_suspended());
}

TEST_F(SecondRestoreTest, KeepsARecordThatTheNewerBackupLacks) {
  EXPECT_EQ(restore_subscriber({.revision = 20}, make_member_copy(record_)).name(), "farm");
}

TEST_F(SecondRestoreTest, KeepsAChangeThatTheFirstRestoreRecovered) {
  for (const Backup& first_backup : {older_backup_, newer_backup_}) {
    record_ = restore_subscriber(first_backup, make_member_copy(make_subscriber(), 21));
    EXPECT_FALSE(restore_subscriber(newer_backup_, make_member_copy(record_)).is_suspended());
  }
}

TEST_F(SecondRestoreTest, CombinesTheBackupsSettingsWithALaterAddressFromAGateway) {
  GroupKnowledge knowledge;
  add_gateway_copy(2, new_address, 21, knowledge);
  record_ = restore_subscriber(newer_backup_, make_member_copy(restore_subscriber(older_backup_, knowledge)));
  EXPECT_TRUE(record_.is_suspended());
  EXPECT_EQ(record_.ipv4_address(), new_address);
  EXPECT_THAT(record_.quarantined_bindings(), ElementsAre("100.64.0.2"));
}

TEST_F(SecondRestoreTest, PrefersANewerAddressToAGatewaysCopyOfTheRestoredOne) {
  GroupKnowledge knowledge = make_member_copy(record_);
  add_gateway_copy(record_.epoch() + 1, old_address, 50, knowledge);
  record_ = restore_subscriber(make_backup(make_subscriber(/*is_suspended=*/false, new_address), 20), knowledge);
  EXPECT_EQ(record_.ipv4_address(), new_address);
  EXPECT_THAT(record_.quarantined_bindings(), ElementsAre("100.64.0.2"));
}

TEST_F(SecondRestoreTest, KeepsARemovalThatOnlyAGatewayKnew) {
  GroupKnowledge knowledge;
  add_gateway_copy(3, /*address=*/0, 21, knowledge);
  record_ = restore_subscriber(newer_backup_, make_member_copy(restore_subscriber({.revision = 1}, knowledge)));
  EXPECT_EQ(record_.name(), "farm");
  EXPECT_TRUE(record_.is_removed());
}

TEST_F(SecondRestoreTest, FencesTheOwnerOfASubscriberThatTheNewerBackupHasRemoved) {
  record_.set_owner_id(3);
  record_.mutable_session()->set_id(9);
  ledger::BundleRecord removed = make_subscriber();
  mark_removed(removed);
  removed.clear_quarantined_bindings();
  record_ = restore_subscriber(make_backup(removed, 20), make_member_copy(record_));
  EXPECT_TRUE(record_.is_removed());
  EXPECT_FALSE(record_.has_session() || record_.is_resigned());
  EXPECT_EQ(record_.fenced_owner_id(), 3);
  EXPECT_THAT(record_.quarantined_bindings(), ElementsAre("100.64.0.2"));
}

TEST_F(SecondRestoreTest, OrdersOutagePoliciesByTheirOrigin) {
  const std::string key(outage_policy_key);
  ledger::OutagePolicyRecord running_policy;
  uint64_t generation = 0;
  const auto restore_policy = [&](uint32_t backup_delay_s, Revision backup_revision) {
    GroupKnowledge knowledge;
    management::CachedSettings& settings = knowledge.settings.emplace_back();
    settings.set_lineage(derive_lineage({}, {}, generation++).SerializeAsString());
    (*settings.mutable_entries())[key].set_value(running_policy.SerializeAsString());
    (*settings.mutable_entries())[key].set_revision(4);
    ledger::OutagePolicyRecord policy;
    policy.set_fallback_delay_s(backup_delay_s);
    const Reconciliation result = reconcile_backup({{key, policy.SerializeAsString()}}, knowledge, {}, backup_revision);
    running_policy = parse_ledger_record<ledger::OutagePolicyRecord>({key, result.contents.at(key)});
    return running_policy.fallback_delay_s();
  };
  running_policy.set_fallback_delay_s(60);
  EXPECT_EQ(restore_policy(60, 10), 60);
  EXPECT_EQ(restore_policy(600, 11), 600);
  EXPECT_EQ(restore_policy(60, 10), 600);
  running_policy.clear_origin();
  EXPECT_EQ(restore_policy(900, 30), 600);
}

}  // namespace
}  // namespace stackbond
