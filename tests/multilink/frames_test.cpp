#include "wire/frames.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

using testing::ElementsAre;

// Returns a plaintext with default flags and whatever `write` adds.
template <typename Function>
Bytes encode(Function write) {
  Bytes plaintext(2000);
  ByteWriter writer(plaintext);
  writer.write(encode_flags({}));
  write(writer);
  plaintext.resize(writer.size());
  return plaintext;
}

template <typename Frame>
Frames round_trip(const Frame& frame) {
  Frames frames;
  EXPECT_TRUE(parse_frames(encode([&](ByteWriter& writer) { write_frame(frame, writer); }), frames));
  return frames;
}

bool is_valid(const Bytes& plaintext) {
  Frames frames;
  return parse_frames(plaintext, frames);
}

TEST(FramesTest, ExpandsNumbersAcrossTheWrap) {
  for (const uint64_t reference : {uint64_t{1} << 24, uint64_t{5} << 24, uint64_t{1} << 40}) {
    for (const int64_t distance : {-8'000'000, -1, 0, 1, 8'000'000}) {
      const uint64_t number = reference + static_cast<uint64_t>(distance);
      EXPECT_EQ(expand_number(truncate_number(number), reference), number);
    }
  }
  EXPECT_EQ(expand_number(TruncatedNumber{0xffffff}, 0), 0xffffff);
}

// Release 0.4.0 ends the frame with the bits of the owner's load, and ignores what follows them.
TEST(FramesTest, FairShareIsCompatibleWithPeersThatLackItsPacketRate) {
  const Bytes released_plaintext{0, 0, 1, 7, 0, 0x11, 3};
  for (const size_t padding_size : {0, 8}) {
    Bytes plaintext = released_plaintext;
    plaintext.resize(plaintext.size() + padding_size);
    Frames frames;
    ASSERT_TRUE(parse_frames(plaintext, frames));
    EXPECT_EQ(frames.attachment.value().owner_load, (OwnerLoad{true, OwnerLoad::unknown_packet_rate}));
  }
  const AttachmentFrame frame{.version = 7, .owner_load = {true, 42}};
  Bytes plaintext = encode([&](ByteWriter& writer) { write_frame(frame, writer); });
  EXPECT_EQ(round_trip(frame).attachment.value().owner_load, frame.owner_load);
  plaintext.pop_back();
  EXPECT_EQ(plaintext, released_plaintext);
}

TEST(FramesTest, EncodesFragmentsAsDocumented) {
  const Bytes data{0xaa, 0xbb};
  const Bytes plaintext = encode([&](ByteWriter& writer) {
    write_frame(FragmentFrame{.number = TruncatedNumber{0x010203}, .offset = 5, .is_last = true, .data = data}, writer);
    write_frame(FragmentFrame{.is_payload = true, .number = TruncatedNumber{4}, .data = data}, writer);
  });
  EXPECT_THAT(plaintext, ElementsAre(0, 0x12, 1, 2, 3, 0, 5, 0, 2, 0xaa, 0xbb, 0x15, 0, 0, 4, 0, 2, 0xaa, 0xbb));
  Frames frames;
  ASSERT_TRUE(parse_frames(plaintext, frames));
  ASSERT_EQ(frames.fragments.size(), 2);
  EXPECT_EQ(frames.fragments[0].offset, 5);
  EXPECT_TRUE(frames.fragments[1].is_payload);
  EXPECT_FALSE(frames.fragments[1].is_last);
}

TEST(FramesTest, RoundTripsAReceipt) {
  ReceiptFrame sent{.timestamp = 0xfffffffe, .next_sequence = TruncatedNumber{77}, .window = 1'000'000};
  sent.channels.push_back({7, TruncatedNumber{900}, 1234us, 500, 3ms, {{0, 2}, {10, 300}}});
  const ReceiptFrame received = round_trip(sent).receipt.value_or(ReceiptFrame());
  EXPECT_EQ(received.timestamp, sent.timestamp);
  EXPECT_EQ(received.next_sequence, sent.next_sequence);
  EXPECT_EQ(received.window, 983'040);
  ASSERT_EQ(received.channels.size(), 1);
  const ChannelReceipt& channel = received.channels[0];
  EXPECT_EQ(std::tuple(channel.channel, channel.largest, channel.age, channel.span, channel.reorder_delay),
            std::tuple(7, TruncatedNumber{900}, 1234us, 500, 3ms));
  EXPECT_THAT(channel.missing, ElementsAre(testing::FieldsAre(0, 2), testing::FieldsAre(10, 300)));
}

TEST(FramesTest, RoundTripsStateFrames) {
  const AcknowledgementFrame acknowledgement{uint64_t{1} << 40, {{3, 5}, {100, uint64_t{1} << 40}}};
  EXPECT_EQ(round_trip(acknowledgement).acknowledgement.value_or(AcknowledgementFrame()).undelivered,
            acknowledgement.undelivered);
  const SiteReport report{1, 200, 30'000, 4, uint64_t{5} << 50, 6};
  EXPECT_EQ(round_trip(report).report, report);

  SettingsFrame sent{.version = 3,
                     .is_fifo = true,
                     .accepts_batch_level = true,
                     .accepts_parity = true,
                     .retained = {10, 20},
                     .has_term_start_in_retained = true};
  sent.channels[5] = ChannelSettings{2, 620, {25'000, 1400}};
  const SettingsFrame received = round_trip(sent).settings.value_or(SettingsFrame());
  EXPECT_THAT(received, testing::FieldsAre(3, true, false, true, true, sent.retained, true, testing::_));
  EXPECT_FALSE(received.channels[0]);
  EXPECT_THAT(received.channels[5], testing::Optional(testing::FieldsAre(2, 620, testing::FieldsAre(25'000, 1400))));
}

TEST(FramesTest, RoundsUsageDownAndLimitsIt) {
  UsageFrame sent;
  sent.channels[7] = {5000, UINT64_MAX};
  EXPECT_THAT(round_trip(sent).usage.value_or(UsageFrame()).channels[7],
              testing::FieldsAre(4096, (uint64_t{1} << 45) - 1024));
}

TEST(FramesTest, RejectsMalformedPlaintext) {
  EXPECT_TRUE(is_valid({0, 0x13, 0, 0, 0, 0, 1, 9}));
  EXPECT_FALSE(is_valid({})) << "no flags";
  EXPECT_FALSE(is_valid({0x80})) << "reserved flag";
  EXPECT_FALSE(is_valid({0x05})) << "unknown receipt mode";
  EXPECT_FALSE(is_valid({0, 0x0f})) << "unknown frame type";
  EXPECT_FALSE(is_valid({0, 0x13, 0, 0, 0, 0, 2, 9})) << "truncated data";
  EXPECT_FALSE(is_valid({0, 0x13, 0, 0, 0, 0, 0})) << "empty fragment";
  EXPECT_FALSE(is_valid({0, 0x12, 0, 0, 0, 0x05, 0xdc, 0, 1, 9})) << "fragment beyond 1,500 bytes";
  EXPECT_FALSE(is_valid({0, 2, 0, 0, 0, 0, 0, 0, 0, 0})) << "binding of no payloads";
  EXPECT_FALSE(is_valid({0, 5, 4, 1, 0, 5})) << "undelivered range below 0";
  EXPECT_FALSE(is_valid(encode([](ByteWriter& writer) {
    for (size_t count = 0; count <= max_data_frame_count; ++count) write_frame(BindingFrame{.count = 1}, writer);
  })));
}

}  // namespace
}  // namespace stackbond
