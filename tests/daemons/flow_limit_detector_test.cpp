#include "agent/daemon/flow_limit_detector.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace stackbond {
namespace {

class FlowLimitDetectorTest : public testing::TestWithParam<Duration> {
 protected:
  // The channel loses a port twice a second while it is on UDP. Returns for how long a limit was reported.
  Duration run_channel(Duration duration, const std::function<bool(int)>& is_ping_answered) {
    constexpr Duration step = 10ms;
    Duration limit_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step) {
      if (!detector_.has_flow_limit() && now_.time_since_epoch() % 500ms == 0ms) detector_.handle_port_loss(now_);
      for (; !pong_times_.empty() && pong_times_.front() <= now_; pong_times_.pop_front()) detector_.handle_pong(now_);
      if (!detector_.is_testing()) ping_index_ = 0;
      if (detector_.poll(now_)) {
        ++ping_count_;
        if (is_ping_answered(ping_index_++)) pong_times_.push_back(now_ + GetParam());
      }
      EXPECT_GT(detector_.get_deadline(), now_);
      if (detector_.has_flow_limit()) limit_duration += step;
    }
    return limit_duration;
  }

  FlowLimitDetector detector_;
  TimePoint now_;
  std::deque<TimePoint> pong_times_;
  int ping_index_ = 0;
  int ping_count_ = 0;
};

TEST_P(FlowLimitDetectorTest, ReportsALimitUntilATestPasses) {
  EXPECT_GT(run_channel(600s, [](int index) { return index < 16; }), 595s);
  EXPECT_LT(ping_count_, 600);
  EXPECT_EQ(run_channel(600s, [](int /*index*/) { return false; }), 600s);
  EXPECT_LT(run_channel(600s, [](int /*index*/) { return true; }), 165s);
}

TEST_P(FlowLimitDetectorTest, TakesNeitherLossesNorAnOutageForALimit) {
  SeededRandom random(1);
  EXPECT_EQ(run_channel(3600s, [&](int /*index*/) { return random.generate_uint64() % 2 == 0; }), 0s);
  EXPECT_LT(ping_count_, 2000);
  EXPECT_EQ(run_channel(600s, [](int /*index*/) { return false; }), 0s);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, FlowLimitDetectorTest, testing::Values(20ms, 600ms));

}  // namespace
}  // namespace stackbond
