#include "tests/checker/history_fixture.h"

namespace stackbond::lab {
namespace {

using PacketCheck = HistoryTest;

TEST_F(PacketCheck, AcceptsReorderingAcrossFlowsAndMeasuresDelivery) {
  offer_packet(Direction::down, 0, 0);
  offer_packet(Direction::down, 1, 1);
  offer_packet(Direction::down, 2, 1);
  deliver_downstream(1, 0);
  deliver_downstream(0, 1);
  EXPECT_EQ(check_events({.delivered_count = 2, .queue_dropped_count = 1}), Violations{});
  EXPECT_EQ(findings_.traffic.down[TrafficCounter::offered_bytes], 300);
  EXPECT_EQ(findings_.traffic.down[TrafficCounter::delivered_bytes], 200);
  EXPECT_EQ(findings_.sites[SiteCounter::connected], 1);
}

TEST_F(PacketCheck, FindsReorderingWithinAFlow) {
  offer_packet(Direction::down, 0);
  offer_packet(Direction::down, 1);
  deliver_downstream(1, 0);
  deliver_downstream(0, 1);
  EXPECT_EQ(check_events({.delivered_count = 2}), (Violations{{"sequence_order", 1}}));
}

TEST_F(PacketCheck, FindsSequenceNumbersOutOfOrder) {
  send_upstream(2);
  time_ += 1s;
  deliver_upstream(1);
  deliver_upstream(0);
  EXPECT_EQ(check_events({}, {.delivered_count = 2}), (Violations{{"sequence_order", 1}}));
}

TEST_F(PacketCheck, ReportsTheSequenceErrorsThatTheFenceHid) {
  EXPECT_EQ(check_events({}, {.sequence_error_count = 3}), (Violations{{"sequence_order", 3}}));
}

TEST_F(PacketCheck, FindsAnOlderEpochAtTheCore) {
  send_upstream(2);
  deliver_upstream(0, 2);
  deliver_upstream(1, 1);
  EXPECT_EQ(check_events({}, {.delivered_count = 2}), (Violations{{"epoch_order", 1}}));
}

TEST_F(PacketCheck, FindsDuplicatesAndCorruptPackets) {
  send_upstream(2);
  deliver_upstream(0);
  deliver_upstream(0);
  record_event(PacketDelivered{Direction::up, {.id = 1, .digest = 99}, Epoch{1}, 1});
  deliver_upstream(1);
  deliver_upstream(5);
  EXPECT_EQ(check_events({}, {.delivered_count = 2}), (Violations{{"duplicate", 1}, {"corrupt_payload", 2}}));
}

TEST_F(PacketCheck, JudgesAnUpstreamSkipByItsTime) {
  send_upstream(4);
  time_ += 100ms;
  deliver_upstream(1);
  time_ += 1s;
  deliver_upstream(3);
  EXPECT_EQ(check_events({}, {.delivered_count = 2, .lost_count = 2}), (Violations{{"early_skip", 1}}));
}

TEST_F(PacketCheck, JudgesADownstreamSkipByItsTimeAndReason) {
  for (uint32_t id = 0; id < 3; ++id) offer_packet(Direction::down, id);
  time_ += 100ms;
  record_event(PacketsSkipped{{0, 1}, LossReason::passed});
  record_event(PacketsSkipped{{1, 2}, LossReason::owner_failure});
  time_ += 1s;
  record_event(PacketsSkipped{{2, 3}, LossReason::gap_timeout});
  EXPECT_EQ(check_events({.lost_count = 3}), (Violations{{"early_skip", 1}}));
}

TEST_F(PacketCheck, RequiresExactDownstreamCounters) {
  for (uint32_t id = 0; id < 3; ++id) offer_packet(Direction::down, id);
  time_ += 1s;
  record_event(PacketsSkipped{{0, 1}, LossReason::passed});
  deliver_downstream(1, 1);
  EXPECT_EQ(check_events({.delivered_count = 1, .lost_count = 1, .queue_dropped_count = 1}), Violations{});
  const Violations uncounted{{"uncounted_loss", 1}};
  EXPECT_EQ(check_events({.delivered_count = 1, .lost_count = 1}), uncounted);
  EXPECT_EQ(check_events({.delivered_count = 1, .queue_dropped_count = 2}), uncounted);
  EXPECT_EQ(check_events({.delivered_count = 1, .lost_count = 1, .pending_count = 1}), uncounted);
  EXPECT_EQ(check_events({.delivered_count = 2, .lost_count = 1}), uncounted);
  const Violations overcounted{{"overcounted_loss", 1}};
  EXPECT_EQ(check_events({.lost_count = 3}), overcounted);
  EXPECT_EQ(check_events({.lost_count = 3, .unconfirmed_count = 1}), overcounted);
}

TEST_F(PacketCheck, AllowsUnconfirmedAndPendingPacketsOnlyAfterALossOfPower) {
  offer_packet(Direction::down, 0);
  offer_packet(Direction::down, 1);
  deliver_downstream(0, 0);
  record_event(PowerLost{});
  EXPECT_EQ(check_events({.pending_count = 2}), Violations{});
  start_session(2);
  EXPECT_EQ(check_events({.lost_count = 2, .unconfirmed_count = 2}), Violations{});
  EXPECT_EQ(check_events({.pending_count = 2}), (Violations{{"uncounted_loss", 2}}));
}

TEST_F(PacketCheck, ExcusesOnlyTheUpstreamTailOfASiteThatLostPower) {
  send_upstream(4);
  time_ += 1s;
  deliver_upstream(1);
  EXPECT_EQ(check_events({}, {.delivered_count = 1, .lost_count = 1}), (Violations{{"uncounted_loss", 2}}));
  record_event(PowerLost{});
  start_session(2);
  EXPECT_EQ(check_events({}, {.delivered_count = 1, .lost_count = 1}), Violations{});
  EXPECT_EQ(check_events({}, {.delivered_count = 1}), (Violations{{"uncounted_loss", 1}}));
}

TEST_F(PacketCheck, RequiresTheAgentsQueueDropsInTheCounters) {
  offer_packet(Direction::up, 0);
  record_event(PacketDropped{0});
  EXPECT_EQ(check_events({}, {.queue_dropped_count = 1}), Violations{});
  EXPECT_EQ(check_events(), (Violations{{"uncounted_loss", 1}}));
  EXPECT_EQ(check_events({}, {.lost_count = 1}), (Violations{{"overcounted_loss", 1}}));
}

TEST_F(PacketCheck, FindsAnAcknowledgedPacketThatNeverArrived) {
  send_upstream(3);
  time_ += 1s;
  record_event(PacketsAcknowledged{{0, 2}, 1});
  record_event(PacketsAcknowledged{{2, 3}, 0});
  deliver_upstream(0);
  EXPECT_EQ(check_events({}, {.delivered_count = 1, .lost_count = 2}), (Violations{{"acknowledged_lost", 1}}));
}

// At 1 kbit/s, four packets use up the owner's burst.
TEST_F(HistoryTest, AcceptsAPolicedPacketOnlyInABacklogAboveAChangedPlan) {
  const auto check_skip = [&](uint32_t delivered_count, Duration change_time, uint64_t policed_count) {
    events_.clear();
    start_session(1);
    events_.push_back({change_time, 0, RatePlanSet{1}});
    send_upstream(delivered_count + 1);
    for (uint32_t id = 0; id < delivered_count; ++id) deliver_upstream(id);
    record_event(PacketsAcknowledged{{delivered_count, delivered_count + 1}, /*is_delivered=*/0});
    return check_events({}, {.delivered_count = delivered_count, .lost_count = 1, .policed_count = policed_count});
  };
  const Violations early_skip{{"early_skip", 1}};
  EXPECT_EQ(check_skip(4, 6s, 1), Violations{});
  EXPECT_EQ(check_skip(3, 6s, 1), early_skip);
  EXPECT_EQ(check_skip(4, 4s, 1), early_skip);
  EXPECT_EQ(check_skip(4, 6s, 0), early_skip);
}

}  // namespace
}  // namespace stackbond::lab
