// Restores the backups that earlier releases have written. The ledger of eae0d1e was restored once from
// outdated.backup, and "renumbered" got a downstream rate, an address and no routed prefix afterwards.

#include <gmock/gmock.h>

#include "provisioning/subscriber_stamps.h"
#include "tests/restore/restore_fixture.h"

namespace stackbond {
namespace {

LedgerCopy read_release_backup(const std::string& release, const std::string& name = "ledger.backup") {
  LedgerCopy copy;
  const BackupSummary summary =
      read_backup(open_backup_file(std::filesystem::path(STACKBOND_RELEASE_BACKUP_DIRECTORY) / release / "root" / name),
                  [&](KeyValue entry) { copy.entries.push_back(std::move(entry)); });
  copy.revision = summary.revision;
  copy.is_legacy = summary.is_legacy;
  return copy;
}

KeyValue& get_entry(LedgerCopy& copy, std::string_view key) {
  const auto entry = std::ranges::find(copy.entries, key, &KeyValue::key);
  return entry != copy.entries.end() ? *entry : copy.entries.emplace_back(KeyValue{std::string(key)});
}

// As a later backup of the same ledger would have it.
template <typename Record>
void change_entry(LedgerCopy& copy, std::string_view key, const std::function<void(Record&)>& change) {
  KeyValue& entry = get_entry(copy, key);
  auto record = parse_ledger_record<Record>(entry);
  change(record);
  entry.value = record.SerializeAsString();
  entry.revision = copy.revision += 100'000;
}

using MigrationTest = RestoreTest;

TEST_F(MigrationTest, KeepsEverySettingAndHistoryKeyOfEachRelease) {
  for (const char* release : {"0.2.0", "15c68c6", "eae0d1e"}) {
    restore_.ledgers = {read_release_backup(release)};
    run_restore();
    EXPECT_GT(result_.merge.report.subscriber_count(), 2) << release;
    for (const KeyValue& entry : restore_.ledgers.front().entries) {
      if (entry.key.starts_with(audit_prefix) || entry.key.starts_with(binding_history_prefix) ||
          entry.key.starts_with(pool_prefix) || entry.key.starts_with(name_prefix) ||
          entry.key.starts_with(route_prefix)) {
        EXPECT_EQ(result_.values[entry.key], entry.value) << release << " " << entry.key;
      }
      if (!entry.key.starts_with(bundle_prefix)) continue;
      const auto stored = parse_ledger_record<ledger::BundleRecord>(entry);
      const auto restored = get_restored<ledger::BundleRecord>(entry.key);
      EXPECT_TRUE(restored.setting_origins().empty() && restored.binding_origins().empty());
      for (const Setting setting : all_settings) {
        // Release 0.2.0 left a removed subscriber its address.
        EXPECT_TRUE(has_equal_setting(stored, restored, setting) ||
                    (stored.is_removed() && setting == Setting::address))
            << release << " " << entry.key << " " << int{to_underlying(setting)} << result_.merge.report.DebugString();
        EXPECT_NE(find_stamp(restored, setting), nullptr);
      }
    }
  }
}

TEST_F(MigrationTest, RanksARestoredValueByItsOriginAndALaterOneByItsCopy) {
  LedgerCopy restored_ledger = read_release_backup("eae0d1e");
  LedgerCopy newer_backup = read_release_backup("eae0d1e", "outdated.backup");
  change_entry<ledger::OutagePolicyRecord>(newer_backup, outage_policy_key,
                                           [](auto& policy) { policy.set_fallback_delay_s(77); });
  std::map<BundleId, ledger::BundleRecord> expected_records;
  for (const std::string name : {"rotating", "renumbered"}) {
    const BundleId id{static_cast<uint32_t>(std::stoul(get_entry(newer_backup, make_name_key(name)).value))};
    change_entry<ledger::BundleRecord>(newer_backup, make_bundle_key(id), [&](ledger::BundleRecord& record) {
      record.set_ipv4_address(record.ipv4_address() + 3);
      record.add_routed_prefixes(fmt::format("198.51.100.{}/32", to_underlying(id)));
      record.set_public_key("key");
      record.set_next_public_key("next key");
      record.mutable_enrolment()->set_secret_hash("hash");
      record.set_is_suspended(true);
      record.set_down_rate_kbps(1000);
      record.set_up_rate_kbps(2000);
      expected_records[id] = record;
    });
    if (name != "renumbered") continue;
    const auto changed = parse_ledger_record<ledger::BundleRecord>(get_entry(restored_ledger, make_bundle_key(id)));
    for (const Setting setting : {Setting::address, Setting::routed_prefixes, Setting::down_rate})
      copy_setting(changed, setting, expected_records[id]);
  }
  // The origins take effect both at once, and as the stamps of a restore in between.
  restore_.ledgers = {restored_ledger};
  replace_ledger();
  for (const LedgerCopy& member : {restored_ledger, ledger_.copy_ledger()}) {
    restore_.ledgers = {newer_backup, member};
    for (const auto& [id, expected] : expected_records) {
      const ledger::BundleRecord restored = restore_record(id);
      for (const Setting setting : all_settings)
        EXPECT_TRUE(has_equal_setting(restored, expected, setting))
            << expected.name() << " " << int{to_underlying(setting)};
    }
    EXPECT_EQ(get_restored<ledger::OutagePolicyRecord>(std::string(outage_policy_key)).fallback_delay_s(), 77);
  }
}

TEST_F(MigrationTest, RanksAStampedChangeAboveEveryUnstampedCopy) {
  LedgerCopy backup = read_release_backup("eae0d1e");
  ledger_.replace_ledger({});
  for (const KeyValue& entry : backup.entries) ledger_.get_store().write_key(entry.key, entry.value);
  const BundleId id =
      apply_changes(ledger_.get_client(), {{.name = "renumbered", .down_rate_kbps = 5000}}).subscribers.front().id;
  change_entry<ledger::BundleRecord>(backup, make_bundle_key(id),
                                     [](auto& record) { record.set_epoch(record.epoch() + 1); });
  restore_.ledgers = {backup};
  restore_.pages = {ledger_.copy_server({id})};
  EXPECT_EQ(restore_record(id).down_rate_kbps(), 5000);
}

TEST_F(MigrationTest, KeepsASitesUseOfAnUnstampedTokenOrKeyUnlessTheNewerBackupHasReplacedThat) {
  for (const bool is_rotation : {false, true}) {
    LedgerCopy backup = read_release_backup("eae0d1e", "outdated.backup");
    const BundleId id{static_cast<uint32_t>(
        std::stoul(get_entry(backup, make_name_key(is_rotation ? "rotating" : "orchard")).value))};
    restore_.ledgers = {backup};
    restore_.pages.clear();
    replace_ledger();
    ledger_.edit_record(id, [&](ledger::BundleRecord& record) {
      is_rotation ? complete_rotation(record) : complete_enrolment(record, "enrolled");
    });
    const ledger::BundleRecord completed = ledger_.read_record(id);
    ASSERT_FALSE(completed.public_key().empty());
    restore_.pages = {ledger_.copy_server({id})};
    change_entry<ledger::BundleRecord>(backup, make_bundle_key(id),
                                       [](auto& record) { record.set_up_rate_kbps(2000); });
    restore_.ledgers = {backup};
    for (const Setting setting : {Setting::public_key, Setting::next_public_key, Setting::enrolment})
      EXPECT_TRUE(has_equal_setting(restore_record(id), completed, setting))
          << is_rotation << int{to_underlying(setting)};
    change_entry<ledger::BundleRecord>(backup, make_bundle_key(id), [](ledger::BundleRecord& record) {
      record.set_public_key("replacement");
      record.clear_next_public_key();
      record.mutable_enrolment()->set_secret_hash("replacement");
    });
    restore_.ledgers = {backup};
    EXPECT_EQ(restore_record(id).public_key(), "replacement");
  }
}

TEST_F(MigrationTest, DeletesAServerOnlyIfALineageOrACopyHasReachedItsRevision) {
  LedgerCopy backup = read_release_backup("eae0d1e", "outdated.backup");
  const std::string key = make_member_key(ServerId{77});
  const std::string drain_key = make_drain_key(ServerId{77});
  get_entry(backup, drain_key).revision = backup.revision;
  const auto is_kept = [&](Revision revision, LedgerCopy other_copy) {
    get_entry(backup, key).revision = revision;
    other_copy.is_legacy = false;
    restore_.ledgers = {backup, other_copy};
    run_restore();
    EXPECT_FALSE(result_.values.contains(drain_key));
    EXPECT_NE(result_.values.contains(key), result_.values.contains(make_tombstone({key}).key));
    return result_.values.contains(key);
  };
  LedgerCopy restored_ledger = read_release_backup("eae0d1e");
  const Revision source_revision =
      parse_ledger_record<ledger::LineageRecord>(get_entry(restored_ledger, lineage_key)).source_revisions().at(0);
  EXPECT_FALSE(is_kept(source_revision, restored_ledger));
  EXPECT_TRUE(is_kept(source_revision + 1, restored_ledger));
  EXPECT_FALSE(is_kept(20, {.revision = 20}));
  EXPECT_TRUE(is_kept(20, {.revision = 19}));
  // The backups of the first releases have no revisions.
  EXPECT_TRUE(is_kept(0, {.revision = 20}));
}

}  // namespace
}  // namespace stackbond
