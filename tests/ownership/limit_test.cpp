// The small classes that decide when a stall counts, and that bound what stalls and requests can cause.

#include <gtest/gtest.h>

#include "agent/stall_reporter.h"
#include "group/move_limiter.h"
#include "server/control_queue.h"
#include "server/demotion.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

constexpr TimePoint origin{100s};

TEST(StallReporterTest, ReportsADurationOnlyAfterRepliesToTwoRounds) {
  StallReporter reporter;
  EXPECT_FALSE(reporter.poll(origin, origin + 499ms));
  const StallReporter::Round first = reporter.poll(origin, origin + 500ms).value();
  EXPECT_TRUE(reporter.handle_reply(first.number, {7}, origin + 520ms));
  EXPECT_TRUE(reporter.handle_reply(first.number, {8}, origin + 530ms));
  const StallReporter::Round second = reporter.poll(origin, origin + 750ms).value();
  EXPECT_EQ(second.report.duration_ms, 0);
  EXPECT_TRUE(reporter.handle_reply(second.number, {9}, origin + 770ms));

  const StallReport report = reporter.poll(origin, origin + 770ms).value().report;
  EXPECT_EQ(report.duration_ms, 770);
  EXPECT_EQ(report.challenge, 9);
}

TEST(StallReporterTest, SiteWithoutRepliesNeverReportsADurationAndSlowsDown) {
  StallReporter reporter;
  int round_count = 0;
  for (TimePoint now = origin; now < origin + 13s; now += 10ms) {
    if (const auto round = reporter.poll(origin, now)) {
      EXPECT_EQ(round->report.duration_ms, 0);
      ++round_count;
    }
  }
  EXPECT_EQ(round_count, 20);
}

TEST(StallReporterTest, IgnoresRepliesOfAnEarlierStallOrOfNoRound) {
  StallReporter reporter;
  const uint32_t number = reporter.poll(origin, origin + 500ms).value().number;
  EXPECT_FALSE(reporter.handle_reply(number + 1, {}, origin + 510ms));
  EXPECT_FALSE(reporter.poll(no_deadline, origin + 600ms));
  EXPECT_EQ(reporter.get_deadline(), no_deadline);
  EXPECT_TRUE(reporter.poll(origin + 1s, origin + 1500ms));
  EXPECT_FALSE(reporter.handle_reply(number, {}, origin + 1510ms));
}

TEST(MoveLimiterTest, BoundsTheBundlesOfAWindow) {
  MoveLimiter limiter;
  EXPECT_TRUE(limiter.try_admit_move(BundleId{1}, Epoch{1}, 2, origin));
  EXPECT_TRUE(limiter.try_admit_move(BundleId{2}, Epoch{1}, 2, origin + 1s));
  EXPECT_FALSE(limiter.try_admit_move(BundleId{3}, Epoch{1}, 2, origin + 9s));
  EXPECT_TRUE(limiter.try_admit_move(BundleId{2}, Epoch{1}, 2, origin + 9s));
  EXPECT_TRUE(limiter.try_admit_move(BundleId{3}, Epoch{1}, 2, origin + 10s));
  EXPECT_FALSE(limiter.try_admit_move(BundleId{4}, Epoch{1}, 2, origin + 10s));
}

class DemotionTest : public testing::Test {
 protected:
  void lose_all_bundles() {
    for (const uint32_t id : {1, 2}) demotion.handle_lost_bundle(BundleId{id}, 0);
  }

  void report_peer(uint16_t id, bool is_available, bool has_ingress_traffic = true) {
    control::HeartbeatResponse response;
    response.set_is_unavailable(!is_available);
    response.set_has_ingress_traffic(has_ingress_traffic);
    demotion.handle_peer_heartbeat(ServerId{id}, response);
  }

  MemoryStore store;
  SeededRandom random{1};
  ControlContext context{ServerId{1}, store, random, origin};
  Demotion demotion{context};
};

TEST_F(DemotionTest, NeedsHalfOfTheBundlesWithinTenSeconds) {
  for (uint32_t id = 1; id <= 4; ++id) demotion.handle_lost_bundle(BundleId{id}, 10 - id);
  context.now += 10s;
  for (uint32_t id = 5; id <= 6; ++id) demotion.handle_lost_bundle(BundleId{id}, 10 - id);
  EXPECT_FALSE(demotion.is_demoted());
  demotion.handle_lost_bundle(BundleId{7}, 3);
  EXPECT_TRUE(demotion.is_demoted());
}

TEST_F(DemotionTest, OneSubscriberDemotesNoServer) {
  for (int count = 0; count < 10; ++count) demotion.handle_lost_bundle(BundleId{1}, 0);
  EXPECT_FALSE(demotion.is_demoted());
}

TEST_F(DemotionTest, HoldDownDoublesWhileTheFaultRecurs) {
  for (const Duration hold_down : {5s, 10s, 20s}) {
    lose_all_bundles();
    context.now += hold_down - 1ms;
    EXPECT_TRUE(demotion.is_demoted());
    context.now += 1ms;
    EXPECT_FALSE(demotion.is_demoted());
  }
  context.now += 320s;
  lose_all_bundles();
  context.now += 5s;
  EXPECT_FALSE(demotion.is_demoted());
}

TEST_F(DemotionTest, YieldsItsChannelsOnlyWhileHalfOfThePeersAreAvailable) {
  report_peer(2, /*is_available=*/true);
  report_peer(3, /*is_available=*/false);
  EXPECT_FALSE(demotion.must_yield_channels());
  lose_all_bundles();
  EXPECT_TRUE(demotion.must_yield_channels());
  report_peer(4, /*is_available=*/false);
  EXPECT_FALSE(demotion.must_yield_channels());
  report_peer(4, /*is_available=*/true);
  EXPECT_TRUE(demotion.must_yield_channels());
  context.now += 1s;
  EXPECT_FALSE(demotion.must_yield_channels());
}

TEST_F(DemotionTest, RouteStaysWhileNoSiteReachesAnAvailablePeer) {
  lose_all_bundles();
  report_peer(2, /*is_available=*/true, /*has_ingress_traffic=*/false);
  EXPECT_FALSE(demotion.must_yield_channels());
}

class ControlQueueTest : public testing::Test {
 protected:
  std::deque<WorkerEvent> events;
  ControlQueue queue{[this](WorkerEvent event) { events.push_back(std::move(event)); },
                     [this] { return events.size(); }};
};

TEST_F(ControlQueueTest, BacklogOfOtherEventsDropsNoJoinAndASiteCannotGrowIt) {
  for (int count = 0; count < 2000; ++count) queue.post_event(BundleClaimed{});
  for (int count = 0; count < 2000; ++count) queue.post_event(ChannelMoved{});
  EXPECT_EQ(events.size(), 2000);
  EXPECT_TRUE(queue.has_room_for_join());
  EXPECT_TRUE(queue.has_room_for_stale_data());
}

TEST_F(ControlQueueTest, StaleDataLeavesRoomForJoins) {
  queue.post_event(WorkerStatus{});
  while (queue.has_room_for_stale_data()) queue.post_event(SiteRequestReceived{});
  EXPECT_EQ(events.size(), 1 + 256);
  while (queue.has_room_for_join()) queue.post_event(SiteRequestReceived{});
  EXPECT_EQ(events.size(), 1 + 512);
  events.pop_front();
  EXPECT_FALSE(queue.has_room_for_join());
  events.pop_front();
  EXPECT_TRUE(queue.has_room_for_join());
}

TEST(LossyStallTest, ProbeBurstsAndAThirdRoundPrecedeTheProof) {
  StallReporter reporter;
  reporter.poll(TimePoint{1s}, TimePoint{1s});
  reporter.poll(no_deadline, TimePoint{1400ms});
  constexpr TimePoint stall_start_time{2s};
  TimePoint now = stall_start_time + 250ms;
  for (int index = 0; index < 4; ++index) {
    const auto round = reporter.poll(stall_start_time, now += 250ms).value();
    EXPECT_EQ(round.report.duration_ms > 0, index == 3);
    ASSERT_TRUE(reporter.handle_reply(round.number, {.challenge = 1}, now));
    // An owner answers simultaneous probes only once, so each pair has its own time.
    int probe_pair_count = 0;
    for (TimePoint time = now; reporter.take_due_probes(/*channel_count=*/2, time); time += 6ms) {
      ++probe_pair_count;
      ASSERT_FALSE(reporter.take_due_probes(/*channel_count=*/2, time + 5ms));
    }
    EXPECT_EQ(probe_pair_count, index < 2 ? 16 : 0);
  }
}

TEST(LossyStallTest, UnansweredRoundAddsARound) {
  StallReporter reporter;
  TimePoint now = origin + 500ms;
  ASSERT_TRUE(reporter.poll(origin, now));
  for (int index = 0; index < 4; ++index) {
    const auto round = reporter.poll(origin, now += 250ms).value();
    EXPECT_EQ(round.report.duration_ms > 0, index == 3);
    ASSERT_TRUE(reporter.handle_reply(round.number, {.challenge = 1}, now));
  }
}

}  // namespace
}  // namespace stackbond
