// Tests one link with datagrams that the test builds itself.

#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "crypto/aead.h"
#include "tests/multilink/recording_listener.h"
#include "tests/support/link_of_role.h"

namespace stackbond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ChannelIndex x = 0;
constexpr ChannelIndex y = 1;
constexpr Key peer_key{1};
constexpr size_t pool_size = 256 << 10;

// A link with the channels x and y, and its authenticated peer.
class ScriptedLink {
 public:
  explicit ScriptedLink(LinkRole role, std::optional<SequenceNumber> first_sequence = 0)
      : link(role, {.receive_key = peer_key, .first_receive_sequence = first_sequence}, pool, listener, now) {
    for (const ChannelIndex channel : {x, y}) link.open_channel(channel, now);
  }

  Bytes seal_datagram(ChannelIndex channel, const std::function<void(ByteWriter&)>& write_frames) {
    const uint64_t number = next_numbers[channel]++;
    Bytes datagram(max_channel_datagram_size);
    ByteWriter writer(datagram);
    write_channel_header({.channel = channel, .datagram_number = static_cast<uint32_t>(number)}, writer);
    writer.write(encode_flags({}));
    write_frames(writer);
    datagram.resize(writer.size() + aead_tag_size);
    const ByteView clear = ByteView(datagram).first(writer.size());
    Aead(peer_key).seal({channel, number}, clear.first(channel_header_size), clear.subspan(channel_header_size),
                        MutableByteView(datagram).subspan(channel_header_size));
    return datagram;
  }

  ReceiveResult receive(ByteView datagram) {
    const ReceiveResult result =
        link->handle_datagram(std::get<ChannelHeader>(parse_channel_header(datagram)), datagram, now);
    EXPECT_GT(link->poll(now), now);
    return result;
  }

  // Seals a fragment together with the sender's floor.
  Bytes seal_fragment(ChannelIndex channel, SequenceNumber sequence, uint16_t offset, std::string_view data,
                      bool is_last, SequenceNumber floor = 0) {
    return seal_datagram(channel, [&](ByteWriter& writer) {
      if (floor > 0) write_floor_frame(truncate_number(floor), writer);
      if (!data.empty())
        write_frame(FragmentFrame{false, truncate_number(sequence), offset, is_last, view_bytes(data)}, writer);
    });
  }

  // Returns the events that the fragment causes. Without data it is a null fragment.
  std::vector<std::string> receive_fragment(ChannelIndex channel, SequenceNumber sequence, uint16_t offset,
                                            std::string_view data, bool is_last) {
    // In RFC 1990 a sender never repairs, so each fragment's own sequence number is the floor on its channel.
    EXPECT_EQ(receive(seal_fragment(channel, sequence, offset, data, is_last, sequence)).drop_reason, std::nullopt);
    return listener.take_events();
  }

  std::vector<std::string> wait_for(Duration duration) {
    link->poll(now += duration);
    return listener.take_events();
  }

  TimePoint now{1s};
  PacketPool pool{pool_size};
  RecordingListener listener;
  LinkOfRole link;
  std::array<uint64_t, max_channel_count> next_numbers{};
};

// An agent of release 0.3.0 would reject every datagram with a level.
TEST(BatchLevelFlagTest, OnlyAnAgentThatAcceptsItGetsIt) {
  for (const bool accepts_batch_level : {false, true}) {
    ScriptedLink peer(LinkRole::owner);
    SettingsFrame settings{.version = 1, .accepts_batch_level = accepts_batch_level};
    settings.channels[x].emplace();
    peer.receive(peer.seal_datagram(x, [&](ByteWriter& writer) { write_frame(settings, writer); }));
    peer.link.owner->set_batch_level(2);
    peer.receive(peer.seal_datagram(
        x, [](ByteWriter& writer) { writer.get_written().back() = encode_flags({.is_probe = true}); }));

    const ByteView answer = peer.listener.get_last_datagram();
    const auto header = std::get<ChannelHeader>(parse_channel_header(answer));
    Bytes plaintext(answer.size() - datagram_overhead);
    ASSERT_TRUE(Aead(Key{}).open({x, header.datagram_number}, answer.first(channel_header_size),
                                 answer.subspan(channel_header_size), plaintext));
    Frames frames;
    ASSERT_TRUE(parse_frames(plaintext, frames));
    EXPECT_EQ(frames.flags.batch_level, accepts_batch_level ? 2 : 0);
  }
}

// The cases of RFC 1990 section 4.1, with sequence numbers that count packets instead of fragments.

TEST(LossDetectionTest, MiddleFragmentLost) {
  ScriptedLink peer(LinkRole::agent);
  EXPECT_THAT(peer.receive_fragment(x, 0, 0, "a", false), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(x, 0, 2, "c", true), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(x, 2, 0, "e", true), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(y, 1, 0, "d", true), ElementsAre("0 passed", "1:d", "2:e"));
  EXPECT_THAT(peer.receive_fragment(y, 3, 0, "f", true), ElementsAre("3:f"));
}

TEST(LossDetectionTest, EndFragmentLost) {
  ScriptedLink peer(LinkRole::agent);
  EXPECT_THAT(peer.receive_fragment(x, 0, 0, "a", false), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(x, 1, 0, "c", false), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(y, 1, 1, "d", true), ElementsAre("0 passed", "1:cd"));
}

TEST(LossDetectionTest, BeginFragmentLost) {
  ScriptedLink peer(LinkRole::agent);
  EXPECT_THAT(peer.receive_fragment(y, 0, 1, "b", true), IsEmpty());
  // The lost fragment may still follow on y, until that channel passes the packet too.
  EXPECT_THAT(peer.receive_fragment(x, 1, 0, "c", true), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(y, 1, 0, "", true), ElementsAre("0 passed", "1:c"));
}

// RFC 1990 wrongly declares packet 1 lost. Here the floor stays at a packet that the sender has not abandoned.
TEST(LossDetectionTest, ReorderingInsideAChannelLosesNothing) {
  ScriptedLink peer(LinkRole::agent);
  const Bytes overtaken = peer.seal_fragment(y, 1, 0, "b", true, 1);
  peer.receive(peer.seal_fragment(x, 0, 0, "a", true));
  peer.receive(peer.seal_fragment(x, 2, 0, "c", true, 1));
  peer.receive(peer.seal_fragment(y, 3, 0, "d", true, 1));
  EXPECT_FALSE(peer.receive(overtaken).is_newest);
  EXPECT_THAT(peer.listener.take_events(), ElementsAre("0:a", "1:b", "2:c", "3:d"));
}

TEST(LossDetectionTest, AReorderingChannelPassesOnlyAfterItsEarlierDatagrams) {
  ScriptedLink peer(LinkRole::agent);
  const Bytes first = peer.seal_fragment(y, 0, 0, "a", true);
  peer.receive(peer.seal_fragment(y, 1, 0, "b", true));
  peer.now += 20ms;
  peer.receive(first);
  EXPECT_THAT(peer.listener.take_events(), ElementsAre("0:a", "1:b"));

  const Bytes overtaken = peer.seal_fragment(y, 2, 0, "c", true);
  EXPECT_THAT(peer.receive_fragment(x, 4, 0, "", true), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(y, 4, 0, "", true), IsEmpty());
  peer.now += 20ms;
  peer.receive(overtaken);
  EXPECT_THAT(peer.wait_for(10ms), ElementsAre("2:c", "3 passed"));
}

TEST(LossDetectionTest, ASilentChannelHoldsAGapUntilTheTimeout) {
  ScriptedLink peer(LinkRole::agent);
  EXPECT_THAT(peer.receive_fragment(x, 2, 0, "", true), IsEmpty());
  EXPECT_THAT(peer.wait_for(999ms), IsEmpty());
  EXPECT_THAT(peer.wait_for(1ms), ElementsAre("0 gap_timeout", "1 gap_timeout"));
}

TEST(LossDetectionTest, TheGapTimeoutStartsAgainAfterAnInterruption) {
  ScriptedLink peer(LinkRole::agent);
  peer.receive(peer.seal_fragment(x, 1, 0, "b", true));
  EXPECT_THAT(peer.wait_for(2s), IsEmpty());
  for (int count = 0; count < 10; ++count) {
    peer.receive(peer.seal_fragment(x, 1, 0, "b", true));
    EXPECT_THAT(peer.wait_for(99ms), IsEmpty());
  }
  EXPECT_THAT(peer.wait_for(10ms), ElementsAre("0 gap_timeout", "1:b"));
}

TEST(LossDetectionTest, TheGapTimeoutStartsAgainAfterTheRepairOfAnEarlierGap) {
  ScriptedLink peer(LinkRole::agent);
  peer.receive(peer.seal_fragment(x, 20, 0, "z", true));
  for (uint32_t sequence = 0; sequence < 19; ++sequence) {
    peer.receive(peer.seal_fragment(x, sequence, 0, "a", true));
    EXPECT_THAT(peer.wait_for(100ms), ElementsAre(std::to_string(sequence) + ":a"));
  }
}

TEST(LossDetectionTest, AnInterruptionExtendsTheGapTimeoutByAtMostThreeSeconds) {
  ScriptedLink peer(LinkRole::agent);
  peer.receive(peer.seal_fragment(x, 1, 0, "b", true));
  EXPECT_THAT(peer.wait_for(3999ms), IsEmpty());
  EXPECT_THAT(peer.wait_for(1ms), ElementsAre("0 gap_timeout", "1:b"));
}

TEST(LossDetectionTest, AChannelStopsBeingLiveAfterItsTimeout) {
  ScriptedLink peer(LinkRole::agent);
  peer.wait_for(channel_live_timeout + 1ms);
  EXPECT_THAT(peer.receive_fragment(x, 1, 0, "b", true), ElementsAre("0 passed", "1:b"));
}

TEST(LossDetectionTest, ANewOwnerWaitsForAChannelThatItHasNotHeard) {
  ScriptedLink peer(LinkRole::owner);
  SettingsFrame settings{.version = 1};
  settings.channels[x] = settings.channels[5] = ChannelSettings();
  peer.receive(peer.seal_datagram(x, [&](ByteWriter& writer) { write_frame(settings, writer); }));
  EXPECT_THAT(peer.receive_fragment(x, 1, 0, "b", true), IsEmpty());
  EXPECT_THAT(peer.receive_fragment(5, 1, 0, "", true), ElementsAre("0 passed", "1:b"));
}

TEST(LinkInputTest, ReassemblesAcrossTheWrapOfSequenceAndDatagramNumbers) {
  constexpr uint64_t wrap = 1 << 24;
  ScriptedLink peer(LinkRole::owner, wrap - 1);
  for (const uint64_t number : {wrap / 3, 2 * wrap / 3, wrap - 2}) {
    peer.next_numbers[x] = number;
    ASSERT_EQ(peer.receive(peer.seal_datagram(x, [](ByteWriter&) {})).drop_reason, std::nullopt);
  }
  const Bytes before_wrap = peer.seal_fragment(x, wrap - 1, 0, "a", false);
  peer.receive(peer.seal_fragment(x, wrap, 0, "c", true));
  peer.receive(peer.seal_fragment(x, wrap - 1, 1, "b", true));
  peer.receive(before_wrap);
  EXPECT_THAT(peer.listener.take_events(), ElementsAre("16777215:ab", "16777216:c"));
}

TEST(LinkInputTest, RejectsForgedReplayedAndMalformedDatagramsWithoutEffect) {
  ScriptedLink peer(LinkRole::agent);
  const Bytes datagram = peer.seal_fragment(x, 0, 0, "a", true);
  const TimePoint start_time = std::exchange(peer.now, peer.now + 1ms);
  for (size_t offset = 2; offset < datagram.size(); ++offset) {
    Bytes forged = datagram;
    forged[offset] ^= 1;
    EXPECT_EQ(peer.receive(forged).drop_reason, DropReason::forged) << "offset " << offset;
  }
  EXPECT_EQ(peer.receive(ByteView(datagram).first(32)).drop_reason, DropReason::malformed);
  const Bytes malformed = peer.seal_datagram(x, [](ByteWriter& writer) {
    write_frame(FragmentFrame{.is_last = true, .data = view_bytes("z")}, writer);
    writer.write(uint8_t{0xff});
  });
  EXPECT_EQ(peer.receive(malformed).drop_reason, DropReason::malformed);
  EXPECT_EQ(peer.link->verify_datagram(std::get<ChannelHeader>(parse_channel_header(datagram)), datagram),
            std::nullopt);
  EXPECT_EQ(peer.link->get_last_receive_time(), start_time);

  EXPECT_TRUE(peer.receive(datagram).is_newest);
  EXPECT_EQ(peer.receive(datagram).drop_reason, DropReason::replayed);
  EXPECT_THAT(peer.listener.take_events(), ElementsAre("0:a"));
}

// Fills the owner's memory with one-byte fragments that can never be delivered.
void send_undeliverable_fragments(ScriptedLink& peer, bool is_payload) {
  for (uint64_t number = 1; number < 200; ++number) {
    peer.receive(peer.seal_datagram(x, [&](ByteWriter& writer) {
      write_frame(FragmentFrame{.is_payload = is_payload, .number = truncate_number(number), .data = view_bytes("a")},
                  writer);
    }));
  }
}

TEST(LinkInputTest, UndeliverableDataExpiresWithoutFurtherInput) {
  for (const bool is_payload : {true, false}) {
    ScriptedLink peer(LinkRole::owner);
    send_undeliverable_fragments(peer, is_payload);
    ASSERT_GT(peer.pool.get_used_bytes(), pool_size / 4);
    const TimePoint start_time = peer.now;
    while (!peer.link.owner->has_expired_data() && peer.now < start_time + 60s)
      peer.link->poll(peer.now = peer.link->get_deadline());
    EXPECT_THAT(peer.now - start_time, testing::AllOf(testing::Gt(4s), testing::Lt(20s)));
  }
}

// Gives the owner a fast channel x with a round trip of 3 s, and sends `count` downstream packets on it.
void send_unconfirmed_packets(ScriptedLink& peer, size_t count, size_t size) {
  peer.receive(peer.seal_datagram(x, [](ByteWriter& writer) {
    SettingsFrame settings{.version = 1};
    settings.channels[x] = ChannelSettings{.rtt_ms = 3000, .hint = {1'000'000, 1400}};
    write_frame(settings, writer);
  }));
  for (; count > 0; --count) {
    peer.link->enqueue_packet(Bytes(size), peer.now);
    peer.wait_for(1ms);
  }
}

TEST(LinkInputTest, DownstreamDataExpiresIfTheSiteNeverConfirmsIt) {
  ScriptedLink peer(LinkRole::owner);
  send_unconfirmed_packets(peer, 50, 1000);
  for (int second = 0; second < 80; ++second) {
    ASSERT_TRUE(second >= 60 || !peer.link.owner->has_expired_data());
    peer.wait_for(1s);
    peer.receive(peer.seal_datagram(x, [](ByteWriter&) {}));
  }
  EXPECT_TRUE(peer.link.owner->has_expired_data());
}

TEST(LinkInputTest, ReceiptsCannotKeepDatagramsBeyondTheReplayWindowUnresolved) {
  constexpr size_t excess_count = 100;
  constexpr size_t largest = datagram_replay_window_size + excess_count - 1;
  ScriptedLink peer(LinkRole::owner);
  while (peer.link->get_channel_status(x).sent_datagrams <= largest)
    peer.receive(peer.seal_datagram(
        x, [](ByteWriter& writer) { writer.get_written().back() = encode_flags({.is_probe = true}); }));
  peer.receive(peer.seal_datagram(x, [](ByteWriter& writer) {
    ReceiptFrame receipt;
    receipt.channels.push_back({.channel = x, .largest = truncate_number(largest), .span = 1, .reorder_delay = 100ms});
    write_frame(receipt, writer);
  }));
  EXPECT_EQ(peer.link->get_channel_status(x).lost_datagrams, excess_count);
}

TEST(LinkInputTest, DataWithinTheGuaranteedMemoryStaysThroughAnOutage) {
  ScriptedLink peer(LinkRole::owner);
  peer.receive(peer.seal_fragment(x, 0, 0, "a", false));
  for (int second = 0; second < 60; ++second) {
    peer.wait_for(1s);
    peer.receive(peer.seal_datagram(y, [](ByteWriter&) {}));
    ASSERT_FALSE(peer.link.owner->has_expired_data());
  }
  EXPECT_THAT(peer.receive_fragment(x, 0, 1, "b", true), ElementsAre("0:ab"));
}

// Writes frames that parse but whose values are small, extreme or arbitrary.
class RandomFrameWriter {
 public:
  explicit RandomFrameWriter(uint64_t seed) : random_(seed) {}

  void write_frames(ByteWriter& writer) {
    writer.get_written().back() =
        encode_flags({static_cast<ReceiptMode>(draw_below(5)), draw_below(4) == 0, draw_below(4) == 0});
    for (uint64_t count = draw_below(3); count > 0; --count) write_fragment(writer);
    if (draw_below(2) == 0) write_receipt(writer);
    if (draw_below(4) == 0)
      write_frame(BindingFrame{draw_number(), draw_number(), static_cast<uint16_t>(draw_value())}, writer);
    if (draw_below(2000) == 0) write_floor_frame(draw_number(), writer);
    if (draw_below(2000) == 0) write_payload_floor_frame(draw_number(), writer);
    if (draw_below(20) == 0) write_state(writer);
    if (draw_below(20) == 0)
      writer.get_written()[channel_header_size + draw_below(writer.size() - channel_header_size)] ^= draw_value();
  }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

 private:
  uint64_t draw_value() {
    return draw_below(10) == 0 ? random_() >> draw_below(64) : draw_below(10) == 0 ? ~uint64_t{0} : draw_below(300);
  }
  TruncatedNumber draw_number() { return truncate_number(draw_value()); }

  void write_fragment(ByteWriter& writer) {
    const Bytes data(1 + draw_below(300));
    const auto offset = static_cast<uint16_t>(draw_below(3) * draw_below(600));
    write_frame(FragmentFrame{draw_below(3) == 0, draw_number(), offset, draw_below(2) == 0, data}, writer);
  }

  void write_receipt(ByteWriter& writer) {
    ReceiptFrame receipt{static_cast<uint32_t>(draw_value()), draw_number(), static_cast<size_t>(draw_value() << 10)};
    const auto span = static_cast<uint32_t>(20 + draw_below(300));
    receipt.channels.push_back({static_cast<ChannelIndex>(draw_below(3)),
                                draw_number(),
                                Duration(draw_value() >> 1),
                                span,
                                Duration(draw_below(2) * 200'000),
                                {{static_cast<uint32_t>(draw_below(10)), 10}}});
    write_frame(receipt, writer);
  }

  void write_state(ByteWriter& writer) {
    const PathHint hint{static_cast<uint32_t>(draw_value()), static_cast<uint16_t>(draw_value())};
    SettingsFrame settings{draw_below(1000),      draw_below(2) == 0, draw_below(2) == 0, draw_below(2) == 0, true,
                           {0, draw_value() >> 3}};
    settings.retained.begin = draw_below(200) == 0 ? settings.retained.end : 0;
    for (auto& channel : settings.channels) {
      if (draw_below(4) != 0)
        channel = ChannelSettings{static_cast<uint8_t>(draw_below(3)), static_cast<uint16_t>(draw_value()), hint};
    }
    write_frame(settings, writer);
    write_frame(HintsFrame{{hint, hint}}, writer);
    write_frame(SiteReport{draw_value(), draw_value(), draw_value(), draw_value(), draw_value(), draw_value() >> 2},
                writer);
    write_frame(AcknowledgementFrame{10 + (draw_value() >> 3), {{2, 5}}}, writer);
    write_probe_request_frame(static_cast<ChannelMask>(draw_value()), writer);
  }

  std::mt19937_64 random_;
};

class ArbitraryFramesTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ArbitraryFramesTest, NeverCrashOrExceedThePool) {
  RandomFrameWriter random(GetParam());
  const bool is_agent = GetParam() % 2 == 0;
  ScriptedLink peer(is_agent ? LinkRole::agent : LinkRole::owner,
                    GetParam() % 4 == 3 ? std::nullopt : std::optional(0));
  int accepted_count = 0;
  for (int step = 0; step < 4000; ++step) {
    peer.now += Duration(random.draw_below(random.draw_below(100) == 0 ? 1'000'000 : 2'000));
    peer.link->enqueue_packet(Bytes(1 + random.draw_below(max_packet_size)), peer.now);
    const auto channel =
        static_cast<ChannelIndex>(random.draw_below(random.draw_below(10) == 0 ? max_channel_count : 2));
    peer.next_numbers[channel] += random.draw_below(2);
    const Bytes datagram = peer.seal_datagram(channel, [&](ByteWriter& writer) { random.write_frames(writer); });
    accepted_count += peer.receive(datagram).drop_reason ? 0 : 1;
    peer.listener.take_events();
    if (!is_agent) peer.link.open_channel(channel, peer.now);
    if (is_agent && step % 500 == 499) peer.link.agent->start_term({.receive_key = peer_key}, peer.now);
  }
  EXPECT_GT(accepted_count, 2000);
  EXPECT_LE(peer.pool.get_peak_bytes(), pool_size);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ArbitraryFramesTest, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace stackbond
