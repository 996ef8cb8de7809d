#include "multilink/uncounted_packets.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

constexpr uint64_t wrapped_total = 3 * CountMark::packet_count_modulus + 5;

UncountedPackets make_uncertain_packets() {
  return {.uncertain_count = 40, .expected_mark = CountMark::from_totals(wrapped_total, 17)};
}

TEST(UncountedPacketsTest, ReportsWhatTheAccountLacksOnce) {
  Bytes bytes;
  CountMark::from_totals(wrapped_total - 30, 17).append_bytes(bytes);
  ASSERT_EQ(bytes.size(), CountMark::encoded_size);
  UncountedPackets packets = make_uncertain_packets();
  EXPECT_EQ(packets.apply_mark(CountMark::decode_bytes(bytes)), 30);
  EXPECT_EQ(packets.apply_mark(CountMark::decode_bytes(bytes)), 0);
}

TEST(UncountedPacketsTest, IgnoresAMarkThatIsNotComparable) {
  EXPECT_EQ(make_uncertain_packets().apply_mark(CountMark::from_totals(wrapped_total - 30, 18)), 0);
  EXPECT_EQ(make_uncertain_packets().apply_mark(CountMark::from_totals(wrapped_total - 41, 17)), 0);
  EXPECT_EQ(make_uncertain_packets().apply_mark(CountMark::from_totals(wrapped_total + 1, 17)), 0);
}

}  // namespace
}  // namespace stackbond
