#include <gmock/gmock.h>

#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, which has no traffic, and gateway 2 is its standby. Each has two routers.
class OutageTest : public testing::Test {
 protected:
  OutageTest() {
    group.start_witness(1);
    group.add_pool("100.64.0.0/12", 1);
    group.run_for(1400ms);
  }

  GatewayGroup::Node& start_gateway(uint16_t gateway_id) {
    group.router_count = 2;
    return group.start_gateway(gateway_id);
  }

  void fail_links(GatewayGroup::Node& node, std::set<uint32_t> router_indexes, Duration duration) {
    node.core_port.failed_router_indexes = std::move(router_indexes);
    group.run_for(duration);
    node.core_port.failed_router_indexes.clear();
  }

  // Expects one outage of gateway 1, which covers `duration` from `start_time` and lasts at most `max_duration`.
  void expect_outage(TimePoint start_time, Duration duration, Duration max_duration) {
    group.run_for(2s);
    const ledger::ShardRecord record = group.read_shard();
    ASSERT_EQ(record.outages_size(), 1);
    const ledger::ShardOutage& outage = record.outages(0);
    EXPECT_EQ(outage.gateway_id(), 1);
    EXPECT_LE(outage.start_unix_ms() * 1ms, start_time.time_since_epoch());
    EXPECT_GE(outage.end_unix_ms() * 1ms, start_time.time_since_epoch() + duration);
    EXPECT_LE(outage.end_unix_ms() - outage.start_unix_ms(), max_duration / 1ms);
  }

  GatewayGroup group;
  GatewayGroup::Node& first = start_gateway(1);
  GatewayGroup::Node& second = start_gateway(2);
};

class LinkOutageTest : public OutageTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(LinkOutageTest, DeadLinkToOneRouterIsListedUntilItReturns) {
  const TimePoint start_time = group.now;
  first.core_port.sessionless_router_index = GetParam();
  fail_links(first, {GetParam()}, 5s);
  expect_outage(start_time, 5s, 5050ms);
  EXPECT_EQ(group.read_shard().holder_id(), 1);
}

TEST_P(LinkOutageTest, RouterThatStaysOffEndsItsOutageAfterTheHoldTime) {
  const TimePoint start_time = group.now;
  for (GatewayGroup::Node* node : {&first, &second}) {
    node->core_port.sessionless_router_index = GetParam();
    node->core_port.failed_router_indexes = {GetParam()};
  }
  group.run_for(245s);
  expect_outage(start_time, 240s, 241s);
  EXPECT_FALSE(group.read_shard().outages(0).is_open());
}

TEST_P(LinkOutageTest, ShardLeavesARouterThatKeepsItsSessionAndDropsThePackets) {
  const TimePoint start_time = group.now;
  first.core_port.failed_router_indexes = {GetParam()};
  expect_outage(start_time, 550ms, 800ms);
  EXPECT_EQ(group.read_shard().holder_id(), 2);
}

TEST_P(LinkOutageTest, FailedRouterMovesNoShardIfTheHolderLosesItsSessionLast) {
  first.core_port.failed_router_indexes = second.core_port.failed_router_indexes = {GetParam()};
  group.run_for(200ms);
  second.core_port.sessionless_router_index = GetParam();
  group.run_for(300ms);
  first.core_port.sessionless_router_index = GetParam();
  group.run_for(2s);
  EXPECT_THAT(group.take_transcript(), testing::Not(testing::Contains("2 holder")));
}

TEST_P(LinkOutageTest, RouterThatIsSilentForAllMovesNoShardToARestartedGateway) {
  first.core_port.failed_router_indexes = {GetParam()};
  second.gateway.reset();
  start_gateway(2).core_port.failed_router_indexes = {GetParam()};
  group.run_for(10s);
  EXPECT_THAT(group.take_transcript(), testing::Not(testing::Contains("2 holder")));
}

TEST_P(LinkOutageTest, ShortInterruptionIsListed) {
  const TimePoint start_time = group.now;
  fail_links(first, {GetParam()}, 40ms);
  expect_outage(start_time, 40ms, 90ms);
}

INSTANTIATE_TEST_SUITE_P(Routers, LinkOutageTest, testing::Values(0, 1));

TEST_F(OutageTest, DeadLinksWithoutAHandoverAreListedUntilOneReturns) {
  const TimePoint start_time = group.now;
  second.has_core_link = false;
  fail_links(first, {0, 1}, 5s);
  expect_outage(start_time, 5s, 5050ms);
}

// The routers still send the shard's packets and the successor's probes into the dead links.
TEST_F(OutageTest, LinkFailsDuringTheHandoverOfTheOnlyShard) {
  const IpAddress address = *IpAddress::parse("100.64.0.0");
  second.core_port.foreign_routes = {{0, address}, {1, address}};
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(GatewayGroup::step_duration);
  const TimePoint start_time = group.now;
  fail_links(first, {0, 1}, 100ms);
  second.core_port.foreign_routes.clear();
  expect_outage(start_time, 100ms, 200ms);
}

// The routers turn to the successor between two of its probes.
TEST_F(OutageTest, LinkFailsJustBeforeTheRouteChange) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(GatewayGroup::step_duration);
  const TimePoint start_time = group.now;
  fail_links(first, {1}, 100ms);
  expect_outage(start_time, 25ms, 200ms);
}

TEST_F(OutageTest, CarrierLossDuringAHandoverIsListed) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  while (first.gateway->get_role_name(ShardId{1}) == "holder") group.run_for(GatewayGroup::step_duration);
  const TimePoint start_time = group.now;
  group.run_for(60ms);
  first.core_port.carrier_loss_time = group.now;
  group.run_for(1s);
  expect_outage(start_time, 60ms, 2200ms);
}

TEST_F(OutageTest, CarrierLossBeforeAReturnedProbeIsNoOutageOfAHandover) {
  first.core_port.carrier_loss_time = group.now - 100ms;
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  group.run_for(4s);
  EXPECT_EQ(group.read_shard().holder_id(), 2);
  EXPECT_THAT(group.read_shard().outages(), testing::IsEmpty());
}

TEST_F(OutageTest, StallOfTheHolderIsNoOutage) {
  first.is_paused = true;
  group.run_for(400ms);
  first.is_paused = false;
  group.run_for(2s);
  EXPECT_THAT(group.read_shard().outages(), testing::IsEmpty());
}

TEST_F(OutageTest, CarrierLossDuringAStallIsListed) {
  const TimePoint start_time = group.now;
  first.is_paused = true;
  group.run_for(300ms);
  first.core_port.carrier_loss_time = group.now - 100ms;
  first.is_paused = false;
  expect_outage(start_time, 300ms, 350ms);
}

TEST_F(OutageTest, StallsDoNotDisplaceAListedOutage) {
  const TimePoint start_time = group.now;
  fail_links(first, {0}, 40ms);
  for (int count = 0; count < 8; ++count) {
    group.run_for(1s);
    first.is_paused = true;
    group.run_for(60ms);
    first.is_paused = false;
  }
  expect_outage(start_time, 40ms, 90ms);
}

TEST_F(OutageTest, CrashIsListedUntilTheLastRouterUsesTheStandby) {
  const TimePoint start_time = group.now;
  const IpAddress address = *IpAddress::parse("100.64.0.0");
  first.gateway.reset();
  second.core_port.foreign_routes = {{0, address}, {1, address}};
  group.run_for(160ms);
  second.core_port.foreign_routes = {{1, address}};
  group.run_for(60ms);
  second.core_port.foreign_routes.clear();
  expect_outage(start_time, 220ms, 220ms + witness::heartbeat_interval);
}

// The parameter is the error of the holder's wall clock in seconds. Its successor has no replica.
using WrongClockTest = testing::TestWithParam<int>;

TEST_P(WrongClockTest, OutageStartsAtTheFailureOnTheSuccessorsClock) {
  GatewayGroup group;
  group.now = TimePoint(1000s);
  group.start_witness(1);
  group.add_pool("100.64.0.0/12", 1);
  group.wall_clock_offset = GetParam() * 1s;
  GatewayGroup::Node& holder = group.start_gateway(1);
  group.wall_clock_offset = {};
  GatewayGroup::Node& standby = group.start_gateway(2);
  group.run_for(3s);
  holder.is_paused = standby.is_paused = true;
  const int64_t failure_ms = group.now.time_since_epoch() / 1ms;
  group.start_gateway(3);
  group.run_for(5s);
  ASSERT_EQ(group.read_shard().holder_id(), 3);
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  EXPECT_THAT(failure_ms - group.read_shard().outages(0).start_unix_ms(),
              testing::AllOf(testing::Ge(0), testing::Lt(800)));
}

INSTANTIATE_TEST_SUITE_P(Offsets, WrongClockTest, testing::Values(-30, 0, 600));

}  // namespace
}  // namespace stackbond
