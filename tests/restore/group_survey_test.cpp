#include "restore/group_survey.h"

#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "ledger/record_page.h"
#include "ledger/settings_copy.h"

namespace stackbond {
namespace {

KeyValue make_member_entry(uint16_t id, bool is_evicted) {
  ledger::MemberRecord member;
  member.set_control_address("10.0.0." + std::to_string(id) + ":4701");
  member.set_is_evicted(is_evicted);
  return {make_member_key(static_cast<ServerId>(id)), member.SerializeAsString(), 1};
}

CopySet make_backup_copies(const KeyValue& entry) { return {.groups = {{.entries = {{entry.key, entry}}}}}; }

// Only the gateway at 10.0.0.9 answers. It holds shard 4, and has read `group_entries`, unless they are empty.
SurveyOptions make_gateway_survey(const std::vector<KeyValue>& group_entries) {
  SettingsCopy settings;
  if (!group_entries.empty()) settings.apply_update(group_prefix, {.entries = group_entries});
  management::Response response;
  response.mutable_gateway()->set_gateway_id(9);
  management::ShardStatus& shard = *response.mutable_gateway()->add_shards();
  shard.set_shard_id(4);
  shard.set_takeover_number(70);
  settings.export_settings(*response.mutable_record_page());
  SurveyOptions options{.extra_addresses = {*SocketAddress::parse("10.0.0.9:4703")}};
  options.connect = [response](const SocketAddress& address) {
    if (address.to_string() != "10.0.0.9:4703") throw std::runtime_error(address.to_string() + ": cannot connect");
    return [response](const management::Request& /*request*/) { return response; };
  };
  return options;
}

TEST(GroupSurveyTest, ReadsEveryPageOfEveryProcessThatAServerKnows) {
  CopySet copies = make_backup_copies(make_member_entry(1, /*is_evicted=*/false));
  SurveyOptions options;
  options.connect = [](const SocketAddress& address) {
    if (address.to_string() == "10.0.0.3:4701") throw std::runtime_error("10.0.0.3:4701: cannot connect");
    return [address](const management::Request& request) {
      management::Response response;
      RecordPageWriter writer(request.record_request(), *response.mutable_record_page());
      ledger::BundleRecord record;
      record.set_name(address.to_string());
      for (const uint32_t id : {UINT32_MAX, 1U, 249U, 250U, 2'000'000U}) {
        if (writer.visit_bundle(BundleId{id})) writer.add_record(BundleId{id}, record, 1);
      }
      for (const char* peer : {"10.0.0.2:4701", "10.0.0.3:4701"})
        response.mutable_record_page()->add_peer_addresses(peer);
      return response;
    };
  };
  EXPECT_THAT([&] { check_group_reachable(copies.groups, options); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("10.0.0.3:4701")));
  options.stopped_hosts = {IpAddress::from_ipv4(0x0a000003)};
  EXPECT_FALSE(survey_group(options, copies).is_complete);
  EXPECT_THAT(copies.bundles,
              testing::AllOf(testing::SizeIs(5), testing::Each(testing::Pair(testing::_, testing::SizeIs(2)))));
}

TEST(GroupSurveyTest, WalksAllBundlesOnlyOnceForEachGapInTheIdentifiers) {
  std::set<BundleId> ids{BundleId{UINT32_MAX - 250}, BundleId{UINT32_MAX}};
  for (uint32_t index = 1; index < 3000; index += 7) ids.insert({BundleId{index}, BundleId{2'000'000 + index}});
  int walk_count = 0;
  SurveyOptions options{.extra_addresses = {*SocketAddress::parse("10.0.0.1:4701")}};
  options.connect = [&](const SocketAddress& /*address*/) {
    return [&](const management::Request& request) {
      management::Response response;
      RecordPageWriter writer(request.record_request(), *response.mutable_record_page());
      writer.visit_page_ids([&](BundleId id) {
        if (ids.contains(id)) writer.add_record(id, {}, 1);
        return ids.contains(id);
      });
      if (!writer.may_skip_ids()) return response;
      ++walk_count;
      for (const BundleId id : ids) writer.visit_bundle(id);
      return response;
    };
  };
  CopySet copies;
  survey_group(options, copies);
  EXPECT_EQ(copies.bundles.size(), ids.size());
  EXPECT_EQ(walk_count, 2);
}

TEST(GroupSurveyTest, RefusesForASilentServerThatMayHaveReturnedSinceTheBackup) {
  const KeyValue evicted = make_member_entry(3, /*is_evicted=*/true);
  const std::vector<GroupCopy> backup = make_backup_copies(evicted).groups;
  EXPECT_NO_THROW(check_group_reachable(backup, make_gateway_survey({evicted})));
  EXPECT_THROW(check_group_reachable(backup, make_gateway_survey({})), std::runtime_error);
  const SurveyOptions options = make_gateway_survey({make_member_entry(3, /*is_evicted=*/false)});
  EXPECT_THROW(check_group_reachable(backup, options), std::runtime_error);
  EXPECT_THROW(check_group_reachable({}, options), std::runtime_error);
}

TEST(GroupSurveyTest, ReportsTheServedShardsAndWhetherAllServersAreStopped) {
  const KeyValue member = make_member_entry(2, /*is_evicted=*/true);
  CopySet copies = make_backup_copies(member);
  SurveyOptions options = make_gateway_survey({member});
  const GroupState state = survey_group(options, copies);
  EXPECT_FALSE(state.are_all_servers_stopped);
  const ledger::ShardRecord& shard = state.shards.at(ShardId{4});
  EXPECT_EQ(shard.holder_id(), 9);
  EXPECT_EQ(shard.trunk_address(), "10.0.0.9:4703");
  EXPECT_EQ(shard.takeover_number(), 70);
  options.stopped_hosts = {IpAddress::from_ipv4(0x0a000002)};
  EXPECT_TRUE(survey_group(options, copies).are_all_servers_stopped);
}

TEST(GroupSurveyTest, TakesTheLatestOfTwoHoldersAndItsTenureOnlyUnderALease) {
  for (const uint32_t latest_id : {1, 2}) {
    for (const bool has_lease : {false, true}) {
      SurveyOptions options;
      for (const char* text : {"10.0.0.1:1", "10.0.0.1:2"}) options.extra_addresses.insert(*SocketAddress::parse(text));
      options.connect = [&](const SocketAddress& address) {
        management::Response response;
        response.mutable_gateway()->set_gateway_id(address.port);
        management::ShardStatus& status = *response.mutable_gateway()->add_shards();
        status.set_shard_id(4);
        status.set_tenure(address.port);
        status.set_takeover_number(address.port == latest_id ? 71 : 70);
        status.set_has_lease(address.port == latest_id && has_lease);
        return [response](const management::Request& /*request*/) { return response; };
      };
      CopySet copies;
      const ledger::ShardRecord shard = survey_group(options, copies).shards.at(ShardId{4});
      EXPECT_EQ(shard.holder_id(), latest_id);
      EXPECT_EQ(shard.restored_tenure(), has_lease ? latest_id : 0);
    }
  }
}

}  // namespace
}  // namespace stackbond
