#pragma once

#include <functional>
#include <memory>

#include "base/io.h"
#include "base/random.h"
#include "ledger/history_records.h"
#include "ledger/store.h"
#include "server/server_options.h"
#include "server/worker_messages.h"

namespace stackbond {

// How a server announces its published addresses. Routers use a backup route only if no server has a preferred one. A
// server cannot tell its own isolation from the failure of all others, and the last one must still refuse joins.
enum class RouteState : uint8_t { withdrawn, backup, preferred };

struct ControlEnvironment {
  // Sends from the control address.
  DatagramSender& control_sender;
  // Connections accepted at the control address.
  StreamTransport& management_streams;
  Store& store;
  RandomSource& random;
  // Passes a command to Worker::handle_command(), in order and without loss or blocking.
  std::function<void(uint16_t worker_index, WorkerCommand)> post_command;
  // Returns the number of posted commands that the worker has not handled.
  std::function<size_t(uint16_t worker_index)> get_command_backlog;
  // Only for audit records, the expiry of an enrolment and the periods of data caps.
  std::function<WallTime()> read_wall_clock = stackbond::read_wall_clock;
  // Adds what only the daemon knows.
  std::function<void(management::ServerStatus&)> fill_host_status = [](management::ServerStatus&) {};
};

// The control thread of a server: membership, auctions, ledger commits, handshakes and management queries.
class ControlPlane {
 public:
  // `options` must outlive the control plane. The store must run no callback after its destruction.
  ControlPlane(const ServerOptions& options, ControlEnvironment environment, TimePoint now);
  ControlPlane(const ControlPlane&) = delete;
  ControlPlane& operator=(const ControlPlane&) = delete;
  ~ControlPlane();

  void handle_control_datagram(ByteView datagram, TimePoint now);
  void handle_worker_event(uint16_t worker_index, WorkerEvent event, TimePoint now);
  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  // Also call this after the store has run callbacks.
  TimePoint poll(TimePoint now);

  // Starts to hand over the bundles and channels, for at most `timeout`. A later call can only shorten that time.
  void start_shutdown(Duration timeout, TimePoint now);
  // True when the process may exit after start_shutdown().
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] RouteState get_route_state() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
