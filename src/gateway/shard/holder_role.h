#pragma once

#include <memory>

#include "gateway/counters/outage_recorder.h"
#include "gateway/shard/holder_lease.h"
#include "gateway/shard/standby_link.h"

namespace stackbond {

// This gateway serves the shard for one tenure. It keeps a standby, and decides when to hand the shard over to it.
class HolderRole {
 public:
  // Opens the shard at the forwarder.
  HolderRole(ShardState& shard, Incarnation tenure, GatewayId previous_holder_id, bool has_outage);

  void handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer);
  TimePoint poll();

  [[nodiscard]] Incarnation get_tenure() const { return tenure_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] TimePoint get_lease_deadline() const { return lease_.get_deadline(); }
  [[nodiscard]] bool has_selected_voters() const { return lease_.has_selected_voters(); }
  [[nodiscard]] bool may_be_replaced() const;
  // Returns whether no trunk and no standby reaches this holder, although it reaches servers and the ledger.
  [[nodiscard]] bool is_unreachable() const;
  [[nodiscard]] bool is_suspending() const { return is_suspending_; }
  // Returns whether the owners have suspended their trunks for a handover, or have had the time to.
  [[nodiscard]] bool is_suspended() const;
  // Returns whether downstream packets must wait in ShardState::packets.
  [[nodiscard]] bool must_queue_packets() const;
  // Returns whether another gateway may still take the shard of this draining one.
  [[nodiscard]] bool expects_handover() const;
  // Returns whether a handover waits only for the standby's ledger quorum.
  [[nodiscard]] bool is_blocked_by_ledger() const;
  [[nodiscard]] StandbyLink* find_link() const { return link_.get(); }
  std::unique_ptr<StandbyLink> take_link() { return std::move(link_); }

 private:
  [[nodiscard]] bool may_forward_downstream() const;
  [[nodiscard]] bool is_awaiting_resumption() const;
  TimePoint release_queued_packets();
  void update_voters();
  void commit_voters(ledger::ShardRecord record);
  void compare_trunks();
  void update_standby();
  void record_standby_removal();
  void record_standby_fitness();
  // Returns whether the standby alone lacks the ledger, or lacks its path while this holder needs a successor.
  [[nodiscard]] bool needs_other_standby() const;
  [[nodiscard]] bool accepts_draining_standby() const;
  [[nodiscard]] bool should_remove_standby() const;
  [[nodiscard]] bool should_add_standby() const;
  [[nodiscard]] size_t get_standby_rank(GatewayId gateway_id) const;
  [[nodiscard]] size_t get_standby_rank(GatewayId gateway_id, PathQuality path_quality) const;
  void close_link();
  [[nodiscard]] bool has_standby_grant() const;
  // Returns whether this holder has lost its lease and the ledger.
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] bool has_responsive_standby() const;
  [[nodiscard]] bool has_working_standby() const;
  [[nodiscard]] bool has_ready_successor() const;
  [[nodiscard]] bool has_standby_with_better_path() const;
  // Returns why the standby would serve the shard better, or null.
  const char* detect_failure();
  // Returns whether a planned handover should start now.
  bool prepare_planned_handover();
  void start_handover(const char* reason, Duration suspension_timeout);

  ShardState& shard_;
  ShardContext& context_;
  Incarnation tenure_;
  TimePoint start_time_;
  HolderLease lease_;
  OutageRecorder outages_;
  std::unique_ptr<StandbyLink> link_;
  // The latest grant of the gateway that `link_` leads or last led to.
  GatewayId granting_standby_id_{};
  TimePoint standby_grant_time_ = distant_past;
  TimePoint next_voter_check_time_ = distant_past;
  // When this thread last did not have far fewer working trunks than the standby, and when the standby last did.
  TimePoint adequate_trunks_time_;
  TimePoint poor_standby_trunks_time_ = distant_past;
  // The record's revision at which a better standby than its own has offered.
  Revision outranked_revision_ = 0;
  // When the standby last was responsive and not draining.
  TimePoint working_standby_time_ = distant_past;
  GatewayId removed_standby_id_{};
  TimePoint removal_time_ = distant_past;
  // When this holder last had no standby that lacked the core path, or that alone lacked the ledger.
  TimePoint capable_standby_time_ = start_time_;
  // A standby that was removed for that lack can return from this time on.
  TimePoint next_trial_time_ = distant_past;
  // The latest commit that only tested the ledger.
  TimePoint test_commit_time_ = distant_past;
  bool is_suspending_ = false;
};

}  // namespace stackbond
