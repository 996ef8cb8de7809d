#include "multilink/reassembler.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "tests/multilink/recording_listener.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration gap_timeout = 100ms;

FragmentFrame make_fragment(uint64_t number, std::string_view packet, size_t begin, size_t end,
                            bool is_payload = false) {
  return {is_payload, truncate_number(number), static_cast<uint16_t>(begin), end == packet.size(),
          view_bytes(packet.substr(begin, end - begin))};
}

// The loss rules, stated on whole packets with no regard for cost.
class ReferenceModel {
 public:
  explicit ReferenceModel(SequenceNumber first_sequence) : next_sequence_(first_sequence) {}

  void add_bytes(SequenceNumber sequence, const std::string& packet, size_t begin, size_t end, TimePoint now) {
    Entry& entry = entries_[sequence];
    entry.content = packet;
    entry.has_byte.resize(packet.size());
    for (size_t offset = begin; offset < end; ++offset) entry.has_byte[offset] = true;
    if (std::ranges::all_of(entry.has_byte, std::identity())) entry.complete_time = std::min(entry.complete_time, now);
    advance(0, distant_past);
  }

  void advance(SequenceNumber minimum, TimePoint now) {
    for (;; ++next_sequence_) {
      const auto has_expired = [&](const auto& entry) { return entry.second.complete_time <= now - gap_timeout; };
      if (entries_[next_sequence_].complete_time != no_deadline) {
        listener.deliver_packet(next_sequence_, view_bytes(entries_[next_sequence_].content));
      } else if (next_sequence_ < minimum) {
        listener.skip_packets({next_sequence_, next_sequence_ + 1}, LossReason::passed);
      } else if (std::any_of(entries_.upper_bound(next_sequence_), entries_.end(), has_expired)) {
        listener.skip_packets({next_sequence_, next_sequence_ + 1}, LossReason::gap_timeout);
      } else {
        return;
      }
    }
  }

  RecordingListener listener;

 private:
  struct Entry {
    std::string content;
    std::vector<bool> has_byte;
    TimePoint complete_time = no_deadline;
  };

  std::map<SequenceNumber, Entry> entries_;
  SequenceNumber next_sequence_;
};

class ReassemblerTest : public testing::Test {
 protected:
  bool add_packet(uint64_t number, std::string_view packet, bool is_payload = false) {
    return reassembler.add_fragment(make_fragment(number, packet, 0, packet.size(), is_payload), now);
  }

  PacketPool pool{1 << 20};
  RecordingListener listener;
  Reassembler reassembler{pool, gap_timeout, listener};
  TimePoint now{1s};
};

class ReassemblerPropertyTest : public ReassemblerTest, public testing::WithParamInterface<uint64_t> {};

// Fragments overlap, repeat, overtake each other and get lost. The 24-bit numbers wrap in the middle of each run.
TEST_P(ReassemblerPropertyTest, MatchesTheReferenceModel) {
  constexpr SequenceNumber first_sequence = (uint64_t{1} << 32) - 100;
  std::mt19937_64 random(GetParam());
  std::vector<std::string> packets(220);
  for (std::string& packet : packets) {
    packet.resize(1 + random() % (random() % 2 == 0 ? 20 : max_packet_size));
    std::ranges::generate(packet, [&] { return static_cast<char>('a' + random() % 26); });
  }
  ReferenceModel model(first_sequence);
  reassembler.restart(first_sequence, LossReason::owner_failure);
  uint64_t next_payload_id = 0;
  for (size_t step = 0; step < 1000; ++step) {
    const size_t index = step / 5 + random() % 20;
    const SequenceNumber sequence = first_sequence + index;
    const std::string& packet = packets[index];
    const size_t first_quarter = random() % 4;
    const size_t begin = packet.size() * first_quarter / 4;
    const size_t end = packet.size() * std::min<size_t>(first_quarter + 1 + random() % 4, 4) / 4;
    if (random() % 10 == 0) {
      ASSERT_TRUE(add_packet(next_payload_id, packet, true));
      ASSERT_TRUE(reassembler.add_binding({truncate_number(sequence), truncate_number(next_payload_id++), 1}, now));
      model.add_bytes(sequence, packet, 0, packet.size(), now);
    } else if (begin < end) {
      ASSERT_TRUE(reassembler.add_fragment(make_fragment(sequence, packet, begin, end), now));
      model.add_bytes(sequence, packet, begin, end, now);
    }
    now += 1ms * static_cast<int>(random() % 3);
    const SequenceNumber minimum = random() % 100 == 0 ? first_sequence + step / 5 : 0;
    reassembler.skip_passed_gaps(minimum);
    reassembler.skip_expired_gaps(now);
    model.advance(minimum, now);
    ASSERT_EQ(listener.take_events(), model.listener.take_events()) << "step " << step;
  }
  EXPECT_GT(reassembler.get_next_sequence(), first_sequence + 150);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReassemblerPropertyTest, testing::Range<uint64_t>(0, 20));

TEST_F(ReassemblerTest, CountsTheGapTimeoutFromTheArrivalOfEachBlockedPacket) {
  ASSERT_TRUE(add_packet(1, "b"));
  now += 60ms;
  ASSERT_TRUE(add_packet(3, "d"));
  reassembler.skip_expired_gaps(now + 39ms);
  EXPECT_THAT(listener.take_events(), IsEmpty());
  reassembler.skip_expired_gaps(now + 40ms);
  EXPECT_THAT(listener.take_events(), ElementsAre("0 gap_timeout", "1:b"));
  EXPECT_EQ(reassembler.get_deadline(), now + gap_timeout);
}

TEST_F(ReassemblerTest, RefusesPacketsWhenMemoryIsShortAndSkipsNothing) {
  const std::string packet(max_packet_size, 'x');
  SequenceNumber refused = 1;
  while (add_packet(refused, packet)) ++refused;
  EXPECT_LE(pool.get_peak_bytes(), pool.get_max_bytes() / 2);
  EXPECT_THAT(listener.take_events(), IsEmpty());

  // The next packet still finds room, even in fragments.
  ASSERT_TRUE(reassembler.add_fragment(make_fragment(0, packet, 0, 700), now));
  ASSERT_TRUE(reassembler.add_fragment(make_fragment(0, packet, 700, packet.size()), now));
  EXPECT_EQ(reassembler.get_next_sequence(), refused);
  EXPECT_EQ(pool.get_used_bytes(), 0);
}

TEST_F(ReassemblerTest, RefusesPacketsBeyondTheWindow) {
  EXPECT_FALSE(add_packet(max_window_packets, "a"));
  EXPECT_TRUE(add_packet(max_window_packets - 1, "a"));
}

TEST_F(ReassemblerTest, HoldsPayloadsWithoutBlockingUntilTheyAreBoundOrDiscarded) {
  for (const uint64_t payload_id : {0, 1, 2}) ASSERT_TRUE(add_packet(payload_id, std::to_string(payload_id), true));
  ASSERT_TRUE(add_packet(0, "call"));
  EXPECT_EQ(reassembler.get_deadline(), no_deadline);
  ASSERT_TRUE(reassembler.add_binding({TruncatedNumber{1}, TruncatedNumber{1}, 2}, now));
  EXPECT_THAT(listener.take_events(), ElementsAre("0:call", "1:1", "2:2"));
  EXPECT_GT(pool.get_used_bytes(), 0);
  reassembler.discard_payloads_below(TruncatedNumber{3});
  EXPECT_EQ(pool.get_used_bytes(), 0);
}

TEST_F(ReassemblerTest, DeliversCompletePacketsOnRestart) {
  ASSERT_TRUE(add_packet(1, "b"));
  reassembler.restart(0, LossReason::owner_failure);
  ASSERT_TRUE(add_packet(0, "new"));
  EXPECT_THAT(listener.take_events(), ElementsAre("0 owner_failure", "1:b", "0:new"));
}

}  // namespace
}  // namespace stackbond
