#include "base/overload_controller.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"

namespace stackbond {
namespace {

// A thread with one FIFO queue, in steps of 1 ms. Bundle N offers packets in proportion to 1 / (N + 4), and follows the
// share after `feedback_delay`.
class OverloadedThread {
 public:
  static constexpr int packets_per_step = 100;
  static constexpr uint32_t bundle_count = 200;

  struct Result {
    // Of the capacity.
    double goodput = 0;
    // The share of the packets that have waited for over 80 ms.
    double late_share = 0;
    double loss_ratio = 0;
    // Of the lightest fifth of the bundles.
    double light_loss_ratio = 0;
  };

  OverloadedThread(bool is_upstream, Duration feedback_delay)
      : is_upstream_(is_upstream), shares_(1 + feedback_delay / 1ms) {}

  // `load` is a multiple of the capacity.
  Result run_for(Duration duration, double load, bool is_stalled = false) {
    counts_ = {};
    for (int step = 0; step < duration / 1ms; ++step) {
      now_ += 1ms;
      offer_packets(load);
      if (!is_stalled) handle_packets();
    }
    return {counts_.handled / (packets_per_step * static_cast<double>(duration / 1ms)), counts_.late / counts_.handled,
            counts_.dropped / counts_.offered, counts_.light_dropped / counts_.light_offered};
  }

  [[nodiscard]] bool is_limiting() const { return controller_.is_limiting(); }

 private:
  struct Counts {
    double offered = 0;
    double dropped = 0;
    double light_offered = 0;
    double light_dropped = 0;
    double handled = 0;
    double late = 0;
  };

  void offer_packets(double load) {
    // The sum of the bundles' weights.
    constexpr double total_weight = 4.06;
    const uint32_t packet_rate = is_upstream_ ? shares_.front().up_packet_rate : shares_.front().down_packet_rate;
    for (uint32_t id = 0; id < bundle_count; ++id) {
      const double light_weight = id >= bundle_count * 4 / 5 ? 1 : 0;
      credits_[id] = packet_rate == 0 ? 1 : std::min(credits_[id] + packet_rate / 1000.0, 1 + packet_rate / 50.0);
      const double random_part = static_cast<double>(random_.generate_uint64() % 1000) / 1000;
      for (auto count = static_cast<int>(load * packets_per_step / total_weight / (id + 4) + random_part); count > 0;
           --count) {
        counts_.offered += 1;
        counts_.light_offered += light_weight;
        if (packet_rate == 0 || credits_[id] >= 1) {
          credits_[id] -= 1;
          queue_.emplace_back(BundleId{id}, now_);
        } else {
          counts_.dropped += 1;
          counts_.light_dropped += light_weight;
        }
      }
    }
  }

  void handle_packets() {
    const Duration delay = queue_.empty() ? 0ms : now_ - queue_.front().second;
    int count = 0;
    for (; count < packets_per_step && !queue_.empty(); ++count, queue_.pop_front()) {
      const auto [id, arrival_time] = queue_.front();
      is_upstream_ ? controller_.count_upstream_packet(id, 1000) : controller_.count_downstream_packet(id, 1000);
      counts_.handled += 1;
      counts_.late += now_ - arrival_time > 80ms ? 1 : 0;
    }
    controller_.add_busy_time(Duration(1ms) * count / packets_per_step +
                              (now_ - std::exchange(poll_time_, now_) - 1ms));
    controller_.update_share({is_upstream_ ? 0ms : delay, is_upstream_ ? delay : 0ms, queue_.size()}, now_);
    shares_.pop_front();
    shares_.push_back(controller_.get_share());
  }

  bool is_upstream_;
  OverloadController controller_{{}};
  std::deque<FairShare> shares_;
  std::deque<std::pair<BundleId, TimePoint>> queue_;
  std::array<double, bundle_count> credits_{};
  Counts counts_;
  SeededRandom random_{1};
  TimePoint now_{1s};
  TimePoint poll_time_{1s};
};

// The load, and whether it is upstream.
class OverloadControllerTest : public testing::TestWithParam<std::tuple<double, bool>> {
 protected:
  const double load_ = std::get<0>(GetParam());
  OverloadedThread thread_{std::get<1>(GetParam()), std::get<1>(GetParam()) ? 50ms : 0ms};
};

TEST_P(OverloadControllerTest, OnlyTheExcessIsLostAndTheLimitEndsWithTheOverload) {
  thread_.run_for(1s, 0.5);
  EXPECT_GT(thread_.run_for(1s, load_).goodput, 0.85);
  const OverloadedThread::Result result = thread_.run_for(5s, load_);
  EXPECT_GT(result.goodput, 0.98);
  EXPECT_EQ(result.late_share, 0);
  // Above that load, every bundle exceeds its fair share.
  EXPECT_LT(load_ <= 2 ? result.light_loss_ratio : 0, 0.01);
  thread_.run_for(2s, 0.7);
  EXPECT_FALSE(thread_.is_limiting());
}

TEST_P(OverloadControllerTest, BacklogOfAStallCausesNoLimit) {
  for (const Duration duration : {20ms, 50ms, 300ms, 2000ms}) {
    thread_.run_for(duration, 0.7, /*is_stalled=*/true);
    EXPECT_EQ(thread_.run_for(3 * duration + 100ms, 0.7).loss_ratio, 0) << duration.count();
  }
}

TEST_P(OverloadControllerTest, FrequentStallsOfAThreadThatKeepsUpCauseNoLimit) {
  SeededRandom random(static_cast<uint64_t>(10 * load_));
  for (int count = 0; count < 500; ++count) {
    thread_.run_for(1ms * (1 + random.generate_uint64() % 80), 0.3, /*is_stalled=*/true);
    ASSERT_EQ(thread_.run_for(1ms * (1 + random.generate_uint64() % 80), 0.3).loss_ratio, 0) << count;
  }
}

// A gateway thread that writes 200 upstream packets per millisecond, and reads its trunks at once.
class UpstreamBacklogTest : public testing::Test {
 protected:
  static constexpr double packets_per_millisecond = 200;

  // `load` is a multiple of the capacity. The owners hold their packets during a stall, and send them one iteration
  // later.
  void run_iteration(double load, Duration stall_duration = {}) {
    const Duration duration = 4ms + stall_duration;
    now_ += duration;
    if (stall_duration == 0ms) backlog_count_ += std::exchange(held_count_, 0);
    held_count_ += static_cast<size_t>(load * packets_per_millisecond * to_milliseconds(duration));
    const auto count = std::min(backlog_count_, static_cast<size_t>(4 * packets_per_millisecond));
    for (size_t index = 0; index < count; ++index)
      controller_.count_upstream_packet(static_cast<BundleId>(random_.generate_uint64() % 500), 300);
    backlog_count_ -= count;
    const Duration busy_time = stall_duration + Duration(1ms) * count / static_cast<int>(packets_per_millisecond);
    controller_.add_busy_time(busy_time);
    controller_.update_share({.up = busy_time, .up_backlog_count = backlog_count_}, now_);
  }

  OverloadController controller_{{}};
  SeededRandom random_{1};
  TimePoint now_{1s};
  size_t held_count_ = 0;
  size_t backlog_count_ = 0;
};

TEST_F(UpstreamBacklogTest, SuddenOverloadIsLimitedWithinAFewIterations) {
  for (int count = 0; count < 100; ++count) run_iteration(0.5);
  for (int count = 0; count < 12; ++count) run_iteration(4);
  EXPECT_NEAR(controller_.get_share().up_packet_rate, 300, 200);
}

TEST_F(UpstreamBacklogTest, ShortStallsThatFollowEachOtherCauseNoLimit) {
  for (int round = 0; round < 300; ++round) {
    while (backlog_count_ > 0) run_iteration(0.75);
    for (int count = 0; count < 50; ++count) run_iteration(0.75);
    for (int stall_count = 0; stall_count < 2; ++stall_count) {
      run_iteration(0.75, 1ms * (20 + random_.generate_uint64() % 35));
      for (uint64_t count = 1 + random_.generate_uint64() % 4; count > 0; --count) run_iteration(0.75);
    }
    ASSERT_FALSE(controller_.is_limiting()) << round;
  }
}

// A worker that is never idle, and handles 20 packets of 50 equal bundles per millisecond from a queue with turns.
class TurnQueueTest : public testing::Test {
 protected:
  static constexpr double fair_packet_rate = 400;

  // The queue's delay changes by `delay_step` in each iteration of 10 ms.
  void run_iterations(int count, Duration delay_step) {
    for (; count > 0; --count) {
      now_ += 10ms;
      delay_ += delay_step;
      for (uint32_t index = 0; index < 200; ++index) controller_.count_downstream_packet(BundleId{index % 50}, 1000);
      controller_.add_busy_time(10ms);
      controller_.update_share({.down = delay_, .up = 10ms}, now_);
    }
  }

  // Returns the share at the end of an overload's start, when the queue is empty again.
  uint32_t start_overload() {
    while (!controller_.is_limiting()) run_iterations(1, 10ms);
    run_iterations(4, -delay_ / 4);
    run_iterations(2, 0ms);
    return controller_.get_share().down_packet_rate;
  }

  OverloadController controller_{{.is_downstream_fifo = false}};
  TimePoint now_{1s};
  Duration delay_{};
};

TEST_F(TurnQueueTest, FirstCutAllowsForThePacketsThatHaveJoinedTheQueue) {
  const double share = start_overload();
  const double offered_rate = 2 * fair_packet_rate;
  EXPECT_NEAR(share * get_admitted_share_fraction(offered_rate, share / 1.1), fair_packet_rate, fair_packet_rate / 4);
}

TEST_F(TurnQueueTest, ShareRisesQuicklyWhileTheQueuesAreEmptyAlthoughTheThreadIsNeverIdle) {
  const uint32_t share = start_overload();
  run_iterations(100, 0ms);
  EXPECT_GT(controller_.get_share().down_packet_rate, 2 * share);
}

INSTANTIATE_TEST_SUITE_P(Loads, OverloadControllerTest, testing::Combine(testing::Values(1.1, 2, 4), testing::Bool()));

}  // namespace
}  // namespace stackbond
