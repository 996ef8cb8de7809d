#include "agent/address_order.h"

#include <gmock/gmock.h>

#include <set>

#include "agent/daemon/server_address_book.h"

namespace stackbond {
namespace {

TEST(AddressOrderTest, DialsEachAddressOncePerRound) {
  for (size_t count = 1; count <= ServerAddressBook::max_address_count; ++count) {
    std::set<size_t> indexes;
    for (size_t attempt = 0; attempt < count; ++attempt) indexes.insert(select_address_index(977 + attempt, count));
    EXPECT_EQ(indexes.size(), count);
    EXPECT_EQ(*indexes.rbegin(), count - 1);
  }
}

TEST(AddressOrderTest, LeavesAFailedHalfWithinThreeAttempts) {
  for (size_t count = 2; count <= ServerAddressBook::max_address_count; ++count) {
    size_t failure_count = 0;
    for (size_t attempt = 0; attempt < 2 * count; ++attempt) {
      failure_count = select_address_index(attempt, count) < count / 2 ? failure_count + 1 : 0;
      ASSERT_LE(failure_count, 3) << "count=" << count;
    }
  }
}

}  // namespace
}  // namespace stackbond
