#pragma once

#include <memory>

#include "gateway/counters/outage_recorder.h"
#include "gateway/shard/holder_lease.h"
#include "gateway/shard/standby_link.h"

namespace stackbond {

// This gateway serves the shard for one tenure. It keeps a standby and hands the shard over as decide_placement() says.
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
  // Returns whether no trunk and no standby reaches this holder, although it may reach the witnesses.
  [[nodiscard]] bool is_unreachable() const;
  // Returns whether it has lost its lease, and reaches neither the ledger nor enough witnesses for another.
  [[nodiscard]] bool is_outvoted() const;
  [[nodiscard]] bool is_suspending() const { return handover_reason_.has_value(); }
  // Returns whether the standby should get the shard, also while the handover waits for the ledger or for the queue.
  [[nodiscard]] bool is_handover_due() const { return is_handover_due_; }
  [[nodiscard]] std::optional<HandoverReason> get_handover_reason() const { return handover_reason_; }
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
  [[nodiscard]] PlacementInput collect_placement_input() const;
  void apply_placement(const Placement& placement);
  [[nodiscard]] StandbyOrder get_standby_order(GatewayId gateway_id, const GatewayHealth& health) const;
  [[nodiscard]] bool is_outranked_by(GatewayId gateway_id) const;
  void close_link();
  [[nodiscard]] bool has_standby_grant() const;
  // Returns whether this holder has lost its lease and the ledger.
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] bool has_responsive_standby() const;
  // Returns whether a planned handover should start now.
  bool prepare_planned_handover();
  void start_handover(HandoverReason reason);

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
  // The record's revision at which a better standby than its own has offered.
  Revision outranked_revision_ = 0;
  TimePoint outranked_time_ = distant_past;
  // The latest commit that only tested the ledger.
  TimePoint test_commit_time_ = distant_past;
  std::optional<HandoverReason> handover_reason_;
  bool is_handover_due_ = false;
};

}  // namespace stackbond
