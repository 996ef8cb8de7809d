#pragma once

#include "base/time.h"
#include "multilink/ip_packet.h"

namespace stackbond {

// Tells whether a bundle's packets include a call: a flow with only packets like those of voice. It follows one flow at
// a time. It ignores their intervals, which the queues of an overloaded thread distort.
class CallDetector {
 public:
  void add_packet(ByteView packet, TimePoint now) {
    if (packet.size() < min_voice_packet_size || (packet_count_ == 0 && packet.size() > max_voice_packet_size)) return;
    const FlowIdentity flow = identify_flow(packet);
    if (now - last_time_ > (packet_count_ < min_packet_count ? max_first_gap : max_gap)) packet_count_ = 0;
    if (packet_count_ > 0 && static_cast<uint32_t>(flow.hash) != flow_hash_) return;
    packet_count_ = is_voice_packet(flow, packet.size()) ? std::min(packet_count_ + 1, min_packet_count) : 0;
    flow_hash_ = static_cast<uint32_t>(flow.hash);
    last_time_ = now;
  }

  [[nodiscard]] bool has_call(TimePoint now) const {
    return packet_count_ == min_packet_count && now - last_time_ <= max_gap;
  }

  // Returns whether a packet of that call was added at `time`.
  [[nodiscard]] bool has_call_packet(TimePoint time) const { return has_call(time) && last_time_ == time; }

 private:
  static constexpr uint32_t min_packet_count = 8;
  // Between two packets, before and after the flow counts as a call.
  static constexpr Duration max_first_gap = 100ms;
  static constexpr Duration max_gap = 2s;

  TimePoint last_time_ = distant_past;
  uint32_t flow_hash_ = 0;
  uint32_t packet_count_ = 0;
};

}  // namespace stackbond
