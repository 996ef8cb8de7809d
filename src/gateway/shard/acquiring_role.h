#pragma once

#include <memory>

#include "gateway/shard/holder_link.h"

namespace stackbond {

// This gateway commits a new tenure, brings the fence up to date, and waits for the end of the earlier holders'
// leases.
class AcquiringRole {
 public:
  // `predecessor` is the link over which the shard was handed over, or null.
  AcquiringRole(ShardState& shard, std::unique_ptr<HolderLink> predecessor);

  // An offer for this tenure proves that its sender has left all earlier ones.
  void handle_offer(const standby::Offer& offer);
  TimePoint poll();

  [[nodiscard]] Incarnation get_tenure() const { return tenure_; }
  [[nodiscard]] bool lacks_replica() const { return source_ == ledger::ShardRecord::LEDGER; }
  [[nodiscard]] bool is_aborted() const { return predecessor_ && predecessor_->is_aborted(); }
  // Returns false after an abort of the handover, whatever becomes of its commit.
  [[nodiscard]] bool is_committed() const { return shard_.record.get_tenure() == tenure_ && !is_aborted(); }
  // Returns whether the tenure is known not to be, or no longer to be, the current one.
  [[nodiscard]] bool has_failed() const;
  [[nodiscard]] bool is_ready() const { return phase_ == Phase::ready; }
  // Return whether it waits for the routers to show that a removed gateway is gone (tenure_confirmation.h), and for the
  // witnesses of such a gateway.
  [[nodiscard]] bool is_awaiting_route_proof() const {
    return is_awaiting_removed_holder(&AcquiringRole::find_fallback_grant_time);
  }
  [[nodiscard]] bool is_awaiting_votes() const {
    return is_awaiting_removed_holder(&AcquiringRole::find_witness_grant_time);
  }
  // Returns whether no earlier holder forwards downstream packets any more.
  [[nodiscard]] bool has_exclusive_downstream() const {
    return is_committed() && shard_.context.now >= find_downstream_start_time();
  }
  [[nodiscard]] GatewayId get_previous_holder_id() const { return previous_holder_id_; }
  // Returns whether the core may have sent packets to that gateway in vain. Stored accounts show an earlier holder even
  // if a restore has removed the shard's record.
  [[nodiscard]] bool has_outage() const {
    return predecessor_ ? predecessor_->has_unlisted_outage()
                        : previous_holder_id_ != GatewayId{} || shard_.counters.get_store().has_stored_chunk();
  }
  // Returns whether the fence has all of the previous holder's state.
  [[nodiscard]] bool has_exact_state() const { return source_ == ledger::ShardRecord::HANDOVER || is_own_state_; }

 private:
  enum class Phase : uint8_t { committing, loading_accounts, awaiting_barrier, loading_notices, settling, ready };

  using GrantTimeFunction = TimePoint (AcquiringRole::*)(const ledger::ShardLease&) const;

  void propose_tenure();
  // Gives the shard back to the previous holder if the commit takes too long. Returns when to call it again.
  TimePoint abort_slow_handover();
  void start_loading();
  void start_notice_delivery();
  [[nodiscard]] TimePoint find_offer_time(uint32_t gateway_id) const;
  [[nodiscard]] bool is_removed(uint32_t gateway_id) const;
  // These three return an upper bound, which is no_deadline while none is known.
  [[nodiscard]] TimePoint find_witness_grant_time(const ledger::ShardLease& lease) const;
  [[nodiscard]] TimePoint find_fallback_grant_time(const ledger::ShardLease& lease) const;
  [[nodiscard]] TimePoint find_last_grant_time(const ledger::ShardLease& lease) const;
  [[nodiscard]] bool is_awaiting_removed_holder(GrantTimeFunction find_grant_time) const;
  [[nodiscard]] bool has_every_route() const;
  // An earlier holder may have overtaken a packet that arrived here before the result, which is no_deadline while votes
  // are missing.
  [[nodiscard]] TimePoint find_downstream_start_time() const;
  // Returns when the last packet of an earlier holder has reached the core, or no_deadline while votes are missing.
  [[nodiscard]] TimePoint find_settling_time() const;

  ShardState& shard_;
  // Of the replaced holder.
  TimePoint holder_silence_time_ = shard_.holder_silence_time;
  std::unique_ptr<HolderLink> predecessor_;
  GatewayId previous_holder_id_;
  Incarnation previous_tenure_;
  Incarnation restored_tenure_;
  std::optional<SocketAddress> restored_holder_address_;
  Incarnation tenure_;
  ledger::ShardRecord::Source source_;
  bool is_own_state_;
  Phase phase_ = Phase::committing;
  bool has_route_proof_ = false;
  TimePoint start_time_;
  TimePoint commit_time_ = no_deadline;
  std::map<GatewayId, TimePoint> first_offer_times_;
};

}  // namespace stackbond
