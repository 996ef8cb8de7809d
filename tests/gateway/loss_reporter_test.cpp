// Packets that have reached another gateway than the holder are counted once, however often their counts arrive.

#include "gateway/counters/loss_reporter.h"

#include "tests/gateway/gateway_fixture.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard. Its only subscriber has no owner, so no packet is delivered.
class LossReporterTest : public testing::Test {
 protected:
  LossReporterTest() {
    record_.set_ipv4_address(site_addresses.ipv4_address);
    record_.set_gateway_id(1);
    group_.add_pool("100.64.0.0/12", 1);
    group_.write_subscriber(bundle_id, record_);
    group_.start_witness(2);
    group_.start_witness(3);
    group_.run_for(2s);
    if (group_.read_shard().standby_id() == 3) std::swap(standby_, spare_);
    send_core_packets(*holder_, 1);
    group_.run_for(1s);
  }

  static void send_core_packets(GatewayGroup::Node& node, size_t count) {
    for (size_t index = 0; index < count; ++index)
      node.gateway->handle_core_packet(make_ip_packet(site_address, site_address));
  }

  // Returns the count without the constructor's packet.
  uint64_t count_missing_packets(GatewayGroup::Node& node) {
    management::Request request;
    request.add_bundle_ids(to_underlying(bundle_id));
    const management::DirectionCounters counters = group_.query_gateway(node, request).bundle_counters().at(0).down();
    return counters.lost_packets() + counters.queue_dropped_packets() + counters.pending_packets() - 1;
  }

  // The witnesses return the count of the packets in its queue.
  void pause_standby_with_packets(size_t count) {
    send_core_packets(*standby_, count);
    group_.run_for(100ms);
    standby_->is_paused = true;
    group_.run_for(4s);
    EXPECT_EQ(count_missing_packets(*holder_), count);
  }

  ledger::BundleRecord record_;
  GatewayGroup group_;
  GatewayGroup::Node& witness_ = group_.start_witness(1);
  GatewayGroup::Node* holder_ = &group_.start_gateway(1);
  GatewayGroup::Node* standby_ = &group_.start_gateway(2);
  GatewayGroup::Node* spare_ = &group_.start_gateway(3);
};

TEST_F(LossReporterTest, ReturnedCountsAreNotAddedAgainAfterATakeover) {
  pause_standby_with_packets(7);
  holder_->is_paused = true;
  group_.run_for(1s);
  standby_->is_paused = false;
  group_.run_for(2500ms);
  EXPECT_EQ(count_missing_packets(*spare_), 7);
}

TEST_F(LossReporterTest, ReturnedCountsAreNotAddedAgainAfterALoadFromTheLedger) {
  pause_standby_with_packets(7);
  spare_->is_paused = true;
  group_.run_for(1s);
  holder_->gateway.reset();
  holder_ = &group_.start_gateway(1);
  group_.run_for(2s);
  EXPECT_EQ(group_.read_shard().source(), ledger::ShardRecord::LEDGER);
  standby_->is_paused = false;
  group_.run_for(2500ms);
  EXPECT_EQ(count_missing_packets(*holder_), 7);
}

TEST_F(LossReporterTest, ReleasedPacketsAreOnlyInTheTotals) {
  holder_->is_paused = true;
  group_.run_for(200ms);
  send_core_packets(*standby_, 1000);
  // It releases only a part of its queue in each poll.
  standby_->gateway->set_core_lag(1ms);
  const TimePoint deadline = group_.now + 2s;
  while (standby_->gateway->get_role_name(ShardId{1}) != "holder" && group_.now < deadline)
    group_.run_for(GatewayGroup::step_duration);
  standby_->is_paused = true;
  group_.run_for(5s);
  EXPECT_EQ(count_missing_packets(*spare_), 1000);
  standby_->is_paused = false;
  group_.run_for(2500ms);
  EXPECT_EQ(count_missing_packets(*spare_), 1000);
}

TEST_F(LossReporterTest, ReplacedHolderIgnoresTheTotalsOfItsSuccessor) {
  holder_->has_ledger_link = witness_.has_ledger_link = false;
  holder_->is_paused = true;
  group_.run_for(1500ms);
  holder_->is_paused = false;
  send_core_packets(*standby_, 7);
  group_.run_for(4s);
  EXPECT_EQ(holder_->gateway->get_role_name(ShardId{1}), "holder");
  EXPECT_EQ(count_missing_packets(*holder_), 0);
  EXPECT_EQ(count_missing_packets(*standby_), 7);
}

// A new holder holds the packets of a bundle until its owner's claim.
TEST_F(LossReporterTest, HeldPacketsOfAFailedHandoverAreOnlyInTheTotals) {
  record_.set_epoch(1);
  record_.set_owner_id(1);
  record_.set_owner_incarnation(1);
  group_.write_subscriber(bundle_id, record_);
  group_.run_for(1s);
  holder_->is_paused = true;
  group_.run_for(1200ms);
  send_core_packets(*standby_, 7);
  group_.run_for(200ms);
  // The handover's commit is lost.
  spare_->has_ledger_link = standby_->has_core_link = false;
  const TimePoint deadline = group_.now + 1s;
  while (standby_->gateway->get_role_name(ShardId{1}) != "forwarding" && group_.now < deadline) {
    group_.run_for(GatewayGroup::step_duration);
  }
  spare_->is_paused = true;
  holder_ = &group_.start_gateway(1);
  group_.run_for(8s);
  ASSERT_EQ(group_.read_shard().holder_id(), 1);
  EXPECT_EQ(count_missing_packets(*holder_), 7);
}

// The previous holder has sent four packets, and the successor has received three.
class ForwardedCountTest : public testing::Test {
 protected:
  static constexpr Incarnation first_tenure{3};
  static constexpr Incarnation next_tenure{5};

  ForwardedCountTest() {
    replicator_.set_first_tenure(first_tenure);
    previous_holder_.start_forwarding(first_tenure);
    successor_.start_forwarding(first_tenure);
    for (int count = 0; count < 4; ++count) previous_holder_.count_sent_packet(bundle_id);
    previous_holder_.finish_forwarding(/*are_counts_confirmed=*/false);
    totals_ = replicator_.take_totals().at(first_tenure);
    for (int count = 0; count < 3; ++count) successor_.count_received_packet(bundle_id);
    context_.forwarder.count_dropped_packets(ShardId{1}, bundle_id, 3);
  }

  void replicate_received_counts() {
    successor_.settle_received_counts(/*has_all_packets=*/false);
    for (const standby::SourceState& state : successor_.export_sources(/*includes_unchanged=*/true))
      previous_holder_.import_source(state);
  }

  void start_takeover() {
    replicator_.start_recovery(Incarnation{7}, first_tenure, /*is_exact=*/true);
    replicator_.set_first_tenure(next_tenure);
  }

  [[nodiscard]] uint64_t get_unconfirmed_count() const {
    return bundle_.account.get_downstream_counts().undelivered[LossReason::unconfirmed];
  }

  const GatewayOptions options_{GatewayId{1}, "gateway", group_key};
  MemoryStore store_;
  BufferedStreams streams_;
  SeededRandom random_{1};
  BufferedCorePort core_port_;
  StreamAcceptor acceptor_{group_key, streams_, random_, {}, {}};
  ShardContext context_{options_, store_, streams_, acceptor_, random_, core_port_};
  LossReporter previous_holder_{context_, ShardId{1}};
  LossReporter successor_{context_, ShardId{1}};
  Replicator& replicator_ = context_.forwarder.get_replicator(ShardId{1});
  const FencedBundle& bundle_ = replicator_.get_fence().get_or_create_bundle(bundle_id, Epoch{1}, site_addresses);
  std::vector<witness::BundleCount> totals_;
};

TEST_F(ForwardedCountTest, UnreportedCountsMergeWithWhatTheSuccessorHadReceived) {
  // The shard returns before the report.
  replicate_received_counts();
  previous_holder_.start_forwarding(next_tenure);
  EXPECT_EQ(get_unconfirmed_count(), 1);
}

TEST_F(ForwardedCountTest, TakeoverWithoutTheReceivedCountsUsesOnlyTheTotals) {
  start_takeover();
  previous_holder_.apply_dropped_counts(next_tenure);
  replicator_.apply_earlier_totals(first_tenure, totals_);
  EXPECT_EQ(get_unconfirmed_count(), 1);
}

TEST_F(ForwardedCountTest, LaterPacketsOfTheSuccessorDoNotHideALostOne) {
  replicate_received_counts();
  context_.forwarder.count_dropped_packets(ShardId{1}, bundle_id, 10);
  start_takeover();
  replicator_.apply_earlier_totals(first_tenure, totals_);
  previous_holder_.apply_dropped_counts(next_tenure);
  EXPECT_EQ(get_unconfirmed_count(), 1);
}

TEST_F(ForwardedCountTest, ReportDoesNotRepeatWhatTheTotalsHaveAdded) {
  replicate_received_counts();
  start_takeover();
  replicator_.apply_earlier_totals(first_tenure, totals_);
  previous_holder_.apply_dropped_counts(next_tenure);
  EXPECT_EQ(get_unconfirmed_count(), 1);
}

using HeldPacketTest = GatewayTest;

TEST_F(HeldPacketTest, PacketsOfACheckpointMergeWithTheOwnersCopy) {
  commit_epoch(1, first_owner);
  run_ledger();
  TrunkPeer owner = connect_trunk(first_owner);
  owner.send_claim(1);
  owner.send_records(trunk::Hold{bundle_id, Epoch{1}, true});
  send_core_packets(5);
  for (int count = 0; count < 10; ++count, now_ += 100ms) run_ledger();
  restart_gateway();
  BundleAccount copy = owner.account;
  for (int count = 0; count < 3; ++count) copy.record_handed_to_owner();
  connect_trunk(first_owner).send_claim(1, 1, first_session, copy);
  EXPECT_EQ(get_counters().down().pending_packets(), 3);
  EXPECT_EQ(get_counters().down().lost_packets(), 2);
}

}  // namespace
}  // namespace stackbond
