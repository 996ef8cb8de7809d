// What an owner sends to a site whose receipts report every datagram as missing.

#include <gmock/gmock.h>

#include "multilink/packet_source.h"

namespace stackbond {
namespace {

class RepairBudgetTest : public testing::TestWithParam<RepairCause>, private PacketSourceListener {
 protected:
  static constexpr size_t packet_size = 1000;
  static constexpr Duration duration = 60s;

  // Offers 1,000 packets per second. Each millisecond the site asks again for the packets of the last 100 ms, and
  // confirms the earlier ones. Returns the packets per second that are sent, including repairs.
  double measure_send_rate(bool is_slow_channel = false) {
    source.set_window(SIZE_MAX);
    size_t sent_bytes = 0;
    std::deque<SequenceNumber> end_sequences(100);
    for (TimePoint now{1000s}; now < TimePoint{1000s} + duration; now += 1ms) {
      source.get_queue().enqueue(Bytes(packet_size), now);
      source.release_held_packets(now);
      std::vector<Piece> sent_pieces;
      while (is_slow_channel ? source.has_deep_data(0) : source.has_head_data()) {
        std::array<uint8_t, 1400> datagram{};
        ByteWriter writer(datagram);
        PieceList pieces;
        is_slow_channel ? source.write_deep_data(0, partial_, writer, pieces)
                        : source.write_head_data({now, {.max_delay = 1s}, distant_past}, SIZE_MAX, writer, pieces);
        sent_bytes += writer.size();
        sent_pieces.insert(sent_pieces.end(), pieces.begin(), pieces.end());
      }
      for (const Piece& piece : sent_pieces) source.get_buffer().repair_piece(piece, GetParam());
      end_sequences.push_back(source.get_buffer().get_range().end);
      source.get_buffer().advance_peer(end_sequences.front());
      end_sequences.pop_front();
    }
    return static_cast<double>(sent_bytes) / packet_size / to_seconds(duration);
  }

  PacketPool pool{size_t{256} << 20};
  PacketSource source{pool, /*retains_packets=*/false, *this};

 private:
  void handle_packet_numbered(SequenceNumber /*sequence*/, ByteView /*packet*/) override {}
  void handle_packet_dropped(ByteView /*packet*/) override {}

  std::optional<Transmission> partial_;
};

TEST_P(RepairBudgetTest, RepairsAreBoundedByTheNewPackets) {
  EXPECT_THAT(measure_send_rate(), testing::AllOf(testing::Gt(5000), testing::Lt(6300)));
}

TEST_P(RepairBudgetTest, RepeatedRepairsCountAgainstThePlan) {
  source.set_rate_limit(8000);
  EXPECT_THAT(measure_send_rate(), testing::AllOf(testing::Gt(1000), testing::Lt(2000)));
}

TEST_P(RepairBudgetTest, RepairsCountAgainstTheFairShare) {
  source.get_budgets().repairs.set_fair_share(1000);
  EXPECT_THAT(measure_send_rate(), testing::AllOf(testing::Gt(800), testing::Lt(1400)));
}

TEST_P(RepairBudgetTest, RepeatedPayloadsAreBounded) {
  for (int count = 0; count < 100; ++count) source.get_queue().enqueue(Bytes(packet_size), TimePoint{1000s});
  EXPECT_THAT(measure_send_rate(/*is_slow_channel=*/true), testing::AllOf(testing::Gt(100), testing::Lt(1200)));
}

INSTANTIATE_TEST_SUITE_P(Causes, RepairBudgetTest, testing::Values(RepairCause::loss, RepairCause::timeout));

}  // namespace
}  // namespace stackbond
