#include "group/queue_progress.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

TEST(QueueProgress, WaitRestartsWithEachEarlierRequestAndNotWithALaterOne) {
  QueueProgress progress;
  const TimePoint request_time{10s};
  EXPECT_EQ(progress.get_wait_start(request_time), request_time);
  progress.record_completion(TimePoint{8s}, TimePoint{9s});
  EXPECT_EQ(progress.get_wait_start(request_time), request_time);
  progress.record_completion(request_time, TimePoint{12s});
  EXPECT_EQ(progress.get_wait_start(request_time), TimePoint{12s});
  progress.record_completion(TimePoint{11s}, TimePoint{13s});
  EXPECT_EQ(progress.get_wait_start(request_time), request_time);
}

}  // namespace
}  // namespace stackbond
