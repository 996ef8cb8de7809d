#include "lab/simulator/maintenance_model.h"

#include <spdlog/spdlog.h>

#include "ctl/maintenance.h"
#include "lab/deployment/fault_effects.h"
#include "ledger/keys.h"

namespace stackbond::lab {
namespace {

constexpr Duration exit_check_interval = 5ms;
constexpr Duration restart_check_interval = 50ms;

template <typename Id, typename Record>
std::map<Id, Record> read_records(const LedgerModel& ledger, std::string_view prefix) {
  std::map<Id, Record> records;
  for (const KeyValue& entry : ledger.read_prefix(prefix))
    STACKBOND_CHECK(records[static_cast<Id>(parse_key_id(entry.key).value())].ParseFromString(entry.value));
  return records;
}

}  // namespace

MaintenanceModel::MaintenanceModel(const Scenario& scenario, VirtualGroup& group, TimePoint origin,
                                   std::function<void()> handle_change)
    : group_(group), events_(group.infrastructure.events), handle_change_(std::move(handle_change)) {
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == FaultKind::rebalance) events_.schedule_at(origin + fault.start, [this] { start_rebalance(); });
    if (fault.kind != FaultKind::rolling_restart) continue;
    events_.schedule_at(origin + fault.start, [this, &fault] {
      const bool was_idle = pending_hosts_.empty();
      std::ranges::copy(list_restarted_hosts(fault, group_.servers.size(), group_.gateways.size()),
                        std::back_inserter(pending_hosts_));
      if (was_idle) start_shutdown();
    });
  }
}

void MaintenanceModel::start_rebalance() {
  LedgerModel& ledger = group_.infrastructure.ledger;
  std::map<uint32_t, std::map<ShardId, uint32_t>> bundle_counts;
  for (const auto& [bundle_id, record] : read_records<BundleId, ledger::BundleRecord>(ledger, bundle_prefix))
    ++bundle_counts[record.owner_id()][ShardId(record.gateway_id())];
  std::vector<ServerLoad> loads;
  for (size_t index = 0; index < group_.servers.size(); ++index) {
    ServerLoad load{.server_id = static_cast<ServerId>(index + 1),
                    .bundle_counts = bundle_counts[static_cast<uint32_t>(index + 1)]};
    STACKBOND_CHECK(load.member.ParseFromString(ledger.read_key(make_member_key(load.server_id)).value));
    if (!load.member.is_evicted() && !group_.servers[index].is_draining()) loads.push_back(std::move(load));
  }
  const auto shards = locate_shards(read_records<ShardId, ledger::ShardRecord>(ledger, shard_prefix),
                                    read_records<GatewayId, ledger::GatewayRecord>(ledger, gateway_prefix));
  ledger.apply_transaction(
      {.writes = {{std::string(rebalance_key), plan_rebalance(loads, shards).SerializeAsString()}}});
}

void MaintenanceModel::start_shutdown() {
  if (pending_hosts_.empty()) return;
  VirtualProcess& process = group_.get_process(pending_hosts_.front());
  spdlog::info("restarting {}", get_host_name(process.get_host()));
  process.start_shutdown();
  handle_change_();
  wait_for_exit(process.get_start_count());
}

void MaintenanceModel::wait_for_exit(uint64_t start_count) {
  VirtualProcess& process = group_.get_process(pending_hosts_.front());
  // A fault that has killed the process also restarts it.
  if (!process.is_running() || process.get_start_count() != start_count) return wait_until_ready();
  if (!process.is_finished() || process.get_thread(0).is_paused()) {
    return events_.schedule_after(exit_check_interval, [this, start_count] { wait_for_exit(start_count); });
  }
  process.set_running(false);
  process.set_running(true);
  handle_change_();
  wait_until_ready();
}

void MaintenanceModel::wait_until_ready() {
  const FabricHost host = pending_hosts_.front();
  const uint64_t query_index = ++query_count_;
  events_.schedule_after(restart_check_interval, [this, query_index] {
    if (query_index == query_count_) wait_until_ready();
  });
  if (!group_.get_process(host).is_running()) return;
  group_.query_process(host, {}, [this, query_index](const std::optional<management::Response>& response) {
    if (query_index != query_count_ || !response || !has_restarted(*response)) return;
    ++query_count_;
    events_.schedule_after({}, [this] {
      pending_hosts_.pop_front();
      start_shutdown();
    });
  });
}

}  // namespace stackbond::lab
