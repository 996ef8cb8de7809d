#include "multilink/packet_window.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "multilink/packet_pool.h"

namespace stackbond {
namespace {

TEST(PacketWindowTest, MatchesAnOrderedMapAtEverySpan) {
  PacketPool pool(64 << 20);
  PoolAccount account(pool);
  for (const uint64_t span : {uint64_t{3}, uint64_t{20}, uint64_t{5000}, max_window_packets}) {
    std::mt19937_64 random(span);
    PacketWindow window(span);
    std::map<uint64_t, Packet*> expected{{UINT64_MAX, nullptr}};
    for (int step = 0; step < 5000; ++step) {
      const uint64_t number = window.get_begin() + random() % span;
      const auto next = expected.lower_bound(number);
      ASSERT_EQ(window.find_next_number(number), next->first);
      ASSERT_EQ(window.find_packet(number), next->first == number ? next->second : nullptr);
      if (const uint64_t operation = random() % 16; operation == 0) {
        window.discard_below(number);
        window.trim();
        expected.erase(expected.begin(), next);
      } else if (operation < 6 && next->second != nullptr) {
        ASSERT_EQ(window.take_packet(next->first).get(), next->second);
        expected.erase(next);
      } else {
        PacketPtr packet = account.allocate(1);
        expected[number] = packet.get();
        window.store_packet(number, std::move(packet));
      }
      ASSERT_EQ(pool.get_used_bytes(), (expected.size() - 1) * PacketPool::get_block_size(1));
    }
  }
}

}  // namespace
}  // namespace stackbond
