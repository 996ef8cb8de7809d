#include "server/backlog_shedder.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

using DatagramKind = BacklogShedder::Kind;

double measure_admitted_share(BacklogShedder& shedder, DatagramKind kind, Duration queue_delay) {
  constexpr int count = 10'000;
  int admitted_count = 0;
  for (int index = 0; index < count; ++index) admitted_count += shedder.try_admit_datagram(kind, queue_delay) ? 1 : 0;
  return static_cast<double>(admitted_count) / count;
}

TEST(BacklogShedderTest, AdmitsFewerSearchesAsTheDelayGrows) {
  BacklogShedder shedder;
  EXPECT_EQ(measure_admitted_share(shedder, DatagramKind::search, 100ms), 1);
  EXPECT_NEAR(measure_admitted_share(shedder, DatagramKind::search, 200ms), 0.25, 0.02);
  EXPECT_NEAR(measure_admitted_share(shedder, DatagramKind::search, 300ms), 0.125, 0.02);
  EXPECT_EQ(measure_admitted_share(shedder, DatagramKind::handshake, 300ms), 1);
  EXPECT_EQ(measure_admitted_share(shedder, DatagramKind::established, 300ms), 1);
}

TEST(BacklogShedderTest, KeepsALongBacklogOnlyWhileFewSitesSearch) {
  BacklogShedder shedder;
  for (int index = 0; index < 10'000; ++index) {
    if (index % 20 == 0) shedder.try_admit_datagram(DatagramKind::search, 2s);
    ASSERT_TRUE(shedder.try_admit_datagram(DatagramKind::established, 2s));
  }
  measure_admitted_share(shedder, DatagramKind::search, 400ms);
  EXPECT_FALSE(shedder.try_admit_datagram(DatagramKind::established, 400ms));
  EXPECT_GT(measure_admitted_share(shedder, DatagramKind::established, 400ms), 0.7);
}

// Reading a datagram takes 100 us and dropping it 2 us. A site searches, at eight times its rate, while its latest
// admitted datagram was 500 ms late. The worker starts with the backlog of a pause of 2 s.
TEST(BacklogShedderTest, BacklogOfAPauseEndsAlthoughTheSitesSearch) {
  BacklogShedder shedder;
  std::vector<bool> is_searching(1000);
  TimePoint worker_time{2s};
  Duration queue_delay{};
  for (int step = 0; step < 50'000; ++step) {
    const TimePoint arrival_time{step * 200us};
    const size_t site = step % is_searching.size();
    const bool was_searching = is_searching[site];
    for (int count = 0; count < (was_searching ? 8 : 1); ++count) {
      worker_time = std::max(worker_time, arrival_time);
      queue_delay = worker_time - arrival_time;
      const bool is_admitted =
          shedder.try_admit_datagram(was_searching ? DatagramKind::search : DatagramKind::established, queue_delay);
      worker_time += is_admitted ? 100us : 2us;
      if (is_admitted) is_searching[site] = queue_delay > 500ms;
    }
  }
  EXPECT_EQ(queue_delay, 0ms);
}

}  // namespace
}  // namespace stackbond
