#include "multilink/parity_group.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace stackbond {
namespace {

// The receiver gets each datagram of two groups, and the first group's parity, in any order or not at all.
TEST(ParityGroup, RecoversExactlyTheOnlyMissingDatagramOrNothing) {
  std::mt19937_64 random(1);
  int recovered_count = 0;
  for (int round = 0; round < 5000; ++round) {
    const uint64_t first_number = 1 + random() % 1000;
    const size_t count = 1 + random() % 6;
    ParityGroup sent(first_number, {});
    ParityGroup received(random() % 8 == 0 ? first_number - 1 : first_number, {});
    std::vector<Bytes> plaintexts(count);
    std::vector<size_t> missing_indexes;
    for (size_t index = 0; index < count; ++index) {
      plaintexts[index].resize(1 + random() % 1400);
      std::ranges::generate(plaintexts[index], [&] { return static_cast<uint8_t>(random()); });
      ASSERT_TRUE(sent.add_datagram(first_number + index, plaintexts[index]));
    }
    std::vector<size_t> order(count);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, random);
    for (const size_t index : order) {
      if (random() % 4 == 0) {
        missing_indexes.push_back(index);
      } else {
        received.add_datagram(first_number + index, plaintexts[index]);
      }
    }
    // A datagram of the previous group is late, or one of the next has overtaken the parity.
    if (random() % 4 == 0) received.add_datagram(first_number - 1, Bytes(100, 7));
    if (random() % 4 == 0) received.add_datagram(first_number + count + 1, Bytes(100, 9));

    const ByteView recovered = received.recover_plaintext(first_number + count, sent.make_frame(1200));
    if (recovered.empty()) continue;
    ASSERT_EQ(missing_indexes.size(), 1);
    Bytes expected = plaintexts[missing_indexes.front()];
    EXPECT_GE(recovered.size(), std::min(expected.size(), 1 + 1200 - parity_header_size));
    expected.resize(recovered.size());
    expected.front() = 0;
    ASSERT_TRUE(std::ranges::equal(recovered, expected)) << round;
    ++recovered_count;
  }
  EXPECT_GT(recovered_count, 1000);
}

TEST(ParityGroup, EndsWhenNoFrameCanDescribeIt) {
  ParityGroup group(10, {});
  EXPECT_TRUE(group.add_datagram(264, Bytes(20)));
  EXPECT_FALSE(group.add_datagram(265, Bytes(20)));
}

}  // namespace
}  // namespace stackbond
