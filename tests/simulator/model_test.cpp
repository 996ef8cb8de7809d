// The simulator's own models.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// A process on server 3, which hosts no member of the ledger.
class ModelTest : public testing::Test {
 protected:
  ModelTest() {
    thread.start([this](TimePoint) {
      client.transmit_streams();
      return no_deadline;
    });
    server_thread.start([](TimePoint) { return no_deadline; });
    server.listen_at(get_trunk_address(0));
  }

  void run_for(Duration duration) { world.events.run_until(world.events.get_time() + duration); }

  void commit_key(const std::string& key) {
    store.commit_transaction({{{key, 0}}, {{key, "value"}}},
                             [this](TransactionResult result) { results.push_back(std::move(result)); });
  }

  void cut_power(FabricHost member_host) {
    world.fabric.get_host_state(member_host).has_power = false;
    world.ledger.update_leader();
  }

  void send_bytes(StreamId stream_id, size_t size) {
    client.append_stream_data(stream_id, size);
    client.transmit_streams();
  }

  static constexpr FabricHost host = get_server_host(3);
  Infrastructure world{{get_server_host(0), get_server_host(1), get_server_host(2)}, 1};
  HostClock clock;
  VirtualThread thread{"client", world.events, clock, 1};
  VirtualThread server_thread{"server", world.events, clock, 2};
  ModelledStore store{world.events, world.fabric, world.ledger, host, thread, 3};
  std::vector<TransactionResult> results;
  size_t received_size = 0;
  bool is_client_closed = false;
  StreamEndpoint client{world.streams, host, thread, {{}, [this](StreamId, TimePoint) { is_client_closed = true; }}};
  StreamEndpoint server{world.streams,
                        get_gateway_host(0),
                        server_thread,
                        {[this](StreamId, ByteView data, TimePoint) { received_size += data.size(); }, {}}};
};

TEST_F(ModelTest, CommitAppliesAlthoughItsResponseIsLost) {
  world.ledger.degradation.lost_response_probability = 1;
  commit_key("/key");
  run_for(100ms);
  world.ledger.degradation = {};
  run_for(1s);

  ASSERT_EQ(results.size(), 1);
  EXPECT_FALSE(results[0].is_applied);
  EXPECT_EQ(results[0].current.at(0).value, "value");
}

TEST_F(ModelTest, CommitBetweenZonesWaitsForAMajorityOfTheMembers) {
  world.fabric.set_zones({.server_count = 4, .gateway_count = 4, .zone_count = 4}, {.count = 4, .round_trip = 30ms});
  commit_key("/key");
  run_for(60ms);
  EXPECT_EQ(results.size(), 0);
  run_for(40ms);
  EXPECT_EQ(results.size(), 1);
}

TEST_F(ModelTest, CommitsWaitForAnElectionAndStopWithoutAMajority) {
  cut_power(world.ledger.get_leader_host().value());
  commit_key("/first");
  run_for(199ms);
  EXPECT_EQ(results.size(), 0);
  run_for(1s);
  EXPECT_EQ(results.size(), 1);
  EXPECT_TRUE(store.has_quorum());

  cut_power(world.ledger.get_leader_host().value());
  commit_key("/second");
  run_for(10s);
  EXPECT_EQ(results.size(), 1);
  EXPECT_FALSE(store.has_quorum());
}

TEST_F(ModelTest, StreamStallsAtItsFirstSegmentAboveAMismatchedMtu) {
  world.fabric.set_filters({{{host}, {get_gateway_host(0)}, {.mtu_bytes = 1500}}});
  const StreamId stream_id = client.connect_stream(get_trunk_address(0));
  send_bytes(stream_id, 1000);
  send_bytes(stream_id, 8000);
  send_bytes(stream_id, 1000);
  run_for(10s);
  EXPECT_LT(received_size, 1000 + 1500);
  EXPECT_GE(received_size, 1000);

  world.fabric.set_filters({});
  run_for(10s);
  EXPECT_EQ(received_size, 10000);
}

TEST_F(ModelTest, StreamBacksOffOnceEverySegmentBehindALostOneIsAcknowledged) {
  const StreamId stream_id = client.connect_stream(get_trunk_address(0));
  send_bytes(stream_id, 1);
  world.fabric.set_filters({{{host}, {get_gateway_host(0)}, {.mtu_bytes = 1500}}});
  send_bytes(stream_id, 8000);
  for (int count = 0; count < 5; ++count) send_bytes(stream_id, 1);
  run_for(10s);
  EXPECT_THAT(client.get_retransmission_count(stream_id), testing::AllOf(testing::Gt(5), testing::Lt(25)));
}

TEST_F(ModelTest, StreamRepairsATailLossByTimeoutAndAnyOtherInARoundTrip) {
  const StreamId stream_id = client.connect_stream(get_trunk_address(0));
  const auto lose_segment = [&] {
    world.fabric.set_filters({{{host}, {get_gateway_host(0)}}});
    send_bytes(stream_id, 1);
    world.fabric.set_filters({});
  };
  send_bytes(stream_id, 1);
  lose_segment();
  send_bytes(stream_id, 1);
  run_for(1ms);
  EXPECT_EQ(received_size, 3);

  lose_segment();
  run_for(15ms);
  EXPECT_EQ(received_size, 3);
  run_for(2ms);
  EXPECT_EQ(received_size, 4);
}

TEST_F(ModelTest, StreamDeliversItsDataAfterAPartition) {
  const StreamId stream_id = client.connect_stream(get_trunk_address(0));
  send_bytes(stream_id, 10);
  world.fabric.set_blocked_pairs({{host, get_gateway_host(0)}});
  send_bytes(stream_id, 20);
  run_for(1s);
  EXPECT_EQ(received_size, 10);

  world.fabric.set_blocked_pairs({});
  run_for(1s);
  EXPECT_EQ(received_size, 30);
  EXPECT_FALSE(is_client_closed);
}

TEST_F(ModelTest, PausedReaderCausesABacklog) {
  const StreamId stream_id = client.connect_stream(get_trunk_address(0));
  server_thread.set_paused(true);
  for (int count = 0; count < 3; ++count) send_bytes(stream_id, 1 << 20);
  run_for(1s);
  EXPECT_EQ(client.get_backlog_size(stream_id), 1 << 20);

  server_thread.set_paused(false);
  run_for(1s);
  EXPECT_EQ(received_size, 3 << 20);
}

TEST_F(ModelTest, HostIsSilentWithoutPowerAndResetsTheStreamAfterItsRestart) {
  const StreamId stream_id = client.connect_stream(get_trunk_address(0));
  send_bytes(stream_id, 10);
  run_for(1s);
  world.fabric.get_host_state(get_gateway_host(0)).has_power = false;
  server.abort_streams();
  send_bytes(stream_id, 10);
  run_for(1s);
  EXPECT_FALSE(is_client_closed);

  world.fabric.get_host_state(get_gateway_host(0)).has_power = true;
  run_for(1s);
  EXPECT_TRUE(is_client_closed);
  EXPECT_EQ(received_size, 10);
}

TEST(LivenessCheckTest, ReportsASiteThatRecoversTooLate) {
  SimulationPlan plan = make_test_plan(3, 1, 5s);
  add_blackhole(plan, 1s, 3s);
  plan.recovery_deadline = 3s;
  EXPECT_EQ(Simulation(plan).finish()["failures"].size(), 2);
}

TEST(BulkTcpModelTest, UsesBothChannelsInEachDirection) {
  for (const Direction direction : both_directions) {
    SimulationPlan plan = make_test_plan(3, 1, 6s);
    plan.scenario.warmup = 3s;
    for (ChannelProfile& profile : plan.scenario.profiles) profile.rate_mbps = {5, 5};
    plan.scenario.groups[0].has_bulk_tcp[direction] = true;
    EXPECT_GT(run_and_expect_pass(plan)["tcp_goodput_share"]["first"]["of_fastest"], 1.2) << get_name(direction);
  }
}

}  // namespace
}  // namespace stackbond::lab
