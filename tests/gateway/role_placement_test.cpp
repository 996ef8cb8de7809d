#include "gateway/shard/role_placement.h"

#include <gtest/gtest.h>

#include "gateway/shard/standby_records.h"

namespace stackbond {
namespace {

constexpr GatewayHealth healthy_gateway{.stable_path_quality = PathQuality::full,
                                        .working_trunk_count = 6,
                                        .steady_trunk_count = 6,
                                        .peak_trunk_count = 6,
                                        .has_quorum = true,
                                        .has_steady_quorum = true};

// Gateway 2 is the standby of a healthy holder, in a group of three.
class RolePlacementTest : public testing::Test {
 protected:
  RolePlacementTest() { record.set_standby_id(2); }

  static void fail_path(GatewayHealth& health) {
    health.path_quality = health.lasting_path_quality = health.stable_path_quality = PathQuality::none;
  }
  [[nodiscard]] StandbyFields decide_standby() const { return decide_placement(input).standby; }
  [[nodiscard]] std::optional<HandoverReason> decide_handover() const { return decide_placement(input).handover; }

  ledger::ShardRecord record;
  PlacementInput input{.record = record,
                       .record_age = 10s,
                       .gateway_count = 3,
                       .holder = healthy_gateway,
                       .peer = PlacementPeer{GatewayId{2}, healthy_gateway, /*has_complete_replica=*/true, 10s}};
  PlacementPeer& peer = *input.peer;
};

TEST_F(RolePlacementTest, HealthyShardStaysUntilItsStandbyRanksHigher) {
  EXPECT_EQ(decide_standby(), StandbyFields::from_record(record));
  EXPECT_EQ(decide_handover(), std::nullopt);
  peer.outranks_holder = true;
  EXPECT_EQ(decide_handover(), HandoverReason::placement);
  peer.responsive_duration = 2s;
  EXPECT_EQ(decide_handover(), std::nullopt);
}

TEST_F(RolePlacementTest, OnlyARequestedDrainMovesAShardToAnOverloadedStandby) {
  input.holder.is_draining = peer.health.is_overloaded = true;
  EXPECT_EQ(decide_handover(), HandoverReason::drain);
  input.is_slow = true;
  EXPECT_EQ(decide_handover(), std::nullopt);
}

TEST_F(RolePlacementTest, OverloadedHolderReturnsAShardOnlyToAGatewayWithSpareCapacity) {
  peer.outranks_holder = input.holder.is_overloaded = true;
  EXPECT_EQ(decide_handover(), HandoverReason::placement);
  peer.health.is_overloaded = true;
  EXPECT_EQ(decide_handover(), std::nullopt);
  input.holder.is_overloaded = false;
  EXPECT_EQ(decide_handover(), std::nullopt);
}

TEST_F(RolePlacementTest, OverloadPreventsEveryOtherPlannedMoveButADrain) {
  input.holder.path_quality = PathQuality::degraded;
  EXPECT_EQ(decide_handover(), HandoverReason::core_path_degraded);
  for (GatewayHealth* health : {&input.holder, &peer.health}) {
    health->is_overloaded = true;
    EXPECT_EQ(decide_handover(), std::nullopt);
    input.holder.is_draining = true;
    EXPECT_EQ(decide_handover(), HandoverReason::drain);
    health->is_overloaded = input.holder.is_draining = false;
  }
}

TEST_F(RolePlacementTest, FaultOfTheHolderMovesTheShardUnlessTheStandbyHasItToo) {
  const std::pair<HandoverReason, std::function<void(GatewayHealth&)>> faults[]{
      {HandoverReason::core_path_down, fail_path},
      {HandoverReason::trunks_silent_or_late,
       [](GatewayHealth& health) {
         health.working_trunk_count = health.steady_trunk_count = health.peak_trunk_count = 3;
       }},
      {HandoverReason::no_lease_and_no_ledger, [](GatewayHealth& health) {
         health.has_quorum = false;
         health.has_lost_ledger = true;
       }}};
  input.has_lease = false;
  for (const auto& [reason, apply_fault] : faults) {
    input.holder = peer.health = healthy_gateway;
    apply_fault(input.holder);
    EXPECT_EQ(decide_handover(), reason);
    apply_fault(peer.health);
    EXPECT_EQ(decide_handover(), std::nullopt) << get_name(reason);
  }
}

TEST_F(RolePlacementTest, SilentStandbyIsRemovedOnlyByAHolderThatWorks) {
  input.peer.reset();
  input.standby_silence = standby::response_timeout;
  input.has_later_trunk_message = input.are_most_trunks_working = true;
  EXPECT_EQ(decide_standby(), StandbyFields{.failed_standby_id = GatewayId{2}});
  input.holder.has_late_trunk = true;
  EXPECT_EQ(decide_standby().standby_id, GatewayId{2});
  input.standby_silence = standby::link_timeout;
  EXPECT_EQ(decide_standby().standby_id, GatewayId{});
  input.holder.has_quorum = false;
  EXPECT_EQ(decide_standby().standby_id, GatewayId{2});
}

TEST_F(RolePlacementTest, UnusableStandbyStaysUntilABetterOneOffers) {
  peer.health.lacks_trunks = true;
  EXPECT_EQ(decide_standby(), (StandbyFields{GatewayId{2}, ledger::STANDBY_UNUSABLE}));
  input.is_standby_outranked = true;
  const StandbyFields vacancy = decide_standby();
  EXPECT_EQ(vacancy, StandbyFields{.failed_standby_id = GatewayId{2}});
  vacancy.write_to(record);
  input.record_age = 900ms;
  EXPECT_EQ(decide_standby(), vacancy);
  peer = {GatewayId{3}, healthy_gateway, /*has_complete_replica=*/true, 0s};
  EXPECT_EQ(decide_standby().standby_id, GatewayId{3});
}

TEST_F(RolePlacementTest, DrainedGatewayStandsByOnlyForAHolderWithoutAPath) {
  record.clear_standby_id();
  peer.health.is_draining = true;
  EXPECT_TRUE(decide_placement(input).rejects_peer);
  fail_path(input.holder);
  EXPECT_FALSE(decide_placement(input).rejects_peer);
  EXPECT_EQ(decide_standby(), (StandbyFields{GatewayId{2}, ledger::STANDBY_DRAINED, {}, true}));
}

}  // namespace
}  // namespace stackbond
