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
  const Violations unbilled{{"unbilled_bytes", 1}};
  events_.push_back({7s, 0, ServerImpaired{9s, ServerId{1}}});
  events_.push_back({7500ms, 0, ServerImpaired{9s, ServerId{2}}});
  events_.push_back({7500ms, 0, PowerLost{}});
  EXPECT_EQ(check_billed_bytes(199), unbilled);
  events_.push_back({8s, 0, ServerImpaired{9s, ServerId{1}}});
  EXPECT_EQ(check_billed_bytes(199), Violations{});
  std::erase_if(events_, [](const Event& event) { return std::holds_alternative<PowerLost>(event.data); });
  EXPECT_EQ(check_billed_bytes(199), unbilled);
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
