#pragma once

#include <deque>
#include <thread>
#include <vector>

#include "net/event_loop.h"
#include "net/message_queue.h"
#include "net/tcp_transport.h"
#include "net/udp_resteering.h"
#include "server/daemon/tcp_channel_listener.h"
#include "server/daemon/worker_endpoint.h"
#include "server/worker.h"

namespace stackbond {

struct WorkerSockets {
  // One per published address.
  std::vector<UdpSocket> site_sockets;
  UdpSocket tunnel_socket;
};

// Returns the sockets of each worker, steered so that a datagram reaches the worker of its bundle. Throws
// std::system_error.
std::vector<WorkerSockets> open_worker_sockets(const ServerOptions& options);

// Returns null if the option is off or the process may not open a packet socket.
std::unique_ptr<FrameSocket> open_frame_socket(const ServerOptions& options);

// Runs a Worker with its sockets on a thread of its own, from construction to destruction.
class WorkerThread final : private DatagramSender {
 public:
  WorkerThread(const ServerOptions& options, uint16_t worker_index, WorkerSockets sockets, ChannelQuota& channel_quota);
  ~WorkerThread() override;

  // The control thread is the producer of the first and the consumer of the second.
  MessageQueue<WorkerCommand>& get_commands() { return commands_; }
  MessageQueue<WorkerEvent>& get_events() { return events_; }
  MessageQueue<AcceptedConnection>& get_new_connections() { return tcp_channels_.get_new_connections(); }

 private:
  // Sends to a site from the socket of `path.local`.
  MutableByteView append_datagram(const DatagramPath& path, size_t size) override;

  void handle_site_datagrams(std::span<const ReceivedDatagram> datagrams, ArrivalWindow window);
  void handle_tunnel_datagrams(std::span<const ReceivedDatagram> datagrams, ArrivalWindow window);
  void add_descriptors();
  void run(uint16_t worker_index);
  TimePoint poll_and_flush();

  EventLoop loop_;
  UdpReceiver receiver_;
  // Null if the UDP sockets send everything.
  std::unique_ptr<FrameSocket> frame_socket_;
  std::unique_ptr<FrameBatch> frame_batch_;
  std::deque<WorkerEndpoint> site_endpoints_;
  WorkerEndpoint tunnel_endpoint_;
  SteeredSocket tunnel_steering_;
  TcpTransport trunks_;
  TcpChannelTable tcp_channels_;
  MessageQueue<WorkerCommand> commands_;
  MessageQueue<WorkerEvent> events_;
  SystemRandom random_;
  Worker worker_;
  Notifier stop_notifier_;
  bool is_running_ = true;
  std::thread thread_;
};

}  // namespace stackbond
