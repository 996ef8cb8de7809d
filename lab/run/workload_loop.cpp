#include "lab/run/workload_loop.h"

#include <sys/prctl.h>

#include <thread>

#include "lab/run/cpu_sets.h"

namespace stackbond::lab {
namespace {

// Bounds the time until a thread sees a stop request.
constexpr Duration max_wait = 50ms;

// Covers a site's agent and the checker's records.
constexpr size_t heap_size_per_site = size_t{96} << 10;
// The channels and the agents hold about this much of the traffic.
constexpr double buffered_seconds = 0.5;

// Touches and frees `size` bytes, which the allocator keeps for this thread. On a virtual machine the first access to a
// page can take so long that a growing heap makes the generator late.
void prefault_heap(size_t size) {
  constexpr size_t block_size = size_t{1} << 20;
  const std::vector<Bytes> blocks(size / block_size, Bytes(block_size, 1));
}

}  // namespace

WorkloadLoop::WorkloadLoop(const RunPlan& plan, WorkloadOptions options, Duration batch_interval, EventSink& sink)
    : plan_(plan), options_(std::move(options)), batch_interval_(batch_interval), sink_(sink) {}

void WorkloadLoop::add_tcp_site(size_t site_index, const std::function<IpAddress()>& get_site_address) {
  const PerDirection<bool>& has_bulk_tcp = plan_.sites[site_index].has_bulk_tcp;
  if (!has_bulk_tcp.down && !has_bulk_tcp.up) return;
  const auto handle_packet = [this, site_index](Direction direction, Direction connection, MutableByteView packet) {
    workload_->offer_tcp_packet(site_index, direction, connection, packet, read_monotonic_clock());
  };
  const auto handle_data_read = [this, site_index](Direction connection, size_t size) {
    sink_.record_event({read_monotonic_clock() - options_.start_time, static_cast<uint32_t>(site_index),
                        TcpDataRead{connection, static_cast<uint32_t>(size)}});
  };
  tcp_sites_.try_emplace(site_index, loop_, get_site_address(), has_bulk_tcp,
                         BulkTcpSite::Handlers{handle_packet, handle_data_read});
}

void WorkloadLoop::prepare_thread() const {
  const PerDirection<double>& rate_mbps = plan_.scenario.traffic.rate_mbps;
  const auto buffered_size = static_cast<size_t>((rate_mbps.down + rate_mbps.up) * 1e6 / 8 * buffered_seconds);
  prefault_heap((heap_size_per_site * plan_.sites.size() + buffered_size) / options_.shard_count);
}

void WorkloadLoop::run_workload(TimePoint start_time, const std::stop_token& stop_token) {
  // The default slack of 50 us would add to every emulated delay.
  prctl(PR_SET_TIMERSLACK, 1000UL);
  options_.start_time = start_time;
  workload_ = std::make_unique<Workload>(plan_, options_, *this, sink_, random_);
  TimePoint deadline = start_time;
  TimePoint previous_time = start_time;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_until(previous_time + batch_interval_);
    read_input(deadline);
    const TimePoint now = read_monotonic_clock();
    record_lag(now - deadline, now - previous_time);
    previous_time = now;
    deadline = std::min(workload_->poll(now), now + max_wait);
    flush_output();
    connected_count_.store(workload_->get_connected_count(), std::memory_order_relaxed);
  }
  cpu_seconds_ = read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
}

void WorkloadLoop::record_lag(Duration lag, Duration weight) {
  lag_.add(lag, static_cast<uint64_t>(weight.count()));
  if (lag > recent_lag_.load(std::memory_order_relaxed)) recent_lag_.store(lag, std::memory_order_relaxed);
}

void WorkloadLoop::set_tcp_site_online(size_t site_index, bool is_online) {
  tcp_sites_.at(site_index).set_online(is_online);
}

void WorkloadLoop::deliver_tcp_packet(size_t site_index, Direction direction, ByteView packet) {
  const auto site = tcp_sites_.find(site_index);
  if (site != tcp_sites_.end()) site->second.deliver_packet(direction, packet);
}

}  // namespace stackbond::lab
