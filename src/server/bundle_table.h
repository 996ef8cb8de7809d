#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/deadline_table.h"
#include "server/batch_level_meter.h"
#include "server/owned_bundle.h"

namespace stackbond {

// The bundles of one worker, with their timers and the trunks to their gateways.
class BundleTable {
 public:
  BundleTable(BundleEnvironment environment, StreamTransport& streams, Counters<WorkerCounter>& counters)
      : environment_(std::move(environment)),
        counters_(counters),
        trunks_(environment_.options.group_key, streams, environment_.random, make_trunk_callbacks()) {}

  void set_trunk_routes(const TrunkRoutes& routes) { trunks_.set_routes(routes); }
  // Call it when the routes change. An idle channel would notice a failed ingress server only at its next keepalive.
  void schedule_ingress_check(TimePoint now);
  // See NetworkCongestion.
  void set_congested_round_trip(Duration round_trip) { trunks_.set_congested_round_trip(round_trip); }
  void set_outage_policy(std::optional<OutagePolicy> policy, TimePoint now);
  void set_profiles(const std::shared_ptr<const ProfileTable>& profiles);
  void start_speed_step(BundleId bundle_id, const SpeedStep& step, TimePoint now);
  void install_bundle(const InstallBundle& installation, TimePoint now);
  void remove_bundle(BundleId bundle_id);
  [[nodiscard]] OwnedBundle* find_bundle(BundleId bundle_id) const;
  // Starts to load what find_bundle() needs first.
  void prefetch_lookup(BundleId bundle_id) const { prefetch_table_entry(slot_indexes_, bundle_id); }
  [[nodiscard]] std::vector<BundleId> list_silent_bundles(TimePoint now, Duration duration) const;
  // Makes the next poll() poll the bundle. Call it after changing the result of find_bundle().
  void request_poll(BundleId bundle_id);
  // Call it instead after the bundle has accepted a datagram.
  void record_datagram(BundleId bundle_id);

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id, TimePoint now);
  // Call it before poll(). `datagram_delay` is the longest time for which a datagram since the previous call has
  // waited.
  void update_fair_share(Duration busy_time, Duration datagram_delay, TimePoint now);
  [[nodiscard]] uint8_t get_batch_level() const { return environment_.batch_level; }
  [[nodiscard]] bool is_limiting() const { return environment_.overload.is_limiting(); }
  // Polls a bounded number of the bundles that are due, longest waiting first.
  TimePoint poll(TimePoint now);
  [[nodiscard]] bool has_due_bundles() const { return !due_slots_.empty(); }

  [[nodiscard]] std::vector<ShardId> get_reachable_shards() const;
  [[nodiscard]] std::vector<ShardId> get_unattached_shards() const { return trunks_.list_unattached_shards(); }
  [[nodiscard]] std::vector<ShardId> get_late_shards() const { return trunks_.list_late_shards(); }
  [[nodiscard]] std::vector<ShardId> get_unleased_shards() const { return trunks_.list_unleased_shards(); }

 private:
  using SlotIndex = uint32_t;

  struct Slot {
    // Null while the slot is free.
    std::unique_ptr<OwnedBundle> bundle;
    // The slot is in due_slots_.
    bool needs_poll = false;
    // See min_poll_interval_.
    TimePoint earliest_poll_time = distant_past;
  };

  // The frequent records of a trunk. They are handled in batches, so that the cache misses of their bundles overlap.
  template <typename Record>
  using RecordBatch = std::vector<std::pair<SlotIndex, Record>>;

  struct FinalAccount {
    trunk::FinalAccount record;
    // The next poll() sets it.
    TimePoint expiry_time = no_deadline;
    // Whether a new attachment has got it during the current retention time.
    bool is_resent = false;
  };

  TrunkSet::Callbacks make_trunk_callbacks();
  // The account takes the place of its bundle as a user of the trunk.
  void report_final_account(trunk::FinalAccount record);
  void drop_first_final_account();
  void expire_final_accounts(TimePoint now);
  // Returns the bundles of `shard_id`, or all, in identifier order.
  std::vector<OwnedBundle*> list_bundles(std::optional<ShardId> shard_id);
  [[nodiscard]] std::optional<SlotIndex> find_slot(BundleId bundle_id) const;
  void request_poll(SlotIndex index);
  void poll_due_bundles(TimePoint now);
  // Returns the deadline of the slot's bundle.
  TimePoint poll_bundle(Slot& slot, TimePoint now) const;
  void check_ingress_servers();
  void report_quota_counts(TimePoint now);
  void report_site_changes(TimePoint now);
  bool handle_message(ByteView message);

  void handle_record_batches();
  template <typename Record>
  void handle_record_batch(RecordBatch<Record>& batch);
  template <typename Record>
  void handle_record(SlotIndex index, const Record& record);
  void handle_record(SlotIndex index, const trunk::ClaimAccepted& record);
  void handle_record(SlotIndex index, const trunk::Fenced& record);

  BundleEnvironment environment_;
  Counters<WorkerCounter>& counters_;
  TrunkSet trunks_;
  absl::flat_hash_map<BundleId, SlotIndex> slot_indexes_;
  std::vector<Slot> slots_;
  std::vector<SlotIndex> free_slots_;
  std::vector<SlotIndex> due_slots_;
  DeadlineTable deadlines_;
  BatchLevelMeter batch_level_meter_;
  std::tuple<RecordBatch<trunk::DownstreamPacket>, RecordBatch<trunk::Confirmation>> record_batches_;
  // Of the removed bundles, in expiry order. Each new attachment gets them again, because a holder may fail with them.
  std::deque<FinalAccount> final_accounts_;
  // The arrival time of the trunk data being handled.
  TimePoint receive_time_;
  // The highest upstream share since every bundle was last polled for a lower one, or 0 without a limit.
  uint32_t polled_packet_rate_ = 0;
  // For a bundle without a call. It grows with the delay of an overloaded worker, and so do the batches.
  Duration min_poll_interval_{};
  TimePoint ingress_check_time_ = no_deadline;
  TimePoint quota_check_time_ = distant_past;
  TimePoint site_check_time_ = distant_past;
  // The slot at which report_site_changes() continues.
  size_t site_check_index_ = 0;
};

}  // namespace stackbond
