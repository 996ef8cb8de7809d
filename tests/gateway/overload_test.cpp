#include "tests/gateway/forwarder_fixture.h"

namespace stackbond {
namespace {

// The owner reads 50 full-size packets per millisecond.
class TrunkOverloadTest : public ForwarderTest {
 protected:
  static constexpr int capacity = 50;
  static constexpr uint32_t heavy_bundle_count = 100;
  static constexpr uint32_t light_id = heavy_bundle_count + 1;
  static constexpr uint16_t call_port = 5060;

  TrunkOverloadTest() {
    for (uint32_t id = 1; id <= light_id; ++id) claim_bundle(id, id % 2 == 0 ? first_shard : second_shard);
    read_bytes_per_millisecond_ = size_t{capacity} * 1511;
  }

  // Each heavy bundle has 16 downloads, and the first has a call too. The light bundle is below its fair share.
  void offer_load(Duration duration, int percent) {
    run_for(duration, [&](int millisecond) {
      for (int count = 0; count < capacity * percent / 100; ++count) {
        const uint64_t value = random_.generate_uint64();
        send_downstream(1 + value % heavy_bundle_count, value >> 60, 1500);
      }
      if (millisecond % 20 == 0) send_downstream(1, call_port, 200);
      if (millisecond % 5 == 0) send_downstream(light_id, 1, 1500);
    });
  }

  uint64_t count_received_packets() {
    uint64_t count = 0;
    for (const auto& [key, flow] : flows_) count += flow.received_count;
    return count;
  }

  uint64_t count_dropped_packets(uint32_t id) { return get_totals(id).down.queue_dropped; }
};

TEST_F(TrunkOverloadTest, HeaviestBundlesPayAndCallsStayFast) {
  offer_load(500ms, 400);
  flows_[{1, call_port}].max_delay = {};
  const uint64_t earlier_count = count_received_packets();
  offer_load(1s, 400);
  EXPECT_GE(count_received_packets() - earlier_count, capacity * 1000 * 98 / 100);
  EXPECT_LE((flows_[{1, call_port}].max_delay), 2 * TrunkWindow::target_delay);
  run_for(1s);
  EXPECT_EQ(count_dropped_packets(light_id), 0);
  EXPECT_EQ((flows_[{1, call_port}].received_count), (flows_[{1, call_port}].sent_count));
  for (uint32_t id = 1; id <= heavy_bundle_count; ++id) {
    uint64_t missing_count = 0;
    for (uint32_t port = 0; port < 16; ++port)
      missing_count += flows_[{id, port}].sent_count - flows_[{id, port}].received_count;
    EXPECT_EQ(count_dropped_packets(id), missing_count);
  }
}

TEST_F(TrunkOverloadTest, ShortStallOfTheOwnerLosesNothing) {
  offer_load(200ms, 70);
  const size_t read_bytes = std::exchange(read_bytes_per_millisecond_, 0);
  offer_load(200ms, 70);
  read_bytes_per_millisecond_ = read_bytes;
  offer_load(600ms, 70);
  EXPECT_EQ(counters_[GatewayCounter::trunk_dropped_packets], 0);
}

TEST_F(TrunkOverloadTest, FloodOfSmallPacketsWithRandomPortsTakesOnlyItsShare) {
  run_for(500ms, [&](int millisecond) {
    for (int count = 0; count < 3 * capacity; ++count)
      send_downstream(1, static_cast<uint16_t>(random_.generate_uint64()), 400);
    for (int count = 0; count < capacity; ++count) send_downstream(1, 1, 1500);
    for (uint32_t id = 2 + millisecond % 5; id <= light_id; id += 5) send_downstream(id, 1, 1500);
  });
  run_for(1s);
  EXPECT_GT(count_dropped_packets(1), 0);
  EXPECT_EQ(counters_[GatewayCounter::trunk_dropped_packets], count_dropped_packets(1));
}

TEST_F(TrunkOverloadTest, WindowGrowsForAFastOwner) {
  offer_load(300ms, 400);
  read_bytes_per_millisecond_ = SIZE_MAX;
  offer_load(200ms, 800);
  const uint64_t dropped_count = counters_[GatewayCounter::trunk_dropped_packets];
  flows_[{2, 1}].max_delay = {};
  offer_load(100ms, 800);
  EXPECT_EQ(counters_[GatewayCounter::trunk_dropped_packets], dropped_count);
  EXPECT_LE((flows_[{2, 1}].max_delay), 5ms);
}

TEST_F(TrunkOverloadTest, UpstreamBurstIsWrittenOverSeveralPollsInOrder) {
  constexpr uint32_t packets_per_bundle = 50;
  read_bytes_per_millisecond_ = SIZE_MAX;
  for (uint32_t count = 0; count < packets_per_bundle * light_id; ++count) send_upstream(1 + count % light_id);
  send_downstream(light_id, call_port, 200);
  size_t written_count = 0;
  run_for(50ms, [&](int /*index*/) {
    size_t count = 0;
    for (const auto& [id, sequences] : core_.received) count += sequences.size();
    EXPECT_LE(count - std::exchange(written_count, count), WorkBudget().get_upstream_count() * 2);
  });
  EXPECT_LE((flows_[{light_id, call_port}].max_delay), 1ms);
  for (uint32_t id = 1; id <= light_id; ++id) {
    EXPECT_TRUE(std::ranges::is_sorted(core_.received[id]));
    EXPECT_EQ(owned_[id].settled_below, packets_per_bundle);
    EXPECT_EQ(get_totals(id).up.count_packets(), packets_per_bundle);
  }
}

TEST_F(TrunkOverloadTest, OverloadedThreadLimitsTheCorePortAndTheOwnersUntilTheLoadFalls) {
  read_bytes_per_millisecond_ = SIZE_MAX;
  run_for(2s);
  run_for(100ms, [&](int /*index*/) {
    for (uint32_t count = 0; count < 2000; ++count) send_upstream(1 + count % light_id);
    forwarder_.update_fair_share(/*busy_time=*/1ms, /*core_backlog_size=*/0, now_);
  });
  const double fair_rate = static_cast<double>(WorkBudget().get_upstream_count()) * 1000 / light_id;
  EXPECT_THAT(trunks_.get_client(first_shard).get_up_packet_rate(),
              testing::AllOf(testing::Gt(fair_rate / 4), testing::Lt(fair_rate)));
  EXPECT_GT(core_.thread_share, 0);
  run_for(1s, [&](int /*index*/) { forwarder_.update_fair_share(/*busy_time=*/100us, /*core_backlog_size=*/0, now_); });
  EXPECT_EQ(trunks_.get_client(first_shard).get_up_packet_rate(), 0);
  EXPECT_EQ(core_.thread_share, 0);
}

// A poll writes 512 packets, and each bundle offers 20 in that time. The whole backlog takes 150 ms.
TEST_F(TrunkOverloadTest, BundleWithACallAndLightBundlePassTheUpstreamBacklog) {
  read_bytes_per_millisecond_ = SIZE_MAX;
  send_record(trunk::CallNotice{BundleId{1}});
  run_for(5ms);
  run_for(50ms, [&](int index) {
    EXPECT_LE(owned_[1].next_sequence - core_.received[1].size(), 20);
    EXPECT_LE(owned_[light_id].next_sequence - core_.received[light_id].size(), 2);
    for (uint32_t count = 0; count < 20 * heavy_bundle_count; ++count) send_upstream(1 + count % heavy_bundle_count);
    if (index % 2 == 0) send_upstream(light_id);
  });
  EXPECT_LT(core_.received[2].size(), 400);
  run_for(300ms);
  for (uint32_t id = 1; id <= light_id; ++id) {
    EXPECT_TRUE(std::ranges::is_sorted(core_.received[id]));
    EXPECT_EQ(get_totals(id).up.delivered, owned_[id].next_sequence);
  }
}

TEST_F(TrunkOverloadTest, NewSessionCountsEveryPacketInTheBacklogOfThePreviousOne) {
  constexpr uint64_t packet_count = 3000;
  for (uint64_t count = 0; count < packet_count; ++count) send_upstream(1);
  send_record(trunk::Claim{
      BundleId{1}, {Epoch{2}, 0}, Incarnation{1}, SessionId{2}, {get_address(1).to_ipv4()}, {}, owned_[1].shard_id});
  run_for(100ms);
  const PacketCounts counts = get_totals(1).up;
  EXPECT_GT(counts.delivered, WorkBudget().get_upstream_count());
  EXPECT_EQ(counts.delivered, core_.received[1].size());
  EXPECT_EQ(counts.delivered + counts.undelivered[LossReason::core_port], packet_count);
}

TEST_F(TrunkOverloadTest, LatePacketsAboveTheShareAreDroppedAndCounted) {
  read_bytes_per_millisecond_ = SIZE_MAX;
  run_for(2s);
  run_for(100ms, [&](int /*index*/) {
    for (uint32_t count = 0; count < 2000; ++count) send_upstream(1 + count % light_id);
    forwarder_.update_fair_share(/*busy_time=*/1ms, /*core_backlog_size=*/0, now_);
  });
  ASSERT_THAT(core_.thread_share, testing::AllOf(testing::Gt(500), testing::Lt(10'000)));
  EXPECT_EQ(forwarder_.get_share_drop_time(), distant_past);
  for (int millisecond = 0; millisecond < 100; ++millisecond) {
    core_.arrival_time = now_ - 150ms + millisecond * 1ms;
    for (int count = 0; count < 30; ++count) send_downstream(1, 1, 1500);
    if (millisecond % 20 == 0) send_downstream(1, call_port, 200);
    if (millisecond % 10 == 0) send_downstream(light_id, 1, 1500);
  }
  EXPECT_EQ(forwarder_.get_share_drop_time(), now_);
  core_.arrival_time.reset();
  run_for(500ms);
  EXPECT_EQ((flows_[{1, call_port}].received_count), 5);
  EXPECT_EQ((flows_[{light_id, 1}].received_count), 10);
  EXPECT_LE((flows_[{1, 1}].received_count), core_.thread_share / 10);
  EXPECT_EQ(count_dropped_packets(1), (3000 - flows_[{1, 1}].received_count));
}

TEST_F(TrunkOverloadTest, OwnersShareAppliesAtTheCorePortForTheLengthOfATerm) {
  owner_share_ = 300;
  run_for(5ms);
  claim_bundle(light_id + 1);
  EXPECT_THAT(core_.owner_shares,
              testing::AllOf(testing::SizeIs(light_id + 1), testing::Each(testing::Pair(testing::_, 300))));
  forwarder_.close_shard(first_shard);
  EXPECT_EQ(core_.owner_shares[2], 0);
  EXPECT_EQ(core_.owner_shares[1], 300);
}

TEST_F(TrunkOverloadTest, KernelLimitsABundleWhileItsOwnerDropsMostPackets) {
  read_bytes_per_millisecond_ = SIZE_MAX;
  const auto offer_and_report = [this](uint64_t total_dropped_count) {
    run_for(500ms, [this](int /*index*/) {
      for (int count = 0; count < 100; ++count) send_downstream(1, 1, 64);
    });
    send_record(trunk::Checkpoint{BundleId{1}, Epoch{1}, total_dropped_count});
    run_for(5ms);
  };
  offer_and_report(1000);
  EXPECT_EQ(core_.rate_limit, CorePort::max_bundle_packet_rate);
  offer_and_report(1000 + 45'000);
  EXPECT_NEAR(core_.rate_limit, 4 * 5000 / 0.505, 500);
  offer_and_report(1000 + 45'000);
  EXPECT_EQ(core_.rate_limit, CorePort::max_bundle_packet_rate);
}

// The probes behind a batch return only once the link has sent it.
TEST_F(ForwarderTest, BacklogOfAPathFailureWaitsForTheProbeOfEachBatch) {
  constexpr size_t packet_count = 3000;
  claim_bundle(1);
  run_for(100ms, [&](int) { core_.arrival_time = now_; });
  core_.is_returning_probes = false;
  run_for(100ms);
  for (size_t index = 0; index < packet_count; ++index) send_upstream(1);
  run_for(10ms);
  ASSERT_THAT(core_.received[1], testing::IsEmpty());
  size_t written_count = 0;
  for (int round = 0; round < 20; ++round) {
    run_for(10ms, [&](int index) { core_.is_returning_probes = index == 0; });
    EXPECT_LT(core_.received[1].size() - written_count, 1000);
    written_count = core_.received[1].size();
  }
  EXPECT_EQ(get_totals(1).up.delivered, packet_count);
}

}  // namespace
}  // namespace stackbond
