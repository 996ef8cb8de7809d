#include "supervisor/disk_comparison.h"

#include <gtest/gtest.h>

namespace stackbond::supervisor {
namespace {

class DiskComparisonTest : public testing::Test {
 protected:
  void advance_voter(const std::string& endpoint, uint32_t write_duration_ms) {
    Status& status = statuses_[endpoint];
    status.set_state("voter");
    status.set_write_duration_ms(write_duration_ms);
    ++(*status.mutable_disk()->mutable_disk_versions())[endpoint];
  }

  std::optional<std::string> poll_member(Duration write_duration, size_t member_count = 3) {
    comparison_.record_statuses(statuses_);
    comparison_.record_write(write_duration);
    return comparison_.find_faster_leader(member_count);
  }

  std::optional<std::string> poll_beside(Duration write_duration, uint32_t first_ms, uint32_t second_ms) {
    advance_voter("first", first_ms);
    advance_voter("second", second_ms);
    return poll_member(write_duration);
  }

  DiskComparison comparison_;
  std::map<std::string, Status> statuses_;
};

TEST_F(DiskComparisonTest, SelectsTheFastestVoterAfterTwoSlowWrites) {
  EXPECT_EQ(poll_beside(440ms, 9, 3), std::nullopt);
  EXPECT_EQ(poll_beside(440ms, 9, 3), "second");
  EXPECT_EQ(poll_beside(190ms, 9, 3), std::nullopt);
  EXPECT_EQ(comparison_.get_write_duration_ms(), 440);
}

TEST_F(DiskComparisonTest, NeedsAQuorumOfMuchFasterDisks) {
  poll_member(440ms);
  EXPECT_EQ(poll_beside(440ms, 400, 400), std::nullopt);
  EXPECT_EQ(poll_beside(440ms, 3, 400), std::nullopt);
  advance_voter("first", 3);
  advance_voter("second", 3);
  EXPECT_EQ(poll_member(440ms, 5), std::nullopt);
}

TEST_F(DiskComparisonTest, IgnoresAHungDiskALearnerAndAnEarlierRelease) {
  poll_member(440ms);
  ASSERT_EQ(poll_beside(440ms, 3, 9), "first");
  advance_voter("second", 9);
  EXPECT_EQ(poll_member(440ms), std::nullopt);

  advance_voter("first", 3);
  advance_voter("second", 9);
  statuses_["first"].set_state("learner");
  EXPECT_EQ(poll_member(440ms), std::nullopt);

  advance_voter("first", 3);
  advance_voter("second", 9);
  statuses_["first"].clear_write_duration_ms();
  EXPECT_EQ(poll_member(440ms), std::nullopt);
}

}  // namespace
}  // namespace stackbond::supervisor
