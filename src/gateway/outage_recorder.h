#pragma once

#include "gateway/shard_state.h"

namespace stackbond {

// Adds the intervals in which the core's packets reached no running gateway to the record of a shard that this gateway
// holds: the failure of the previous holder, and the gaps of this gateway's own links.
class OutageRecorder {
 public:
  // `takeover_outage` lacks its end.
  OutageRecorder(ShardState& shard, std::optional<ledger::ShardOutage> takeover_outage);

  // Call it only while the shard's record may be committed.
  void poll();
  // Returns whether the end of the takeover's outage still depends on PathMonitor::probe_route().
  [[nodiscard]] bool is_awaiting_route() const { return takeover_outage_.has_value(); }

 private:
  void finish_takeover_outage();
  void collect_link_outages();

  ShardState& shard_;
  TimePoint start_time_;
  std::optional<ledger::ShardOutage> takeover_outage_;
  // The gaps that ended by then are in `pending_outages_` or in the record.
  TimePoint collected_time_;
  TimePoint next_collection_time_ = distant_past;
  std::vector<ledger::ShardOutage> pending_outages_;
};

}  // namespace stackbond
