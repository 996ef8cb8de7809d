#include <gmock/gmock.h>

#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, gateway 2 is its standby, and three servers are its witnesses.
class GatewayShutdownTest : public testing::Test {
 protected:
  static constexpr uint32_t subscriber_address = 0x64400002;

  GatewayShutdownTest() {
    group.add_pool("100.64.0.0/12", 1);
    ledger::BundleRecord record;
    record.set_ipv4_address(subscriber_address);
    record.set_gateway_id(1);
    group.write_subscriber(BundleId{1}, record);
    group.run_for(3s);
  }

  static bool is_serving(const GatewayGroup::Node& node) { return node.gateway->get_role_name(ShardId{1}) == "holder"; }

  // Gateway 1 reads a packet from the core in each step. Returns the time until `is_done`, or 20 s.
  Duration send_packets_until(const std::function<bool()>& is_done) {
    const TimePoint start_time = group.now;
    const IpAddress address = IpAddress::from_ipv4(subscriber_address);
    while (!is_done() && group.now < start_time + 20s) {
      first.gateway->handle_core_packet(make_ip_packet(address, address));
      group.run_for(GatewayGroup::step_duration);
    }
    return group.now - start_time;
  }

  // Returns when `node` has stopped serving.
  void stop_holder(GatewayGroup::Node& node) {
    node.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
    send_packets_until([&] { return node.routes.preferred.empty(); });
  }

  void hand_over_to_second() {
    first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
    ASSERT_LT(send_packets_until([&] { return is_serving(second); }), 1s);
  }

  GatewayGroup group;
  GatewayGroup::Node& first = group.start_gateway(1);
  GatewayGroup::Node& second = group.start_gateway(2);
  std::array<GatewayGroup::Node*, 3> servers{&group.start_witness(1), &group.start_witness(2), &group.start_witness(3)};
};

TEST_F(GatewayShutdownTest, ForwardedPacketsDoNotDelayTheExit) {
  hand_over_to_second();
  stop_holder(second);
  EXPECT_LT(send_packets_until([&] { return second.gateway->is_finished(); }), 100ms);
}

TEST_F(GatewayShutdownTest, FullCorePortDelaysTheExitByLessThanASecond) {
  second.is_paused = true;
  first.gateway->set_core_lag(1s);
  stop_holder(first);
  const auto is_finished = [&] {
    first.gateway->count_core_drops({.bundle_id = BundleId{1}, .overflow_count = 1});
    return first.gateway->is_finished();
  };
  EXPECT_THAT(send_packets_until(is_finished), testing::AllOf(testing::Ge(500ms), testing::Lt(600ms)));
}

TEST_F(GatewayShutdownTest, StoppedHolderIsReplacedBeforeItsExit) {
  hand_over_to_second();
  stop_holder(second);
  EXPECT_LT(send_packets_until([&] { return is_serving(first); }), 1500ms);
}

TEST_F(GatewayShutdownTest, ForwarderWaitsForNoHolderThatItCannotReplace) {
  hand_over_to_second();
  stop_holder(second);
  second.is_paused = servers[1]->is_paused = servers[2]->is_paused = true;
  EXPECT_LT(send_packets_until([&] { return first.gateway->is_finished(); }), 2s);
}

TEST_F(GatewayShutdownTest, TimeoutRestartsWhileAHandoverIsDue) {
  first.holds_commits = true;
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  EXPECT_EQ(send_packets_until([&] { return first.gateway->is_finished() || !is_serving(first); }), 20s);
  first.holds_commits = false;
  EXPECT_LT(send_packets_until([&] { return is_serving(second); }), 1s);
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::HANDOVER);
}

TEST_F(GatewayShutdownTest, HandoverStartsAfterASlowTestCommit) {
  first.gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
  for (int count = 0; count < 4; ++count) {
    first.holds_commits = true;
    group.run_for(700ms);
    first.holds_commits = false;
    group.run_for(GatewayGroup::step_duration);
  }
  EXPECT_TRUE(is_serving(second));
  EXPECT_EQ(group.read_shard().source(), ledger::ShardRecord::HANDOVER);
}

TEST_F(GatewayShutdownTest, HolderThatReachesItsTimeoutSavesItsAccounts) {
  second.has_core_link = false;
  group.run_for(200ms);
  first.gateway->start_shutdown(group.now, 3s);
  send_packets_until([&] { return first.routes.preferred.empty() || first.gateway->is_finished(); });
  send_packets_until([&] { return first.gateway->is_finished(); });
  ledger::AccountChunk chunk;
  ASSERT_TRUE(chunk.ParseFromString(group.store.read_key(make_account_prefix(ShardId{1}) + "0").value));
  // The subscriber has no owner, so the holder has counted each packet of over 2 s as lost.
  const uint64_t saved_count = read_account(chunk.accounts(0)).compute_totals().down.undelivered[LossReason::no_owner];
  management::Request request;
  request.add_bundle_ids(1);
  const management::Response response = group.query_gateway(first, request);
  EXPECT_EQ(saved_count, response.bundle_counters(0).down().lost_packets_by_reason().at("no_owner"));
}

// Five gateways restart in turn, each as soon as the previous one runs again.
TEST(RollingRestartTest, BusyGatewayKeepsItsShardsUntilThePreviousOneHasItsOwn) {
  constexpr uint16_t shard_count = 32;
  GatewayGroup group;
  group.add_pool("100.64.0.0/12", 0, shard_count);
  for (uint16_t id = 1; id <= 3; ++id) group.start_witness(id);
  std::vector<GatewayGroup::Node*> nodes;
  for (uint16_t id = 1; id <= 5; ++id) nodes.push_back(&group.start_gateway(id));
  group.run_for(6s);
  const auto count_shards = [&](const GatewayGroup::Node* node) {
    int count = 0;
    for (uint16_t id = 1; id <= shard_count; ++id)
      count += node->gateway->get_role_name(ShardId{id}) == "holder" ? 1 : 0;
    return count;
  };
  const auto run_busy_step = [&] {
    for (GatewayGroup::Node* node : nodes)
      node->gateway->record_iteration(GatewayGroup::step_duration * 4 / 5, 0, group.now);
    group.run_for(GatewayGroup::step_duration);
  };
  for (int count = 0; count < 100; ++count) run_busy_step();
  std::vector<int> initial_counts;
  std::ranges::transform(nodes, std::back_inserter(initial_counts), count_shards);
  ASSERT_THAT(initial_counts, testing::Each(testing::Gt(0)));
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->gateway->start_shutdown(group.now, Gateway::shutdown_timeout);
    const TimePoint start_time = group.now;
    while (count_shards(nodes[index]) > 0) run_busy_step();
    if (index > 0) {
      EXPECT_GE(count_shards(nodes[index - 1]), initial_counts[index - 1]) << index;
    }
    while (!nodes[index]->gateway->is_finished()) run_busy_step();
    EXPECT_LT(group.now - start_time, 6s);
    nodes[index]->is_paused = true;
    nodes[index] = &group.start_gateway(static_cast<uint16_t>(index + 1));
  }
}

}  // namespace
}  // namespace stackbond
