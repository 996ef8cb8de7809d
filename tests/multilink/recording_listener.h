#pragma once

#include <fmt/format.h>

#include "multilink/link.h"
#include "multilink/reassembler.h"

namespace stackbond {

// Records deliveries as "SEQUENCE:CONTENT" and each skipped packet as "SEQUENCE REASON".
class RecordingListener final : public LinkListener, public ReassemblerListener {
 public:
  MutableByteView append_datagram(ChannelIndex /*channel*/, size_t size) override {
    datagram_.resize(size);
    return datagram_;
  }

  void deliver_packet(SequenceNumber sequence, ByteView packet) override {
    events_.push_back(fmt::format("{}:{}", sequence, to_byte_string(packet)));
  }

  void skip_packets(SequenceRange range, LossReason reason) override {
    constexpr uint64_t max_recorded_count = 1000;
    for (uint64_t index = 0; index < std::min(range.size(), max_recorded_count); ++index) {
      events_.push_back(fmt::format("{} {}", range.begin + index, get_name(reason)));
    }
  }

  std::vector<std::string> take_events() { return std::exchange(events_, {}); }
  [[nodiscard]] ByteView get_last_datagram() const { return datagram_; }

 private:
  Bytes datagram_;
  std::vector<std::string> events_;
};

}  // namespace stackbond
