#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "gateway/daemon/core_interface.h"
#include "gateway/daemon/gateway_config.h"
#include "ledger/etcd/etcd_store.h"
#include "net/message_queue.h"
#include "net/tcp_transport.h"

namespace stackbond {

using GatewayQueryQueue = MessageQueue<GatewayQuery>;

// Runs the callbacks of `store`. Sets `is_cluster_replaced` instead of throwing ClusterReplacedError.
void run_store_callbacks(EtcdStore& store, std::atomic<bool>& is_cluster_replaced);

// Runs one Gateway with its own sockets and ledger client. The public functions are for the main thread.
class GatewayThread {
 public:
  struct Connections {
    CoreInterface& core_port;
    // From the previous thread and to the next one.
    GatewayQueryQueue& incoming_queries;
    GatewayQueryQueue& outgoing_queries;
    // Wakes the main thread after a change of the routes or of is_finished(), or after an error.
    const Notifier& main_notifier;
  };

  // Throws std::system_error if the thread's port is in use.
  GatewayThread(const GatewayConfig& config, uint32_t thread_index, Connections connections);
  GatewayThread(const GatewayThread&) = delete;
  GatewayThread& operator=(const GatewayThread&) = delete;
  ~GatewayThread();

  void start();
  // See Gateway::start_shutdown(). A finished thread keeps passing queries until its destruction.
  void start_shutdown(Duration timeout);
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // The thread keeps running without a ledger after it has found another etcd cluster.
  [[nodiscard]] bool is_cluster_replaced() const { return is_cluster_replaced_; }
  // From its next poll on, the thread calls Gateway::end_terms().
  void end_terms() { should_end_terms_ = true; }
  // Requires end_terms(). Pauses the thread, and returns Gateway::export_accounts().
  FinalAccounts export_accounts();
  // Returns whether the thread has polled since the previous call.
  bool take_progress() { return has_progress_.exchange(false); }
  // Returns the routes if they have changed since the previous call. Rethrows an exception that has ended the thread.
  std::optional<GatewayRoutes> take_route_change();
  // Returns the time of the latest poll whose routes take_route_change() has.
  [[nodiscard]] TimePoint get_route_time() const { return route_time_; }

 private:
  void run(const std::stop_token& stop_token);
  // Returns whether more packets wait.
  bool read_core_packets();
  TimePoint poll_and_flush();
  void read_shutdown_request();

  Connections connections_;
  uint32_t thread_index_;
  EventLoop loop_;
  SystemRandom random_;
  TcpTransport streams_;
  EtcdStore store_;
  Gateway gateway_;
  TimePoint poll_time_;
  // When the core port was last empty, or no_deadline if the latest read has emptied it.
  TimePoint backlog_start_time_ = no_deadline;
  bool is_shutting_down_ = false;
  TimePoint next_drop_count_time_ = distant_past;
  Notifier notifier_;
  std::atomic<bool> is_finished_ = false;
  std::atomic<bool> is_cluster_replaced_ = false;
  std::atomic<bool> should_end_terms_ = false;
  std::atomic<bool> has_progress_ = false;
  std::atomic<TimePoint> route_time_ = distant_past;
  // Guards the next three members.
  std::mutex mutex_;
  std::optional<Duration> shutdown_timeout_;
  std::optional<GatewayRoutes> changed_routes_;
  std::exception_ptr error_;
  std::jthread thread_;
};

}  // namespace stackbond
