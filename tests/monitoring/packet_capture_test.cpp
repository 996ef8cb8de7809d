#include "gateway/forwarding/packet_capture.h"

#include <gmock/gmock.h>

#include "wire/secure_stream.h"

namespace stackbond {
namespace {

class PacketCaptureTest : public testing::Test {
 protected:
  management::Capture fetch_packets(uint64_t stream_number, uint32_t snap_length = max_packet_size) {
    management::CaptureRequest request;
    request.set_bundle_id(7);
    request.set_snap_length(snap_length);
    management::Capture output;
    capture.answer_request(StreamId{stream_number}, request, output);
    return output;
  }

  PacketCapture capture;
};

TEST_F(PacketCaptureTest, ReturnsEachPacketOfItsBundleOnce) {
  capture.record_packet(BundleId{7}, Epoch{1}, false, view_bytes("before"));
  fetch_packets(1, 4);
  capture.record_packet(BundleId{8}, Epoch{1}, false, view_bytes("other"));
  capture.record_packet(BundleId{7}, Epoch{2}, true, view_bytes("first"));
  capture.stamp_packets(TimePoint(3s));
  capture.record_packet(BundleId{7}, Epoch{2}, false, view_bytes("two"));
  const management::Capture output = fetch_packets(1);
  ASSERT_EQ(output.packets_size(), 1);
  EXPECT_EQ(output.packets(0).ShortDebugString(),
            R"(time_us: 3000000 is_upstream: true epoch: 2 original_size: 5 data: "firs")");
  capture.stamp_packets(TimePoint(4s));
  EXPECT_EQ(fetch_packets(1).packets().at(0).data(), "two");
}

TEST_F(PacketCaptureTest, ServesOneConnectionAtATime) {
  fetch_packets(1);
  capture.handle_stream_closed(StreamId{2});
  EXPECT_EQ(fetch_packets(3).error(), "the gateway is already capturing bundle 7");
  capture.handle_stream_closed(StreamId{1});
  EXPECT_EQ(fetch_packets(3).error(), "");
}

TEST_F(PacketCaptureTest, CountsWhatExceedsOneResponse) {
  constexpr uint64_t packet_count = 5000;
  for (const size_t size :
       {size_t{20}, PacketCapture::max_buffer_size / PacketCapture::max_packet_count, max_packet_size}) {
    fetch_packets(size);
    for (uint64_t index = 0; index < packet_count; ++index)
      capture.record_packet(BundleId{7}, Epoch{~0U}, true, Bytes(size));
    capture.stamp_packets(no_deadline);
    const management::Capture output = fetch_packets(size);
    EXPECT_GT(output.dropped_count(), 0);
    EXPECT_EQ(output.packets_size() + output.dropped_count(), packet_count);
    EXPECT_LT(output.ByteSizeLong(), max_stream_message_size - 10'000);
    capture.handle_stream_closed(StreamId{size});
  }
}

}  // namespace
}  // namespace stackbond
