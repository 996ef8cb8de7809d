#pragma once

#include "gateway/shard/shard_state.h"

namespace stackbond {

// The standby's replica and the witnesses' totals are this old at most. Without an owner's copy, the outage starts
// there.
inline constexpr Duration max_copy_age =
    (ChangeQueue<FencedBundle>::tick_count_per_copy + 2) * standby::heartbeat_interval;

// Returns ShardState::accounted_time for the standby and the witnesses, who get the drops above a fair share late.
inline TimePoint get_copied_time(const ShardState& shard) {
  const TimePoint min_time = shard.context.now - max_copy_age;
  return std::min(shard.accounted_time,
                  shard.context.forwarder.get_share_drop_time() > min_time ? min_time : no_deadline);
}

// Lists the intervals in which the core's packets may have reached no running gateway, in the record of a shard that
// this gateway holds. They are the gaps of the shard's probes. The first begins where the previous holder's probes end.
class OutageRecorder {
 public:
  OutageRecorder(ShardState& shard, GatewayId previous_holder_id, bool has_takeover_outage);

  // Collects outages, and advances ShardState::accounted_time. Unless this gateway's route `is_preferred`, packets may
  // end at any other gateway.
  void update(bool is_preferred);
  // Call it only while the shard's record may be committed.
  void commit_outages();

 private:
  enum class Phase : uint8_t {
    // The probes have not returned from every router yet, and the shard had no holder, had a holder that has failed,
    // or was handed over.
    first_start,
    takeover,
    handover,
    serving,
  };

  // These return Unix milliseconds. 0 means unknown.
  [[nodiscard]] int64_t to_unix_ms(TimePoint time) const { return shard_.context.options.convert_to_unix_ms(time); }
  [[nodiscard]] int64_t find_takeover_outage_start() const;
  void finish_first_gap(const ProbeGap& gap);
  void record_gap(GatewayId gateway_id, const ProbeGap& gap);
  void add_outage(GatewayId gateway_id, int64_t start_unix_ms, TimePoint end_time);
  [[nodiscard]] std::optional<ledger::ShardOutage> find_open_outage() const;

  ShardState& shard_;
  GatewayId previous_holder_id_;
  TimePoint start_time_;
  Phase phase_;
  // Until it has been extended.
  std::optional<ledger::ShardOutage> takeover_outage_;
  TimePoint preference_loss_time_ = no_deadline;
  // The end of the latest RouteLoss that is listed or precedes this tenure.
  TimePoint route_loss_time_ = start_time_;
  // When this holder noticed the gap that has not ended, and when the latest one ended.
  TimePoint open_gap_time_ = no_deadline;
  TimePoint gap_end_time_ = distant_past;
  std::vector<ledger::ShardOutage> pending_outages_;
  // The pauses that are no outages, and that the record may lack.
  Duration pending_pause_duration_{};
  // The part of them that a commit has proposed, and the record's `unobserved_ms` if that has applied.
  std::pair<Duration, uint64_t> proposed_pauses_;
  TimePoint next_commit_time_ = distant_past;
  TimePoint next_pause_commit_time_ = distant_past;
  Revision checked_revision_ = 0;
};

}  // namespace stackbond
