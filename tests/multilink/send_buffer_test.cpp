#include "multilink/send_buffer.h"

#include <gtest/gtest.h>

#include "multilink/link_options.h"
#include "multilink/packet_pool.h"

namespace stackbond {
namespace {

void add_pending_packet(SendBuffer& buffer, PoolAccount& account, size_t size) {
  buffer.add_sent_packet({account.store_packet(Bytes(size), /*needs_copy=*/true)}, {});
  buffer.restart();
}

TEST(SendBufferTest, TheRepairDeadlineOfAResentPacketStartsAtItsFirstTransmission) {
  PacketPool pool(1 << 20);
  PoolAccount account(pool);
  PayloadTable payloads;
  SendBuffer buffer(account, payloads, /*retains_packets=*/true);
  add_pending_packet(buffer, account, 100);
  const auto send_and_lose = [&](TimePoint now) {
    const std::optional<Transmission> transmission = buffer.start_lowest_pending(now - repair_deadline, now);
    if (transmission)
      buffer.repair_piece(
          Piece{.number = static_cast<uint32_t>(transmission->number), .attempt = transmission->attempt},
          RepairCause::loss);
    return transmission.has_value();
  };
  EXPECT_TRUE(send_and_lose(TimePoint(1s)));
  buffer.restart();
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(send_and_lose(TimePoint(5s)));
  EXPECT_TRUE(send_and_lose(TimePoint(5s + repair_deadline)));
  EXPECT_FALSE(send_and_lose(TimePoint(5001ms + repair_deadline)));
}

TEST(SendBufferTest, AnOldPacketIsAbandonedAtItsFifthLoss) {
  PacketPool pool(1 << 20);
  PoolAccount account(pool);
  PayloadTable payloads;
  SendBuffer buffer(account, payloads, /*retains_packets=*/true);
  add_pending_packet(buffer, account, 100);
  int loss_count = 0;
  for (; const auto transmission = buffer.start_lowest_pending(no_deadline, TimePoint(1s)); ++loss_count)
    buffer.repair_piece(Piece{.number = static_cast<uint32_t>(transmission->number), .attempt = transmission->attempt},
                        RepairCause::loss);
  EXPECT_EQ(loss_count, 5);
}

TEST(SendBufferTest, APacketStaysPendingUntilTheRepairOfEachPieceIsCancelled) {
  PacketPool pool(1 << 20);
  PoolAccount account(pool);
  PayloadTable payloads;
  SendBuffer buffer(account, payloads, /*retains_packets=*/true);
  buffer.add_sent_packet({account.store_packet(Bytes(100), /*needs_copy=*/true)}, {});
  const Piece half{.first_size = 50, .attempt = 1};
  buffer.repair_piece(half, RepairCause::timeout);
  buffer.cancel_repair(half);
  EXPECT_FALSE(buffer.has_pending());
  buffer.repair_piece(half, RepairCause::timeout);
  buffer.repair_piece(half, RepairCause::loss);
  buffer.cancel_repair(half);
  ASSERT_TRUE(buffer.start_lowest_pending(distant_past, {}));
  // A piece of the first attempt says nothing about the second.
  buffer.repair_piece(Piece{.first_size = 100, .attempt = 2}, RepairCause::loss);
  buffer.cancel_repair(half);
  EXPECT_TRUE(buffer.has_pending());
}

TEST(SendBufferTest, TimeoutsAloneNeverAbandonAPacket) {
  PacketPool pool(1 << 20);
  PoolAccount account(pool);
  PayloadTable payloads;
  SendBuffer buffer(account, payloads, /*retains_packets=*/true);
  add_pending_packet(buffer, account, 100);
  for (TimePoint now(1s); now < TimePoint(10s); now += 300ms) {
    const std::optional<Transmission> transmission = buffer.start_lowest_pending(now - repair_deadline, now);
    ASSERT_TRUE(transmission);
    buffer.repair_piece(Piece{.number = static_cast<uint32_t>(transmission->number), .attempt = transmission->attempt},
                        RepairCause::timeout);
  }
}

TEST(SendBufferTest, TheFirstRepairTakesAFastChannelEvenAfterTheDeadline) {
  PacketPool pool(1 << 20);
  PoolAccount account(pool);
  PayloadTable payloads;
  SendBuffer buffer(account, payloads, /*retains_packets=*/true);
  for (int count = 0; count < 2; ++count) {
    add_pending_packet(buffer, account, max_packet_size);
  }
  ASSERT_TRUE(buffer.has_pending_behind(0));
  const Transmission lost = buffer.start_lowest_pending(distant_past, TimePoint(1s)).value();
  buffer.repair_piece(Piece{.number = static_cast<uint32_t>(lost.number), .attempt = lost.attempt}, RepairCause::loss);
  EXPECT_FALSE(buffer.has_pending_behind(0));
  const TimePoint now(1100ms + repair_deadline);
  EXPECT_EQ(buffer.start_lowest_pending(now - repair_deadline, now).value().number, lost.number);
}

}  // namespace
}  // namespace stackbond
