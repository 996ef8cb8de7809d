#include <gmock/gmock.h>

#include "gateway/shard/standby_records.h"
#include "gateway/shard/tenure_confirmation.h"
#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr uint32_t first_pool_address = 0x64400002;

ledger::BundleRecord make_subscriber(uint32_t ipv4_address, uint32_t shard_id = 1) {
  ledger::BundleRecord record;
  record.set_ipv4_address(ipv4_address);
  record.set_gateway_id(shard_id);
  return record;
}

std::vector<std::string> format_prefixes(const std::vector<RankedRoute>& prefixes) {
  std::vector<std::string> texts;
  std::ranges::transform(prefixes, std::back_inserter(texts), &IpPrefix::to_string);
  return texts;
}

// Gateway 1 holds the only shard, which has one subscriber, and gateway 2 is its standby.
class ShardRoleTest : public testing::Test {
 protected:
  ShardRoleTest() {
    group.add_pool("100.64.0.0/12", 1);
    group.write_subscriber(BundleId{1}, make_subscriber(first_pool_address));
    group.run_for(1400ms);
    startup_transcript = group.take_transcript();
  }

  static void send_core_packets(GatewayGroup::Node& node, size_t count, uint32_t source = first_pool_address) {
    const Bytes packet = make_ip_packet(IpAddress::from_ipv4(source), IpAddress::from_ipv4(first_pool_address));
    for (size_t index = 0; index < count; ++index) node.gateway->handle_core_packet(packet);
  }

  uint64_t count_lost_packets(GatewayGroup::Node& node) { return read_down_counters(node).lost_packets(); }

  management::DirectionCounters read_down_counters(GatewayGroup::Node& node) {
    management::Request request;
    request.add_bundle_ids(1);
    return group.query_gateway(node, request).bundle_counters().at(0).down();
  }

  Duration measure_until_serving(GatewayGroup::Node& node) {
    const TimePoint start_time = group.now;
    while (node.gateway->get_role_name(ShardId{1}) != "holder" && group.now < start_time + 10s) group.run_for(5ms);
    return group.now - start_time;
  }

  GatewayGroup group;
  GatewayGroup::Node& first = group.start_gateway(1);
  GatewayGroup::Node& second = group.start_gateway(2);
  GatewayGroup::Node& server = group.start_witness(1);
  std::vector<std::string> startup_transcript;
};

TEST_F(ShardRoleTest, HomeAcquiresANewShardAndTheOtherGatewayStandsBy) {
  EXPECT_THAT(startup_transcript, UnorderedElementsAre("1 acquiring", "1 holder", "2 standby"));
  EXPECT_EQ(group.read_shard().standby_id(), 2);
  EXPECT_THAT(group.read_shard().outages(), IsEmpty());
}

TEST_F(ShardRoleTest, StandbyTakesOverOnlyAfterTheLeaseAndTheShardReturns) {
  first.is_paused = true;
  group.run_for(standby::lease_duration - standby::heartbeat_interval);
  EXPECT_THAT(group.take_transcript(), IsEmpty());
  group.run_for(200ms);
  EXPECT_THAT(group.take_transcript(), ElementsAre("2 acquiring", "2 holder"));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::REPLICA);
  first.is_paused = false;
  group.run_for(2s);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 standby"));
  group.run_for(5s);
  EXPECT_THAT(group.take_transcript(), ElementsAre("2 handover", "1 acquiring", "2 standby", "1 holder"));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::HANDOVER);
}

TEST_F(ShardRoleTest, NoShardMovesWithoutALedgerQuorum) {
  group.has_quorum = false;
  first.is_paused = true;
  group.run_for(3s);
  EXPECT_THAT(group.take_transcript(), IsEmpty());
}

TEST_F(ShardRoleTest, DrainedHolderHandsOverAndBecomesIdle) {
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(3s);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 handover", "2 acquiring", "1 idle", "2 holder"));
  EXPECT_EQ(first.routes, GatewayRoutes());
  EXPECT_THAT(group.read_shard().outages(), IsEmpty());
}

TEST_F(ShardRoleTest, HolderResumesIfTheLedgerFailsDuringAHandover) {
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(5ms);
  group.has_quorum = false;
  send_core_packets(first, 3);
  group.run_for(600ms);
  send_core_packets(second, 2);
  group.run_for(3s);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 handover", "2 acquiring", "1 holder", "2 standby"));
  EXPECT_THAT(format_prefixes(first.routes.preferred), Contains("100.64.0.0/12"));
  const auto count_packets = [&](GatewayGroup::Node& node) {
    const management::DirectionCounters counters = read_down_counters(node);
    return counters.lost_packets() + counters.queue_dropped_packets();
  };
  EXPECT_EQ(count_packets(first), 5);

  // The aborted commit applies, so its gateway must wait for the resumed holder's lease.
  group.has_quorum = true;
  EXPECT_THAT(measure_until_serving(second), testing::AllOf(testing::Ge(standby::lease_duration), testing::Lt(1s)));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::REPLICA);
  group.run_for(3s);
  EXPECT_EQ(count_packets(second), 5);
}

TEST_F(ShardRoleTest, HolderResumesOnlyAfterTheSuccessorHasAborted) {
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(5ms);
  group.has_quorum = false;
  second.is_paused = true;
  group.run_for(5s);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 handover", "2 acquiring"));
}

TEST_F(ShardRoleTest, DrainedGatewayReplacesAFailedSuccessor) {
  for (uint16_t id = 2; id <= 3; ++id) group.start_witness(id);
  group.run_for(1s);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(3s);
  ASSERT_EQ(group.read_shard().holder_id(), 2);
  second.is_paused = true;
  EXPECT_LT(measure_until_serving(first), 2500ms);
}

TEST_F(ShardRoleTest, ShutdownWaitsForTheReplacementOfAFailedSuccessor) {
  for (uint16_t id = 2; id <= 3; ++id) group.start_witness(id);
  group.run_for(1s);
  first.gateway->start_shutdown(group.now, 10s);
  for (int count = 0; count < 1000 && group.read_shard().holder_id() == 1; ++count) group.run_for(5ms);
  ASSERT_EQ(group.read_shard().holder_id(), 2);
  second.is_paused = true;
  group.run_for(2500ms);
  EXPECT_EQ(group.read_shard().holder_id(), 1);
  EXPECT_THAT(group.take_transcript(), Contains("1 holder"));
}

TEST_F(ShardRoleTest, DrainIsUnfinishedIfTheSuccessorFailsBeforeItsCommit) {
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  second.sends_commits = false;
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(5ms);
  second.is_paused = true;
  group.run_for(1600ms);
  EXPECT_FALSE(group.query_gateway(first, {}).gateway().is_drained());
  EXPECT_LT(measure_until_serving(first), 1s);
}

TEST_F(ShardRoleTest, DrainedHolderKeepsTheShardFromAStandbyWithoutACorePath) {
  second.has_core_link = false;
  group.run_for(200ms);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(3s);
  EXPECT_THAT(group.take_transcript(), IsEmpty());
}

TEST_F(ShardRoleTest, HolderWithoutACorePathYieldsUntilItsPathReturns) {
  first.has_core_link = false;
  group.run_for(500ms);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 handover", "2 acquiring", "1 standby", "2 holder"));
  group.run_for(10s);
  EXPECT_THAT(group.take_transcript(), IsEmpty());
  first.has_core_link = true;
  group.run_for(1s);
  EXPECT_EQ(group.read_shard().holder_id(), 1);
}

TEST_F(ShardRoleTest, PathThatReturnsDuringTheHandoverAttractsNoPackets) {
  first.has_core_link = false;
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(GatewayGroup::step_duration);
  first.has_core_link = true;
  while (second.gateway->get_role_name(ShardId{1}) != "holder") {
    EXPECT_THAT(first.routes.preferred, IsEmpty());
    if (first.gateway->get_role_name(ShardId{1}) == "handover") {
      EXPECT_THAT(first.routes.backup, IsEmpty());
    }
    group.run_for(GatewayGroup::step_duration);
  }
}

TEST_F(ShardRoleTest, FailureOfTheRouterMovesNothing) {
  first.has_core_link = second.has_core_link = false;
  group.run_for(3s);
  EXPECT_TRUE(group.query_gateway(first, {}).gateway().shards().at(0).is_core_path_down());
  second.has_core_link = true;
  group.run_for(100ms);
  first.has_core_link = true;
  group.run_for(1s);
  EXPECT_THAT(group.take_transcript(), IsEmpty());
}

TEST_F(ShardRoleTest, HolderAndStandbyAnnounceEveryPrefixWithTheirPreference) {
  ledger::BundleRecord record = make_subscriber(0x64600005);
  record.add_routed_prefixes("203.0.113.0/28");
  group.write_subscriber(BundleId{2}, record);
  group.run_for(50ms);
  EXPECT_THAT(format_prefixes(first.routes.preferred),
              UnorderedElementsAre("100.64.0.0/12", "203.0.113.0/28", "100.96.0.5/32"));
  EXPECT_THAT(first.routes.backup, IsEmpty());
  EXPECT_THAT(second.routes.preferred, IsEmpty());
  EXPECT_THAT(format_prefixes(second.routes.backup),
              UnorderedElementsAre("100.64.0.0/12", "203.0.113.0/28", "100.96.0.5/32", "100.79.255.255/32"));
}

TEST_F(ShardRoleTest, SuccessorsRoutesOutrankThoseOfItsPredecessor) {
  const uint32_t first_rank = get_route_rank(first.routes.preferred.at(0), /*is_preferred=*/true);
  EXPECT_LT(get_route_rank(second.routes.backup.back(), /*is_preferred=*/false), first_rank);
  first.is_paused = true;
  measure_until_serving(second);
  EXPECT_GT(get_route_rank(second.routes.preferred.at(0), /*is_preferred=*/true), first_rank);
}

TEST(TakeoverNumberTest, RisesAfterTheRestoreOfAnOldRecord) {
  GatewayGroup group;
  group.now = TimePoint(1'800'000'000s);
  group.add_pool("100.64.0.0/12", 1);
  const auto run_gateway = [&] {
    GatewayGroup::Node& node = group.start_gateway(1);
    group.run_for(1400ms);
    node.gateway.reset();
    return node.routes.preferred.at(0).takeover_number;
  };
  run_gateway();
  const ledger::ShardRecord old_record = group.read_shard();
  run_gateway();
  const uint32_t latest_number = run_gateway();
  group.store.write_key(make_shard_key(ShardId{1}), old_record.SerializeAsString());
  EXPECT_GT(run_gateway(), latest_number);
}

TEST_F(ShardRoleTest, HolderLosesItsPreferenceWithItsLease) {
  group.has_quorum = false;
  server.is_paused = true;
  group.run_for(600ms);
  EXPECT_THAT(first.routes.preferred, IsEmpty());
  EXPECT_THAT(format_prefixes(first.routes.backup), Contains("100.64.0.0/12"));
}

TEST_F(ShardRoleTest, StandbyCountsWhatArrivesBeforeItsTakeoverAndRecordsTheOutage) {
  const int64_t crash_ms = group.now.time_since_epoch() / 1ms;
  first.is_paused = true;
  second.core_port.foreign_routes = {{0, *IpAddress::parse("100.64.0.0")}};
  group.run_for(200ms);
  second.core_port.foreign_routes.clear();
  send_core_packets(second, 7);
  group.run_for(1s);
  EXPECT_EQ(count_lost_packets(second), 7);
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  const ledger::ShardOutage outage = group.read_shard().outages(0);
  EXPECT_EQ(outage.gateway_id(), 1);
  EXPECT_THAT(crash_ms - outage.start_unix_ms(),
              testing::AllOf(testing::Ge(0), testing::Le(witness::heartbeat_interval / 1ms)));
  EXPECT_NEAR(outage.end_unix_ms() - crash_ms, 200, 5);
}

TEST_F(ShardRoleTest, NewHolderEmptiesItsQueueAtAnyArrivalRate) {
  constexpr size_t backlog_count = 50'000;
  constexpr size_t step_count = 40;
  constexpr size_t arrival_count = 10'000;
  first.is_paused = true;
  group.run_for(200ms);
  send_core_packets(second, backlog_count);
  measure_until_serving(second);
  for (size_t step = 0; step < step_count; ++step) {
    send_core_packets(second, arrival_count);
    group.run_for(GatewayGroup::step_duration);
  }
  // The bundle has no owner, so each packet that has left the queue counts as lost.
  EXPECT_EQ(count_lost_packets(second), backlog_count + step_count * arrival_count);
}

TEST_F(ShardRoleTest, NewHolderReadsItsCorePortBeforeItEmptiesItsQueue) {
  constexpr size_t backlog_count = 20'000;
  first.is_paused = true;
  group.run_for(200ms);
  send_core_packets(second, backlog_count);
  second.gateway->set_core_lag(1ms);
  measure_until_serving(second);
  group.run_for(100ms);
  EXPECT_THAT(count_lost_packets(second), testing::AllOf(testing::Gt(0), testing::Lt(backlog_count / 10)));
  second.gateway->set_core_lag(0s);
  group.run_for(100ms);
  EXPECT_EQ(count_lost_packets(second), backlog_count);
}

TEST_F(ShardRoleTest, PreviousHolderForwardsThePacketsThatWaitedAtItsCorePort) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  measure_until_serving(second);
  send_core_packets(second, 1);
  first.gateway->set_core_lag(200ms);
  group.run_for(200ms);
  send_core_packets(first, 5);
  first.gateway->set_core_lag(0s);
  group.run_for(50ms);
  EXPECT_EQ(group.query_gateway(first, {}).gateway().counters().at("forwarded_packets"), 5);
  EXPECT_EQ(count_lost_packets(second), 6);
}

TEST_F(ShardRoleTest, ShutdownWaitsUntilTheCorePortIsEmpty) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  first.gateway->set_core_lag(1s);
  measure_until_serving(second);
  // The forwarding lasts for 1.5 s of these.
  group.run_for(1900ms);
  EXPECT_FALSE(first.gateway->is_finished());
  first.gateway->set_core_lag(0s);
  EXPECT_TRUE(first.gateway->is_finished());
}

TEST_F(ShardRoleTest, StandbyReportsWhatItDropsToAHolderThatRemains) {
  first.accepts_connections = false;
  send_core_packets(second, 5);
  group.run_for(1200ms);
  EXPECT_EQ(read_down_counters(first).queue_dropped_packets(), 5);
  EXPECT_EQ(count_lost_packets(first), 0);
}

TEST_F(ShardRoleTest, SuccessorDropsPacketsThatTheHolderMayHaveOvertaken) {
  first.accepts_connections = false;
  send_core_packets(second, 5);
  group.run_for(2 * GatewayGroup::step_duration);
  send_core_packets(first, 1);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  EXPECT_LT(measure_until_serving(second), 1s);
  group.run_for(100ms);
  EXPECT_EQ(group.query_gateway(second, {}).gateway().counters().at("misrouted_packets"), 5);
}

// The failed gateways rank first, so the best working one offers late.
TEST_F(ShardRoleTest, OutrankedStandbyIsReplacedOnceBehindFailedGateways) {
  std::map<uint32_t, GatewayGroup::Node*> nodes{{2, &second}};
  for (uint16_t id = 3; id <= 6; ++id) nodes[id] = &group.start_gateway(id);
  std::vector<uint32_t> ranked_ids;
  for (group.run_for(3s); ranked_ids.size() < 4; group.run_for(3s)) {
    ranked_ids.push_back(group.read_shard().standby_id());
    group.store.write_key(make_drain_key(static_cast<GatewayId>(ranked_ids.back())), "");
  }
  for (const uint32_t id : ranked_ids) {
    nodes.at(id)->is_paused = id != ranked_ids.back();
    group.store.apply_transaction({.writes = {{make_drain_key(static_cast<GatewayId>(id)), std::nullopt}}});
  }
  group.run_for(5s);
  for (int count = 0; count < 20; ++count) {
    group.run_for(100ms);
    ASSERT_EQ(group.read_shard().standby_id(), ranked_ids.back());
  }
}

TEST_F(ShardRoleTest, TakeoverTimeIsIndependentOfTheSubscriberCount) {
  for (uint32_t id = 2; id < 20'000; ++id) {
    group.write_subscriber(BundleId{id}, make_subscriber(first_pool_address + id));
  }
  group.run_for(2s);
  first.is_paused = true;
  EXPECT_LE(measure_until_serving(second), standby::takeover_delay + 4 * GatewayGroup::step_duration);
}

TEST_F(ShardRoleTest, ThirdGatewayReadsTheLedgerIfTheHolderFailsWithItsStandby) {
  GatewayGroup::Node& third = group.start_gateway(3);
  first.is_paused = second.is_paused = true;
  EXPECT_THAT(measure_until_serving(third), testing::AllOf(testing::Ge(standby::takeover_delay), testing::Lt(1200ms)));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::LEDGER);
}

TEST_F(ShardRoleTest, FormerStandbyAnnouncesOnceAndOnlyWhenItKnowsTheNewSubscribers) {
  group.store.write_key(make_drain_key(GatewayId{2}), "");
  group.run_for(4s);
  const IpAddress new_address = IpAddress::from_ipv4(first_pool_address + 1);
  group.write_subscriber(BundleId{2}, make_subscriber(new_address.to_ipv4()));
  first.gateway.reset();
  group.store.apply_transaction(
      {.writes = {{make_gateway_key(GatewayId{1}), std::nullopt}, {make_drain_key(GatewayId{2}), std::nullopt}}});
  std::vector<bool> announcements;
  for (int step = 0; step < 800; ++step) {
    group.run_for(GatewayGroup::step_duration);
    const bool is_announced = !second.routes.preferred.empty() || second.routes.backup.size() > 1;
    if (announcements.empty() || announcements.back() != is_announced) announcements.push_back(is_announced);
    if (is_announced) second.gateway->handle_core_packet(make_ip_packet(new_address, new_address));
  }
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::LEDGER);
  EXPECT_THAT(announcements, ElementsAre(false, true));
  EXPECT_EQ(group.query_gateway(second, {}).gateway().counters().at("unknown_destination_packets"), 0);
}

TEST_F(ShardRoleTest, PreviousHolderNeverPrefersItselfAgain) {
  group.start_gateway(3);
  group.run_for(1s);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  int change_count = 0;
  for (int step = 0; step < 400; ++step) {
    const bool was_preferred = !first.routes.preferred.empty();
    if (step == 100) group.store.write_key(make_shard_key(ShardId{1}), group.read_shard().SerializeAsString());
    group.run_for(GatewayGroup::step_duration);
    if (was_preferred == first.routes.preferred.empty()) ++change_count;
  }
  EXPECT_EQ(change_count, 1);
}

TEST_F(ShardRoleTest, StandbyNeverAnnouncesALongerPrefixThanTheHolder) {
  const auto set_prefix = [&](const char* prefix) {
    ledger::BundleRecord record = make_subscriber(first_pool_address);
    record.add_routed_prefixes(prefix);
    group.write_subscriber(BundleId{1}, record);
    group.run_for(100ms);
  };
  set_prefix("203.0.113.0/26");
  set_prefix("203.0.113.0/27");
  EXPECT_THAT(format_prefixes(first.routes.preferred), Contains("203.0.113.0/27"));
  EXPECT_THAT(format_prefixes(second.routes.backup), testing::Not(Contains("203.0.113.0/27")));
  group.run_for(1s);
  EXPECT_THAT(format_prefixes(second.routes.backup), Contains("203.0.113.0/27"));
  set_prefix("203.0.113.0/26");
  EXPECT_THAT(format_prefixes(first.routes.preferred), Contains("203.0.113.0/27"));
  EXPECT_THAT(format_prefixes(second.routes.backup), testing::Not(Contains("203.0.113.0/27")));
  group.run_for(1s);
  EXPECT_THAT(format_prefixes(first.routes.preferred), UnorderedElementsAre("100.64.0.0/12", "203.0.113.0/26"));
}

TEST_F(ShardRoleTest, PreviousHolderForwardsLatePacketsForARoutedPrefix) {
  ledger::BundleRecord record = make_subscriber(first_pool_address);
  record.add_routed_prefixes("203.0.113.0/28");
  group.write_subscriber(BundleId{1}, record);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(3s);
  const IpAddress address = *IpAddress::parse("203.0.113.1");
  first.gateway->handle_core_packet(make_ip_packet(address, address));
  group.run_for(1200ms);
  EXPECT_EQ(count_lost_packets(second), 1);
}

TEST(ShardGroupTest, OnlyGatewayWithoutTheLedgerStopsBeforeItsSuccessorServes) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 1);
  group.start_witness(1);
  GatewayGroup::Node& holder = group.start_gateway(1);
  group.run_for(2s);
  holder.has_ledger_link = false;
  group.store.apply_transaction({.writes = {{make_gateway_key(GatewayId{1}), std::nullopt}}});
  group.run_for(2s);
  EXPECT_THAT(holder.routes.preferred, testing::Not(IsEmpty()));

  const GatewayGroup::Node& successor = group.start_gateway(2);
  for (int count = 0; count < 1000 && successor.gateway->get_role_name(ShardId{1}) != "holder"; ++count)
    group.run_for(GatewayGroup::step_duration);
  ASSERT_EQ(successor.gateway->get_role_name(ShardId{1}), "holder");
  EXPECT_THAT(holder.routes.preferred, IsEmpty());
  group.run_for(2s);
  EXPECT_THAT(holder.routes.preferred, IsEmpty());
}

TEST(ShardGroupTest, GatewayWaitsForTheLeaseOfItsIdentifierAtAnotherAddress) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 1);
  ledger::ShardRecord record;
  record.set_holder_id(1);
  record.set_tenure(5);
  record.set_trunk_address("10.0.2.1:4703");
  group.store.write_key(make_shard_key(ShardId{1}), record.SerializeAsString());
  group.start_gateway(1);
  group.run_for(route_proof_duration);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 acquiring"));
  group.run_for(100ms);
  EXPECT_THAT(group.take_transcript(), ElementsAre("1 holder"));
}

TEST(ShardGroupTest, GatewayOnAnotherHostReplacesAStandbyOnTheHoldersHost) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 1);
  GatewayGroup::Node& holder = group.start_gateway(1, "rack-a");
  group.start_gateway(2, "rack-a");
  group.run_for(1s);
  EXPECT_EQ(group.read_shard().standby_id(), 2);
  EXPECT_TRUE(group.query_gateway(holder, {}).gateway().shards().at(0).is_standby_on_same_host());
  group.start_gateway(3, "rack-b");
  group.run_for(1s);
  EXPECT_EQ(group.read_shard().standby_id(), 3);
  EXPECT_FALSE(group.query_gateway(holder, {}).gateway().shards().at(0).is_standby_on_same_host());
}

std::map<uint32_t, int> count_shards_by_holder(const GatewayGroup& group, uint16_t shard_count) {
  std::map<uint32_t, int> counts;
  for (uint16_t id = 1; id <= shard_count; ++id) ++counts[group.read_shard(id).holder_id()];
  return counts;
}

TEST(ShardGroupTest, ShardWithAccountsAndWithoutARecordListsAnOutage) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/12", 1);
  ledger::AccountChunk chunk;
  chunk.add_accounts()->set_bundle_id(1);
  group.store.write_key(make_account_prefix(ShardId{1}) + "0", chunk.SerializeAsString());
  const int64_t start_ms = group.now.time_since_epoch() / 1ms;
  group.start_gateway(1);
  group.run_for(5s);
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  EXPECT_EQ(group.read_shard().outages(0).start_unix_ms(), 0);
  EXPECT_GT(group.read_shard().outages(0).end_unix_ms(), start_ms);
}

TEST(ShardGroupTest, NewGroupNeedsNoHandover) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 0, 16);
  for (uint16_t id = 1; id <= 4; ++id) {
    group.start_gateway(id);
    group.run_for(300ms);
  }
  group.run_for(5s);
  EXPECT_THAT(count_shards_by_holder(group, 16), testing::Each(testing::Pair(testing::_, 4)));
  EXPECT_THAT(group.take_transcript(), testing::Not(Contains(testing::HasSubstr("handover"))));
}

TEST(ShardGroupTest, AddedGatewaysGetTheirShareAndAFailureSpreadsOverAllSurvivors) {
  using testing::Pair;
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 0, 16);
  GatewayGroup::Node& first = group.start_gateway(1);
  group.run_for(1s);
  EXPECT_THAT(count_shards_by_holder(group, 16), ElementsAre(Pair(1, 16)));
  for (uint16_t id = 2; id <= 4; ++id) group.start_gateway(id);
  group.run_for(5s);
  EXPECT_THAT(count_shards_by_holder(group, 16), ElementsAre(Pair(1, 4), Pair(2, 4), Pair(3, 4), Pair(4, 4)));
  first.is_paused = true;
  group.run_for(700ms);
  EXPECT_THAT(count_shards_by_holder(group, 16),
              UnorderedElementsAre(Pair(testing::Ne(1), 5), Pair(testing::Ne(1), 5), Pair(testing::Ne(1), 6)));
}

TEST(ShardGroupTest, GatewayWithoutACorePathHasNoRoleUntilThePathReturns) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 0, 8);
  GatewayGroup::Node& first = group.start_gateway(1);
  for (uint16_t id = 2; id <= 3; ++id) group.start_gateway(id);
  group.run_for(5s);
  const std::map<uint32_t, int> initial_counts = count_shards_by_holder(group, 8);
  first.has_core_link = false;
  group.run_for(3s);
  for (uint16_t id = 1; id <= 8; ++id) {
    const ledger::ShardRecord record = group.read_shard(id);
    EXPECT_THAT((std::array{record.holder_id(), record.standby_id()}), UnorderedElementsAre(2, 3));
  }
  group.take_transcript();
  group.run_for(40s);
  EXPECT_THAT(group.take_transcript(), IsEmpty());
  first.has_core_link = true;
  group.run_for(5s);
  EXPECT_EQ(count_shards_by_holder(group, 8), initial_counts);
}

using UnroutedPoolTest = testing::TestWithParam<uint32_t>;

TEST_P(UnroutedPoolTest, DoesNotHideAWorkingPath) {
  const uint32_t shard_count = GetParam();
  GatewayGroup group;
  group.add_pool("203.0.113.0/24", 0, 2);
  group.unrouted_block = PoolBlock{.ipv4_prefix = IpPrefix::parse("100.65.0.0/16").value()};
  for (uint16_t id = 1; id <= 3; ++id) group.start_witness(id);
  std::array nodes{&group.start_gateway(1), &group.start_gateway(2), &group.start_gateway(3)};
  group.run_for(8s);
  group.add_pool("100.65.0.0/16", 0, shard_count);
  group.run_for(8s);
  const std::array first_tenures{group.read_shard(1).first_tenure(), group.read_shard(2).first_tenure()};
  for (uint16_t id = 1; id <= 3; ++id) {
    nodes[id - 1]->gateway->start_shutdown(group.now, 10s);
    group.run_for(4s);
    nodes[id - 1]->is_paused = true;
    nodes[id - 1] = &group.start_gateway(id);
    group.run_for(8s);
    for (uint16_t shard_id = 1; shard_id <= 2; ++shard_id) {
      const ledger::ShardRecord record = group.read_shard(shard_id);
      EXPECT_EQ(record.first_tenure(), first_tenures[shard_id - 1]) << id << " " << shard_id;
      EXPECT_NE(record.standby_id(), 0) << id << " " << shard_id;
      EXPECT_EQ(record.standby_fitness(), ledger::STANDBY_FIT) << id << " " << shard_id;
      EXPECT_FALSE(group.query_gateway(*nodes[record.holder_id() - 1], {}).gateway().is_core_path_down()) << id;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, UnroutedPoolTest, testing::Values(4, 8, 16, 32));

TEST(ShardGroupTest, FirstThreadAnswersForTheShardsOfAllThreads) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 0, 4);
  management::Request request;
  for (uint32_t id = 1; id <= 4; ++id) {
    group.write_subscriber(BundleId{id}, make_subscriber(first_pool_address + (id - 1) * 0x4000, id));
    request.add_bundle_ids(id);
  }
  GatewayGroup::Node& node = group.start_gateway(1, "", 3);
  group.run_for(600ms);
  EXPECT_EQ(group.read_shard(2).trunk_address(), "10.0.1.1:4805");
  const management::Response response = group.query_gateway(node, request);
  EXPECT_TRUE(response.gateway().is_ready());
  EXPECT_EQ(response.gateway().shards_size(), 4);
  EXPECT_EQ(response.bundle_counters_size(), 4);
}

}  // namespace
}  // namespace stackbond
