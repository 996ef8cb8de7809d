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

  void fail_gateway() { events_.push_back({10s, 0, GatewayFaulted{14s, GatewayId{1}}}); }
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

TEST_F(GatewayCheck, ExcusesNothingUnlessTheCountersDeclareAFailover) {
  list_outage();
  fail_gateway();
  move_shard(StateSource::replica);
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
  events_.push_back({7s, 0, RouteObserved{shard, GatewayId{2}}});
  EXPECT_EQ(check_events({.lost_count = 2}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 1}), one_uncounted);
}

TEST_F(GatewayCheck, RequiresCountersUnlessTheHolderIsFaultedAtTheEnd) {
  has_counters_ = false;
  fail_gateway();
  EXPECT_EQ(check_events(), (Violations{{"uncounted_loss", 3}}));
  events_.push_back({30s, 0, GatewayFaulted{70s, GatewayId{1}}});
  EXPECT_EQ(check_events(), Violations{});
}

TEST_F(GatewayCheck, HoldsTheKernelsDropsToTheShardsCounter) {
  fail_gateway();
  EXPECT_EQ(check_events({.lost_count = 1, .unattributed_count = 2}), Violations{});
  EXPECT_EQ(check_events({.lost_count = 1, .unattributed_count = 1}), one_uncounted);
}

}  // namespace
}  // namespace stackbond::lab
