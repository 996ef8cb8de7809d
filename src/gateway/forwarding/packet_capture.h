#pragma once

#include <vector>

#include "base/ids.h"
#include "base/io.h"
#include "base/time.h"
#include "wire/management.pb.h"

namespace stackbond {

// Buffers the packets of one bundle for the management connection that asked for them.
class PacketCapture {
 public:
  // Between two requests. With its framing, a response stays below max_stream_message_size.
  static constexpr size_t max_buffer_size = 768 << 10;
  static constexpr size_t max_packet_count = 4096;

  void record_packet(BundleId bundle_id, Epoch epoch, bool is_upstream, ByteView packet) {
    if (bundle_id == bundle_id_) [[unlikely]]
      store_packet(epoch, is_upstream, packet);
  }

  // Gives the packets since the previous call the time `now`.
  void stamp_packets(TimePoint now) {
    for (; stamped_count_ < entries_.size(); ++stamped_count_) entries_[stamped_count_].time = now;
    time_ = now;
  }

  // Starts a capture unless another connection has one, and moves the buffered packets to `output`.
  void answer_request(StreamId stream_id, const management::CaptureRequest& request, management::Capture& output);
  void handle_stream_closed(StreamId stream_id);

 private:
  struct Entry {
    TimePoint time;
    Epoch epoch{};
    uint16_t original_size = 0;
    bool is_upstream = false;
  };

  void start_capture(StreamId stream_id, const management::CaptureRequest& request);
  void store_packet(Epoch epoch, bool is_upstream, ByteView packet);

  // 0 without a capture.
  BundleId bundle_id_{};
  StreamId stream_id_{};
  size_t snap_length_ = 0;
  std::vector<Entry> entries_;
  Bytes buffer_;
  size_t stamped_count_ = 0;
  uint64_t dropped_count_ = 0;
  TimePoint time_;
};

}  // namespace stackbond
