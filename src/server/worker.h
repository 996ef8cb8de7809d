#pragma once

#include <functional>
#include <memory>

#include "base/io.h"
#include "base/random.h"
#include "server/channel_quota.h"
#include "server/server_options.h"
#include "server/worker_messages.h"

namespace stackbond {

struct WorkerEnvironment {
  // Sends from a published address, given as the local end of the path.
  DatagramSender& site_sender;
  // Sends from the tunnel address.
  DatagramSender& tunnel_sender;
  StreamTransport& trunks;
  RandomSource& random;
  // Shared by the workers of the server.
  ChannelQuota& channel_quota;
  // Passes an event to ControlPlane::handle_worker_event(), in order and without loss or blocking.
  std::function<void(WorkerEvent)> post_event;
  // Returns the number of posted events that the control thread has not handled. The worker uses it to shed load.
  std::function<size_t()> get_event_backlog;
  // Returns the number of datagrams for which the receive buffer of the worker's tunnel socket had no room.
  std::function<uint32_t()> read_tunnel_drop_count = [] { return 0; };
  // The bundle has a call. Until the given time, its site's datagrams should reach the worker before the others.
  std::function<void(BundleId, TimePoint)> prioritize_bundle = [](BundleId, TimePoint) {};
  // Returns whether this channel has one of the worker's share of max_tcp_channels, or one is free.
  std::function<bool(BundleId, ChannelIndex)> has_room_for_tcp_channel = [](BundleId, ChannelIndex) { return true; };
};

// The data plane of one thread. It forwards and owns the bundles whose identifier modulo the worker count is its index.
class Worker {
 public:
  // `options` must outlive the worker.
  Worker(const ServerOptions& options, uint16_t worker_index, WorkerEnvironment environment);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  // The caller selects the worker of a site or tunnel datagram by the value at worker_selector_offset.
  // `queue_delay` is the time for which the datagram has waited in this host.
  void handle_site_datagram(const DatagramPath& path, ByteView datagram, TimePoint now, Duration queue_delay = {});
  // Starts to load the state that handle_site_datagram() needs first.
  void prefetch_ingress_state(ByteView datagram) const;
  void handle_tunnel_datagram(ByteView datagram, TimePoint now, Duration queue_delay = {});
  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id, TimePoint now);
  void handle_command(WorkerCommand command, TimePoint now);
  // Call it before each poll, with the time since the previous one in which the thread had work. Without it, the
  // worker never counts as overloaded.
  void record_iteration(Duration busy_time, TimePoint now);
  // Does a bounded amount of work. has_backlog() tells whether some is left.
  TimePoint poll(TimePoint now);
  [[nodiscard]] bool has_backlog() const;
  // Returns whether the worker has a batch level, and the latest poll() has left a tunnel's write for later.
  [[nodiscard]] bool is_holding_writes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
