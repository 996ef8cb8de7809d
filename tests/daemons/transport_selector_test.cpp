#include "agent/daemon/transport_selector.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/timing.h"

namespace stackbond {
namespace {

// A geostationary channel whose bundle has no owner, so that only pings get answers.
class TransportSelectorTest : public testing::Test {
 protected:
  // Every `pong_period`th ping gets a pong, or none if that is 0. Returns for how long the transport was TCP.
  Duration run_channel(Duration duration, int pong_period, bool is_tcp_answered) {
    constexpr Duration step = 10ms;
    Duration tcp_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step) {
      selector_.handle_silence(now_);
      for (; !pong_times_.empty() && pong_times_.front() <= now_; pong_times_.pop_front())
        selector_.handle_udp_answer(now_);
      if (selector_.poll(is_tcp_answered && selector_.needs_tcp_connection(), now_)) {
        ++ping_count_;
        selector_.handle_ping_sent(/*is_ipv4=*/!is_dual_stack_ || ping_count_ % 2 == 0);
        if (pong_period != 0 && ping_count_ % pong_period == 0)
          pong_times_.push_back(now_ + timing::max_channel_round_trip);
      }
      EXPECT_GT(selector_.get_deadline(), now_);
      has_dialed_tcp_ |= selector_.needs_tcp_connection();
      if (selector_.get_transport() == ChannelTransport::tcp) tcp_duration += step;
    }
    return tcp_duration;
  }

  TransportSelector selector_;
  TimePoint now_;
  std::deque<TimePoint> pong_times_;
  int ping_count_ = 0;
  bool is_dual_stack_ = false;
  bool has_dialed_tcp_ = false;
};

TEST_F(TransportSelectorTest, OpensNoConnectionWhileServersAnswerPings) {
  run_channel(60s, 1, true);
  EXPECT_FALSE(has_dialed_tcp_);
}

TEST_F(TransportSelectorTest, StaysOnUdpThroughAnOutageOfBothAndPingsRarely) {
  EXPECT_EQ(run_channel(600s, 0, false), 0s);
  EXPECT_LT(ping_count_, 150);
  EXPECT_EQ(run_channel(10s, 1, true), 0s);
}

TEST_F(TransportSelectorTest, FallsBackAndReturnsOnlyWhenUdpIsReliable) {
  EXPECT_GT(run_channel(60s, 0, true), 57s);
  EXPECT_EQ(run_channel(600s, 10, true), 600s);
  EXPECT_LT(run_channel(60s, 1, true), 8s);
}

TEST_F(TransportSelectorTest, ReturnsInTimeIfOnlyOneAddressFamilyWorks) {
  is_dual_stack_ = true;
  for (Duration block_duration = 60s; block_duration < 70s; block_duration += 100ms) {
    selector_ = {};
    pong_times_.clear();
    ASSERT_GT(run_channel(block_duration, 0, true), 57s);
    EXPECT_LT(run_channel(20s, 2, true), 8s);
  }
}

TEST_F(TransportSelectorTest, LeavesTcpWhenItFailsToo) {
  ASSERT_GT(run_channel(10s, 0, true), 0s);
  EXPECT_EQ(run_channel(10s, 0, false), 0s);
  EXPECT_GT(run_channel(10s, 0, true), 8s);
}

}  // namespace
}  // namespace stackbond
