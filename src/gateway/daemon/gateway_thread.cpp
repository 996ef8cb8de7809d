#include "gateway/daemon/gateway_thread.h"

#include <fmt/core.h>

namespace stackbond {
namespace {

constexpr Duration batch_interval = 2ms;
// Each worker of each server has one trunk.
constexpr size_t max_connection_count = 16384;
// A read costs far less than the writes of its packets. In a socket, a call cannot pass the other bundles' backlog.
constexpr int max_stream_read_count = 16;
constexpr size_t max_queries_per_iteration = 4;
constexpr Duration drop_count_interval = 20ms;

GatewayOptions make_thread_options(GatewayOptions options, uint32_t thread_index, const TcpTransport& streams) {
  options.thread_index = thread_index;
  options.read_path_state = [&streams](StreamId id) { return streams.read_path_state(id); };
  options.convert_to_unix_ms = [](TimePoint time) {
    return (std::chrono::system_clock::now().time_since_epoch() - (read_monotonic_clock() - time)) / 1ms;
  };
  return options;
}

}  // namespace

void run_store_callbacks(EtcdStore& store, std::atomic<bool>& is_cluster_replaced) {
  try {
    store.run_callbacks();
  } catch (const ClusterReplacedError&) {
    is_cluster_replaced = true;
  }
}

GatewayThread::GatewayThread(const GatewayConfig& config, uint32_t thread_index, Connections connections)
    : connections_(connections),
      thread_index_(thread_index),
      loop_(batch_interval, unbatched_iteration_count),
      streams_(loop_,
               {[this](StreamId id, ByteView data) { gateway_.handle_stream_data(id, data, read_monotonic_clock()); },
                [this](StreamId id) { gateway_.handle_stream_closed(id); }},
               max_stream_read_count),
      store_(config.ledger),
      gateway_(make_thread_options(config.options, thread_index, streams_), store_, streams_, connections.core_port,
               random_, [this](GatewayQuery query) { connections_.outgoing_queries.push(std::move(query)); }) {
  streams_.start_listening(get_thread_address(config.options.trunk_address, thread_index), max_connection_count,
                           config.options.thread_count);
  loop_.add_descriptor(store_.get_event_descriptor(), [this] { run_store_callbacks(store_, is_cluster_replaced_); });
  loop_.add_descriptor(notifier_.get_descriptor(), [this] { read_shutdown_request(); });
  loop_.add_reader(connections.core_port.get_descriptor(), [this] { return read_core_packets(); });
  loop_.add_reader(connections.incoming_queries.get_descriptor(), [this] {
    return connections_.incoming_queries.consume_messages(
        max_queries_per_iteration, [this](GatewayQuery query) { gateway_.handle_query(std::move(query)); });
  });
}

GatewayThread::~GatewayThread() {
  thread_.request_stop();
  notifier_.notify();
}

void GatewayThread::start() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run(stop_token); });
}

FinalAccounts GatewayThread::export_accounts() {
  thread_.request_stop();
  notifier_.notify();
  thread_.join();
  FinalAccounts accounts = gateway_.export_accounts();
  start();
  return accounts;
}

void GatewayThread::start_shutdown(Duration timeout) {
  const std::scoped_lock lock(mutex_);
  shutdown_timeout_ = timeout;
  notifier_.notify();
}

void GatewayThread::read_shutdown_request() {
  notifier_.reset();
  const std::scoped_lock lock(mutex_);
  if (!shutdown_timeout_) return;
  is_shutting_down_ = true;
  gateway_.start_shutdown(read_monotonic_clock(), *std::exchange(shutdown_timeout_, {}));
}

std::optional<GatewayRoutes> GatewayThread::take_route_change() {
  const std::scoped_lock lock(mutex_);
  if (error_) std::rethrow_exception(error_);
  return std::exchange(changed_routes_, {});
}

void GatewayThread::run(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), fmt::format("shards-{}", thread_index_).c_str());
  try {
    while (!stop_token.stop_requested()) loop_.run_once(poll_and_flush());
  } catch (const std::runtime_error&) {
    const std::scoped_lock lock(mutex_);
    error_ = std::current_exception();
    connections_.main_notifier.notify();
  }
}

bool GatewayThread::read_core_packets() {
  const TimePoint now = read_monotonic_clock();
  const bool has_backlog = connections_.core_port.read_packets(
      gateway_.get_read_budget(), [this](auto packets, std::span<const ByteView> next_ranges) {
        gateway_.handle_core_packets(packets, next_ranges);
      });
  backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, poll_time_) : no_deadline;
  gateway_.set_core_lag(has_backlog ? now - backlog_start_time_ : 0s);
  return has_backlog;
}

TimePoint GatewayThread::poll_and_flush() {
  const TimePoint now = poll_time_ = read_monotonic_clock();
  // Any poll of a shutdown may be the last.
  if (now >= next_drop_count_time_ || is_shutting_down_) {
    next_drop_count_time_ = now + drop_count_interval;
    connections_.core_port.take_drops([this](const CoreDrops& drops) { gateway_.count_core_drops(drops); });
  }
  if (should_end_terms_) gateway_.end_terms(now);
  gateway_.record_iteration(loop_.take_busy_time(now), connections_.core_port.get_backlog_size(), now);
  const TimePoint deadline = gateway_.poll(now);
  streams_.flush();
  if (gateway_.has_backlog()) loop_.report_backlog();
  has_progress_.store(true, std::memory_order_relaxed);
  if (std::optional<GatewayRoutes> routes = gateway_.take_route_change()) {
    const std::scoped_lock lock(mutex_);
    changed_routes_ = std::move(routes);
    connections_.main_notifier.notify();
  }
  route_time_ = now;
  if (gateway_.is_finished() != is_finished_) {
    is_finished_ = !is_finished_;
    connections_.main_notifier.notify();
  }
  return std::min(deadline, connections_.outgoing_queries.flush(now));
}

}  // namespace stackbond
