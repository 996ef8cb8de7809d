#include <gtest/gtest.h>

#include <vector>

#include "base/prefetch.h"

namespace stackbond {
namespace {

TEST(PrefetchPipeline, HandlesEachItemInOrderAfterAllOfItsLevels) {
  constexpr int level_count = 3;
  for (size_t item_count = 0; item_count < 40; ++item_count) {
    for (const size_t distance : {1, 2, 7, 16}) {
      std::vector<int> next_levels(item_count);
      size_t handled_count = 0;
      run_prefetch_pipeline<level_count>(
          item_count, distance, [&](size_t index, int level) { EXPECT_EQ(level, next_levels.at(index)++); },
          [&](size_t index) {
            EXPECT_EQ(index, handled_count++);
            EXPECT_EQ(next_levels.at(index), level_count);
          });
      EXPECT_EQ(handled_count, item_count) << "distance=" << distance;
    }
  }
}

}  // namespace
}  // namespace stackbond
