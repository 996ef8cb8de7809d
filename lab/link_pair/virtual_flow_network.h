#pragma once

#include <map>

#include "lab/link_pair/flow_network.h"

namespace stackbond::lab {

// A FlowNetwork with a clock and a queue of actions of its own.
class VirtualFlowNetwork : public FlowNetwork {
 public:
  virtual void run_for(Duration duration) = 0;

  [[nodiscard]] TimePoint get_time() const final { return now_; }
  void schedule_action(TimePoint time, std::function<void()> action) final {
    actions_.emplace(time, std::move(action));
  }
  uint16_t add_flow(PacketHandler handler) final {
    flow_handlers_.push_back(std::move(handler));
    return static_cast<uint16_t>(flow_handlers_.size() - 1);
  }

 protected:
  [[nodiscard]] TimePoint get_next_action_time() const {
    return actions_.empty() ? no_deadline : actions_.begin()->first;
  }
  void run_next_action() {
    now_ = std::max(now_, get_next_action_time());
    actions_.extract(actions_.begin()).mapped()();
  }
  void schedule_delivery(TimePoint time, ByteView packet) {
    constexpr size_t source_port_offset = 20;
    if (packet.size() < source_port_offset + 2) return;
    const uint16_t port = boost::endian::load_big_u16(&packet[source_port_offset]);
    if (port < flow_handlers_.size())
      schedule_action(time, [this, port, copy = Bytes(packet.begin(), packet.end())] { flow_handlers_[port](copy); });
  }

  TimePoint now_;

 private:
  std::multimap<TimePoint, std::function<void()>> actions_;
  std::vector<PacketHandler> flow_handlers_;
};

}  // namespace stackbond::lab
