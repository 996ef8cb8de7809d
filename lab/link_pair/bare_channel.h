#pragma once

#include "lab/link_pair/link_pair.h"

namespace stackbond::lab {

// One channel without stackbond, in virtual time.
class BareChannel final : public VirtualFlowNetwork {
 public:
  // The channel varies as it does at `index` in a LinkPair with the same `seed`.
  BareChannel(const ChannelModel& model, size_t index, uint64_t seed) : paths_(make_paths(model, index, seed)) {
    // The modelled flows do not discover the path MTU.
    for (Path& path : paths_) path.options.mtu = max_packet_size;
  }

  void run_for(Duration duration) override {
    const TimePoint end_time = now_ + duration;
    while (get_next_action_time() <= end_time) run_next_action();
    now_ = end_time;
  }

  void send_packet(Side sender, ByteView packet) override {
    if (const auto arrival_time = paths_[static_cast<size_t>(sender)].transmit(packet.size(), now_))
      schedule_delivery(*arrival_time, packet);
  }

 private:
  std::array<Path, 2> paths_;
};

}  // namespace stackbond::lab
