#include <gmock/gmock.h>

#include "gateway/shard/notice_reader.h"
#include "ledger/account_record.h"
#include "ledger/fenced_records.h"
#include "ledger/keys.h"
#include "ledger/record_page.h"
#include "ledger/settings_copy.h"
#include "ledger/shard_notice.h"
#include "net/files.h"
#include "provisioning/coa_override.h"
#include "provisioning/ledger_client.h"
#include "provisioning/provisioning_keys.h"
#include "restore/group_survey.h"
#include "restore/lineage.h"
#include "tests/support/memory_store.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint32_t first_address = 0x64400002;
// Before the origin of the epochs that derive from the clock.
constexpr std::chrono::sys_seconds unset_clock{};

ledger::BundleRecord make_record(const std::string& name, uint32_t address, uint32_t epoch) {
  ledger::BundleRecord record;
  record.set_name(name);
  record.set_ipv4_address(address);
  record.set_epoch(epoch);
  return record;
}

std::string make_address_key(uint32_t ipv4_address) {
  return make_binding_key(IpAddress::from_ipv4(ipv4_address).to_string());
}

KeyValue make_member_entry(uint16_t id, bool is_evicted) {
  ledger::MemberRecord member;
  member.set_control_address("10.0.0." + std::to_string(id) + ":4701");
  member.set_is_evicted(is_evicted);
  return {make_member_key(static_cast<ServerId>(id)), member.SerializeAsString(), 1};
}

// Only the gateway at 10.0.0.9 answers. It has read `group_entries`, unless they are empty.
SurveyOptions make_gateway_survey(const std::vector<KeyValue>& group_entries) {
  SettingsCopy settings;
  if (!group_entries.empty()) settings.apply_update(group_prefix, {.entries = group_entries});
  management::Response response;
  response.mutable_gateway()->set_gateway_id(9);
  settings.export_settings(*response.mutable_record_page());
  SurveyOptions options{.extra_addresses = {*SocketAddress::parse("10.0.0.9:4703")}};
  options.connect = [response](const SocketAddress& address) {
    if (address.to_string() != "10.0.0.9:4703") throw std::runtime_error(address.to_string() + ": cannot connect");
    return [response](const management::Request& /*request*/) { return response; };
  };
  return options;
}

class RestoreTest : public testing::Test {
 protected:
  RestoreTest() {
    ledger::BundleRecord record = make_record("farm", first_address, 5);
    record.set_owner_id(1);
    ledger::PoolRecord pool;
    pool.set_ipv4_prefix("100.64.0.0/24");
    pool.set_gateway_id(4);
    backup_ = {{std::string(pool_prefix) + "0", pool.SerializeAsString()},
               {make_bundle_key(BundleId{1}), record.SerializeAsString()},
               {make_address_key(first_address), "1"},
               {make_name_key("farm"), "1"},
               {std::string(last_id_key), "1"}};
  }

  // A `revision` of 0 is a gateway's knowledge.
  void add_knowledge(uint32_t id, const ledger::BundleRecord& record, Revision revision) {
    management::CachedRecord& cached = knowledge_.records.emplace_back();
    cached.set_bundle_id(id);
    cached.set_record(record.SerializeAsString());
    cached.set_revision(revision);
  }

  void reconcile(std::chrono::sys_seconds now = unset_clock) {
    result_ = reconcile_backup(backup_, knowledge_, {now}, backup_revision_, process_revisions_);
  }

  ledger::BundleRecord get_record(uint32_t id) const {
    return parse_ledger_record<ledger::BundleRecord>({.value = result_.contents.at(make_bundle_key(BundleId{id}))});
  }

  LedgerContents backup_;
  Revision backup_revision_ = 0;
  KeyRevisions process_revisions_;
  GroupKnowledge knowledge_{.is_complete = true};
  Reconciliation result_;
};

TEST_F(RestoreTest, TakesEachBundlesHighestCounters) {
  const auto make_account = [](uint32_t id, uint64_t sent_bytes) {
    ledger::Account account;
    account.set_bundle_id(id);
    account.set_sent_bytes(sent_bytes);
    return account;
  };
  ledger::AccountChunk chunk;
  for (const uint32_t id : {1, 2, 3}) *chunk.add_accounts() = make_account(id, 812);
  const std::string prefix = make_account_prefix(ShardId{4});
  backup_[prefix + "0"] = chunk.SerializeAsString();
  // From a holder, from its lagging standby, and from a gateway that has lost its counters.
  for (const ledger::Account& account :
       {make_account(1, 429'632), make_account(1, 400'000), make_account(2, 5), make_account(600, 7)}) {
    add_knowledge(account.bundle_id(), {}, 0);
    knowledge_.records.back().set_shard_id(4);
    knowledge_.records.back().set_account(account.SerializeAsString());
  }
  reconcile();
  const auto list_bytes = [&](const std::string& key) {
    const auto restored = parse_ledger_record<ledger::AccountChunk>({key, result_.accounts.at(key)});
    std::vector<uint64_t> bytes;
    for (const ledger::Account& account : restored.accounts()) bytes.push_back(sum_traffic_bytes(account));
    return bytes;
  };
  EXPECT_THAT(list_bytes(prefix + "0"), ElementsAre(429'632, 812, 812));
  EXPECT_THAT(list_bytes(prefix + "1"), ElementsAre(7));
}

TEST_F(RestoreTest, KeepsATokenUsedIfAGatewayHasCountedItsSitesTraffic) {
  ledger::BundleRecord record = make_record("farm", first_address, 5);
  record.mutable_enrolment()->set_secret_hash("hash");
  backup_[make_bundle_key(BundleId{1})] = record.SerializeAsString();
  add_knowledge(1, make_record("", first_address, 6), 0);
  ledger::Account account;
  account.set_bundle_id(1);
  for (const uint64_t byte_count : {0, 84}) {
    account.set_sent_bytes(byte_count);
    knowledge_.records.back().set_account(account.SerializeAsString());
    reconcile();
    EXPECT_EQ(get_record(1).enrolment().is_used(), byte_count > 0);
  }
  EXPECT_THAT(result_.warnings, testing::Contains(testing::HasSubstr("farm has enrolled since the backup")));
}

TEST_F(RestoreTest, OrphansEachBundleAboveEveryKnownEpoch) {
  add_knowledge(1, make_record("", first_address, 90'000), 0);
  reconcile();
  EXPECT_GT(get_record(1).epoch(), 90'000);
  EXPECT_EQ(get_record(1).name(), "farm");
  EXPECT_EQ(get_record(1).owner_id(), 0);
  EXPECT_TRUE(get_record(1).is_resigned());
  EXPECT_NE(get_record(1).fenced_owner_id(), 0);
}

TEST_F(RestoreTest, FencesOnlyAnOwnerThatMayRun) {
  const SocketAddress address = *SocketAddress::parse("10.0.0.1:4701");
  ledger::MemberRecord member;
  member.set_control_address(address.to_string());
  member.set_has_left(true);
  const std::string key = std::string(member_prefix) + "1";
  backup_[key] = member.SerializeAsString();
  knowledge_.server_addresses = {address};
  reconcile();
  EXPECT_FALSE(parse_ledger_record<ledger::MemberRecord>({key, result_.contents.at(key)}).has_left());
  EXPECT_EQ(get_record(1).fenced_owner_id(), 1);

  knowledge_ = {.stopped_addresses = {address}};
  reconcile();
  EXPECT_EQ(get_record(1).fenced_owner_id(), 0);
}

TEST_F(RestoreTest, StoresAnAccountChunkForAShardThatNobodyServes) {
  ledger::BundleRecord record = make_record("barn", first_address + 1, 1);
  record.set_gateway_id(4);
  add_knowledge(2, record, 1);
  reconcile();
  EXPECT_TRUE(result_.accounts.contains(make_account_prefix(ShardId{4}) + "0"));
}

TEST_F(RestoreTest, RaisesEpochsThatNoProcessRemembersAtEachRestore) {
  const std::chrono::sys_days day = std::chrono::year(2030) / 1 / 1;
  knowledge_.is_complete = false;
  reconcile(day);
  const uint32_t first_epoch = get_record(1).epoch();
  reconcile(day + std::chrono::days(1));
  EXPECT_EQ(get_record(1).epoch(), first_epoch + 86'400);
}

TEST_F(RestoreTest, SkipsMoreIdentifiersAtALaterRestore) {
  knowledge_.is_complete = false;
  reconcile();
  EXPECT_EQ(result_.contents.at(std::string(last_id_key)), "1000001");
  reconcile(unset_clock + 600s);
  EXPECT_EQ(result_.contents.at(std::string(last_id_key)), "1060001");
}

TEST_F(RestoreTest, EndsAPrefixThatOverlapsANewerPrefixOrPool) {
  ledger::BundleRecord former = make_record("farm", first_address, 5);
  for (const char* prefix : {"203.0.113.8/29", "2001:db8::/48", "100.64.0.128/28", "203.0.113.16/28"})
    former.add_routed_prefixes(prefix);
  former.add_quarantined_bindings("203.0.113.0/30");
  backup_[make_bundle_key(BundleId{1})] = former.SerializeAsString();
  ledger::BundleRecord newer = make_record("mill", first_address + 1, 1);
  for (const char* prefix : {"203.0.113.0/28", "2001:db8:0:100::/56"}) newer.add_routed_prefixes(prefix);
  add_knowledge(2, newer, 90);
  reconcile();
  EXPECT_THAT(get_record(1).routed_prefixes(), ElementsAre("203.0.113.16/28"));
  EXPECT_THAT(get_record(1).quarantined_bindings(), testing::IsEmpty());
  EXPECT_EQ(get_record(2).routed_prefixes_size(), 2);
  EXPECT_FALSE(result_.contents.contains(make_binding_key("203.0.113.8/29")));
  EXPECT_THAT(result_.warnings, testing::Contains(HasSubstr("farm has lost")).Times(3));
}

TEST_F(RestoreTest, PrefersTheBackupToAnOlderCopyOfAServer) {
  backup_revision_ = 50;
  ledger::BundleRecord record = make_record("farm", first_address, 5);
  record.set_down_rate_kbps(1000);
  add_knowledge(1, record, 40);
  reconcile();
  EXPECT_EQ(get_record(1).down_rate_kbps(), 0);
  add_knowledge(1, record, 51);
  reconcile();
  EXPECT_EQ(get_record(1).down_rate_kbps(), 1000);
}

TEST_F(RestoreTest, EndsTheQuarantineOfAddressesThatAGatewayUses) {
  ledger::BundleRecord record = make_record("mill", first_address + 1, 2);
  record.set_ipv6_prefix(7);
  for (const char* address : {"100.64.0.4", "100.64.0.5"}) record.add_quarantined_bindings(address);
  backup_[make_bundle_key(BundleId{2})] = record.SerializeAsString();
  add_knowledge(2, make_record("", first_address + 2, 3), 0);
  add_knowledge(1, make_record("", first_address + 3, 6), 0);
  reconcile();
  EXPECT_EQ(get_record(1).ipv4_address(), first_address + 3);
  EXPECT_EQ(get_record(2).ipv6_prefix(), 0);
  EXPECT_THAT(get_record(2).quarantined_bindings(), ElementsAre("100.64.0.3"));
}

TEST_F(RestoreTest, TakesPoolsAndDrainsFromRunningProcesses) {
  backup_[make_drain_key(ServerId{1})] = "";
  ledger::PoolRecord pool;
  pool.set_ipv4_prefix("100.64.1.0/24");
  pool.set_gateway_id(4);
  const std::string pool_key = std::string(pool_prefix) + "1";
  auto& entries = *knowledge_.settings.emplace_back().mutable_entries();
  entries[pool_key].set_value(pool.SerializeAsString());
  for (const std::string& key : {pool_key, make_drain_key(ServerId{2})}) entries[key].set_revision(9);
  reconcile();
  EXPECT_EQ(result_.contents.at(pool_key), pool.SerializeAsString());
  EXPECT_FALSE(result_.contents.contains(make_drain_key(ServerId{1})));
  EXPECT_TRUE(result_.contents.contains(make_drain_key(ServerId{2})));
}

TEST_F(RestoreTest, RecoversTheLatestRecordOfANewerSubscriber) {
  ledger::BundleRecord record = make_record("mill", first_address + 1, 3);
  record.add_routed_prefixes("203.0.113.0/28");
  add_knowledge(7, record, 31);
  add_knowledge(7, make_record("mill", first_address + 1, 3), 30);
  reconcile();
  EXPECT_EQ(result_.recovered_count, 1);
  EXPECT_EQ(result_.contents.at(make_name_key("mill")), "7");
  EXPECT_EQ(result_.contents.at(make_address_key(first_address + 1)), "7");
  EXPECT_EQ(result_.contents.at(make_binding_key("203.0.113.0/28")), "7");
  EXPECT_EQ(result_.contents.at(std::string(last_id_key)), "7");
}

TEST_F(RestoreTest, KeepsAnAddressThatOnlyAGatewayKnows) {
  add_knowledge(2, make_record("", first_address + 1, 3), 0);
  reconcile();
  EXPECT_EQ(result_.contents.at(make_address_key(first_address + 1)), "2");
  EXPECT_EQ(get_record(2).gateway_id(), 4);
  EXPECT_THAT(result_.warnings, ElementsAre(HasSubstr("only a gateway knew subscriber recovered-2")));
}

TEST_F(RestoreTest, WarnsOfAPoolThatTheBackupLacks) {
  add_knowledge(2, make_record("mill", first_address + 256, 3), 9);
  reconcile();
  EXPECT_THAT(result_.warnings, ElementsAre(HasSubstr("1 addresses are in no pool")));
}

TEST_F(RestoreTest, LeavesEachShardWithTheGatewayThatServesIt) {
  ledger::ShardRecord shard;
  shard.set_holder_id(9);
  shard.add_outages()->set_gateway_id(9);
  backup_[make_shard_key(ShardId{4})] = backup_[make_shard_key(ShardId{5})] = shard.SerializeAsString();
  SurveyOptions options{.extra_addresses = {*SocketAddress::parse("10.0.0.2:4703")}};
  options.connect = [](const SocketAddress& /*address*/) {
    return [](const management::Request& /*request*/) {
      management::Response response;
      response.mutable_gateway()->set_gateway_id(2);
      response.mutable_gateway()->add_shards()->set_shard_id(4);
      return response;
    };
  };
  knowledge_ = survey_group(backup_, options);
  reconcile();
  ASSERT_TRUE(shard.ParseFromString(result_.contents.at(make_shard_key(ShardId{4}))));
  EXPECT_EQ(shard.holder_id(), 2);
  EXPECT_EQ(shard.trunk_address(), "10.0.0.2:4703");
  EXPECT_EQ(shard.outages_size(), 1);
  EXPECT_FALSE(result_.contents.contains(make_shard_key(ShardId{5})));
}

TEST_F(RestoreTest, LeavesAReassignedAddressAndNameWithTheirSubscriberChange) {
  add_knowledge(2, make_record("farm", first_address, 1), 40);
  reconcile();
  EXPECT_EQ(get_record(2).ipv4_address(), first_address);
  EXPECT_EQ(get_record(1).ipv4_address(), 0);
  EXPECT_TRUE(get_record(1).is_removed());
  EXPECT_EQ(result_.contents.at(make_address_key(first_address)), "2");
  EXPECT_EQ(result_.contents.at(make_name_key("farm")), "2");
}

TEST_F(RestoreTest, SurveysEveryPageOfEveryProcessThatAServerKnows) {
  ledger::MemberRecord member;
  member.set_control_address("10.0.0.1:4701");
  backup_[make_member_key(ServerId{1})] = member.SerializeAsString();
  SurveyOptions options;
  options.connect = [](const SocketAddress& address) {
    if (address.to_string() == "10.0.0.3:4701") throw std::runtime_error("10.0.0.3:4701: cannot connect");
    return [](const management::Request& request) {
      management::Response response;
      RecordPageWriter writer(request.record_request(), *response.mutable_record_page());
      for (const uint32_t id : {UINT32_MAX, 1U, 249U, 250U, 2'000'000U}) {
        if (writer.visit_bundle(BundleId{id})) writer.add_record(BundleId{id}, {}, 1);
      }
      for (const char* peer : {"10.0.0.2:4701", "10.0.0.3:4701"})
        response.mutable_record_page()->add_peer_addresses(peer);
      return response;
    };
  };
  EXPECT_THAT([&] { survey_group(backup_, options); }, ThrowsMessage<std::runtime_error>(HasSubstr("10.0.0.3:4701")));
  options.stopped_hosts = {IpAddress::from_ipv4(0x0a000003)};
  const GroupKnowledge knowledge = survey_group(backup_, options);
  EXPECT_EQ(knowledge.records.size(), 10);
  EXPECT_FALSE(knowledge.is_complete);
}

TEST_F(RestoreTest, QuarantinesTheBindingsOfASubscriberWhoseNameWasReused) {
  ledger::BundleRecord record = make_record("farm", first_address, 5);
  record.add_routed_prefixes("203.0.113.0/28");
  backup_[make_bundle_key(BundleId{1})] = record.SerializeAsString();
  add_knowledge(2, make_record("farm", first_address + 1, 1), 40);
  reconcile();
  EXPECT_TRUE(get_record(1).is_removed());
  EXPECT_THAT(list_active_bindings(get_record(1)), testing::IsEmpty());
  EXPECT_THAT(get_record(1).quarantined_bindings(), ElementsAre("100.64.0.2", "203.0.113.0/28"));
  EXPECT_EQ(result_.contents.at(make_address_key(first_address)), "1");
}

TEST_F(RestoreTest, RefusesForASilentServerThatMayHaveReturnedSinceTheBackup) {
  const KeyValue evicted = make_member_entry(3, /*is_evicted=*/true);
  backup_[evicted.key] = evicted.value;
  EXPECT_NO_THROW(survey_group(backup_, make_gateway_survey({evicted})));
  EXPECT_THROW(survey_group(backup_, make_gateway_survey({})), std::runtime_error);
  SurveyOptions options = make_gateway_survey({make_member_entry(3, /*is_evicted=*/false)});
  EXPECT_THROW(survey_group(backup_, options), std::runtime_error);
  EXPECT_THROW(survey_group({}, options), std::runtime_error);
  options.follows_peers = false;
  EXPECT_NO_THROW(survey_group({}, options));
}

TEST_F(RestoreTest, TakesRoutedPrefixesFromAGatewayUnlessItsNoticesAreOlder) {
  ledger::BundleRecord record = make_record("farm", first_address, 5);
  record.set_gateway_id(4);
  record.add_routed_prefixes("203.0.113.0/28");
  record.add_quarantined_bindings("2001:db8::/48");
  backup_[make_bundle_key(BundleId{1})] = record.SerializeAsString();
  record.set_routed_prefixes(0, "2001:db8::/48");
  MemoryStore store;
  store.apply_transaction({.writes = {make_notice(BundleId{1}, record)}});
  const std::vector<PoolBlock> blocks;
  NoticeReader reader(store, ShardId{4}, blocks);
  const auto restore_prefixes = [&] {
    add_knowledge(1, make_record("", first_address, 6), 0);
    reader.export_routed_prefixes(knowledge_.records.back());
    reconcile();
    return get_record(1).routed_prefixes();
  };
  // The reader has not read its snapshot yet.
  EXPECT_THAT(restore_prefixes(), ElementsAre("203.0.113.0/28"));
  store.run_callbacks();
  EXPECT_THAT(restore_prefixes(), ElementsAre("2001:db8::/48"));
  EXPECT_THAT(get_record(1).quarantined_bindings(), ElementsAre("203.0.113.0/28"));
  backup_revision_ = store.get_revision();
  EXPECT_THAT(restore_prefixes(), ElementsAre("203.0.113.0/28"));
  record.clear_routed_prefixes();
  store.apply_transaction({.writes = {make_notice(BundleId{1}, record)}});
  store.run_callbacks();
  EXPECT_THAT(restore_prefixes(), testing::IsEmpty());

  // The prefix of a CoA stays temporary, and the one that it has replaced stays reserved.
  record.add_routed_prefixes("198.51.100.0/28");
  radius::CoaOverride& coa = *record.mutable_radius_state()->mutable_coa();
  coa.mutable_settings()->add_routed_prefixes("198.51.100.0/28");
  coa.mutable_base()->add_routed_prefixes("203.0.113.0/28");
  store.apply_transaction({.writes = {make_notice(BundleId{1}, record)}});
  store.run_callbacks();
  EXPECT_THAT(restore_prefixes(), ElementsAre("198.51.100.0/28"));
  const ledger::BundleRecord reverted = revert_coa_settings(get_record(1));
  EXPECT_THAT(reverted.routed_prefixes(), ElementsAre("203.0.113.0/28"));
  EXPECT_THAT(reverted.quarantined_bindings(), ElementsAre("2001:db8::/48"));
}

TEST_F(RestoreTest, ReportsTheLostPoolAndCountersOfARemovedSubscriber) {
  ledger::BundleRecord record = make_record("mill", 0, 3);
  record.set_is_removed(true);
  record.set_gateway_id(26);
  add_knowledge(2, record, 9);
  reconcile();
  EXPECT_FALSE(result_.has_all_counters);
  EXPECT_FALSE(result_.has_all_pools);
  EXPECT_THAT(result_.warnings, testing::Contains(HasSubstr("the shards 26 have subscribers and no pool")));
}

TEST_F(RestoreTest, FencesNoRemovedOwnerIfAllServersAreStopped) {
  const KeyValue member = make_member_entry(2, /*is_evicted=*/true);
  backup_[member.key] = member.value;
  SurveyOptions options = make_gateway_survey({member});
  knowledge_ = survey_group(backup_, options);
  reconcile();
  EXPECT_EQ(get_record(1).fenced_owner_id(), 1);
  options.stopped_hosts = {IpAddress::from_ipv4(0x0a000002)};
  knowledge_ = survey_group(backup_, options);
  reconcile();
  EXPECT_EQ(get_record(1).fenced_owner_id(), 0);
}

TEST_F(RestoreTest, KeepsTheRemovalOfAServerOrAGateway) {
  backup_revision_ = 1;
  const KeyValue kept = make_member_entry(1, /*is_evicted=*/true);
  const KeyValue removed = make_member_entry(3, /*is_evicted=*/false);
  for (const KeyValue& member : {kept, removed}) backup_[member.key] = member.value;
  for (const GatewayId id : {GatewayId{3}, GatewayId{9}}) {
    ledger::GatewayRecord gateway;
    gateway.set_trunk_address("10.0.0." + std::to_string(to_underlying(id)) + ":4703");
    backup_[make_gateway_key(id)] = gateway.SerializeAsString();
  }
  reconcile();
  EXPECT_TRUE(result_.contents.contains(removed.key));
  SurveyOptions options = make_gateway_survey({kept});
  options.stopped_hosts = {IpAddress::from_ipv4(0x0a000003)};
  knowledge_ = survey_group(backup_, options);
  reconcile();
  EXPECT_TRUE(result_.contents.contains(kept.key));
  EXPECT_TRUE(result_.contents.contains(make_gateway_key(GatewayId{9})));
  EXPECT_FALSE(result_.contents.contains(removed.key));
  EXPECT_FALSE(result_.contents.contains(make_gateway_key(GatewayId{3})));
}

TEST_F(RestoreTest, ErasesAServerOnlyIfACopyHasReachedItsRevision) {
  const KeyValue added = make_member_entry(3, /*is_evicted=*/true);
  backup_[added.key] = added.value;
  const auto is_server_kept = [&](Revision read_revision) {
    KeyValue other = make_member_entry(1, /*is_evicted=*/true);
    other.revision = read_revision;
    knowledge_.settings = survey_group(backup_, make_gateway_survey({other})).settings;
    reconcile();
    return result_.contents.contains(added.key);
  };
  // The backups of earlier versions have no revision, or only the highest one.
  EXPECT_TRUE(is_server_kept(30));
  backup_revision_ = 30;
  EXPECT_TRUE(is_server_kept(29));
  EXPECT_FALSE(is_server_kept(30));
  const TemporaryDirectory directory;
  write_backup_file(directory / "backup", {.process_revisions = {{added.key, 20}}});
  process_revisions_ = read_backup_file(directory / "backup").process_revisions;
  EXPECT_TRUE(is_server_kept(19));
  EXPECT_FALSE(is_server_kept(20));
  EXPECT_THAT(result_.warnings, testing::Contains(HasSubstr("the server with id 3 was removed")));
  // The gateway's copy predates a restore that the backup follows.
  backup_[make_bundle_key(BundleId{1})] = make_record("farm", first_address, 1005).SerializeAsString();
  add_knowledge(1, make_record("", first_address, 5), 0);
  EXPECT_TRUE(is_server_kept(900));
}

TEST_F(RestoreTest, FencesAnOwnerRemovedAfterTheBackupOnlyIfItMayRun) {
  const KeyValue owner = make_member_entry(1, /*is_evicted=*/true);
  backup_[owner.key] = owner.value;
  process_revisions_[owner.key] = owner.revision;
  knowledge_ = survey_group(backup_, make_gateway_survey({make_member_entry(2, /*is_evicted=*/true)}));
  reconcile();
  EXPECT_EQ(get_record(1).fenced_owner_id(), 1);
  auto member = parse_ledger_record<ledger::MemberRecord>(owner);
  member.set_has_left(true);
  backup_[owner.key] = member.SerializeAsString();
  reconcile();
  EXPECT_EQ(get_record(1).fenced_owner_id(), 0);
  // The server may have returned and won this epoch.
  add_knowledge(1, make_record("", first_address, 6), 0);
  reconcile();
  EXPECT_EQ(get_record(1).fenced_owner_id(), 1);
}

TEST_F(RestoreTest, RanksARecordLastIfAGatewayHasANewerOneWithoutAnAddress) {
  ledger::BundleRecord mill = make_record("mill", first_address + 1, 3);
  mill.add_routed_prefixes("203.0.113.0/28");
  add_knowledge(2, mill, 40);
  add_knowledge(1, make_record("", first_address + 1, 6), 0);
  knowledge_.records.back().add_routed_prefixes("203.0.113.0/28");
  knowledge_.records.back().set_notice_revision(30);
  // The gateway's copy is the stale one.
  add_knowledge(2, make_record("", 0, 2), 0);
  reconcile();
  EXPECT_THAT(list_active_bindings(get_record(2)), ElementsAre("203.0.113.0/28", "100.64.0.3"));
  knowledge_.records[1].set_notice_revision(50);
  add_knowledge(2, make_record("", 0, 4), 0);
  reconcile();
  EXPECT_THAT(list_active_bindings(get_record(1)), ElementsAre("203.0.113.0/28", "100.64.0.3"));
  EXPECT_THAT(list_active_bindings(get_record(2)), testing::IsEmpty());
  EXPECT_FALSE(get_record(2).is_removed());
  EXPECT_THAT(result_.warnings, testing::Contains(HasSubstr("subscriber mill without an address")));
}

TEST_F(RestoreTest, GivesABindingToTheSubscriberWithTheLatestCopy) {
  ledger::BundleRecord mill = make_record("mill", first_address + 1, 3);
  mill.add_routed_prefixes("203.0.113.0/28");
  add_knowledge(2, mill, 40);
  add_knowledge(1, make_record("", first_address + 1, 6), 0);
  management::CachedRecord& gateway_copy = knowledge_.records.back();
  gateway_copy.add_routed_prefixes("203.0.113.0/28");
  const auto find_holder_id = [&](Revision notice_revision) {
    gateway_copy.set_notice_revision(notice_revision);
    reconcile();
    const std::string holder_id = result_.contents.at(make_binding_key("203.0.113.0/28"));
    EXPECT_EQ(result_.contents.at(make_address_key(first_address + 1)), holder_id);
    return std::stoi(holder_id);
  };
  EXPECT_EQ(find_holder_id(39), 2);
  EXPECT_EQ(find_holder_id(41), 1);
  // A server of an earlier version exports no generation.
  gateway_copy.set_generation(7);
  EXPECT_EQ(find_holder_id(39), 2);
  knowledge_.records.front().set_generation(0);
  EXPECT_EQ(find_holder_id(39), 1);
  knowledge_.records.front().set_generation(8);
  EXPECT_EQ(find_holder_id(41), 2);
}

TEST_F(RestoreTest, KeepsARemovalAfterAWatchHasReadANewSnapshot) {
  const KeyValue removed = make_member_entry(3, /*is_evicted=*/true);
  backup_[removed.key] = removed.value;
  process_revisions_[removed.key] = 20;
  SettingsCopy settings;
  settings.apply_update(group_prefix,
                        {.is_snapshot = true, .entries = {make_member_entry(1, /*is_evicted=*/true)}, .revision = 21});
  management::RecordPage page;
  settings.export_settings(page);
  knowledge_.settings = {page.settings()};
  reconcile();
  EXPECT_FALSE(result_.contents.contains(removed.key));
}

TEST_F(RestoreTest, ErasesAServerInASecondRestoreOnlyIfTheFirstHadReachedItsRevision) {
  const KeyValue server = make_member_entry(3, /*is_evicted=*/true);
  backup_[server.key] = server.value;
  process_revisions_[server.key] = 20;
  const auto is_server_kept = [&](const ledger::LineageRecord& lineage, Revision read_revision) {
    const KeyValue entry{std::string(lineage_key), lineage.SerializeAsString(), read_revision};
    knowledge_ = survey_group(backup_, make_gateway_survey({make_member_entry(1, /*is_evicted=*/true), entry}));
    reconcile();
    return result_.contents.contains(server.key);
  };
  EXPECT_TRUE(is_server_kept(derive_lineage({.revision = 19}, {}, 7), 900));
  EXPECT_FALSE(is_server_kept(derive_lineage({.revision = 20}, {}, 7), 2));
  // The copy of generation 7 passes its source revision on to generation 8.
  EXPECT_FALSE(is_server_kept(derive_lineage({.revision = 19}, knowledge_, 8), 2));
  // The copy predates a restore that the backup follows.
  backup_[std::string(lineage_key)] = derive_lineage({}, {}, 9).SerializeAsString();
  EXPECT_TRUE(is_server_kept(derive_lineage({.revision = 20}, {}, 7), 900));
}

TEST_F(RestoreTest, KeepsAConfirmedSuspensionUnlessTheBundleHasALaterEpoch) {
  ledger::BundleRecord record = make_record("farm", first_address, 6);
  management::Request request;
  for (const Revision revision : {41, 40}) {
    record.set_is_suspended(revision == 41);
    management::Fence& fence = *request.add_fences();
    fence.set_bundle_id(1);
    fence.set_epoch(record.epoch());
    fence.set_record(record.SerializeAsString());
    fence.set_revision(revision);
  }
  request.mutable_record_request();
  management::Response response;
  FencedRecords().handle_request(request, response);
  knowledge_.records = {response.record_page().records().begin(), response.record_page().records().end()};
  add_knowledge(1, make_record("farm", first_address, 5), 30);
  add_knowledge(1, make_record("", first_address, 6), 0);
  reconcile();
  EXPECT_TRUE(get_record(1).is_suspended());
  add_knowledge(1, make_record("", first_address, 7), 0);
  reconcile();
  EXPECT_FALSE(get_record(1).is_suspended());
}

TEST_F(RestoreTest, AddsTheServersOfTheLatestCopyIfItIsNewerThanTheBackup) {
  const KeyValue server = make_member_entry(3, /*is_evicted=*/false);
  management::CachedSettings& settings = knowledge_.settings.emplace_back();
  settings.set_group_revision(20);
  (*settings.mutable_process_records())[server.key] = server.value;
  backup_revision_ = 21;
  reconcile();
  EXPECT_FALSE(result_.contents.contains(server.key));
  backup_revision_ = 19;
  reconcile();
  EXPECT_TRUE(parse_ledger_record<ledger::MemberRecord>({server.key, result_.contents[server.key]}).is_evicted());
  knowledge_.settings.emplace_back().set_group_revision(22);
  reconcile();
  EXPECT_FALSE(result_.contents.contains(server.key));
}

TEST_F(RestoreTest, OrdersSettingsByGenerationBeforeRevision) {
  backup_[std::string(lineage_key)] = derive_lineage({}, {}, 7).SerializeAsString();
  for (const std::string& key : {std::string(outage_policy_key), std::string(pool_prefix) + "0"}) {
    const std::string backup_value = backup_[key];
    // The suffix is an unknown varint field.
    const auto make_value = [&](char generation) { return backup_value + "\xf8\x07" + generation; };
    const auto restore_with_copy = [&](char generation, Revision revision) {
      management::CachedSettings& settings = knowledge_.settings.emplace_back();
      settings.set_lineage(derive_lineage({}, {}, generation).SerializeAsString());
      (*settings.mutable_entries())[key].set_value(make_value(generation));
      (*settings.mutable_entries())[key].set_revision(revision);
      reconcile();
      if (key != outage_policy_key) return result_.contents.at(key);
      auto policy = parse_ledger_record<ledger::OutagePolicyRecord>({key, result_.contents.at(key)});
      policy.clear_origin();
      return policy.SerializeAsString();
    };
    EXPECT_EQ(restore_with_copy(6, 900), backup_value);
    EXPECT_EQ(restore_with_copy(7, 30), make_value(7));
    EXPECT_EQ(restore_with_copy(8, 2), make_value(8));
  }
}

TEST_F(RestoreTest, RejectsATruncatedOrChangedFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory / "backup";
  write_backup_file(path, {backup_, unset_clock});
  EXPECT_EQ(read_backup_file(path).contents, backup_);
  const std::string bytes = read_whole_file(path);
  for (const size_t size : {size_t{0}, size_t{26}, size_t{58}, bytes.size() - 1}) {
    for (const std::string& damaged :
         {bytes.substr(0, size), std::string(bytes).replace(size, 1, 1, static_cast<char>(~bytes[size]))}) {
      write_file_atomically(path, damaged);
      EXPECT_THROW(read_backup_file(path), std::invalid_argument) << size;
    }
  }
}

}  // namespace
}  // namespace stackbond
