#pragma once

#include <atomic>
#include <list>
#include <thread>
#include <vector>

#include "server/daemon/tcp_channel_table.h"
#include "server/server_options.h"

namespace stackbond {

// Returns each worker's share of max_tcp_channels. All connections together leave half of the process's file
// descriptors to the trunks and the ledger.
TcpChannelTable::Limits get_tcp_channel_limits(const ServerOptions& options);

// Accepts TCP connections at the published addresses, and passes each to the worker of the bundle that its first
// datagram names. It has a thread of its own, so that a flood of connections delays no packet and no heartbeat.
class TcpChannelListener {
 public:
  // For a connection that has not named its bundle yet.
  static constexpr Duration pending_lifetime = 5s;
  // For the connections from one IPv4 address or IPv6 /56.
  static constexpr Duration source_connection_interval = 20ms;
  static constexpr int max_source_burst_count = 100;

  using WorkerQueues = std::vector<MessageQueue<AcceptedConnection>*>;

  // The queues must outlive the listener. Throws std::system_error.
  TcpChannelListener(const ServerOptions& options, WorkerQueues worker_queues);
  ~TcpChannelListener();

  // Returns whether the thread has run since the previous call. An idle one runs several times per second.
  bool take_progress() { return has_progress_.exchange(false); }

 private:
  struct PendingConnection {
    AcceptedConnection connection;
    TimePoint expiry_time;
  };
  using PendingList = std::list<PendingConnection>;

  void accept_connections(int listener, const IpAddress& local_address);
  bool try_admit_source(const IpAddress& source, TimePoint now);
  void read_selector(PendingList::iterator pending);
  AcceptedConnection take_connection(PendingList::iterator pending);
  TimePoint poll(TimePoint now);

  WorkerQueues worker_queues_;
  // For each worker's queue, and for each worker's share of the pending connections.
  size_t max_waiting_count_;
  EventLoop loop_;
  std::vector<FileDescriptor> listeners_;
  // In order of expiry.
  PendingList pending_;
  // Indexed by a keyed hash. Sources that collide share a budget.
  std::vector<TokenBucket> source_budgets_;
  uint64_t source_hash_key_;
  Notifier stop_notifier_;
  bool is_running_ = true;
  std::atomic<bool> has_progress_ = false;
  std::thread thread_;
};

}  // namespace stackbond
