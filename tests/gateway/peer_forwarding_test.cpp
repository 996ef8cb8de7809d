#include <gmock/gmock.h>

#include "gateway/peer/peer_forwarder.h"
#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, and gateway 2 is its standby. The subscriber has no owner, so each packet that a
// holder releases counts as lost, and each that a gateway drops on the way as a queue drop.
class PeerForwardingTest : public testing::Test {
 protected:
  static constexpr uint32_t subscriber_address = 0x64400002;

  PeerForwardingTest() {
    group.start_witness(1);
    group.add_pool("100.64.0.0/12", 1);
    ledger::BundleRecord record;
    record.set_ipv4_address(subscriber_address);
    record.set_gateway_id(1);
    group.write_subscriber(BundleId{1}, record);
    group.run_for(2s);
  }

  static void send_packets(GatewayGroup::Node& node, size_t count, uint32_t flow = 1) {
    const Bytes packet = make_ip_packet(IpAddress::from_ipv4(flow), IpAddress::from_ipv4(subscriber_address));
    for (size_t index = 0; index < count; ++index) node.gateway->handle_core_packet(packet);
  }

  // Sends a packet in each step.
  void send_flow(GatewayGroup::Node& node, Duration duration) {
    for (const TimePoint end_time = group.now + duration; group.now < end_time;) {
      send_packets(node, 1);
      group.run_for(GatewayGroup::step_duration);
    }
  }

  void wait_until_second_serves() {
    for (int step = 0; step < 1000 && second.gateway->get_role_name(ShardId{1}) != "holder"; ++step)
      group.run_for(GatewayGroup::step_duration);
    ASSERT_EQ(second.gateway->get_role_name(ShardId{1}), "holder");
  }

  void drain_first() {
    group.store.write_key(make_drain_key(GatewayId{1}), "");
    wait_until_second_serves();
  }

  // Returns the numbers of released and of dropped packets.
  std::pair<uint64_t, uint64_t> count_packets(GatewayGroup::Node& holder) {
    management::Request request;
    request.add_bundle_ids(1);
    const management::Response response = group.query_gateway(holder, request);
    const auto& reasons = response.bundle_counters().at(0).down().lost_packets_by_reason();
    uint64_t dropped_count = 0;
    for (GatewayGroup::Node* node : {&first, &second}) {
      if (!node->is_paused)
        dropped_count += group.query_gateway(*node, {}).gateway().counters().at("misrouted_packets");
    }
    return {reasons.contains("no_owner") ? reasons.at("no_owner") : 0, dropped_count};
  }

  GatewayGroup group;
  GatewayGroup::Node& first = group.start_gateway(1);
  GatewayGroup::Node& second = group.start_gateway(2);
};

using testing::Pair;

TEST_F(PeerForwardingTest, PreviousHolderForwardsAndAnnouncesForAsLongAsPacketsArrive) {
  GatewayRoutes routes = first.routes;
  for (RankedRoute& route : routes.preferred) route.is_retained = true;
  drain_first();
  for (int count = 0; count < 80; ++count) {
    send_packets(first, 1);
    group.run_for(500ms);
    if (count == 60) {
      EXPECT_EQ(first.routes.preferred, routes.preferred);
    }
  }
  EXPECT_EQ(first.routes, GatewayRoutes{.backup = routes.preferred});
  EXPECT_THAT(count_packets(second), Pair(80, 0));
  group.run_for(PeerForwarder::idle_timeout);
  EXPECT_EQ(first.routes, GatewayRoutes());
}

TEST_F(PeerForwardingTest, IdleGatewayForwardsAgainWhenALateRouterReturnsToIt) {
  drain_first();
  send_flow(second, 5s);
  send_flow(first, 500ms);
  group.run_for(200ms);
  EXPECT_THAT(count_packets(second), Pair(1100, 0));
}

TEST_F(PeerForwardingTest, PreviousHolderWithoutTheLedgerLearnsTheCommitFromItsSuccessor) {
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(GatewayGroup::step_duration);
  first.has_ledger_link = false;
  send_flow(first, 1s);
  group.run_for(100ms);
  EXPECT_THAT(count_packets(second), Pair(200, 0));
}

TEST_F(PeerForwardingTest, AbortedHandoverLosesNoPacket) {
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(GatewayGroup::step_duration);
  group.has_quorum = false;
  send_flow(first, 3s);
  EXPECT_THAT(count_packets(first), Pair(600, 0));
}

TEST_F(PeerForwardingTest, DirectPacketsWaitForThePreviousHoldersBacklog) {
  drain_first();
  first.gateway->set_core_lag(1ms);
  send_packets(second, 1);
  group.run_for(300ms);
  EXPECT_THAT(count_packets(second), Pair(0, 0));
  first.gateway->set_core_lag(0s);
  group.run_for(50ms);
  EXPECT_THAT(count_packets(second), Pair(1, 0));
}

TEST_F(PeerForwardingTest, DirectPacketsWaitForASilentPreviousHolderOnlyUntilItsTimeout) {
  drain_first();
  first.is_paused = true;
  send_packets(second, 1);
  group.run_for(peer::silence_timeout - 100ms);
  EXPECT_THAT(count_packets(second), Pair(0, 0));
  group.run_for(100ms);
  EXPECT_THAT(count_packets(second), Pair(1, 0));
  // These are older than the released one.
  send_packets(first, 3);
  first.is_paused = false;
  group.run_for(2s);
  EXPECT_THAT(count_packets(second), Pair(1, 3));
}

TEST_F(PeerForwardingTest, FlowThatReturnsToThePreviousHolderLosesNothing) {
  drain_first();
  for (GatewayGroup::Node* node : {&first, &second, &first, &second}) send_flow(*node, 150ms);
  EXPECT_THAT(count_packets(second), Pair(120, 0));
}

TEST_F(PeerForwardingTest, StalledSuccessorOrdersItsPacketsByTheirArrivalTimes) {
  drain_first();
  second.is_paused = true;
  send_packets(second, 5, /*flow=*/1);
  send_packets(second, 2, /*flow=*/2);
  group.run_for(200ms);
  send_flow(first, 100ms);
  second.is_paused = false;
  group.run_for(300ms);
  EXPECT_THAT(count_packets(second), Pair(27, 0));
}

TEST_F(PeerForwardingTest, DrainedGatewayForwardsForASubscriberThatIsAddedLater) {
  drain_first();
  send_flow(first, 5s);
  ledger::BundleRecord record;
  record.set_ipv4_address(subscriber_address + 1);
  record.set_gateway_id(1);
  group.write_subscriber(BundleId{2}, record);
  send_flow(first, 20ms);
  const auto count_forwarded_packets = [&] {
    return group.query_gateway(first, {}).gateway().counters().at("forwarded_packets");
  };
  group.run_for(20ms);
  const uint64_t initial_count = count_forwarded_packets();
  first.gateway->handle_core_packet(
      make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(subscriber_address + 1)));
  group.run_for(20ms);
  EXPECT_EQ(count_forwarded_packets(), initial_count + 1);
}

TEST_F(PeerForwardingTest, StandbyForwardsToAHolderThatRemains) {
  send_flow(second, 200ms);
  EXPECT_THAT(count_packets(first), Pair(40, 0));
}

// Flow 1 has moved to the standby, and flow 2 has returned from there before the handover.
TEST_F(PeerForwardingTest, UnsentPacketsOfAStandbyPassUnlessThePreviousHolderHasDeliveredLaterOnes) {
  first.accepts_connections = false;
  send_packets(first, 1, /*flow=*/1);
  group.run_for(40ms);
  send_packets(second, 10, /*flow=*/1);
  send_packets(second, 3, /*flow=*/2);
  group.run_for(40ms);
  send_packets(first, 1, /*flow=*/2);
  drain_first();
  group.run_for(1s);
  EXPECT_THAT(count_packets(second), Pair(12, 3));
}

TEST_F(PeerForwardingTest, StandbyStopsForwardingToASilentHolder) {
  send_flow(second, 200ms);
  first.is_paused = true;
  group.run_for(100ms);
  send_packets(second, 7);
  wait_until_second_serves();
  const management::Response response = group.query_gateway(second, {});
  EXPECT_EQ(response.gateway().counters().at("forwarded_packets"), 40);
  EXPECT_EQ(response.gateway().counters().at("misrouted_packets"), 0);
}

TEST_F(PeerForwardingTest, HolderDropsWhatItsStandbyHasQueuedDuringItsPause) {
  first.is_paused = true;
  group.run_for(50ms);
  send_packets(second, 5);
  group.run_for(350ms);
  first.is_paused = false;
  group.run_for(2s);
  EXPECT_THAT(count_packets(first), Pair(0, 5));
}

TEST_F(PeerForwardingTest, ShutdownWaitsForAsLongAsPacketsArrive) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  wait_until_second_serves();
  for (int count = 0; count < 60; ++count) {
    send_packets(first, 1);
    group.run_for(500ms);
    ASSERT_FALSE(first.gateway->is_finished());
  }
  group.run_for(PeerForwarder::idle_timeout);
  EXPECT_TRUE(first.gateway->is_finished());
  EXPECT_THAT(count_packets(second), Pair(60, 0));
}

TEST_F(PeerForwardingTest, SecondSignalEndsTheForwarding) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  send_flow(first, 2s);
  first.gateway->start_shutdown(group.now, 0s);
  send_flow(first, 50ms);
  EXPECT_TRUE(first.gateway->is_finished());
}

}  // namespace
}  // namespace stackbond
