#include "gateway/counters/fence_report.h"
#include "tests/gateway/forwarder_fixture.h"

namespace stackbond {
namespace {

class ConfirmationTest : public ForwarderTest {
 protected:
  ConfirmationTest() { claim_bundle(1); }

  void send_every_millisecond(Duration duration) {
    run_for(duration, [this](int /*index*/) { send_upstream(1); });
  }

  uint64_t count_unconfirmed() { return get_totals(1).up.undelivered[LossReason::unconfirmed]; }

  // Every packet is settled once, and only those in doubt are not counted as delivered.
  void expect_conservation() {
    const uint64_t delivered_count = get_totals(1).up.delivered;
    EXPECT_EQ(owned_[1].settled_below, owned_[1].next_sequence);
    EXPECT_EQ(delivered_count + count_unconfirmed(), owned_[1].next_sequence);
    EXPECT_LE(delivered_count, core_.received[1].size());
    EXPECT_EQ(std::ranges::adjacent_find(core_.received[1], std::greater_equal()), core_.received[1].end());
  }

  management::BundleCounters report_counters() {
    management::Response response;
    add_bundle_counters(forwarder_.get_fence(first_shard), {}, BundleId{1}, now_, response);
    return response.bundle_counters(0);
  }
};

TEST_F(ConfirmationTest, SlowCoreDelaysTheConfirmationAndLeavesNoDoubt) {
  core_.is_returning_probes = false;
  send_every_millisecond(1s);
  EXPECT_FALSE(core_.received[1].empty());
  EXPECT_EQ(owned_[1].settled_below, 0);
  EXPECT_EQ(get_totals(1).up.delivered, 0);
  core_.is_returning_probes = true;
  run_for(50ms);
  expect_conservation();
  EXPECT_EQ(count_unconfirmed(), 0);
}

TEST_F(ConfirmationTest, PacketThatWaitsInTheKernelBeyondItsDeadlineIsNotConfirmed) {
  forwarder_.set_lease_deadline(first_shard, now_ + 500ms);
  core_.filter_time = now_ + 600ms;
  send_upstream(1);
  run_for(300ms);
  EXPECT_TRUE(core_.received[1].empty());
  expect_conservation();
  EXPECT_EQ(count_unconfirmed(), 1);
}

TEST_F(ConfirmationTest, ProbeConfirmsOnlyAfterTheDropCheck) {
  for (const uint64_t drop_count : {0, 1}) {
    const SequenceNumber settled_below = owned_[1].settled_below;
    core_.max_check_number = core_.requested_check_number;
    send_upstream(1);
    run_for(500ms);
    EXPECT_EQ(core_.received[1].size(), settled_below + 1);
    EXPECT_EQ(owned_[1].settled_below, settled_below);
    core_.silent_drop_count += drop_count;
    core_.max_check_number = UINT64_MAX;
    run_for(100ms);
    expect_conservation();
    EXPECT_EQ(count_unconfirmed(), drop_count);
  }
}

TEST_F(ConfirmationTest, PacketsBehindAPassedDeadlineAreWrittenInOrderUnderTheNextLease) {
  claim_bundle(2, second_shard);
  for (const int accepted_count : {0, 1, 4, 9}) {
    forwarder_.set_lease_deadline(first_shard, now_ + 100ms);
    core_.accepted_count = accepted_count;
    run_for(200ms, [this](int index) {
      for (int count = 0; count < 3; ++count) send_upstream(1 + index % 2);
      send_upstream(1, make_ip_packet(get_address(9), get_address(0)));
    });
    core_.accepted_count.reset();
    forwarder_.set_lease_deadline(first_shard, no_deadline);
    run_for(100ms);
  }
  for (const uint32_t id : {1, 2}) {
    EXPECT_EQ(get_totals(id).up.delivered, 1200);
    EXPECT_EQ(core_.received[id].size(), 1200);
    EXPECT_TRUE(std::ranges::is_sorted(core_.received[id]));
    EXPECT_EQ(owned_[id].settled_below, owned_[id].next_sequence);
  }
  EXPECT_EQ(count_unconfirmed(), 0);
  EXPECT_EQ(get_totals(1).up.undelivered[LossReason::source_address], 800);
}

TEST_F(ConfirmationTest, DeadlineThatPassesBetweenAWriteAndItsProbeLeavesNoDoubt) {
  forwarder_.set_lease_deadline(first_shard, now_ + 500ms);
  core_.accepted_count = 1;
  send_upstream(1);
  run_for(300ms);
  expect_conservation();
  EXPECT_EQ(get_totals(1).up.delivered, 1);
}

TEST_F(ConfirmationTest, HeldPacketsOfAClosedShardStayUnsettled) {
  forwarder_.set_lease_deadline(first_shard, now_ + 500ms);
  core_.accepted_count = 2;
  send_every_millisecond(20ms);
  forwarder_.close_shard(first_shard);
  EXPECT_THAT(core_.received[1], testing::ElementsAre(0, 1));
  const FencedBundle& bundle = *forwarder_.get_fence(first_shard).find_bundle(BundleId{1});
  EXPECT_EQ(bundle.position.get_position(), 2);
  EXPECT_EQ(bundle.unsettled_count, 0);
}

TEST_F(ConfirmationTest, HeldPacketsOfATermThatEndsInAHandoverStayUnsettled) {
  forwarder_.set_lease_deadline(first_shard, now_ + 500ms);
  core_.accepted_count = 2;
  send_every_millisecond(20ms);
  forwarder_.suspend_shard(first_shard, now_, /*timeout=*/0s);
  forwarder_.finish_suspension(first_shard);
  EXPECT_EQ(forwarder_.get_fence(first_shard).find_bundle(BundleId{1})->position.get_position(), 2);
  EXPECT_EQ(get_totals(1).up.undelivered[LossReason::core_port], 0);
}

TEST_F(ConfirmationTest, HandoverOnABrokenPathCancelsTheWaitingWrites) {
  core_.is_connected = false;
  send_every_millisecond(300ms);
  forwarder_.suspend_shard(first_shard, now_, 0s);
  ASSERT_TRUE(forwarder_.is_suspended(first_shard));
  EXPECT_EQ(core_.cancellation_count, 0);
  forwarder_.finish_suspension(first_shard);
  EXPECT_EQ(core_.cancellation_count, 1);
}

TEST_F(ConfirmationTest, PacketsWaitUntilThePathAcceptsTheirSource) {
  core_.unrouted_block = {first_shard, {get_address(0), 24}};
  forwarder_.get_path_monitor().probe_sources(first_shard, std::array{IpPrefix{get_address(0), 24}});
  send_every_millisecond(300ms);
  core_.unrouted_block.reset();
  run_for(100ms);
  expect_conservation();
  EXPECT_EQ(core_.received[1].size(), 300);
}

TEST_F(ConfirmationTest, LongQueueEndsTheWritesBeforeTheLease) {
  core_.is_returning_probes = false;
  std::deque<std::vector<Bytes>> queue(200);
  const TimePoint deadline = now_ + 1s;
  forwarder_.set_lease_deadline(first_shard, deadline);
  TimePoint last_write_time = distant_past;
  size_t written_count = 0;
  run_for(1s, [&](int /*index*/) {
    send_upstream(1);
    queue.push_back(std::exchange(core_.probes, {}));
    forwarder_.handle_core_packets(std::vector<ByteView>(queue.front().begin(), queue.front().end()));
    queue.pop_front();
    if (std::exchange(written_count, core_.received[1].size()) != core_.received[1].size()) last_write_time = now_;
  });
  EXPECT_GT(written_count, 700);
  EXPECT_LE(last_write_time + 200ms, deadline + standby::core_port_delay);
}

TEST_F(ConfirmationTest, OwnersHaveNoGatewayDuringALongOutageOfTheCore) {
  core_.is_connected = false;
  run_for(2s);
  EXPECT_THAT(trunks_.list_reachable_shards(), testing::SizeIs(2));
  run_for(2s);
  EXPECT_THAT(trunks_.list_reachable_shards(), testing::IsEmpty());
  core_.is_connected = true;
  run_for(100ms);
  EXPECT_THAT(trunks_.list_reachable_shards(), testing::SizeIs(2));
}

class CoreOutageTest : public ConfirmationTest, public testing::WithParamInterface<int> {};

TEST_P(CoreOutageTest, NoPacketThatMissedTheCoreCountsAsDelivered) {
  send_every_millisecond(100ms);
  core_.is_connected = false;
  send_every_millisecond(GetParam() * 1ms);
  core_.is_connected = true;
  // A long outage ends the term. In the next one, the site repeats what is not settled.
  if (GetParam() * 1ms > timing::resume_limit) {
    const SequenceNumber sent_count = owned_[1].next_sequence;
    run_for(100ms);
    claim_bundle(1, first_shard, /*claim_index=*/1);
    owned_[1].next_sequence = owned_[1].accepted_position.value_or(0);
    while (owned_[1].next_sequence < sent_count) send_upstream(1);
  }
  send_every_millisecond(300ms);
  run_for(200ms);
  expect_conservation();
  EXPECT_LT(core_.received[1].size(), owned_[1].next_sequence);
  // The later packets have waited for the path.
  EXPECT_LE(count_unconfirmed(), WriteConfirmer::max_reordering / 1ms + 5);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, CoreOutageTest, testing::Values(2, 40, 500, 6000));

TEST_F(ConfirmationTest, PacketsChangeToTheRouterThatReturnsProbes) {
  core_.failed_router = 0;
  send_every_millisecond(500ms);
  run_for(10ms);
  expect_conservation();
  EXPECT_GT(core_.received[1].size(), 400);
}

TEST_F(ConfirmationTest, ClaimWaitsForTheVerdictOnThePreviousTerm) {
  core_.is_returning_probes = false;
  send_every_millisecond(3ms);
  claim_bundle(1, first_shard, 1);
  EXPECT_EQ(owned_[1].accepted_position, std::nullopt);
  core_.is_returning_probes = true;
  run_for(5ms);
  EXPECT_EQ(owned_[1].accepted_position, 3);
}

TEST_F(ConfirmationTest, HandoverWaitsForTheVerdictAndOtherwiseCountsTheDoubt) {
  core_.is_connected = false;
  send_every_millisecond(3ms);
  forwarder_.suspend_shard(first_shard, now_, 200ms);
  run_for(199ms);
  EXPECT_FALSE(forwarder_.is_suspended(first_shard));
  run_for(1ms);
  EXPECT_TRUE(forwarder_.is_suspended(first_shard));
  EXPECT_THAT(forwarder_.finish_suspension(first_shard).trunk_tokens, testing::SizeIs(1));
  EXPECT_EQ(count_unconfirmed(), 3);
}

TEST_F(ConfirmationTest, HandoverThatEndsTheTermsLeavesNoDoubtOnAWorkingPath) {
  send_every_millisecond(3ms);
  forwarder_.suspend_shard(first_shard, now_, 0s);
  EXPECT_FALSE(forwarder_.is_suspended(first_shard));
  run_for(2ms);
  EXPECT_TRUE(forwarder_.is_suspended(first_shard));
  EXPECT_THAT(forwarder_.finish_suspension(first_shard).trunk_tokens, testing::IsEmpty());
  EXPECT_EQ(get_totals(1).up.delivered, 3);
}

TEST_F(ConfirmationTest, UpstreamFloodDelaysNoOtherBundleAndLosesNothing) {
  claim_bundle(2);
  for (int count = 0; count < 20'000; ++count) send_upstream(1);
  send_upstream(2);
  run_for(2ms);
  EXPECT_EQ(owned_[2].settled_below, 1);
  EXPECT_LT(core_.received[1].size(), 2000);
  run_for(50ms);
  expect_conservation();
  EXPECT_EQ(core_.received[1].size(), 20'000);
}

TEST_F(ConfirmationTest, HandoverWaitsForABacklog) {
  claim_bundle(2);
  for (int count = 0; count < 5000; ++count) send_upstream(1);
  run_for(1ms);
  forwarder_.suspend_shard(first_shard, now_, 100ms);
  for (int count = 0; count < 20 && !forwarder_.is_suspended(first_shard); ++count) run_for(1ms);
  EXPECT_THAT(forwarder_.finish_suspension(first_shard).trunk_tokens, testing::SizeIs(1));
  EXPECT_EQ(get_totals(1).up.delivered, 5000);
}

TEST_F(ConfirmationTest, SiteThatIgnoresItsWindowLosesCountedPackets) {
  const Bytes packet = make_ip_packet(get_address(1), get_address(0), 1500);
  for (int count = 0; count < 25'000; ++count) send_upstream(1, packet);
  run_for(100ms);
  const PacketCounts counts = get_totals(1).up;
  EXPECT_GT(counts.undelivered[LossReason::core_port], 0);
  EXPECT_EQ(counts.delivered, core_.received[1].size());
  EXPECT_EQ(counts.delivered + counts.undelivered[LossReason::core_port], 25'000);
}

TEST_F(ConfirmationTest, LinkScopePacketsAreInNoCounterOfTheBundle) {
  for (const auto& [source, destination] :
       {std::pair("::", "ff02::16"), std::pair("2001:db8::1", "ff05::2"), std::pair("100.64.0.1", "239.255.255.250"),
        std::pair("100.64.0.1", "169.254.0.1"), std::pair("fe80::1", "ff02::2"),
        std::pair("0.0.0.0", "255.255.255.255"), std::pair("100.64.0.1", "224.0.0.22")}) {
    send_upstream(1, make_ip_packet(*IpAddress::parse(source), *IpAddress::parse(destination)));
  }
  run_for(10ms);
  EXPECT_EQ(owned_[1].settled_below, 7);
  EXPECT_TRUE(core_.received[1].empty());
  EXPECT_EQ(report_counters().up().source_rejected_packets() + report_counters().up().lost_packets(), 0);
  EXPECT_EQ(report_counters().rejected_source_address(), "");
}

TEST_F(ConfirmationTest, ReportNamesTheLatestRejectedSource) {
  send_upstream(1, make_ip_packet(*IpAddress::parse("192.168.1.7"), get_address(0)));
  run_for(101ms);
  EXPECT_EQ(report_counters().rejected_source_address(), "192.168.1.7");
  EXPECT_EQ(report_counters().rejected_source_age_ms(), 100);
}

TEST_F(ConfirmationTest, SiteCannotLoseMorePacketsThanItCanSend) {
  constexpr SequenceNumber far_sequence = uint64_t{1} << 31;
  send_record(trunk::Skip{BundleId{1}, Epoch{1}, {0, far_sequence}, LossReason::passed});
  send_record(trunk::Skip{BundleId{1}, Epoch{1}, {far_sequence, far_sequence + 5000}, LossReason::passed});
  run_for(10ms);
  EXPECT_EQ(owned_[1].settled_below, far_sequence + 5000);
  EXPECT_EQ(report_counters().up().lost_packets(), 5000);
}

}  // namespace
}  // namespace stackbond
