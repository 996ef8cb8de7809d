#include "gateway/forwarding/packet_capture.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

namespace stackbond {

void PacketCapture::answer_request(StreamId stream_id, const management::CaptureRequest& request,
                                   management::Capture& output) {
  if (stream_id_ == StreamId{}) start_capture(stream_id, request);
  if (stream_id != stream_id_) {
    return output.set_error(fmt::format("the gateway is already capturing bundle {}", to_underlying(bundle_id_)));
  }
  output.set_time_us(time_.time_since_epoch() / 1us);
  output.set_dropped_count(dropped_count_);
  size_t offset = 0;
  for (size_t index = 0; index < stamped_count_; ++index) {
    const Entry& entry = entries_[index];
    const size_t size = std::min<size_t>(entry.original_size, snap_length_);
    management::CapturedPacket& packet = *output.add_packets();
    packet.set_time_us(entry.time.time_since_epoch() / 1us);
    packet.set_is_upstream(entry.is_upstream);
    packet.set_epoch(to_underlying(entry.epoch));
    packet.set_original_size(entry.original_size);
    packet.set_data(buffer_.data() + offset, size);
    offset += size;
  }
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<ptrdiff_t>(offset));
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(std::exchange(stamped_count_, 0)));
}

void PacketCapture::handle_stream_closed(StreamId stream_id) {
  if (stream_id != stream_id_) return;
  spdlog::info("a capture has ended: bundle_id={}", to_underlying(bundle_id_));
  *this = PacketCapture();
}

void PacketCapture::start_capture(StreamId stream_id, const management::CaptureRequest& request) {
  stream_id_ = stream_id;
  bundle_id_ = BundleId{request.bundle_id()};
  snap_length_ = request.snap_length();
  entries_.reserve(max_packet_count);
  buffer_.reserve(max_buffer_size);
  spdlog::info("a capture has started: bundle_id={} snap_length={}", request.bundle_id(), snap_length_);
}

void PacketCapture::store_packet(Epoch epoch, bool is_upstream, ByteView packet) {
  const ByteView data = packet.first(std::min(packet.size(), snap_length_));
  if (entries_.size() == max_packet_count || buffer_.size() + data.size() > max_buffer_size) {
    ++dropped_count_;
    return;
  }
  entries_.push_back(
      {.epoch = epoch, .original_size = static_cast<uint16_t>(packet.size()), .is_upstream = is_upstream});
  buffer_.insert(buffer_.end(), data.begin(), data.end());
}

}  // namespace stackbond
