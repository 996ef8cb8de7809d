#include "gateway/daemon/gateway_daemon.h"

#include <spdlog/spdlog.h>
#include <sys/signalfd.h>

#include <deque>

#include "base/timing.h"
#include "gateway/daemon/core_address_watcher.h"
#include "gateway/daemon/count_files.h"
#include "gateway/daemon/gateway_thread.h"
#include "net/bpf/tcp_timer_backport.h"
#include "net/group_key_watcher.h"
#include "net/route_announcer.h"
#include "net/service_notifier.h"

namespace stackbond {
namespace {

constexpr size_t query_queue_capacity = 256;
// Stalls are counted in checks and not in time, so that a stall of the whole process is not held against a thread.
constexpr Duration progress_check_interval = 2 * timing::heartbeat_interval;
constexpr int64_t withdrawal_check_count = RouteAnnouncer::watchdog_timeout / progress_check_interval;
constexpr int64_t termination_check_count = Gateway::shutdown_timeout / progress_check_interval;
// The announcer's latest heartbeat can be one check older than the start of a stall.
constexpr Duration min_withdrawal_stall = RouteAnnouncer::watchdog_timeout - progress_check_interval;
// After a restore, the owners' last checkpoints arrive within this time of the end of their terms.
constexpr Duration restart_delay = 300ms;
constexpr Duration final_write_timeout = 2s;
// The highest rank has the metric 1.
constexpr uint32_t max_route_metric = get_route_rank({{}, max_takeover_number}, /*is_preferred=*/true) + 1;

static_assert(max_gateway_thread_count <= CorePortSet::max_thread_count);

// The main thread. It announces the routes of the threads that carry the packets.
class GatewayDaemon {
 public:
  explicit GatewayDaemon(const GatewayConfig& config)
      : announcer_(config.announce_device.empty() ? nullptr : std::make_unique<RouteAnnouncer>(config.announce_device)),
        bird_(config.bird),
        ports_(config.core_port, config.options.thread_count, take_stored_receive_descriptor()),
        store_(config.ledger),
        address_watcher_(ports_, store_) {
    const uint32_t thread_count = config.options.thread_count;
    GatewayConfig thread_config = config;
    const char* const directory = std::getenv("RUNTIME_DIRECTORY");
    const auto count_files = directory != nullptr ? std::make_shared<CountFiles>(directory) : nullptr;
    thread_config.options.count_archive = count_files;
    thread_config.options.fill_host_status = [this](management::GatewayStatus& status) {
      *status.mutable_routing() = bird_.get_status();
      status.set_silent_drop_cause(ports_.get_silent_drop_cause());
    };
    for (uint32_t index = 0; index < thread_count; ++index) query_queues_.emplace_back(query_queue_capacity);
    for (uint32_t index = 0; index < thread_count; ++index) {
      const GatewayThread::Connections connections{ports_.get_port(index), query_queues_[index],
                                                   query_queues_[(index + 1) % thread_count], notifier_};
      threads_.push_back({std::make_unique<GatewayThread>(thread_config, index, connections)});
    }
    // The threads have given the ports the previous process's addresses, so one of the two programs counts each packet.
    ports_.start_receiving();
    ArrivalCounts previous_arrivals = replace_stored_descriptors(ports_);
    if (count_files) count_files->set_previous_arrivals(std::move(previous_arrivals));
    loop_.add_descriptor(store_.get_event_descriptor(), [this] { run_store_callbacks(store_, is_cluster_replaced_); });
    loop_.add_descriptor(notifier_.get_descriptor(), [this] { notifier_.reset(); });
  }

  // Returns the final accounts if the ledger has been replaced, and nothing after a shutdown.
  std::optional<FinalAccounts> run(int termination_descriptor) {
    for (const ThreadSlot& slot : threads_) slot.thread->start();
    const ServiceNotifier service_notifier(loop_);
    loop_.add_descriptor(termination_descriptor, [&] { handle_termination_signal(termination_descriptor); });
    TimePoint restart_time = no_deadline;
    while (read_monotonic_clock() < restart_time &&
           !std::ranges::all_of(threads_, &GatewayThread::is_finished, &ThreadSlot::thread)) {
      loop_.run_once(std::min(poll_threads(), restart_time));
      if (is_cluster_replaced_ ||
          std::ranges::any_of(threads_, &GatewayThread::is_cluster_replaced, &ThreadSlot::thread)) {
        restart_time = std::min(restart_time, read_monotonic_clock() + restart_delay);
        for (const ThreadSlot& slot : threads_) slot.thread->end_terms();
      }
    }
    if (restart_time == no_deadline) return std::nullopt;
    FinalAccounts accounts;
    for (const ThreadSlot& slot : threads_) accounts.merge(slot.thread->export_accounts());
    return accounts;
  }

 private:
  struct ThreadSlot {
    std::unique_ptr<GatewayThread> thread;
    GatewayRoutes routes;
    int64_t stalled_check_count = 0;

    [[nodiscard]] bool is_stalled() const { return stalled_check_count >= withdrawal_check_count; }
  };

  // A second signal ends the drain.
  void handle_termination_signal(int descriptor) {
    signalfd_siginfo signal_information{};
    if (read(descriptor, &signal_information, sizeof signal_information) <= 0) return;
    const Duration timeout = std::exchange(has_termination_signal_, true) ? 0s : Gateway::shutdown_timeout;
    for (const ThreadSlot& slot : threads_) slot.thread->start_shutdown(timeout);
  }

  TimePoint poll_threads() {
    const TimePoint now = read_monotonic_clock();
    const bool is_check_due = now >= next_check_time_;
    if (is_check_due) next_check_time_ = now + progress_check_interval;
    const std::shared_ptr<const AddressPolicy> previous_policy = std::exchange(policy_, ports_.get_address_policy());
    bool has_change = policy_ != previous_policy;
    if (std::exchange(poll_time_, now) <= now - min_withdrawal_stall) stall_end_time_ = now;
    bool has_stale_routes = false;
    for (ThreadSlot& slot : threads_) {
      if (!slot.is_stalled() && slot.thread->get_route_time() < stall_end_time_) has_stale_routes = true;
      if (std::optional<GatewayRoutes> routes = slot.thread->take_route_change()) {
        slot.routes = std::move(*routes);
        has_change = true;
      }
      const bool was_stalled = slot.is_stalled();
      if (is_check_due) slot.stalled_check_count = slot.thread->take_progress() ? 0 : slot.stalled_check_count + 1;
      has_change = has_change || slot.is_stalled() != was_stalled;
      // The service manager sees only the main thread's progress.
      STACKBOND_CHECK(slot.stalled_check_count < termination_check_count);
    }
    if (has_change) merge_routes();
    if (!announcer_) return next_check_time_;
    // The leases may have ended during the stall, and restored routes would compete with those of the successors.
    if (has_stale_routes) return now + 1ms;
    const TimePoint deadline = announcer_->update(preferred_routes_, now, backup_routes_);
    if (const std::optional<TimePoint> time = announcer_->take_route_loss())
      ports_.record_route_loss({*time, read_monotonic_clock()});
    return std::min(next_check_time_, deadline);
  }

  void merge_routes() {
    preferred_routes_.clear();
    backup_routes_.clear();
    for (const ThreadSlot& slot : threads_) {
      if (slot.is_stalled()) continue;
      append_routes(slot.routes.preferred, /*is_preferred=*/true, preferred_routes_);
      append_routes(slot.routes.backup, /*is_preferred=*/false, backup_routes_);
    }
  }

  void append_routes(const std::vector<RankedRoute>& routes, bool is_preferred, std::vector<AnnouncedRoute>& output) {
    for (const RankedRoute& route : routes) {
      if (policy_->may_announce(route)) {
        output.push_back({route, max_route_metric - get_route_rank(route, is_preferred), route.is_retained});
      } else if (rejected_prefixes_.insert(route.to_string()).second) {
        spdlog::error("not announcing a prefix that covers an address of the group: prefix={}", route.to_string());
      }
    }
  }

  // Null without announce_device.
  std::unique_ptr<RouteAnnouncer> announcer_;
  BirdMonitor bird_;
  std::vector<AnnouncedRoute> preferred_routes_;
  std::vector<AnnouncedRoute> backup_routes_;
  std::shared_ptr<const AddressPolicy> policy_;
  // Each is logged once.
  std::set<std::string> rejected_prefixes_;
  bool has_termination_signal_ = false;
  std::atomic<bool> is_cluster_replaced_ = false;
  TimePoint next_check_time_ = distant_past;
  TimePoint poll_time_ = no_deadline;
  TimePoint stall_end_time_ = distant_past;
  EventLoop loop_;
  Notifier notifier_;
  CorePortSet ports_;
  EtcdStore store_;
  CoreAddressWatcher address_watcher_;
  std::deque<GatewayQueryQueue> query_queues_;
  std::vector<ThreadSlot> threads_;
};

void store_final_accounts(const GatewayConfig& config, FinalAccounts accounts) {
  EtcdStore store(config.ledger);
  FinalAccountWriter writer(store, config.options.gateway_id, std::move(accounts));
  if (!store.run_until(std::bind_front(&FinalAccountWriter::is_finished, &writer), final_write_timeout))
    spdlog::error("cannot store the final accounts in the restored ledger: error={}", store.get_last_error());
  // The threads still answer the successor's PositionRequest.
  if (writer.has_successor()) std::this_thread::sleep_for(timing::stall_timeout);
}

}  // namespace

void run_gateway(const GatewayConfig& config, int termination_descriptor) {
  const GroupKeyWatcher key_watcher(config.group_key_path, config.options.group_key);
  const TcpTimerBackport tcp_timers;
  GatewayDaemon daemon(config);
  const auto read_config = [](const ConfigFile& file) { return ReloadedConfig{read_gateway_config(file).monitoring}; };
  const MonitoringService monitoring(config.file.value(),
                                     {config.options.trunk_address, config.options.group_key, {}, read_config});
  spdlog::info("{} (id {}) accepts trunks on {} with threads = {}", config.options.name,
               to_underlying(config.options.gateway_id), config.options.trunk_address.to_string(),
               config.options.thread_count);
  if (std::optional<FinalAccounts> accounts = daemon.run(termination_descriptor)) {
    store_final_accounts(config, std::move(*accounts));
    throw ClusterReplacedError();
  }
}

}  // namespace stackbond
