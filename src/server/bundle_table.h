#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <vector>

#include "base/timer_wheel.h"
#include "server/owned_bundle.h"

namespace stackbond {

// The bundles of one worker, with their timers and the trunks to their gateways.
class BundleTable {
 public:
  BundleTable(BundleEnvironment environment, StreamTransport& streams, Counters<WorkerCounter>& counters)
      : environment_(std::move(environment)),
        counters_(counters),
        trunks_(environment_.options.group_key, streams, environment_.random, make_trunk_callbacks()) {}

  void set_trunk_addresses(const std::map<ShardId, SocketAddress>& shard_addresses,
                           const std::set<SocketAddress>& thread_addresses);
  // Call it when the routes change. An idle channel would notice a failed ingress server only at its next keepalive.
  void schedule_ingress_check(TimePoint now);
  void set_outage_policy(std::optional<OutagePolicy> policy, TimePoint now);
  void install_bundle(const InstallBundle& installation);
  void remove_bundle(BundleId bundle_id) { entries_.erase(bundle_id); }
  [[nodiscard]] OwnedBundle* find_bundle(BundleId bundle_id) const;
  // Makes the next poll() poll the bundle. Call it after changing the result of find_bundle().
  void request_poll(BundleId bundle_id);
  // Starts to load one level of the bundle's state into the cache.
  void prefetch_bundle(BundleId bundle_id, LinkAccess access, int level) const;
  static constexpr int prefetch_level_count = 1 + OwnedBundle::prefetch_level_count;

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id, TimePoint now);
  // Polls a bounded number of the bundles that are due, longest waiting first.
  TimePoint poll(TimePoint now);
  [[nodiscard]] bool has_due_bundles() const { return !bundles_to_poll_.empty(); }

  [[nodiscard]] std::vector<ShardId> get_reachable_shards() const;
  [[nodiscard]] std::vector<ShardId> get_late_shards() const { return trunks_.list_late_shards(); }

 private:
  struct Entry {
    std::unique_ptr<OwnedBundle> bundle;
    MovableTimer timer;
    bool needs_poll = false;
  };

  TrunkSet::Callbacks make_trunk_callbacks();
  // Returns the bundles of `shard_id`, or all, in identifier order.
  std::vector<OwnedBundle*> list_bundles(std::optional<ShardId> shard_id);
  void request_poll(BundleId bundle_id, Entry& entry);
  void poll_due_bundles(TimePoint now);
  void check_ingress_servers();
  bool handle_message(ByteView message);

  template <typename Record>
  void handle_record(const Record& record);
  void handle_record(const trunk::ClaimAccepted& record);
  void handle_record(const trunk::Fenced& record);

  BundleEnvironment environment_;
  Counters<WorkerCounter>& counters_;
  TrunkSet trunks_;
  absl::flat_hash_map<BundleId, Entry> entries_;
  std::vector<BundleId> bundles_to_poll_;
  // The bundles of the trunk message being handled.
  std::vector<std::pair<BundleId, LinkAccess>> accesses_;
  TimerWheel<BundleId> timers_;
  // The arrival time of the trunk data being handled.
  TimePoint receive_time_;
  TimePoint ingress_check_time_ = no_deadline;
};

}  // namespace stackbond
