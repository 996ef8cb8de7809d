#include "server/health_monitor.h"

#include <algorithm>

#include "base/timing.h"

namespace stackbond {
namespace {

void add_silent_bundles(const std::vector<BundleId>& bundle_ids, management::ServerStatus& status) {
  // Keeps a response below max_stream_message_size.
  constexpr int max_listed_count = 100'000;
  status.set_silent_bundle_count(status.silent_bundle_count() + static_cast<uint32_t>(bundle_ids.size()));
  for (const BundleId id : bundle_ids) {
    if (status.silent_bundle_ids_size() < max_listed_count) status.add_silent_bundle_ids(to_underlying(id));
  }
}

}  // namespace

void HealthMonitor::handle_worker_status(uint16_t worker_index, WorkerStatus status, TimePoint now) {
  constexpr WorkerCounter counter = WorkerCounter::site_datagrams_received;
  if (status.counters[counter] != workers_.at(worker_index).status.counters[counter]) last_ingress_time_ = now;
  if (status.load.is_overloaded) last_overload_time_ = now;
  const WorkerStatus previous = std::exchange(workers_.at(worker_index), {std::move(status), now}).status;
  const WorkerStatus& current = workers_[worker_index].status;
  if (previous.reachable_shards != current.reachable_shards || previous.unattached_shards != current.unattached_shards)
    classify_shards();
  arrival_loss_ = {.has_loss_from_only_peer = workers_.front().status.arrival_loss.has_loss_from_only_peer};
  // An overloaded server drops datagrams itself.
  if (!is_overloaded(now)) {
    for (const WorkerState& worker : workers_) arrival_loss_.sites += worker.status.arrival_loss.sites;
  }
  loss_.update(arrival_loss_, now);
}

void HealthMonitor::classify_shards() {
  // How many workers reach each shard, and how many are not attached to it.
  std::map<ShardId, std::pair<size_t, size_t>> counts;
  for (const WorkerState& worker : workers_) {
    for (const ShardId shard_id : worker.status.reachable_shards) ++counts[shard_id].first;
    for (const ShardId shard_id : worker.status.unattached_shards) ++counts[shard_id].second;
  }
  reachable_shards_.clear();
  unattached_shards_.clear();
  for (const auto& [shard_id, count] : counts) {
    if (count.first + count.second == workers_.size())
      (count.first > 0 ? reachable_shards_ : unattached_shards_).insert(shard_id);
  }
  usable_shards_ = reachable_shards_;
  if (!reachable_shards_.empty()) usable_shards_.insert(unattached_shards_.begin(), unattached_shards_.end());
}

void HealthMonitor::handle_peer_heartbeat(ServerId sender, const control::HeartbeatResponse& response, TimePoint now) {
  if (response.is_overloaded()) peer_overload_time_ = now;
  loss_.handle_peer_report(
      sender,
      {{response.measured_bundle_count(), response.lossy_bundle_count(), response.lossless_bundle_count()},
       response.has_loss_from_only_peer()},
      now);
}

void HealthMonitor::fill_heartbeat(control::HeartbeatResponse& response) const {
  response.set_measured_bundle_count(arrival_loss_.sites.measured_count);
  response.set_lossy_bundle_count(arrival_loss_.sites.lossy_count);
  response.set_lossless_bundle_count(arrival_loss_.sites.lossless_count);
  response.set_has_loss_from_only_peer(arrival_loss_.has_loss_from_only_peer);
}

ThreadLoad HealthMonitor::get_worst_load(TimePoint now) const {
  ThreadLoad load{.is_overloaded = now - peer_overload_time_ < timing::stall_timeout};
  for (const WorkerState& worker : workers_) {
    load.late_share = std::max(load.late_share, worker.status.load.late_share);
    load.is_overloaded = load.is_overloaded || worker.status.load.is_overloaded;
  }
  return load;
}

ShardSet HealthMonitor::list_working_shards(bool includes_late_trunks) const {
  ShardSet shard_ids = reachable_shards_;
  for (const WorkerState& worker : workers_) {
    for (const ShardId shard_id : worker.status.unleased_shards) shard_ids.erase(shard_id);
    if (includes_late_trunks) continue;
    for (const ShardId shard_id : worker.status.late_shards) shard_ids.erase(shard_id);
  }
  return shard_ids;
}

size_t HealthMonitor::count_leased_shards() const {
  return std::ranges::count_if(reachable_shards_, [this](ShardId shard_id) {
    return std::ranges::any_of(workers_, [&](const WorkerState& worker) {
      return std::ranges::binary_search(worker.status.reachable_shards, shard_id) &&
             std::ranges::count(worker.status.unleased_shards, shard_id) == 0;
    });
  });
}

bool HealthMonitor::is_overloaded(TimePoint now) const { return now - last_overload_time_ < timing::stall_timeout; }

bool HealthMonitor::is_healthy(TimePoint now) const {
  return std::ranges::all_of(
      workers_, [&](const WorkerState& worker) { return now - worker.report_time < timing::progress_timeout; });
}

double HealthMonitor::get_utilization() const {
  const double worker_buffer_bytes = static_cast<double>(options_.max_buffer_bytes) / options_.worker_count;
  double utilization = 0;
  for (const WorkerState& worker : workers_) {
    utilization = std::max({utilization, worker.status.load.busy_share,
                            static_cast<double>(worker.status.buffer_bytes) / worker_buffer_bytes});
  }
  return std::min(utilization, 1.0);
}

size_t HealthMonitor::get_channel_count() const {
  size_t count = 0;
  for (const WorkerState& worker : workers_) count += worker.status.channel_count;
  return count;
}

uint64_t HealthMonitor::get_ingress_datagram_count() const {
  uint64_t count = 0;
  for (const WorkerState& worker : workers_) {
    const Counters<WorkerCounter>& counters = worker.status.counters;
    count += counters[WorkerCounter::site_datagrams_received] + counters[WorkerCounter::datagrams_relayed];
  }
  return count;
}

void HealthMonitor::fill_status(management::ServerStatus& status) const {
  status.set_max_buffer_bytes(options_.max_buffer_bytes);
  status.set_has_tunnel_loss(has_tunnel_loss());
  status.set_has_ingress_loss(loss_.has_ingress_loss());
  status.set_has_lossy_site(loss_.has_lossy_site());
  status.set_max_channels(options_.max_channels);
  status.set_channel_count(static_cast<uint32_t>(get_channel_count()));
  for (const WorkerState& worker : workers_) {
    status.set_late_share(std::max(status.late_share(), worker.status.load.late_share));
    if (worker.status.load.is_overloaded) status.set_is_overloaded(true);
    status.set_buffer_bytes(status.buffer_bytes() + worker.status.buffer_bytes);
    status.set_peak_buffer_bytes(status.peak_buffer_bytes() + worker.status.peak_buffer_bytes);
    worker.status.counters.add_to_map(*status.mutable_counters());
    worker.status.drops.add_to_map(*status.mutable_dropped_datagrams());
    if (worker.status.silent_bundle_ids) add_silent_bundles(*worker.status.silent_bundle_ids, status);
  }
}

}  // namespace stackbond
