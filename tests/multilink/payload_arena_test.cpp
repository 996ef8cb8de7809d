#include "multilink/payload_arena.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "multilink/packet_pool.h"

namespace stackbond {
namespace {

class PayloadArenaTest : public testing::Test {
 protected:
  static constexpr size_t chunk_count = 4;

  // Receives a message of `value` bytes as a worker does, and stores its first bytes as a packet.
  PacketDescriptor receive_packet(uint8_t value, size_t message_size = PayloadArena::chunk_size) {
    Bytes own_buffer(message_size);
    MutableByteView message = pool.get_arena().allocate_buffer(message_size);
    if (message.empty()) message = own_buffer;
    std::ranges::fill(message, value);
    return account.store_packet(message.first(100), /*needs_copy=*/false);
  }

  PacketPool pool{2 * chunk_count * PayloadArena::chunk_size};
  PoolAccount account{pool};
};

TEST_F(PayloadArenaTest, CopiesPacketsOnlyWhileAllChunksAreInUse) {
  std::vector<PacketDescriptor> packets;
  for (size_t index = 0; index <= chunk_count; ++index) {
    packets.push_back(receive_packet(1));
    EXPECT_EQ(packets.back().chunk_id == PayloadArena::ChunkId::none, index == chunk_count);
  }
  EXPECT_EQ(pool.get_used_bytes(), packets.size() * PacketPool::get_block_size(100));
  account.release_packet(packets[1]);
  const uint8_t* const released_data = std::exchange(packets[1], receive_packet(2)).data;
  EXPECT_EQ(packets[1].data, released_data);
  for (const PacketDescriptor& packet : packets) account.release_packet(packet);
  EXPECT_EQ(pool.get_used_bytes(), 0);
}

TEST_F(PayloadArenaTest, KeepsEveryPacketIntactUntilItsRelease) {
  SeededRandom random(1);
  std::array<PacketDescriptor, 6> packets;
  std::array<uint8_t, packets.size()> values{};
  for (int step = 0; step < 2000; ++step) {
    const size_t index = random.generate_uint64() % packets.size();
    if (packets[index]) {
      ASSERT_THAT(packets[index].get_bytes(), testing::ElementsAreArray(Bytes(100, values[index])));
      account.release_packet(packets[index]);
    }
    values[index] = static_cast<uint8_t>(step);
    packets[index] = receive_packet(values[index], 100 + random.generate_uint64() % PayloadArena::chunk_size);
  }
  EXPECT_EQ(pool.get_arena().get_allocated_bytes(), chunk_count * PayloadArena::chunk_size);
  for (const PacketDescriptor& packet : packets) account.release_packet(packet);
}

}  // namespace
}  // namespace stackbond
