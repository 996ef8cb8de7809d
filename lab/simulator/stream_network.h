#pragma once

// TCP on the fabric: ordered delivery, fast retransmission, timeouts with backoff, flow control, and resets from a host
// that has lost a connection. Like Linux by default, it does not probe for a smaller MTU.

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "lab/simulator/fabric_model.h"
#include "lab/simulator/virtual_thread.h"

namespace stackbond::lab {

class StreamEndpoint;

// What the endpoints of one simulation share.
struct StreamNetwork {
  EventQueue& events;
  FabricModel& fabric;
  RandomStream random;
  std::map<SocketAddress, StreamEndpoint*> listeners;
  size_t mtu = 9000;
  // See SimulationPlan.
  bool has_slow_start = false;
};

// The TCP connections of one thread.
class StreamEndpoint final : public StreamTransport {
 public:
  struct Handlers {
    std::function<void(StreamId, ByteView, TimePoint)> handle_data;
    std::function<void(StreamId, TimePoint)> handle_closed;
  };

  StreamEndpoint(StreamNetwork& network, FabricHost host, VirtualThread& thread, Handlers handlers)
      : network_(network), host_(host), thread_(thread), handlers_(std::move(handlers)) {}

  // Connections to `address` are accepted while the thread is started.
  void listen_at(const SocketAddress& address) { network_.listeners[address] = this; }

  StreamId connect_stream(const SocketAddress& remote) override;
  MutableByteView append_stream_data(StreamId stream_id, size_t size) override;
  [[nodiscard]] size_t get_backlog_size(StreamId stream_id) const override;
  [[nodiscard]] uint64_t get_retransmission_count(StreamId stream_id) const override;
  void close_stream(StreamId stream_id) override;

  // Hands the appended data to the kernel.
  void transmit_streams();
  // The process has ended. If its host has power, the kernel still sends what it holds and closes each connection.
  void abort_streams();

 private:
  struct Socket;
  class Connection;

  void queue_written_streams();
  StreamId add_socket(const std::shared_ptr<Connection>& connection, size_t side);

  StreamNetwork& network_;
  FabricHost host_;
  VirtualThread& thread_;
  Handlers handlers_;
  // Each open stream's connection, and which of its two sockets belongs to this endpoint.
  std::map<StreamId, std::pair<std::shared_ptr<Connection>, size_t>> streams_;
  std::vector<StreamId> written_streams_;
  uint64_t stream_count_ = 0;
};

}  // namespace stackbond::lab
