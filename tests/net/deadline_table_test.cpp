#include "base/deadline_table.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace stackbond {
namespace {

TEST(DeadlineTableTest, ExpiresTheSameIndexesAsALinearSearch) {
  SeededRandom random(1);
  DeadlineTable table;
  std::vector<TimePoint> deadlines;
  size_t expired_count = 0;
  for (TimePoint now(1s); now < TimePoint(3s); now += 1ms) {
    if (deadlines.size() < 100) deadlines.push_back(no_deadline);
    table.reserve_indexes(deadlines.size());
    const size_t set_index = random.generate_uint64() % deadlines.size();
    table.set_deadline(set_index, deadlines[set_index] = now + Duration(random.generate_uint64() % 200'000));
    const size_t lowered_index = random.generate_uint64() % deadlines.size();
    table.lower_deadline(lowered_index, now + 50ms);
    deadlines[lowered_index] = std::min(deadlines[lowered_index], now + 50ms);

    table.remove_expired(now, [&](size_t index) {
      EXPECT_LE(std::exchange(deadlines[index], no_deadline), now);
      ++expired_count;
    });
    ASSERT_GT(table.get_lower_bound(), now);
    ASSERT_LE(table.get_lower_bound(), std::ranges::min(deadlines));
  }
  EXPECT_GT(expired_count, 1000);
}

}  // namespace
}  // namespace stackbond
