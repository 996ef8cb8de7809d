#include "wire/channel_report.h"

#include <gmock/gmock.h>

#include "multilink/mtu_prober.h"
#include "multilink/outgoing_datagram.h"
#include "wire/frames.h"

namespace stackbond {
namespace {

TEST(ChannelReport, RoundTripsAndKeepsNamesPrintable) {
  const auto unknown_failure = static_cast<ChannelFailure>(200);
  const std::vector<ReportedChannel> channels{
      {"wan0"}, {"\033[2J\n\xff", ChannelFailure::no_carrier}, {std::string(100, 'x'), unknown_failure}};
  EXPECT_THAT(parse_channel_report(encode_channel_report(channels)),
              testing::ElementsAre(channels[0], ReportedChannel{"?[2J??", ChannelFailure::no_carrier},
                                   ReportedChannel{std::string(max_uplink_name_size, 'x'), unknown_failure}));
}

TEST(ChannelReport, IgnoresAMalformedReport) {
  Bytes long_name(2 + max_uplink_name_size + 1, 'x');
  long_name[1] = max_uplink_name_size + 1;
  for (const Bytes& report : {Bytes{0}, Bytes{0, 1, 'a', 0, 2, 'b'}, Bytes(2 * (max_channel_count + 1)), long_name}) {
    EXPECT_THAT(parse_channel_report(report), testing::IsEmpty());
  }
}

TEST(ChannelReport, FrameStartsLikePaddingAndMayBePadded) {
  const Bytes report(max_channel_report_size, 7);
  Bytes buffer(1000);
  ByteWriter writer(buffer);
  writer.write(encode_flags({}));
  write_frame(AttachmentFrame{300, report}, writer);
  write_padding(9, writer);
  EXPECT_EQ(buffer[1], 0);
  Frames frames;
  ASSERT_TRUE(parse_frames(writer.get_written(), frames));
  ASSERT_TRUE(frames.attachment);
  EXPECT_EQ(frames.attachment->version, 300);
  EXPECT_THAT(frames.attachment->value, testing::ElementsAreArray(report));
  EXPECT_TRUE(frames.attachment->agent_version.empty());
  EXPECT_FALSE(parse_frames(writer.get_written().first(100), frames));
}

TEST(ChannelReport, LargestAttachmentFitsTheSmallestDatagram) {
  const Bytes report(max_channel_report_size, 7);
  const Bytes agent_version(max_agent_version_size, '1');
  constexpr uint64_t count = uint64_t{1} << 62;
  const TermStarts starts(TermStarts::capacity(), {{Epoch{UINT32_MAX}, UINT32_MAX}, count, count + 1});
  OutgoingDatagram datagram(MtuProber::min_size);
  write_frame(AttachmentFrame{count, report, SiteTotals{count, count, count}, agent_version, starts}, datagram.writer);
  Frames frames;
  ASSERT_TRUE(parse_frames(datagram.writer.get_written(), frames));
  EXPECT_EQ(frames.attachment->term_starts, starts);
  EXPECT_THAT(frames.attachment->agent_version, testing::ElementsAreArray(agent_version));
}

TEST(ChannelReport, AgentVersionFollowsWithOrWithoutTotalsAndIsBounded) {
  for (const std::optional<SiteTotals>& totals : {std::optional<SiteTotals>(), std::optional(SiteTotals{1, 2, 3})}) {
    for (const size_t size : {max_agent_version_size, max_agent_version_size + 1}) {
      const Bytes agent_version(size, '\n');
      Bytes buffer(100);
      ByteWriter writer(buffer);
      writer.write(encode_flags({}));
      write_frame(AttachmentFrame{1, {}, totals, agent_version}, writer);
      Frames frames;
      ASSERT_EQ(parse_frames(writer.get_written(), frames), size == max_agent_version_size);
      if (size > max_agent_version_size) continue;
      EXPECT_EQ(frames.attachment->site_totals, totals);
      EXPECT_EQ(to_printable_text(frames.attachment->agent_version), std::string(size, '?'));
    }
  }
}

}  // namespace
}  // namespace stackbond
