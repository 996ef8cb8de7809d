#pragma once

#include <deque>

#include "lab/link_pair/flows.h"
#include "lab/simulator/virtual_thread.h"
#include "lab/workload/workload.h"

namespace stackbond::lab {

// The bulk connections of one site, as CubicFlow models in place of kernel TCP.
class BulkTcpModel final : private FlowNetwork {
 public:
  struct Environment {
    // The thread of the workload.
    VirtualThread& thread;
    Workload& workload;
    EventSink& sink;
    TimePoint start_time;
  };

  BulkTcpModel(Environment environment, size_t site_index, PerDirection<bool> has_connection, uint32_t site_address)
      : environment_(environment),
        site_index_(site_index),
        has_connection_(has_connection),
        site_address_(site_address) {}

  // These two do not call the workload before they return.
  void set_online(bool is_online);
  void deliver_packet(ByteView packet);

 private:
  struct Connection {
    Connection(FlowNetwork& network, Direction data_direction)
        : direction(data_direction), flow(network, direction == Direction::down ? Side::owner : Side::agent) {}

    Direction direction;
    CubicFlow flow;
    uint64_t reported_bytes = 0;
  };

  // Each connection adds two flows, whose port is their index.
  struct Flow {
    PacketHandler handle_packet;
    size_t connection_index = 0;
  };

  [[nodiscard]] TimePoint get_time() const override { return environment_.thread.get_local_time(); }
  void schedule_action(TimePoint time, std::function<void()> action) override;
  void send_packet(Side sender, ByteView packet) override;
  uint16_t add_flow(PacketHandler handler) override;
  void receive_packet(ByteView packet);

  Environment environment_;
  size_t site_index_;
  PerDirection<bool> has_connection_;
  uint32_t site_address_;
  std::deque<Connection> connections_;
  std::vector<Flow> flows_;
};

}  // namespace stackbond::lab
