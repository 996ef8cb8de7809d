#include "tests/checker/history_fixture.h"

namespace stackbond::lab {
namespace {

// Three upstream packets of 100 bytes are sent, and two arrive.
class UsageCheckTest : public HistoryTest {
 protected:
  void SetUp() override {
    HistoryTest::SetUp();
    send_upstream(3);
    deliver_upstream(0);
    deliver_upstream(1);
  }

  Violations check_billed_bytes(uint64_t byte_count) {
    return check_events({}, {.delivered_count = 2, .lost_count = 1, .billed_bytes = byte_count});
  }
};

TEST_F(UsageCheckTest, RequiresBilledBytesBetweenReceivedAndSent) {
  EXPECT_EQ(check_billed_bytes(199), (Violations{{"unbilled_bytes", 1}}));
  EXPECT_EQ(check_billed_bytes(200), Violations{});
  EXPECT_EQ(check_billed_bytes(300), Violations{});
  EXPECT_EQ(check_billed_bytes(305), (Violations{{"overbilled_bytes", 5}}));
}

TEST_F(UsageCheckTest, AllowsUnbilledBytesOnlyIfBothTheOwnerAndTheSiteMayHaveLostThem) {
  const std::vector<Event> earlier_events = events_;
  const auto is_excused = [&](std::initializer_list<Event> faults) {
    events_ = earlier_events;
    events_.insert(events_.end(), faults);
    return !check_billed_bytes(199).contains("unbilled_bytes");
  };
  const Event power_loss{7500ms, 0, PowerLost{}};
  const Event owner_crash{8s, 0, ServerImpaired{9s, ServerId{1}, /*is_crash=*/1}};
  const Event holder_fault{7s, 0, GatewayImpaired{9s, GatewayId{1}}};
  const Event shard{1s, 0, ShardAssigned{ShardId{1}}};
  EXPECT_TRUE(is_excused({shard, power_loss, owner_crash, holder_fault}));
  EXPECT_TRUE(is_excused({shard, power_loss, owner_crash, {7s, 0, ServerImpaired{9s, ServerId{1}}}}));
  EXPECT_FALSE(is_excused({shard, owner_crash, holder_fault}));
  EXPECT_FALSE(is_excused({shard, power_loss, owner_crash}));
  EXPECT_FALSE(is_excused({shard, power_loss, owner_crash, {7s, 0, GatewayImpaired{9s, GatewayId{2}}}}));
  EXPECT_FALSE(is_excused({shard, power_loss, owner_crash, {7s, 0, GatewayUnleased{9s, GatewayId{1}}}}));
  EXPECT_FALSE(is_excused({shard, power_loss, holder_fault, {8s, 0, ServerImpaired{9s, ServerId{1}}}}));
  EXPECT_FALSE(is_excused({shard, power_loss, holder_fault, {8s, 0, ServerImpaired{9s, ServerId{2}, /*is_crash=*/1}}}));
  const Event short_crash{8s, 0, ServerImpaired{8003ms, ServerId{1}, /*is_crash=*/1}};
  const auto fail_holder = [](Duration time, uint8_t is_crash) {
    return Event{time, 0, GatewayFaulted{9s, GatewayId{1}, is_crash}};
  };
  EXPECT_TRUE(is_excused({shard, power_loss, short_crash, fail_holder(8500ms, /*is_crash=*/1)}));
  EXPECT_FALSE(is_excused({shard, power_loss, short_crash, fail_holder(8700ms, /*is_crash=*/1)}));
  EXPECT_FALSE(is_excused({shard, power_loss, short_crash, fail_holder(8500ms, /*is_crash=*/0)}));
  // The site has had the time to tell the next owner.
  EXPECT_FALSE(is_excused(
      {shard, owner_crash, holder_fault, {9s, 0, TermStarted{{Epoch{2}, 0}, ServerId{2}}}, {13s, 0, PowerLost{}}}));
}

TEST_F(UsageCheckTest, ReportsEachDecreaseOfAFigure) {
  record_event(UsageRead{Direction::up, 2, 200});
  record_event(UsageRead{Direction::down, 0, 0});
  record_event(UsageRead{Direction::up, 2, 200});
  EXPECT_EQ(check_billed_bytes(200), Violations{});
  record_event(UsageRead{Direction::up, 1, 200});
  record_event(UsageRead{Direction::up, 2, 199});
  EXPECT_EQ(check_billed_bytes(200), (Violations{{"falling_usage", 2}}));
}

}  // namespace
}  // namespace stackbond::lab
