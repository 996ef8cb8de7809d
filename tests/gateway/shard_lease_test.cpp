#include <gmock/gmock.h>

#include "gateway/shard/standby_records.h"
#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, one of two others is its standby, and five servers vote.
class ShardLeaseTest : public testing::Test {
 protected:
  ShardLeaseTest() {
    group.add_pool("100.64.0.0/16", 1);
    for (uint16_t id = 1; id <= 5; ++id) servers.push_back(&group.start_witness(id));
    group.run_for(2s);
    if (group.read_shard().standby_id() != 2) std::swap(standby, other);
    group.take_transcript();
  }

  void pause_servers(size_t count) {
    for (size_t index = 0; index < servers.size(); ++index) servers[index]->is_paused = index < count;
  }

  static bool is_serving(const GatewayGroup::Node& node) { return node.gateway->get_role_name(ShardId{1}) == "holder"; }
  [[nodiscard]] bool has_lease() const { return !holder.routes.preferred.empty(); }

  // The bundle has no owner, so a forwarded packet counts as lost at once.
  void add_subscriber() {
    ledger::BundleRecord record;
    record.set_ipv4_address(address.to_ipv4());
    record.set_gateway_id(1);
    group.write_subscriber(BundleId{1}, record);
    group.run_for(1s);
  }

  management::DirectionCounters read_downstream_counters(GatewayGroup::Node& node) {
    management::Request request;
    request.add_bundle_ids(1);
    return group.query_gateway(node, request).bundle_counters().at(0).down();
  }

  void interrupt_standby_role() {
    const std::string key = make_drain_key(standby->options.gateway_id);
    group.store.write_key(key, "");
    group.run_for(300ms);
    group.store.apply_transaction({.writes = {{key, std::nullopt}}});
  }

  void pause_holder_until_takeover_starts() {
    holder.is_paused = true;
    holder.has_ledger_link = false;
    while (standby->gateway->get_role_name(ShardId{1}) == "standby") group.run_for(GatewayGroup::step_duration);
  }

  IpAddress address = *IpAddress::parse("100.64.0.2");
  GatewayGroup group;
  GatewayGroup::Node& holder = group.start_gateway(1);
  GatewayGroup::Node* standby = &group.start_gateway(2);
  GatewayGroup::Node* other = &group.start_gateway(3);
  std::vector<GatewayGroup::Node*> servers;
};

TEST_F(ShardLeaseTest, ThirdGatewayReplacesAHolderThatFailsWithItsStandby) {
  holder.is_paused = standby->is_paused = true;
  group.run_for(standby::takeover_delay);
  EXPECT_FALSE(is_serving(*other));
  group.run_for(700ms);
  EXPECT_TRUE(is_serving(*other));
}

TEST_F(ShardLeaseTest, ThirdGatewayReplacesAHolderThatFailsWithItsStandbyAndTwoServers) {
  holder.is_paused = standby->is_paused = true;
  pause_servers(2);
  group.run_for(standby::takeover_delay);
  EXPECT_FALSE(is_serving(*other));
  group.run_for(700ms);
  EXPECT_TRUE(is_serving(*other));
}

TEST_F(ShardLeaseTest, StandbyNeedsOverAThirdOfTheWitnessesForATakeover) {
  holder.is_paused = true;
  pause_servers(4);
  group.run_for(3s);
  EXPECT_EQ(group.read_shard().holder_id(), 1);
  pause_servers(3);
  group.run_for(1s);
  EXPECT_TRUE(is_serving(*standby));
}

TEST_F(ShardLeaseTest, HolderWithoutTheLedgerNeedsTwoThirdsOfTheWitnesses) {
  group.has_quorum = false;
  standby->is_paused = true;
  pause_servers(1);
  group.run_for(5s);
  EXPECT_TRUE(has_lease());
  standby->is_paused = false;
  pause_servers(2);
  group.run_for(standby::lease_duration + GatewayGroup::step_duration);
  EXPECT_FALSE(has_lease());
}

TEST_F(ShardLeaseTest, HolderWithoutTheLedgerContinuesAfterALongPause) {
  group.has_quorum = false;
  holder.is_paused = true;
  group.run_for(10s);
  holder.is_paused = false;
  group.run_for(300ms);
  EXPECT_TRUE(has_lease());
}

TEST_F(ShardLeaseTest, LedgerReplacesFailedWitnessesWithoutAGap) {
  pause_servers(3);
  for (int step = 0; step < 400; ++step) {
    group.run_for(GatewayGroup::step_duration);
    ASSERT_TRUE(has_lease());
  }
  EXPECT_EQ(group.read_shard().lease_fallback(), ledger::FALLBACK_LEDGER);
  group.has_quorum = false;
  group.run_for(standby::lease_duration + GatewayGroup::step_duration);
  EXPECT_FALSE(has_lease());
  pause_servers(1);
  group.run_for(700ms);
  EXPECT_TRUE(has_lease());
}

TEST_F(ShardLeaseTest, SuccessorWaitsForAWholeLeaseAfterItsCommitIfTheLedgerVotes) {
  pause_servers(2);
  group.run_for(1s);
  holder.rejected_peers = {standby, other, servers[2], servers[3], servers[4]};
  holder.sends_commits = false;
  while (group.read_shard().holder_id() == 1) group.run_for(GatewayGroup::step_duration);
  group.run_for(standby::takeover_delay - GatewayGroup::step_duration);
  EXPECT_FALSE(is_serving(*standby));
  group.run_for(50ms);
  EXPECT_TRUE(is_serving(*standby));
}

TEST_F(ShardLeaseTest, HolderWithoutLeaseAndLedgerHandsOverToAStandbyWithTheLedger) {
  holder.has_ledger_link = holder.reports_quorum = false;
  pause_servers(2);
  group.run_for(1s);
  EXPECT_TRUE(is_serving(*standby));
}

TEST_F(ShardLeaseTest, RemovedHolderWithTooFewWitnessesMustBeDeclaredStopped) {
  holder.is_paused = true;
  pause_servers(4);
  group.store.apply_transaction({.writes = {{make_gateway_key(GatewayId{1}), std::nullopt}}});
  group.run_for(10s);
  GatewayGroup::Node& successor =
      group.read_shard().holder_id() == to_underlying(standby->options.gateway_id) ? *standby : *other;
  EXPECT_EQ(group.query_gateway(successor, {}).gateway().unvoted_shard_count(), 1);
  ledger::ShardRecord record = group.read_shard();
  record.add_stopped_gateway_ids(1);
  group.store.write_key(make_shard_key(ShardId{1}), record.SerializeAsString());
  group.run_for(1s);
  EXPECT_TRUE(is_serving(successor));
}

TEST_F(ShardLeaseTest, HolderForwardsNoDownstreamPacketWithoutALease) {
  add_subscriber();
  group.has_quorum = false;
  standby->is_paused = true;
  pause_servers(3);
  group.run_for(1s);
  holder.gateway->handle_core_packet(make_ip_packet(address, address));
  group.run_for(4s);
  for (int index = 0; index < 5; ++index) holder.gateway->handle_core_packet(make_ip_packet(address, address));
  EXPECT_EQ(read_downstream_counters(holder).lost_packets(), 0);
  pause_servers(0);
  group.run_for(1s);
  const management::DirectionCounters down = read_downstream_counters(holder);
  EXPECT_EQ(down.lost_packets(), 5);
  EXPECT_EQ(down.queue_dropped_packets(), 1);
}

TEST_F(ShardLeaseTest, SuccessorLeavesTheDownstreamToAHolderThatRenewsItsLeaseDuringTheTakeover) {
  add_subscriber();
  pause_holder_until_takeover_starts();
  group.has_quorum = holder.is_paused = false;
  group.run_for(150ms);
  ASSERT_TRUE(has_lease());
  group.has_quorum = true;
  group.run_for(50ms);
  EXPECT_THAT(standby->routes.preferred, testing::IsEmpty());
  standby->gateway->handle_core_packet(make_ip_packet(address, address));
  group.run_for(standby::lease_duration);
  ASSERT_TRUE(is_serving(*standby));
  EXPECT_EQ(read_downstream_counters(*standby).queue_dropped_packets(), 1);
}

TEST_F(ShardLeaseTest, ResumedHolderForwardsNoDownstreamPacketBeforeItRenewsItsLease) {
  add_subscriber();
  standby->is_paused = holder.is_paused = true;
  pause_servers(5);
  group.run_for(400ms);
  holder.is_paused = false;
  group.run_for(GatewayGroup::step_duration);
  ASSERT_TRUE(has_lease());
  holder.gateway->handle_core_packet(make_ip_packet(address, address));
  EXPECT_EQ(read_downstream_counters(holder).lost_packets(), 0);
  pause_servers(0);
  group.run_for(200ms);
  EXPECT_EQ(read_downstream_counters(holder).lost_packets(), 1);
}

TEST_F(ShardLeaseTest, SilentServersStayWitnessesWhileOverAThirdRespond) {
  pause_servers(3);
  group.run_for(1500ms);
  EXPECT_THAT(group.read_shard().witness_ids(), testing::ElementsAre(1, 2, 3, 4, 5));
  pause_servers(4);
  group.run_for(1500ms);
  EXPECT_THAT(group.read_shard().witness_ids(), testing::IsEmpty());
  pause_servers(0);
  group.run_for(1500ms);
  EXPECT_THAT(group.read_shard().witness_ids(), testing::ElementsAre(1, 2, 3, 4, 5));
  EXPECT_EQ(group.read_shard().lease_fallback(), ledger::FALLBACK_NONE);
}

TEST_F(ShardLeaseTest, DrainingHolderReplacesAStandbyWithoutACorePath) {
  standby->has_core_link = false;
  group.run_for(3s);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(2s);
  EXPECT_TRUE(is_serving(*other));
}

TEST_F(ShardLeaseTest, DrainingHolderWaitsForASlowRouteOfItsStandby) {
  standby->core_port.lacks_routes = true;
  group.run_for(200ms);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(1900ms);
  EXPECT_EQ(group.read_shard().standby_id(), to_underlying(standby->options.gateway_id));
  standby->core_port.lacks_routes = false;
  group.run_for(1s);
  EXPECT_TRUE(is_serving(*standby));
}

TEST_F(ShardLeaseTest, DrainingHolderReplacesAStandbyWithoutTheLedger) {
  standby->has_ledger_link = standby->reports_quorum = false;
  group.run_for(3s);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(2s);
  EXPECT_TRUE(is_serving(*other));
  EXPECT_THAT(standby->routes.backup, testing::Not(testing::Contains(*IpPrefix::parse("100.64.255.255/32"))));
}

TEST_F(ShardLeaseTest, ReplacedStandbyWithoutTheLedgerWithdrawsAllRoutes) {
  standby->has_ledger_link = standby->reports_quorum = false;
  group.run_for(500ms);
  EXPECT_THAT(standby->routes.backup, testing::Contains(*IpPrefix::parse("100.64.0.0/16")));
  group.run_for(2s);
  EXPECT_THAT(standby->routes.backup, testing::IsEmpty());
  EXPECT_THAT(other->routes.backup, testing::Contains(*IpPrefix::parse("100.64.0.0/16")));
}

TEST_F(ShardLeaseTest, HolderWithoutAPathDoesNotWaitForTheStandbysWithdrawal) {
  interrupt_standby_role();
  holder.has_core_link = false;
  group.run_for(800ms);
  EXPECT_TRUE(is_serving(*standby));
}

TEST_F(ShardLeaseTest, StandbyWithoutTheLedgerIsReplacedBeforeItBlocksATakeover) {
  standby->has_ledger_link = standby->reports_quorum = servers[0]->has_ledger_link = false;
  group.run_for(2s);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(group.read_shard().standby_id(), to_underlying(other->options.gateway_id));
    group.run_for(100ms);
  }
  holder.is_paused = true;
  group.run_for(1s);
  EXPECT_TRUE(is_serving(*other));
}

TEST_F(ShardLeaseTest, NoHandoverStartsToAStandbyWhoseLedgerRequestsAreLost) {
  standby->sends_ledger_requests = false;
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(1s);
  EXPECT_TRUE(is_serving(holder));
}

TEST_F(ShardLeaseTest, StoppingHolderResumesIfOnlyItsSuccessorLosesTheLedger) {
  holder.gateway->start_shutdown(group.now, 10s);
  standby->sends_commits = false;
  while (is_serving(holder)) group.run_for(GatewayGroup::step_duration);
  standby->has_ledger_link = standby->reports_quorum = servers[0]->has_ledger_link = false;
  group.run_for(2s);
  EXPECT_TRUE(is_serving(holder));
  EXPECT_FALSE(holder.gateway->is_finished());
  group.run_for(3s);
  EXPECT_TRUE(is_serving(*other));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::HANDOVER);
}

TEST_F(ShardLeaseTest, ThirdGatewayReplacesAHolderAndAStandbyWithoutACorePath) {
  holder.has_core_link = standby->has_core_link = false;
  group.run_for(2500ms);
  EXPECT_TRUE(is_serving(*other));
}

TEST_F(ShardLeaseTest, FailureOfTheRouterMovesNoShard) {
  const uint64_t tenure = group.read_shard().tenure();
  holder.has_core_link = standby->has_core_link = other->has_core_link = false;
  group.run_for(10s);
  holder.has_core_link = standby->has_core_link = other->has_core_link = true;
  group.run_for(3s);
  EXPECT_EQ(group.read_shard().tenure(), tenure);
  EXPECT_EQ(group.read_shard().standby_fitness(), ledger::STANDBY_FIT);
  EXPECT_FALSE(group.read_shard().accepts_drained_standby());
}

TEST_F(ShardLeaseTest, DrainedGatewayReplacesAHolderWithoutACorePath) {
  for (const uint16_t id : {2, 3}) group.store.write_key(make_drain_key(GatewayId{id}), "");
  group.run_for(3s);
  holder.has_core_link = false;
  group.run_for(2500ms);
  EXPECT_TRUE(is_serving(*standby) || is_serving(*other));
}

TEST_F(ShardLeaseTest, PathFailureExpiresOnlyInAGatewayWithoutARole) {
  const auto is_path_down = [this] { return group.query_gateway(*standby, {}).gateway().is_core_path_down(); };
  standby->has_core_link = false;
  group.run_for(15s);
  EXPECT_TRUE(is_path_down());
  group.store.write_key(make_drain_key(standby->options.gateway_id), "");
  group.run_for(5s);
  EXPECT_TRUE(is_path_down());
  standby->has_core_link = true;
  group.run_for(6s);
  EXPECT_FALSE(is_path_down());
}

TEST_F(ShardLeaseTest, PathFailureOfAGatewayWithoutARoleLastsUntilItsDefaultRouteReturns) {
  standby->core_port.lacks_routes = true;
  standby->core_port.is_default_route_lost = true;
  group.run_for(2s);
  group.store.write_key(make_drain_key(standby->options.gateway_id), "");
  group.run_for(15s);
  EXPECT_TRUE(group.query_gateway(*standby, {}).gateway().is_core_path_down());
  standby->core_port.is_default_route_lost = false;
  group.run_for(50ms);
  EXPECT_FALSE(group.query_gateway(*standby, {}).gateway().is_core_path_down());
}

TEST_F(ShardLeaseTest, HolderThatAcceptsNoConnectionIsReplaced) {
  ledger::MemberRecord record;
  ASSERT_TRUE(record.ParseFromString(group.store.read_key(make_member_key(ServerId{1})).value));
  record.set_worker_count(1);
  group.store.write_key(make_member_key(ServerId{1}), record.SerializeAsString());
  standby->accepts_connections = false;
  holder.is_paused = true;
  group.run_for(2800ms);
  EXPECT_TRUE(is_serving(*other));
}

TEST_F(ShardLeaseTest, PauseOfAllServersMovesNoShard) {
  pause_servers(5);
  group.run_for(3s);
  EXPECT_TRUE(has_lease());
  pause_servers(0);
  group.run_for(3s);
  EXPECT_TRUE(is_serving(holder));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::LEDGER);
}

TEST_F(ShardLeaseTest, PacketsOfAPausedFormerStandbyCountOnceAcrossAHandover) {
  add_subscriber();
  group.store.write_key(make_drain_key(standby->options.gateway_id), "");
  group.run_for(1s);
  // The packets stay in its queue.
  holder.accepts_connections = false;
  for (int index = 0; index < 5; ++index) standby->gateway->handle_core_packet(make_ip_packet(address, address));
  group.run_for(50ms);
  holder.accepts_connections = true;
  standby->is_paused = true;
  group.run_for(3s);
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  group.run_for(1s);
  ASSERT_TRUE(is_serving(*other));
  standby->is_paused = false;
  group.run_for(3s);
  const management::DirectionCounters down = read_downstream_counters(*other);
  EXPECT_EQ(down.lost_packets(), 0);
  EXPECT_EQ(down.queue_dropped_packets(), 5);
}

}  // namespace
}  // namespace stackbond
