#include "net/update_thread.h"

#include <gmock/gmock.h>

#include <future>
#include <stdexcept>
#include <vector>

namespace stackbond {
namespace {

TEST(UpdateThreadTest, ABlockedUpdateDelaysNoCallerAndIsFollowedByTheLatestValue) {
  std::vector<int> values;
  std::promise<void> start;
  std::promise<void> permission;
  {
    UpdateThread<int> thread([&](int value) {
      if (value == 1) {
        start.set_value();
        permission.get_future().wait();
      }
      values.push_back(value);
    });
    thread.post_value(1);
    start.get_future().wait();
    thread.post_value(2);
    thread.post_value(3);
    permission.set_value();
  }
  EXPECT_THAT(values, testing::ElementsAre(1, 3));
}

TEST(UpdateThreadTest, ALaterPostRethrowsTheErrorOfAnUpdate) {
  UpdateThread<int> thread([](int /*value*/) { throw std::range_error("the update has failed"); });
  const auto post_until_error = [&] {
    for (;; std::this_thread::yield()) thread.post_value(1);
  };
  EXPECT_THROW(post_until_error(), std::range_error);
}

}  // namespace
}  // namespace stackbond
