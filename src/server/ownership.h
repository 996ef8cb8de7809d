#pragma once

#include <deque>
#include <map>

#include "server/bundle_lifecycle.h"

namespace stackbond {

// The table of the bundles that this server owns or was awarded. It admits awards, and passes every other input to the
// bundle's BundleLifecycle.
class Ownership {
 public:
  Ownership(ControlContext& context, Membership& membership, Messenger& messenger, Handshaker& handshaker,
            CommandSink post_command, std::function<bool(BundleId, Epoch)> report_lost_quorum,
            std::function<ChangeStamp()> create_stamp);

  // Includes awards in progress.
  [[nodiscard]] uint32_t get_bundle_count() const { return static_cast<uint32_t>(bundles_.size()); }
  [[nodiscard]] const std::map<BundleId, BundleLifecycle>& get_bundles() const { return bundles_; }
  [[nodiscard]] const BundleLifecycle* find_bundle(BundleId bundle_id) const;
  void visit_records(const std::function<void(BundleId, const ledger::BundleRecord&, Revision)>& visit_record) const;

  // `bid` is what this server would bid now. `request` is the award's join request, if it has one.
  void handle_award(ServerId auctioneer_id, const control::Award& award, const control::Bid& bid,
                    const std::optional<SiteRequest>& request);
  void serve_request(const SiteRequest& request);
  void handle_record_changed(const control::RecordChanged& message);
  // Drops the bundle if its installed epoch is below `fence_epoch`.
  void apply_fence(BundleId bundle_id, Epoch fence_epoch);
  void handle_owner_replaced(const control::BundleEpoch& notice);
  void cancel_move(BundleId bundle_id);

  // Ignores the event of an epoch that the worker no longer has.
  template <typename Event>
  void handle_event(const Event& event) {
    update_bundle(event.bundle_id, [&](BundleLifecycle& bundle) {
      if (bundle.get_installed_epoch() == event.epoch) bundle.handle_event(event);
    });
  }
  void set_reachable_shards(const ShardSet& shard_ids) { environment_.reachable_shards = shard_ids; }
  void drop_all_bundles();
  // Resigns if the ledger names this server as the owner of a bundle that it does not have.
  void repair_record(BundleId bundle_id);
  // Commits the sites' logs and the pending sessions whose confirmation is late, and follows a change of the group
  // keys.
  TimePoint poll();

 private:
  void release_record(BundleId bundle_id, VersionedRecord versioned, bool is_resigned);
  // After a conflict, repeats the release if the current record names this server.
  void commit_release(BundleId bundle_id, Transaction transaction, bool is_resigned);
  bool accept_award(ServerId auctioneer_id, const control::Award& award, const control::Bid& bid,
                    const std::optional<SiteRequest>& request);
  void start_commit(BundleId bundle_id, uint64_t commit_id, Transaction transaction);
  TimePoint commit_site_logs();
  // Calls `update` if the bundle exists, and removes the bundle if its lifecycle has ended.
  void update_bundle(BundleId bundle_id, const std::function<void(BundleLifecycle&)>& update);

  LifecycleEnvironment environment_;
  std::map<BundleId, BundleLifecycle> bundles_;
  // The bundles for which commit_release() awaits a result.
  std::set<BundleId> releasing_ids_;
  TokenBucket repair_budget_{5ms, 50};
  // When each pending session is committed unless it has been confirmed, in ascending order.
  std::deque<std::pair<TimePoint, BundleId>> session_commit_times_;
  uint64_t keyring_version_ = 0;
  // The bundles that wait for try_commit_site_log().
  std::deque<BundleId> log_commit_ids_;
  TimePoint next_log_commit_time_ = distant_past;
};

}  // namespace stackbond
