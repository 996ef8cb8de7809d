#include "lab/checker/missing_packets.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace stackbond::lab {
namespace {

TEST(MissingPackets, AgreesWithASetWhileSomePacketsNeverArrive) {
  SeededRandom random(5);
  MissingPackets packets;
  std::set<uint32_t> expected_ids;
  for (uint32_t offered_id = 0; offered_id < 20'000; ++offered_id) {
    packets.add_packet(offered_id, {.digest = ~offered_id});
    expected_ids.insert(offered_id);
    for (const uint32_t max_age : {4, 4, 4, 2000}) {
      const auto id = static_cast<uint32_t>(offered_id + 1 - random.generate_uint64() % max_age);
      const MissingPacket* const packet = packets.find_packet(id);
      ASSERT_EQ(packet != nullptr, expected_ids.erase(id) > 0) << id;
      if (packet == nullptr) continue;
      EXPECT_EQ(packet->digest, ~id);
      packets.remove_packet(id);
    }
  }
  std::set<uint32_t> listed_ids;
  for (const auto& [id, packet] : packets.list_packets()) listed_ids.insert(id);
  EXPECT_GT(expected_ids.size(), 100);
  EXPECT_EQ(listed_ids, expected_ids);
}

}  // namespace
}  // namespace stackbond::lab
