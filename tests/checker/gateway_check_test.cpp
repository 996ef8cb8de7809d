#include "tests/checker/history_fixture.h"

namespace stackbond::lab {
namespace {

// Gateway 1 fails at 10 s. One downstream packet each is offered at 8 s, 10.2 s and 12 s, and none arrives.
class GatewayCheck : public HistoryTest {
 protected:
  void SetUp() override {
    HistoryTest::SetUp();
    record_event(ShardAssigned{shard});
    record_event(ShardObserved{shard, GatewayId{1}, GatewayId{2}, StateSource::ledger, 1});
    uint32_t id = 0;
    for (const Duration time : std::array<Duration, 3>{8s, 10200ms, 12s}) {
      time_ = time;
      offer_packet(Direction::down, id++);
    }
  }

  void fail_gateway(uint8_t is_crash = 1) { events_.push_back({10s, 0, GatewayFaulted{14s, GatewayId{1}, is_crash}}); }
  void move_shard(StateSource source) {
    events_.push_back({10600ms, 0, ShardObserved{shard, GatewayId{2}, {}, source, 2}});
  }
  void list_outage(Duration start = 10s) { events_.push_back({start, 0, OutageListed{14s, shard}}); }

  static constexpr ShardId shard{1};
  const Violations one_uncounted{{"uncounted_loss", 1}};
};

TEST_F(GatewayCheck, ExcusesOnlyWhatTheCoreSentToTheFailedGatewayInAListedOutage) {
  fail_gateway();
  move_shard(StateSource::replica);
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), one_uncounted);
  list_outage();
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 1, .failover_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesOnlyWhatTheCoreSentIntoTheHoldersDeadLink) {
  const std::string fault = "[[faults]]\nkind = 'gateway_partition'\npeers = 'core'\nat_s = 10\nduration_s = 4\n";
  fault_text_ = fault;
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
  list_outage(7s);
  EXPECT_EQ(check_events({.lost_count = 1}), Violations{});
  EXPECT_EQ(check_events(), one_uncounted);
  move_shard(StateSource::handover);
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
  fault_text_ = fault + "direction = 'outbound'";
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
}

// The packet was offered before the crash, so the core's route excuses nothing.
TEST_F(GatewayCheck, ExcusesNothingUnlessTheCountersDeclareAFailover) {
  list_outage();
  events_.push_back({10290ms, 0, GatewayFaulted{14s, GatewayId{1}, /*is_crash=*/1}});
  move_shard(StateSource::replica);
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesNothingInAFailoverWithoutAFault) {
  list_outage();
  move_shard(StateSource::replica);
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesNothingAroundAPlannedHandover) {
  list_outage();
  move_shard(StateSource::handover);
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesAtACrashedStandbyOnlyWhatArrivedAfterTheCrash) {
  list_outage(7s);
  events_.push_back({10s, 0, GatewayFaulted{11s, GatewayId{2}, /*is_crash=*/1}});
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
  for (uint32_t id = 0; id < 3; ++id) record_event(PacketRouted{id, GatewayId{2}, /*has_arrived=*/1});
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesTheLast600MillisecondsAtACrashedStandbyOnlyIfMostServersFailToo) {
  list_outage(7s);
  record_event(PacketRouted{1, GatewayId{2}, /*has_arrived=*/1});
  const std::vector<Event> earlier_events = events_;
  const auto check_crash = [&](Duration time, bool has_service_outage) {
    events_ = earlier_events;
    events_.push_back({time, 0, GatewayFaulted{11s, GatewayId{2}, /*is_crash=*/1}});
    if (has_service_outage) events_.push_back({time, 0, ServiceOutage{11s, OutageKind::gateway}});
    return check_events({.lost_count = 2});
  };
  EXPECT_EQ(check_crash(10700ms, true), Violations{});
  EXPECT_EQ(check_crash(10900ms, true), one_uncounted);
  EXPECT_EQ(check_crash(10700ms, false), one_uncounted);
}

TEST_F(GatewayCheck, RequiresCountersUnlessTheHolderIsFaultedAtTheEnd) {
  has_counters_ = false;
  fail_gateway();
  EXPECT_EQ(check_events(), (Violations{{"uncounted_loss", 3}}));
  events_.push_back({30s, 0, GatewayFaulted{70s, GatewayId{1}}});
  EXPECT_EQ(check_events(), Violations{});
}

TEST_F(GatewayCheck, ExcusesNothingAtAGatewayThatSurvivesItsFault) {
  fail_gateway(/*is_crash=*/0);
  move_shard(StateSource::replica);
  list_outage();
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesNothingBeforeTheListedOutage) {
  fail_gateway();
  move_shard(StateSource::replica);
  list_outage(10260ms);
  EXPECT_EQ(check_events({.lost_count = 2, .failover_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesAnUnlistedLinkFailureOnlyBelow50Milliseconds) {
  const std::string fault = "[[faults]]\nkind = 'gateway_partition'\npeers = 'core'\nat_s = 10.19\nduration_s = ";
  fault_text_ = fault + "0.049";
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
  events_.push_back({10230ms, 0, CoreLinkFailed{10250ms, GatewayId{1}}});
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
  events_.pop_back();
  fault_text_ = fault + "0.05";
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesALinkFailureWithinAShortPauseOnlyIfTheRecordCountsThatPause) {
  events_.push_back({10100ms, 0, GatewayFaulted{10300ms, GatewayId{1}, /*is_crash=*/0, /*is_pause=*/1}});
  events_.push_back({10150ms, 0, CoreLinkFailed{10250ms, GatewayId{1}}});
  ShardObserved record{shard, GatewayId{1}, GatewayId{2}, StateSource::ledger, 1, /*unobserved_ms=*/100};
  events_.push_back({11s, 0, record});
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
  record.unobserved_ms = 200;
  events_.push_back({12s, 0, record});
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesADeadHashBucketBeforeAFaultThatPreventsItsDetection) {
  events_.push_back({10s, 0, CoreLinkFailed{14s, GatewayId{1}, /*detection_time=*/1500ms}});
  events_.push_back({11500ms, 0, GatewayFaulted{14s, GatewayId{1}}});
  list_outage(11400ms);
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
  // The probes continue after a short pause.
  events_.push_back({11400ms, 0, GatewayFaulted{11460ms, GatewayId{1}}});
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
  events_.push_back({11400ms, 0, GatewayFaulted{14s, GatewayId{1}}});
  EXPECT_EQ(check_events({.lost_count = 1}), Violations{});
  EXPECT_EQ(check_events(), one_uncounted);
}

// Packets 0 and 1 wait in the owner's queue. Packet 2, which no copy of the holder has, overtakes them.
TEST_F(GatewayCheck, ExcusesOneQueuedPacketForEachUncopiedDeliveryInAnExtendedOutage) {
  std::erase_if(events_, [](const Event& event) { return std::holds_alternative<PacketOffered>(event.data); });
  time_ = 9s;
  for (const uint32_t id : {0, 1}) offer_packet(Direction::down, id);
  time_ = 9900ms;
  offer_packet(Direction::down, 2, /*flow=*/1);
  deliver_downstream(2, 0);
  events_.push_back({11s, 0, TermStarted{{Epoch{2}}, ServerId{2}}});
  events_.push_back({10s, 0, ServerImpaired{14s, ServerId{3}}});
  fail_gateway();
  move_shard(StateSource::replica);
  list_outage(9500ms);
  EXPECT_EQ(check_events({.delivered_count = 1, .lost_count = 1, .failover_count = 1}), one_uncounted);
  list_outage(6s);
  // The failed server is not the owner.
  EXPECT_EQ(check_events({.delivered_count = 1, .lost_count = 1, .failover_count = 1}), one_uncounted);
  events_.push_back({10s, 0, ServerImpaired{14s, ServerId{1}}});
  EXPECT_EQ(check_events({.delivered_count = 1, .lost_count = 1, .failover_count = 1}), Violations{});
  EXPECT_EQ(check_events({.delivered_count = 1, .failover_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesNoPacketThatPassedAPartlyFailedLink) {
  events_.push_back({10s, 0, CoreLinkFailed{11s, GatewayId{1}}});
  list_outage();
  record_event(PacketRouted{1, GatewayId{1}, /*has_arrived=*/0});
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  record_event(PacketRouted{1, GatewayId{1}, /*has_arrived=*/1});
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
}

TEST_F(GatewayCheck, TakesAnOutageAsOpenOnlyInTheLatestRecord) {
  record_event(PacketRouted{2, GatewayId{}});
  events_.push_back({10s, 0, OutageListed{11s, shard, /*is_open=*/1}});
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  move_shard(StateSource::handover);
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
}

TEST_F(GatewayCheck, ExcusesAPacketWithoutARouteOnlyInAListedOutage) {
  record_event(PacketRouted{1, GatewayId{}});
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
  list_outage();
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
}

TEST_F(GatewayCheck, ExcusesAnUnlistedLackOfARouteOnlyBelow50Milliseconds) {
  record_event(PacketRouted{1, GatewayId{}});
  events_.push_back({10180ms, 0, CoreLinkFailed{10220ms}});
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  events_.back() = {10180ms, 0, CoreLinkFailed{10230ms}};
  EXPECT_EQ(check_events({.lost_count = 2}), one_uncounted);
}

TEST_F(GatewayCheck, AllowsAnEarlySkipOnlyOfAPacketInFlightAtTheFault) {
  fail_gateway(/*is_crash=*/0);
  events_.push_back({10s, 0, GatewayImpaired{14s, GatewayId{1}}});
  time_ = 14100ms;
  send_upstream(2);
  time_ += 100ms;
  deliver_upstream(1);
  const CountersRead up{.delivered_count = 1, .lost_count = 1, .unconfirmed_count = 1};
  EXPECT_EQ(check_events({.lost_count = 3}, up), Violations{});
  events_.push_back({14050ms, 0, TermStarted{{Epoch{1}, 1}, ServerId{1}}});
  EXPECT_EQ(check_events({.lost_count = 3}, up), (Violations{{"early_skip", 1}}));
}

}  // namespace
}  // namespace stackbond::lab
