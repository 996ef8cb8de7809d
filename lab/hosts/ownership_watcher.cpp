#include "lab/hosts/ownership_watcher.h"

#include "lab/deployment/configuration.h"
#include "ledger/etcd/etcd_store.h"
#include "ledger/keys.h"

namespace stackbond::lab {
namespace {

constexpr Duration watcher_stop_interval = 50ms;

int64_t read_clock_us() { return (read_monotonic_clock() - TimePoint{}).count(); }

}  // namespace

OwnershipWatcher::OwnershipWatcher(const DeploymentOptions& options) {
  thread_ = std::jthread([this, &options](const std::stop_token& stop_token) {
    std::map<uint32_t, uint32_t> epochs;
    EtcdStore store({.endpoints = list_ledger_endpoints(options)});
    store.start_watch(std::string(bundle_prefix), [&](const WatchUpdate& update) {
      for (const KeyValue& entry : update.entries) {
        const uint32_t id = parse_key_id(entry.key).value_or(0);
        ledger::BundleRecord record;
        if (!record.ParseFromString(entry.value) || record.owner_id() == 0) continue;
        if (std::exchange(epochs[id], record.epoch()) == record.epoch()) continue;
        changes_.commits.push_back({read_clock_us(), static_cast<BundleId>(id), static_cast<Epoch>(record.epoch())});
      }
    });
    store.start_watch(std::string(member_prefix), [&](const WatchUpdate& update) {
      for (const KeyValue& entry : update.entries) {
        ledger::MemberRecord record;
        if (!record.ParseFromString(entry.value) || !record.is_evicted()) continue;
        changes_.evictions.push_back({read_clock_us(), static_cast<ServerId>(parse_key_id(entry.key).value_or(0))});
      }
    });
    while (!store.run_until([&] { return stop_token.stop_requested(); }, watcher_stop_interval)) {
    }
  });
}

OwnershipChanges OwnershipWatcher::take_changes(TimePoint start_time) {
  thread_ = {};
  const int64_t start_us = (start_time - TimePoint{}).count();
  for (OwnerCommit& commit : changes_.commits) commit.time_us -= start_us;
  for (Eviction& eviction : changes_.evictions) eviction.time_us -= start_us;
  return std::move(changes_);
}

}  // namespace stackbond::lab
