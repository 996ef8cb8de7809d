// The rate plan across delays, terms and sessions, in virtual time.

#include "server/upstream_policer.h"
#include "tests/subscribers/provisioned_group.h"

namespace stackbond {
namespace {

class RatePlanTest : public ProvisionedGroup {
 protected:
  static constexpr size_t packet_size = 1000;
  // 2 Mbit/s.
  static constexpr size_t plan_packets_per_second = 250;

  RatePlanTest() {
    change_site({.up_rate_kbps = 2000});
    run_for(2s);
  }

  void send_upstream(size_t count, Duration interval) {
    for (; count > 0; --count) {
      agent_->enqueue_packet(make_ip_packet(make_address("100.64.0.2"), make_address("198.18.0.1"), packet_size), now_);
      run_for(interval);
    }
  }
};

TEST_F(RatePlanTest, PacketsThatWaitedBehindAGapAreNotDropped) {
  // Only the first packet has this size, and it is lost until the filter is removed.
  constexpr size_t min_lost_size = 400;
  constexpr size_t small_packet_size = 100;
  const auto send_packet = [&](size_t size) {
    agent_->enqueue_packet(make_ip_packet(make_address("100.64.0.2"), make_address("198.18.0.1"), size), now_);
  };
  change_site({.up_rate_kbps = 100});
  run_for(2s);
  filter_datagram_ = [](const RecordedDatagram& datagram) {
    return datagram.port != Port::site || datagram.bytes.size() < min_lost_size;
  };
  send_packet(min_lost_size);
  // 80% of the plan for 700 ms.
  for (int count = 0; count < 70; ++count) {
    run_for(10ms);
    send_packet(small_packet_size);
  }
  ASSERT_EQ(core_port.written.size(), 0);
  filter_datagram_ = {};
  run_for(2s);
  EXPECT_EQ(core_port.written.size(), 71);
}

TEST_F(RatePlanTest, AgentLearnsThePlanAtTheStartOfASession) {
  restart_agent();
  send_upstream(plan_packets_per_second, 0ms);
  run_for(200ms);
  EXPECT_LT(core_port.written.size(), plan_packets_per_second / 4);
  run_for(1s);
  EXPECT_EQ(core_port.written.size(), plan_packets_per_second);
}

// Offers `count` packets of 1,000 bytes from `sequence` on, and returns how many `policer` admits.
size_t count_admitted_packets(UpstreamPolicer& policer, SequenceNumber sequence, size_t count, TimePoint now) {
  size_t admitted_count = 0;
  for (; count > 0; --count) admitted_count += policer.try_admit_packet(sequence++, 1000, now) ? 1 : 0;
  return admitted_count;
}

TEST(UpstreamPolicerTest, BindsASiteThatIgnoresThePlanAndRestarts) {
  UpstreamPolicer policer(5s);
  policer.set_rate(800);
  TimePoint now{100s};
  EXPECT_EQ(count_admitted_packets(policer, 0, 10'000, now), 501);
  for (int second = 0; second < 10; ++second) {
    policer.start_session();
    EXPECT_EQ(count_admitted_packets(policer, 0, 10'000, now += 1s), 100);
  }
}

TEST(UpstreamPolicerTest, ChargesAResentPacketOnce) {
  UpstreamPolicer policer(5s);
  policer.set_rate(800);
  TimePoint now{100s};
  for (SequenceNumber sequence = 0; sequence < 2000; sequence += 100)
    ASSERT_EQ(count_admitted_packets(policer, sequence, 100, now += 1s), 100);
  EXPECT_EQ(count_admitted_packets(policer, 0, 2100, now += 1s), 2100);
}

}  // namespace
}  // namespace stackbond
