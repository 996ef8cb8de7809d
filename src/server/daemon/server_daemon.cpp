#include "server/daemon/server_daemon.h"
#include "wire/stream_acceptor.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <algorithm>

#include "base/host_prefix.h"
#include "ledger/etcd/etcd_store.h"
#include "net/bpf/tcp_timer_backport.h"
#include "net/group_key_watcher.h"
#include "net/service_notifier.h"
#include "net/udp_endpoint.h"
#include "server/control_plane.h"
#include "server/daemon/limit_reloader.h"
#include "server/daemon/published_route_announcer.h"
#include "server/daemon/worker_thread.h"

namespace stackbond {
namespace {

constexpr Duration control_batch_interval = 1ms;
constexpr size_t max_management_connection_count = 128 + StreamAcceptor::max_unauthenticated_count;
// Heartbeat answers share the control socket with auctions, and should be read before the timers run.
constexpr size_t max_control_datagrams_per_iteration = 1024;
constexpr size_t max_events_per_iteration = 64;

std::unique_ptr<PublishedRouteAnnouncer> create_announcer(const ServerConfig& config) {
  if (config.announce_device.empty()) return nullptr;
  return std::make_unique<PublishedRouteAnnouncer>(config.announce_device, config.options);
}

// The control thread, which owns the worker threads.
class ServerDaemon {
 public:
  explicit ServerDaemon(ServerConfig& config)
      : options_(config.options),
        announcer_(create_announcer(config)),
        bird_(config.bird),
        loop_(control_batch_interval),
        channel_quota_(config.options.max_channels),
        limit_reloader_(loop_, config.options, channel_quota_),
        frame_socket_(open_frame_socket(config.options)),
        control_endpoint_(
            UdpSocket({.local_address = config.options.control_address, .is_fragmentation_allowed = true}),
            {.max_segment_size =
                 get_udp_payload_size(config.options.control_address.address, config.options.fabric_mtu),
             .frame_socket = frame_socket_.get()}),
        management_streams_(loop_, create_management_handlers()),
        store_(config.ledger),
        workers_(start_workers(config.options)),
        worker_event_counts_(workers_.size()),
        control_plane_(config.options, create_environment(), read_monotonic_clock()) {
    management_streams_.start_listening(config.options.control_address, max_management_connection_count);
    if (options_.max_tcp_channels > 0) start_tcp_listener();
    add_descriptors();
  }

  LimitReloader& get_limit_reloader() { return limit_reloader_; }

  void run(int termination_descriptor) {
    const ServiceNotifier service_notifier(loop_, [this] { return take_thread_progress(); });
    loop_.add_descriptor(termination_descriptor, [&] { handle_termination_signal(termination_descriptor); });
    while (!control_plane_.is_finished()) loop_.run_once(poll_and_flush());
  }

 private:
  // Returns whether every worker and the TCP listener have run since the previous call. An idle worker still posts its
  // status.
  bool take_thread_progress() {
    const bool has_stalled_worker = std::ranges::count(worker_event_counts_, 0) > 0;
    std::ranges::fill(worker_event_counts_, 0);
    return (!tcp_listener_ || tcp_listener_->take_progress()) && !has_stalled_worker;
  }

  // A second signal ends the drain.
  void handle_termination_signal(int descriptor) {
    signalfd_siginfo signal_information{};
    if (read(descriptor, &signal_information, sizeof signal_information) <= 0) return;
    const Duration timeout = std::exchange(has_termination_signal_, true) ? 0s : options_.drain_timeout;
    control_plane_.start_shutdown(timeout, read_monotonic_clock());
  }

  std::vector<std::unique_ptr<WorkerThread>> start_workers(const ServerOptions& options) {
    std::vector<std::unique_ptr<WorkerThread>> workers;
    for (WorkerSockets& sockets : open_worker_sockets(options)) {
      workers.push_back(std::make_unique<WorkerThread>(options, workers.size(), std::move(sockets), channel_quota_));
    }
    return workers;
  }

  void start_tcp_listener() {
    TcpChannelListener::WorkerQueues queues;
    for (const auto& worker : workers_) queues.push_back(&worker->get_new_connections());
    tcp_listener_.emplace(options_, std::move(queues));
  }

  StreamHandlers create_management_handlers() {
    return {[this](StreamId id, ByteView data) { control_plane_.handle_stream_data(id, data, read_monotonic_clock()); },
            [this](StreamId id) { control_plane_.handle_stream_closed(id); }};
  }

  ControlEnvironment create_environment() {
    return {.control_sender = control_endpoint_.get_sender(),
            .management_streams = management_streams_,
            .store = store_,
            .random = random_,
            .post_command =
                [this](uint16_t worker_index, WorkerCommand command) {
                  workers_.at(worker_index)->get_commands().push(std::move(command));
                },
            .get_command_backlog =
                [this](uint16_t worker_index) { return workers_.at(worker_index)->get_commands().get_backlog_size(); },
            .fill_host_status =
                [this](management::ServerStatus& status) { *status.mutable_routing() = bird_.get_status(); }};
  }

  void add_descriptors() {
    loop_.add_reader(control_endpoint_.get_socket().get_descriptor(), [this] {
      return control_endpoint_.receive_datagrams(receiver_, max_control_datagrams_per_iteration,
                                                 [this](const auto& datagram, TimePoint now) {
                                                   control_plane_.handle_control_datagram(datagram.payload, now);
                                                 });
    });
    loop_.add_descriptor(store_.get_event_descriptor(), [this] { store_.run_callbacks(); });
    for (size_t index = 0; index < workers_.size(); ++index) {
      loop_.add_reader(workers_[index]->get_events().get_descriptor(),
                       [this, index] { return read_worker_events(static_cast<uint16_t>(index)); });
    }
  }

  bool read_worker_events(uint16_t worker_index) {
    return workers_[worker_index]->get_events().consume_messages(max_events_per_iteration, [&](WorkerEvent event) {
      ++worker_event_counts_[worker_index];
      control_plane_.handle_worker_event(worker_index, std::move(event), read_monotonic_clock());
    });
  }

  TimePoint poll_and_flush() {
    const TimePoint now = read_monotonic_clock();
    TimePoint deadline = control_plane_.poll(now);
    control_endpoint_.flush(now);
    management_streams_.flush();
    for (const auto& worker : workers_) deadline = std::min(deadline, worker->get_commands().flush(now));
    return announcer_ ? std::min(deadline, announcer_->update(control_plane_.get_route_state(), now)) : deadline;
  }

  const ServerOptions& options_;
  // Null without announce_device.
  std::unique_ptr<PublishedRouteAnnouncer> announcer_;
  BirdMonitor bird_;
  bool has_termination_signal_ = false;
  EventLoop loop_;
  UdpReceiver receiver_;
  SystemRandom random_;
  ChannelQuota channel_quota_;
  LimitReloader limit_reloader_;
  std::unique_ptr<FrameSocket> frame_socket_;
  UdpEndpoint control_endpoint_;
  TcpTransport management_streams_;
  EtcdStore store_;
  std::vector<std::unique_ptr<WorkerThread>> workers_;
  // Since the previous take_thread_progress().
  std::vector<int64_t> worker_event_counts_;
  std::optional<TcpChannelListener> tcp_listener_;
  ControlPlane control_plane_;
};

}  // namespace

void run_server(ServerConfig config, int termination_descriptor) {
  const GroupKeyWatcher key_watcher(config.group_key_path, config.options.group_key);
  const TcpTimerBackport tcp_timers;
  ServerDaemon daemon(config);
  const MonitoringService monitoring(config.file.value(), daemon.get_limit_reloader().describe_process());
  spdlog::info("{} (id {}) runs with workers = {}", config.options.name, to_underlying(config.options.server_id),
               config.options.worker_count);
  daemon.run(termination_descriptor);
}

}  // namespace stackbond
