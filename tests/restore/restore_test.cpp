// The cases that the reference model of random_restore_test.cpp leaves out.

#include <gmock/gmock.h>

#include "gateway/shard/notice_reader.h"
#include "ledger/account_record.h"
#include "ledger/fenced_records.h"
#include "provisioning/address_allocator.h"
#include "provisioning/coa_override.h"
#include "provisioning/history.h"
#include "provisioning/radius_records.h"
#include "provisioning/site_outages.h"
#include "provisioning/usage_snapshots.h"
#include "tests/restore/restore_fixture.h"

namespace stackbond {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(RestoreTest, OrphansEachBundleAboveEveryKnownEpoch) {
  back_up_ledger();
  ledger_.edit_record(farm_id, [](ledger::BundleRecord& record) { record.set_epoch(90'000'000); });
  restore_.pages = {ledger_.copy_gateway({farm_id})};
  const ledger::BundleRecord record = restore_record(farm_id);
  EXPECT_GT(record.epoch(), 90'000'000);
  EXPECT_EQ(record.owner_id(), 0);
  EXPECT_TRUE(record.is_resigned());
  EXPECT_EQ(record.fenced_owner_id(), 1);
}

TEST_F(RestoreTest, RaisesEpochsAndIdentifiersThatNoProcessRemembersAtEachRestore) {
  back_up_ledger();
  restore_.state.is_complete = false;
  const uint32_t first_epoch = restore_record(farm_id).epoch();
  EXPECT_EQ(result_.values.at(std::string(last_id_key)), "1000001");
  ledger_.now += 600s;
  EXPECT_EQ(restore_record(farm_id).epoch(), first_epoch + 600);
  EXPECT_EQ(ledger_.plan_restore(restore_, 600s).values.at(std::string(last_id_key)), "1060001");
}

TEST_F(RestoreTest, FencesOnlyAnOwnerThatMayRun) {
  const SocketAddress address = write_member(1, /*has_left=*/true);
  back_up_ledger();
  restore_.state.server_addresses = {address};
  EXPECT_EQ(restore_record(farm_id).fenced_owner_id(), 1);
  EXPECT_FALSE(get_restored<ledger::MemberRecord>(make_member_key(ServerId{1})).has_left());
  restore_.state = {.stopped_addresses = {address}};
  EXPECT_EQ(restore_record(farm_id).fenced_owner_id(), 0);
  restore_.state = {.are_all_servers_stopped = true};
  EXPECT_EQ(restore_record(farm_id).fenced_owner_id(), 0);

  restore_.state = {};
  for (const bool has_left : {false, true}) {
    write_member(1, has_left);
    remove_server(ledger_.get_client(), "core-1");
    restore_.pages = {ledger_.copy_gateway({})};
    EXPECT_EQ(restore_record(farm_id).fenced_owner_id(), has_left ? 0 : 1);
  }
}

TEST_F(RestoreTest, TakesEachBundlesHighestCounters) {
  const auto make_account = [](uint32_t id, uint64_t sent_bytes) {
    ledger::Account account;
    account.set_bundle_id(id);
    account.set_sent_bytes(sent_bytes);
    return account;
  };
  const std::string prefix = make_account_prefix(ShardId{1});
  // The backup, and a member.
  for (const uint64_t third_bytes : {3, 900}) {
    ledger::AccountChunk chunk;
    for (const uint32_t id : {1, 2, 3}) *chunk.add_accounts() = make_account(id, id == 3 ? third_bytes : 812);
    ledger_.get_store().write_key(prefix + "0", chunk.SerializeAsString());
    restore_.ledgers.push_back(ledger_.copy_ledger());
  }
  // From a holder, from its lagging standby, and from a gateway that has lost its counters.
  for (const ledger::Account& account :
       {make_account(1, 429'632), make_account(1, 400'000), make_account(2, 5), make_account(600, 7)}) {
    management::CachedRecord& cached = *restore_.pages.emplace_back().add_records();
    cached.set_bundle_id(account.bundle_id());
    cached.set_shard_id(1);
    cached.set_account(account.SerializeAsString());
  }
  run_restore();
  const auto list_bytes = [&](const std::string& key) {
    const auto restored = get_restored<ledger::AccountChunk>(key);
    std::vector<uint64_t> bytes;
    for (const ledger::Account& account : restored.accounts()) bytes.push_back(sum_traffic_bytes(account));
    return bytes;
  };
  EXPECT_THAT(list_bytes(prefix + "0"), ElementsAre(429'632, 812, 900));
  EXPECT_THAT(list_bytes(prefix + "1"), ElementsAre(7));
}

TEST_F(RestoreTest, ReportsTheLostPoolAndCountersOfASubscriber) {
  back_up_ledger();
  add_pool(ledger_.get_client(), {parse_prefix("100.65.0.0/24"), {}, GatewayId{26}});
  apply_changes(ledger_.get_client(), {{.name = "mill", .public_key = Key{2}, .ipv4_address = 0x64410002}});
  restore_.pages = {ledger_.copy_server({mill_id})};
  // The server's watch of the pools lags behind that of the subscribers.
  restore_.pages[0].mutable_settings()->mutable_entries()->erase(std::string(pool_prefix) + "1");
  run_restore();
  EXPECT_FALSE(result_.merge.report.is_complete());
  EXPECT_TRUE(result_.values.contains(make_account_prefix(ShardId{26}) + "0"));
  EXPECT_THAT(result_.merge.report.warnings(), ElementsAre(HasSubstr("no gateway had the counters of the shards 1, 26"),
                                                           HasSubstr("1 addresses are in no pool"),
                                                           HasSubstr("the shards 26 have subscribers and no pool")));
}

TEST_F(RestoreTest, KeepsATokenUsedIfOnlyAGatewayKnowsThat) {
  SubscriberChange change{.name = "farm"};
  change.enrolment.emplace().set_secret_hash("hash");
  apply_changes(ledger_.get_client(), {change});
  back_up_ledger();
  ledger_.edit_record(farm_id, [](ledger::BundleRecord& record) { complete_enrolment(record, "key"); });
  restore_.pages = {ledger_.copy_gateway({farm_id})};
  EXPECT_TRUE(restore_record(farm_id).enrolment().is_used());
  EXPECT_THAT(result_.merge.report.warnings(), Contains(HasSubstr("farm has enrolled since the backup")));
}

TEST_F(RestoreTest, EndsTheSessionOfARevokedKey) {
  apply_changes(ledger_.get_client(), {{.name = "farm", .next_public_key = Key{7}, .revokes_current_key = true}});
  const LedgerCopy newer_backup = ledger_.copy_ledger();
  restore_.ledgers = {first_backup_};
  replace_ledger();
  ledger_.edit_record(farm_id, [](ledger::BundleRecord& record) { record.mutable_session()->set_id(9); });
  restore_.ledgers = {newer_backup};
  restore_.pages = {ledger_.copy_server({farm_id})};
  EXPECT_FALSE(restore_record(farm_id).has_session());
}

TEST_F(RestoreTest, KeepsAnAddressThatOnlyAClaimHasShownToAGateway) {
  management::RecordPage stale_page = ledger_.copy_gateway({farm_id});
  apply_changes(ledger_.get_client(), {{.name = "farm", .ipv4_address = 0x64400063}});
  back_up_ledger();
  apply_changes(ledger_.get_client(), {{.name = "farm", .ipv4_address = 0x64400064}, {"mill", Key{2}}});
  const management::RecordPage page = ledger_.copy_gateway({farm_id, mill_id});
  stale_page.mutable_records(0)->set_record(page.records(0).record());
  *stale_page.add_records() = page.records(1);
  stale_page.mutable_records(1)->clear_notice();
  restore_.pages = {stale_page};
  EXPECT_EQ(restore_record(farm_id).ipv4_address(), 0x64400064);
  EXPECT_THAT(restore_record(farm_id).quarantined_bindings(), ElementsAre("100.64.0.2", "100.64.0.99"));
  EXPECT_EQ(result_.values.at(make_binding_key("100.64.0.3")), "2");
  EXPECT_THAT(result_.merge.report.warnings(), ElementsAre(HasSubstr("only a gateway knew subscriber recovered-2")));
}

TEST_F(RestoreTest, EndsAPrefixThatOverlapsALaterPool) {
  apply_changes(ledger_.get_client(),
                {{.name = "farm", .routed_prefixes = parse_prefix_list("100.65.0.0/28 203.0.113.0/28")}});
  back_up_ledger();
  apply_changes(ledger_.get_client(), {{.name = "farm", .routed_prefixes = std::vector<IpPrefix>()}});
  ledger_.end_quarantine(farm_id);
  add_pool(ledger_.get_client(), {parse_prefix("100.65.0.0/24"), {}, {}, 1});
  restore_.pages = {ledger_.copy_gateway({})};
  EXPECT_THAT(restore_record(farm_id).routed_prefixes(), ElementsAre("203.0.113.0/28"));
  EXPECT_THAT(result_.merge.report.warnings(), Contains(HasSubstr("farm has lost 100.65.0.0/28")));
}

TEST_F(RestoreTest, KeepsThePrefixOfACoaTemporaryIfOnlyAGatewayKnowsIt) {
  apply_changes(ledger_.get_client(), {{.name = "farm", .routed_prefixes = parse_prefix_list("203.0.113.0/28")}});
  back_up_ledger();
  SubscriberChange change{.name = "farm", .routed_prefixes = parse_prefix_list("198.51.100.0/28")};
  radius::CoaOverride& coa = *change.radius_state.emplace().mutable_coa();
  coa.mutable_settings()->add_routed_prefixes("198.51.100.0/28");
  coa.mutable_base()->add_routed_prefixes("203.0.113.0/28");
  apply_changes(ledger_.get_client(), {change});
  management::RecordPage& page = restore_.pages.emplace_back(ledger_.copy_gateway({farm_id}));
  page.mutable_records(0)->clear_notice();
  const std::vector<PoolBlock> blocks;
  NoticeReader reader(ledger_.get_store(), ShardId{1}, blocks);
  ledger_.get_store().run_callbacks();
  reader.export_routed_prefixes(*page.mutable_records(0));
  const ledger::BundleRecord record = restore_record(farm_id);
  EXPECT_THAT(record.routed_prefixes(), ElementsAre("198.51.100.0/28"));
  EXPECT_THAT(revert_coa_settings(record).routed_prefixes(), ElementsAre("203.0.113.0/28"));
  EXPECT_THAT(record.quarantined_bindings(), testing::IsEmpty());
  EXPECT_TRUE(result_.values.contains(make_binding_key("203.0.113.0/28")));
}

TEST_F(RestoreTest, TakesASettingTogetherWithItsPartOfTheRadiusAnswer) {
  SubscriberChange acceptance{.name = "farm", .up_rate_kbps = 200};
  acceptance.radius_state.emplace().mutable_answer()->set_up_rate_kbps(200);
  apply_changes(ledger_.get_client(), {acceptance});
  back_up_ledger();
  SubscriberChange rejection{.name = "farm", .is_suspended = true};
  rejection.radius_state.emplace().mutable_answer()->set_is_suspended(true);
  apply_changes(ledger_.get_client(), {rejection});
  restore_.pages = {ledger_.copy_gateway({farm_id})};
  const ledger::BundleRecord record = restore_record(farm_id);
  EXPECT_TRUE(record.is_suspended());
  EXPECT_TRUE(record.radius_state().answer().is_suspended());
  EXPECT_EQ(record.radius_state().answer().up_rate_kbps(), 200);
}

TEST_F(RestoreTest, KeepsAConfirmedSuspensionUnlessACopyShowsItsEnd) {
  back_up_ledger();
  apply_changes(ledger_.get_client(), {{.name = "farm", .is_suspended = true}});
  const KeyValue entry = ledger_.get_store().read_key(make_bundle_key(farm_id));
  management::Request request;
  management::Fence& fence = *request.add_fences();
  fence.set_bundle_id(to_underlying(farm_id));
  fence.set_record(entry.value);
  fence.set_revision(entry.revision);
  request.mutable_record_request();
  management::Response response;
  FencedRecords().handle_request(request, response);
  restore_.pages = {response.record_page()};
  EXPECT_TRUE(restore_record(farm_id).is_suspended());
  apply_changes(ledger_.get_client(), {{.name = "farm", .is_suspended = false}});
  restore_.pages.push_back(ledger_.copy_gateway({farm_id}));
  EXPECT_FALSE(restore_record(farm_id).is_suspended());
}

TEST_F(RestoreTest, LeavesEachShardWithItsHolderAndItsHighestTakeoverNumber) {
  ledger::ShardRecord shard;
  shard.set_holder_id(9);
  shard.set_takeover_number(70);
  shard.add_outages()->set_gateway_id(9);
  for (const ShardId id : {ShardId{4}, ShardId{5}})
    ledger_.get_store().write_key(make_shard_key(id), shard.SerializeAsString());
  back_up_ledger();
  restore_.state.shards[ShardId{4}].set_holder_id(2);
  for (const uint32_t takeover_number : {60, 80}) {
    restore_.state.shards[ShardId{4}].set_takeover_number(takeover_number);
    run_restore();
    shard = get_restored<ledger::ShardRecord>(make_shard_key(ShardId{4}));
    EXPECT_EQ(shard.takeover_number(), std::max(takeover_number, 70U));
  }
  EXPECT_EQ(shard.holder_id(), 2);
  EXPECT_EQ(shard.outages_size(), 1);
  EXPECT_FALSE(result_.values.contains(make_shard_key(ShardId{5})));
}

TEST_F(RestoreTest, NamesAHoldersTenureOnlyIfNoCopyShowsASuccessor) {
  restore_.state.shards[ShardId{4}].set_restored_tenure(11);
  for (const uint64_t latest_tenure : {11, 12}) {
    ledger::ShardRecord shard;
    shard.set_tenure(latest_tenure);
    ledger_.get_store().write_key(make_shard_key(ShardId{4}), shard.SerializeAsString());
    restore_.ledgers.push_back(ledger_.copy_ledger());
    run_restore();
    EXPECT_EQ(get_restored<ledger::ShardRecord>(make_shard_key(ShardId{4})).restored_tenure(),
              latest_tenure == 11 ? 11 : 0);
  }
}

TEST_F(RestoreTest, TakesTheHistoryAndTheUsageSnapshotsOfARemainingMember) {
  const auto store_snapshot = [&](uint64_t down_bytes) {
    UsageMap totals;
    for (const uint32_t id : {1, 5000}) totals[BundleId{id}].set_down_bytes(down_bytes);
    ledger_.now += std::chrono::days(1);
    store_usage_snapshot(ledger_.get_client(), [&] { return totals; });
    return absl::ToCivilDay(absl::FromUnixMicros(to_stored_time(ledger_.now)), absl::LocalTimeZone());
  };
  std::map<uint64_t, absl::CivilDay> dates{{100, store_snapshot(100)}};
  back_up_ledger();
  dates[200] = store_snapshot(200);
  archive_usage_snapshots(ledger_.get_client(), restore_.archive);
  dates[300] = store_snapshot(300);
  apply_changes(ledger_.get_client(), {{.name = "farm", .is_suspended = true}});
  restore_.ledgers.push_back(ledger_.copy_ledger());
  replace_ledger();
  std::vector<std::string> warnings;
  for (const auto& [down_bytes, date] : dates)
    EXPECT_EQ(
        read_usage_snapshot(ledger_.get_client(), restore_.archive, date, warnings).at(BundleId{5000}).down_bytes(),
        down_bytes);
  EXPECT_THAT(ledger_.get_client().read_prefix(std::string(usage_chunk_prefix)), testing::IsEmpty());
  const std::vector<provisioning::AuditRecord> changes = read_audit_log(ledger_.get_client(), "farm");
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes.back().actor(), "test");

  restore_.archive.files.clear();
  run_restore();
  EXPECT_THAT(result_.merge.report.warnings(), Contains(HasSubstr("is lost")).Times(2));
}

TEST_F(RestoreTest, DropsTheRadiusAccountsOfTheBackup) {
  for (const std::string& key : {radius::make_account_key(farm_id), radius::make_authorization_key(farm_id)})
    ledger_.get_store().write_key(key, "");
  back_up_ledger();
  run_restore();
  EXPECT_FALSE(result_.values.contains(radius::make_account_key(farm_id)));
  EXPECT_TRUE(result_.values.contains(radius::make_authorization_key(farm_id)));
}

TEST_F(RestoreTest, RefusesAForeignBackupOfAnEarlierReleaseByItsSubscribers) {
  TestLedger trial;
  add_pool(trial.get_client(), {parse_prefix("100.64.0.0/24"), {}, {}, 1});
  add_subscribers(trial.get_client(), {{"trial", Key{9}}});
  restore_.ledgers = {trial.copy_ledger()};
  restore_.pages = {ledger_.copy_server({farm_id})};
  EXPECT_THAT([&] { run_restore(); }, testing::ThrowsMessage<std::invalid_argument>(HasSubstr("both trial and farm")));
}

TEST_F(RestoreTest, ReportsAMissingHistoryUnlessAMemberHasTheLatestRevision) {
  back_up_ledger();
  restore_.pages = {ledger_.copy_server({farm_id})};
  run_restore();
  EXPECT_TRUE(result_.merge.report.lacks_history());
  restore_.ledgers.push_back(ledger_.copy_ledger());
  run_restore();
  EXPECT_FALSE(result_.merge.report.lacks_history());
  apply_changes(ledger_.get_client(), {{.name = "farm", .is_suspended = true}});
  restore_.pages = {ledger_.copy_server({farm_id})};
  run_restore();
  EXPECT_TRUE(result_.merge.report.lacks_history());
}

TEST_F(RestoreTest, KeepsAnyNumberOfTombstonesInSmallValuesAndInTheirOrder) {
  const auto make_key = [](int index) { return fmt::format("{}{:x>64}", profile_prefix, index); };
  ledger_.get_store().write_key(make_key(9999), "text");
  const LedgerCopy older_backup = ledger_.copy_ledger();
  for (int index = 0; index < 10'000; ++index) {
    ledger_.get_store().apply_transaction(
        {.writes = {{make_key(index), std::nullopt}, make_tombstone({make_key(index)})}});
  }
  back_up_ledger();
  ledger_.get_store().write_key(make_key(9998), "text");
  const LedgerCopy newer_backup = ledger_.copy_ledger();
  replace_ledger();
  EXPECT_LT(result_.merge.lineage.ByteSizeLong(), 100'000);
  for (const auto& [key, value] : result_.values) ASSERT_LT(value.size(), 100'000) << key;
  restore_.pages = {ledger_.copy_server({})};
  restore_.ledgers = {older_backup};
  run_restore();
  EXPECT_FALSE(result_.values.contains(make_key(9999)));
  restore_.ledgers = {newer_backup};
  run_restore();
  EXPECT_TRUE(result_.values.contains(make_key(9998)));
}

TEST_F(RestoreTest, WithholdsTheAddressesOfLostSubscribersUntilItIsConfirmed) {
  int name_count = 0;
  const auto add_subscriber = [&](std::optional<uint32_t> address = std::nullopt) {
    const SubscriberChange change{
        .name = fmt::format("site-{}", ++name_count), .public_key = Key{2}, .ipv4_address = address};
    apply_changes(ledger_.get_client(), {change});
    return ledger_.get_client().list_bundles().rbegin()->second.ipv4_address();
  };
  back_up_ledger();
  std::set<uint32_t> lost_addresses;
  while (lost_addresses.size() < 100) lost_addresses.insert(add_subscriber());
  restore_.state.is_complete = false;
  replace_ledger();
  EXPECT_THAT(result_.merge.report.warnings(), Contains(HasSubstr("ledger confirm-restore")));
  // A complete restore continues the withholding.
  restore_.state.is_complete = true;
  restore_.pages = {ledger_.copy_server({farm_id})};
  replace_ledger();
  const auto fill_pool = [&] {
    for (int count = 0; count < 256; ++count) ASSERT_FALSE(lost_addresses.contains(add_subscriber()));
  };
  EXPECT_THAT(fill_pool, testing::ThrowsMessage<std::runtime_error>(HasSubstr("ledger confirm-restore")));
  EXPECT_GT(name_count, 150);
  EXPECT_EQ(add_subscriber(*lost_addresses.begin()), *lost_addresses.begin());
  EXPECT_TRUE(release_withheld_addresses(ledger_.get_client()));
  EXPECT_TRUE(lost_addresses.contains(add_subscriber()));
}

TEST_F(RestoreTest, PrefersALostSubscriberToItsReplacementUnlessThatHasBeenUsed) {
  apply_changes(ledger_.get_client(), {{.name = "mill", .public_key = Key{2}, .down_rate_kbps = 5000}});
  const uint32_t address = ledger_.read_record(mill_id).ipv4_address();
  const LedgerCopy right_backup = ledger_.copy_ledger();
  restore_ = {.ledgers = {first_backup_}};
  replace_ledger();
  apply_changes(ledger_.get_client(), {{.name = "mill", .public_key = Key{2}, .ipv4_address = address}});
  const BundleId later_id = ledger_.get_client().list_bundles().rbegin()->first;
  const management::RecordPage unused_page = ledger_.copy_server({later_id});
  ledger_.edit_record(later_id, [](ledger::BundleRecord& record) { record.mutable_session()->set_id(9); });
  restore_ = {.ledgers = {right_backup}, .pages = {ledger_.copy_server({later_id})}};
  EXPECT_TRUE(restore_record(mill_id).is_removed());
  restore_.pages = {unused_page};
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    replace_ledger();
    EXPECT_EQ(ledger_.read_record(mill_id).ipv4_address(), address);
    EXPECT_EQ(result_.values.at(make_name_key("mill")), "2");
    EXPECT_TRUE(ledger_.read_record(later_id).is_removed());
    back_up_ledger();
  }
}

TEST_F(RestoreTest, ListsAnOutageOnceIfALaterCopyHasMergedIt) {
  const uint32_t start_time = to_log_time(ledger_.now) - 1000;
  const auto make_outage = [](uint32_t time, uint32_t duration_s, uint32_t merged_count) {
    ledger::SiteOutage outage;
    outage.set_start_time(time);
    outage.set_duration_s(duration_s);
    outage.set_merged_count(merged_count);
    return outage;
  };
  ledger_.edit_record(farm_id, [&](ledger::BundleRecord& record) {
    for (const uint32_t offset : {0, 20, 500})
      *record.mutable_site_log()->add_outages() = make_outage(start_time + offset, 10, 0);
  });
  back_up_ledger();
  ledger::OutageChunk chunk;
  *chunk.add_outages() = make_outage(start_time, 30, 1);
  ledger_.get_store().apply_transaction({.writes = {make_chunk_write(farm_id, chunk)}});
  ledger_.edit_record(farm_id, [](ledger::BundleRecord& record) { record.clear_site_log(); });
  restore_.ledgers.push_back(ledger_.copy_ledger());
  replace_ledger();
  std::vector<uint32_t> durations_s;
  for (const ListedOutage& listed : read_site_outages(ledger_.get_client(), farm_id, ledger_.now))
    durations_s.push_back(listed.outage.duration_s());
  EXPECT_THAT(durations_s, ElementsAre(10, 30));
}

TEST_F(RestoreTest, TakesARadiusAuthorizationFromTheLatestLedger) {
  for (const char* value : {"backup", "member"}) {
    ledger_.get_store().write_key(radius::make_authorization_key(farm_id), value);
    restore_.ledgers.push_back(ledger_.copy_ledger());
  }
  run_restore();
  EXPECT_EQ(result_.values.at(radius::make_authorization_key(farm_id)), "member");
}

TEST_F(RestoreTest, RefusesAnOversizedTransactionWithAnError) {
  const Transaction transaction = make_replacement({"/key"}, std::string(2 << 20, 'x'));
  EXPECT_THAT([&] { ledger_.get_client().commit_transactions({transaction}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("exceeds the ledger's limits")));
}

}  // namespace
}  // namespace stackbond
