#include "agent/daemon/delivery_pacer.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

class DeliveryPacerTest : public testing::Test {
 protected:
  void add_packets(int count, bool is_tcp = false) {
    for (; count > 0; --count) {
      Bytes packet(1400);
      packet[0] = 0x45;
      packet[9] = is_tcp ? 6 : 17;
      boost::endian::store_big_u32(&packet[100], added_count++);
      pacer.add_packet(packet, now);
    }
  }

  // Returns how many packets the next millisecond has written, including those of add_packets().
  uint32_t advance_millisecond() {
    pacer.poll(now += 1ms);
    return written_count - std::exchange(counted_count, written_count);
  }

  TimePoint now{1s};
  uint32_t added_count = 0;
  uint32_t written_count = 0;
  uint32_t counted_count = 0;
  PacketPool pool{4 << 20};
  DeliveryPacer pacer{
      pool, [this](ByteView packet) { EXPECT_EQ(boost::endian::load_big_u32(&packet[100]), written_count++); }};
};

TEST_F(DeliveryPacerTest, SpreadsABacklogAndKeepsItsOrder) {
  add_packets(150);
  add_packets(1, /*is_tcp=*/true);
  for (int millisecond = 0; millisecond < 12; ++millisecond) EXPECT_LT(advance_millisecond(), 50);
  EXPECT_EQ(written_count, added_count);
  EXPECT_EQ(pacer.poll(now), no_deadline);
}

TEST_F(DeliveryPacerTest, DelaysNeitherTcpNorASteadyGigabit) {
  add_packets(500, /*is_tcp=*/true);
  EXPECT_EQ(written_count, added_count);
  for (int millisecond = 0; millisecond < 500; ++millisecond) {
    advance_millisecond();
    add_packets(85);
  }
  EXPECT_EQ(written_count, added_count);
}

TEST_F(DeliveryPacerTest, FlushesTheWholeBacklog) {
  add_packets(150);
  ASSERT_LT(written_count, added_count);
  pacer.flush_backlog();
  EXPECT_EQ(written_count, added_count);
}

TEST_F(DeliveryPacerTest, LosesNothingWithoutMemory) {
  add_packets(5000);
  for (int millisecond = 0; millisecond < 100; ++millisecond) advance_millisecond();
  EXPECT_EQ(written_count, added_count);
}

}  // namespace
}  // namespace stackbond
