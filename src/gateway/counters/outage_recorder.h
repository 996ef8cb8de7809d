#pragma once

#include "gateway/shard/shard_state.h"

namespace stackbond {

// The standby's replica and the witnesses' totals are this old at most. Without an owner's copy, the outage starts
// there.
inline constexpr Duration max_copy_age =
    (ChangeQueue<FencedBundle>::tick_count_per_copy + 2) * standby::heartbeat_interval;

// Adds the intervals in which the core's packets reached no running gateway to the record of a shard that this gateway
// holds: the failure of the previous holder, and the gaps of this gateway's own links.
class OutageRecorder {
 public:
  OutageRecorder(ShardState& shard, GatewayId previous_holder_id, bool has_takeover_outage);

  // The previous holder has failed at ShardState::accounted_time.
  void start_takeover_outage() {
    takeover_time_ = min_end_time_ = shard_.context.now;
    has_takeover_outage_ = true;
  }
  // Collects outages, and advances ShardState::accounted_time. Packets may still end at a holder that `is_forwarding`.
  // Unless this gateway's route `is_preferred`, they may end at any other gateway.
  void update(bool is_forwarding, bool is_preferred);
  // Call it only while the shard's record may be committed.
  void commit_outages();
  // Returns whether the end of the takeover's outage still depends on PathMonitor::probe_route().
  [[nodiscard]] bool is_awaiting_route() const { return takeover_time_ != no_deadline; }

 private:
  void finish_takeover_outage();
  // Returns Unix milliseconds, or 0 if unknown.
  [[nodiscard]] int64_t find_takeover_outage_start() const;
  void collect_link_outages();
  void add_outage(GatewayId gateway_id, int64_t start_unix_ms, TimePoint end_time);

  ShardState& shard_;
  GatewayId previous_holder_id_;
  // Earlier gaps of this gateway's links have cost the shard no packet.
  TimePoint start_time_;
  // It is no_deadline once the route has changed.
  TimePoint takeover_time_ = no_deadline;
  TimePoint min_end_time_ = distant_past;
  bool has_takeover_outage_;
  // Until it has been extended.
  std::optional<ledger::ShardOutage> takeover_outage_;
  TimePoint probe_return_time_;
  TimePoint preference_loss_time_ = no_deadline;
  // The gaps that ended by then are in `pending_outages_` or in the record.
  TimePoint collected_time_;
  TimePoint next_commit_time_ = distant_past;
  Revision checked_revision_ = 0;
  std::vector<ledger::ShardOutage> pending_outages_;
};

}  // namespace stackbond
