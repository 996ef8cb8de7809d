#include "server/upstream_throttle.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "tests/support/buffered_io.h"

namespace stackbond {
namespace {

class UpstreamThrottleTest : public testing::Test {
 protected:
  static Bytes make_udp_packet(uint8_t port, size_t size) {
    Bytes packet = make_ip_packet(IpAddress::from_ipv4(1), IpAddress::from_ipv4(2), size);
    packet[9] = 17;
    packet[21] = port;
    return packet;
  }

  // The site offers `packet_rate` large packets per second. Returns how many of those the owner takes.
  int count_taken_packets(Duration duration, int packet_rate, uint32_t share) {
    int count = 0;
    for (int index = 0; index < packet_rate * duration / 1s; ++index) {
      now_ += Duration(1s) / packet_rate;
      throttle_.update_limit(share, 0, now_);
      if (throttle_.is_exceeded(now_)) continue;
      ++count;
      throttle_.count_packet(make_udp_packet(1, 1250), now_);
    }
    return count;
  }

  // Returns how often the limit changes in 1 s, while the share varies by 10% around `share`.
  int count_changes(int packet_rate, size_t packet_size, uint32_t share) {
    int change_count = 0;
    for (int index = 0; index < packet_rate; ++index) {
      now_ += Duration(1s) / packet_rate;
      throttle_.count_packet(make_udp_packet(1, packet_size), now_);
      if (throttle_.update_limit(share - share / 10 * (index / 7 % 2), 0, now_)) ++change_count;
    }
    return change_count;
  }

  UpstreamThrottle throttle_;
  TimePoint now_;
};

TEST_F(UpstreamThrottleTest, TellsALightSiteOnlyOfLargeChanges) {
  EXPECT_EQ(count_changes(50, 200, 500), 1);
  EXPECT_EQ(count_changes(50, 200, 5000), 1);
}

TEST_F(UpstreamThrottleTest, ConvertsTheShareByTheSitesPacketSizeAndEndsWithIt) {
  EXPECT_LE(count_changes(2000, 1250, 500), 21);
  EXPECT_NEAR(throttle_.get_kbps(), 4750, 250);
  count_changes(2000, 125, 500);
  EXPECT_NEAR(throttle_.get_kbps(), 475, 40);
  EXPECT_TRUE(throttle_.update_limit(0, 0, now_));
  EXPECT_EQ(throttle_.get_kbps(), 0);
}

TEST_F(UpstreamThrottleTest, LeavesRoomForACall) {
  count_changes(2000, 64, 25);
  EXPECT_LT(throttle_.get_kbps(), 40);
  count_changes(50, 200, 25);
  EXPECT_GE(throttle_.get_kbps(), 120);
}

TEST_F(UpstreamThrottleTest, FindsACallThatTheLowestLimitHasSlowedDown) {
  throttle_.update_limit(8, 0, now_);
  count_changes(20, 200, 8);
  EXPECT_GE(throttle_.get_kbps(), 120);
}

TEST_F(UpstreamThrottleTest, LeavesRoomForTheAcknowledgementsOfADownload) {
  constexpr int down_packet_rate = 2000;
  constexpr size_t acknowledgement_size = 52;
  for (int count = 0; count < down_packet_rate; count += 2) {
    now_ += Duration(2s) / down_packet_rate;
    throttle_.count_packet(make_udp_packet(1, acknowledgement_size), now_);
    throttle_.update_limit(down_packet_rate / 8, count, now_);
  }
  EXPECT_GE(throttle_.get_kbps() * 125, down_packet_rate / 2 * acknowledgement_size);
  EXPECT_LE(throttle_.get_kbps() * 125, down_packet_rate * acknowledgement_size);
}

TEST_F(UpstreamThrottleTest, HoldsASiteThatIgnoresItsLimitToItsShare) {
  count_taken_packets(4s, 5000, 100);
  EXPECT_NEAR(count_taken_packets(10s, 5000, 100), 1100, 100);
  EXPECT_EQ(count_taken_packets(1s, 5000, 0), 5000);
}

TEST_F(UpstreamThrottleTest, TakesWhatASiteHasSentBeforeACutOrDuringARepair) {
  count_taken_packets(1s, 5000, 0);
  EXPECT_EQ(count_taken_packets(1s, 5000, 100), 5000);
  EXPECT_EQ(count_taken_packets(5s, 100, 100), 500);
  now_ += 1500ms;
  EXPECT_EQ(count_taken_packets(15ms, 10'000, 100), 150);
  EXPECT_EQ(count_taken_packets(5s, 100, 100), 500);
}

TEST_F(UpstreamThrottleTest, ReportsACallAmongTransfersAndNoTransferAlone) {
  SeededRandom random(1);
  const auto count_notices = [&](bool has_call) {
    int count = 0;
    for (int millisecond = 0; millisecond < 10'000; ++millisecond) {
      now_ += 1ms;
      constexpr std::array<size_t, 4> sizes{64, 200, 1280, 1500};
      const uint64_t value = random.generate_uint64();
      throttle_.count_packet(make_udp_packet(value % 4, sizes[value / 4 % 4]), now_);
      if (has_call && millisecond % 20 == 0) throttle_.count_packet(make_udp_packet(9, 200), now_);
      count += throttle_.take_call_notice(now_) ? 1 : 0;
    }
    return count;
  };
  EXPECT_LE(count_notices(false), 1);
  EXPECT_EQ(count_notices(true), 10);
}

}  // namespace
}  // namespace stackbond
