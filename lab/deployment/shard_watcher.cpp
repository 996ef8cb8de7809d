#include "lab/deployment/shard_watcher.h"

#include <spdlog/spdlog.h>

#include "lab/deployment/configuration.h"
#include "ledger/etcd/etcd_store.h"
#include "ledger/keys.h"

namespace stackbond::lab {
namespace {

constexpr Duration stop_check_interval = 50ms;

}  // namespace

ShardWatcher::ShardWatcher(const DeploymentOptions& options, const Fabric* fabric) : options_(options) {
  thread_ = std::jthread([this, fabric](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      try {
        if (fabric == nullptr) {
          watch_ledger(stop_token);
        } else {
          fabric->get_namespace(management_host).run_inside([&] { watch_ledger(stop_token); });
        }
      } catch (const std::runtime_error& error) {
        spdlog::warn("reading the shards again: {}", error.what());
        std::this_thread::sleep_for(stop_check_interval);
      }
    }
  });
}

std::vector<ShardChange> ShardWatcher::get_changes() const {
  const std::scoped_lock lock(mutex_);
  return changes_;
}

void ShardWatcher::watch_ledger(const std::stop_token& stop_token) {
  EtcdStore store({.endpoints = list_ledger_endpoints(options_)});
  store.start_watch(std::string(shard_prefix), [this](const WatchUpdate& update) { apply_shards(update); });
  store.start_watch(std::string(pool_prefix), [this](const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      ledger::PoolRecord record;
      if (record.ParseFromString(entry.value)) std::ranges::copy(list_pool_blocks(record), std::back_inserter(blocks_));
    }
    update_routes();
  });
  while (!store.run_until([&] { return stop_token.stop_requested(); }, stop_check_interval)) {
  }
}

void ShardWatcher::apply_shards(const WatchUpdate& update) {
  for (const KeyValue& entry : update.entries) {
    const uint32_t shard_id = parse_key_id(entry.key).value_or(0);
    ledger::ShardRecord record;
    if (!record.ParseFromString(entry.value) || record.holder_id() == 0) continue;
    const uint32_t previous_id = std::exchange(records_[static_cast<ShardId>(shard_id)], record).holder_id();
    // Only a core on listed hosts routes by these records.
    if (options_.listed_hosts && previous_id != 0 && previous_id != record.holder_id()) {
      spdlog::info("shard {} has moved to gateway-{}", shard_id, record.holder_id() - 1);
    }
    const std::scoped_lock lock(mutex_);
    changes_.push_back({read_monotonic_clock(), static_cast<ShardId>(shard_id), std::move(record)});
  }
  update_routes();
}

void ShardWatcher::update_routes() {
  GatewayRouteMap routes;
  for (const PoolBlock& block : blocks_) {
    const ledger::ShardRecord& record = records_[block.shard_id];
    if (record.holder_id() != 0) routes[{block.ipv4_prefix.address, block.ipv4_prefix.length}] = record.holder_id() - 1;
    if (record.standby_id() != 0) routes[{block.get_standby_probe_address(), 32}] = record.standby_id() - 1;
  }
  routes_.set_table(RoutingTable(routes));
}

}  // namespace stackbond::lab
