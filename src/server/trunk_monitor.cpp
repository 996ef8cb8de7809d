#include "server/trunk_monitor.h"

#include <spdlog/spdlog.h>

#include "base/timing.h"

namespace stackbond {
namespace {

// A trunk counts as late only after progress_timeout.
constexpr Duration max_stalled_time = timing::min_reported_stall - timing::progress_timeout;
// A trunk that is late for less than a fifth of the time never counts as stalled.
constexpr int stalled_time_decay_divisor = 4;
// The control path may lose as much as the trunk does.
constexpr Duration owner_report_interval = 2 * timing::heartbeat_interval;
constexpr Duration peer_report_lifetime = 4 * timing::heartbeat_interval;
// Each monitor is asked once in that time.
constexpr size_t monitors_per_query = max_monitor_count / (peer_report_lifetime / timing::heartbeat_interval);

static_assert(owner_report_interval <= timing::stall_report_interval);
static_assert(peer_report_lifetime + 4 * timing::heartbeat_interval < max_stalled_time,
              "the peers' reports of a gateway that fails for every server must expire first");

}  // namespace

void TrunkMonitor::handle_status(const HealthMonitor& health, bool is_congested) {
  const TimePoint now = context_.now;
  // In an overloaded group the trunks are late by turns, and only one that is down counts.
  const bool is_peer_overloaded = now - peer_overload_time_ < peer_report_lifetime;
  const ShardSet working_ids = health.list_working_shards(/*includes_late_trunks=*/is_peer_overloaded);
  // A pause of this server does not count.
  const Duration elapsed = std::min(now - std::exchange(last_status_time_, now), 2 * timing::heartbeat_interval);
  const Duration limit = max_stalled_time + context_.overload_extension;
  const ShardSet& unattached_ids = health.get_unattached_shards();
  auto previous_trunks = std::exchange(trunks_, {});
  trunks_.reserve(previous_trunks.size());
  ShardSet stalled_ids;
  std::set<uint32_t> late_column_indexes;
  for (const auto& [shard_id, address] : directory_.get_shard_addresses()) {
    if (unattached_ids.contains(shard_id)) continue;
    Trunk& trunk = trunks_.emplace_hint(trunks_.end(), shard_id, previous_trunks[shard_id])->second;
    const bool is_working = working_ids.contains(shard_id);
    const Duration change = is_working ? -elapsed / stalled_time_decay_divisor : elapsed;
    trunk.stalled_time = std::clamp(trunk.stalled_time + change, Duration::zero(), limit);
    if (health.has_tunnel_loss()) stalled_ids.insert(shard_id);
    if (is_working) continue;
    trunk.last_failure_time = now;
    if (trunk.stalled_time >= limit - peer_report_lifetime)
      late_column_indexes.insert(directory_.get_shard_locations(shard_id).position.column_index);
    if (trunk.stalled_time == limit && now - trunk.peer_report_time < peer_report_lifetime)
      stalled_ids.insert(shard_id);
  }
  if (!late_column_indexes.empty()) query_monitors(late_column_indexes);
  // Congestion that the peers see too would follow the bundles.
  const bool is_overloaded = health.is_overloaded(now) || (is_congested && is_peer_overloaded);
  if (!stalled_ids.empty() && !is_overloaded && now - last_report_time_ >= owner_report_interval)
    send_reports(stalled_ids);
}

// The peers that get this server's heartbeats anyway may have no trunks for its shards.
void TrunkMonitor::query_monitors(const std::set<uint32_t>& column_indexes) {
  if (directory_.has_full_mesh() || ownership_.get_bundle_count() == 0 ||
      context_.now - last_query_time_ < timing::heartbeat_interval / 2) {
    return;
  }
  last_query_time_ = context_.now;
  for (size_t count = 0; count < monitors_per_query; ++count, ++query_count_) {
    for (const uint32_t column_index : column_indexes) {
      const std::vector<ServerId>& monitor_ids = directory_.get_monitor_ids(column_index);
      const ServerId monitor_id = monitor_ids[query_count_ % monitor_ids.size()];
      if (monitor_id != context_.self_id) send_heartbeat_(monitor_id);
    }
  }
}

void TrunkMonitor::handle_peer_heartbeat(const control::HeartbeatResponse& response) {
  if (response.is_overloaded()) peer_overload_time_ = context_.now;
  for (const uint32_t shard_id : response.shard_ids()) {
    const auto entry = trunks_.find(static_cast<ShardId>(shard_id));
    if (entry != trunks_.end()) entry->second.peer_report_time = context_.now;
  }
}

bool TrunkMonitor::is_steady(ShardId shard_id) const {
  const auto entry = trunks_.find(shard_id);
  return entry != trunks_.end() && context_.now - entry->second.last_failure_time >= timing::stall_timeout;
}

void TrunkMonitor::send_report(BundleId bundle_id, Epoch epoch, bool is_repeat) {
  control::BundleEpoch report;
  report.set_bundle_id(to_underlying(bundle_id));
  report.set_epoch(to_underlying(epoch));
  for (const ServerId coordinator_id : cache_.get_coordinators(bundle_id)) {
    if (coordinator_id == context_.self_id || coordinator_id == no_server) continue;
    *messenger_.add_message(coordinator_id).mutable_bundle_stalled() = report;
    if (!is_repeat) return;
    *messenger_.add_relayed_message(coordinator_id).mutable_bundle_stalled() = report;
  }
}

void TrunkMonitor::send_reports(const ShardSet& stalled_ids) {
  const bool is_repeat = context_.now - std::exchange(last_report_time_, context_.now) < timing::stall_timeout;
  size_t bundle_count = 0;
  for (const auto& [bundle_id, bundle] : ownership_.get_bundles()) {
    if (bundle.get_installed_epoch() == Epoch{} ||
        !stalled_ids.contains(ShardId(bundle.get_record().record.gateway_id()))) {
      continue;
    }
    ++bundle_count;
    send_report(bundle_id, bundle.get_installed_epoch(), is_repeat);
  }
  if (!is_repeat && bundle_count > 0)
    spdlog::warn("trunks or tunnels fail while those of other servers work: stalled_bundles={}", bundle_count);
}

}  // namespace stackbond
