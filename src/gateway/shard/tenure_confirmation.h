#pragma once

#include "gateway/shard/shard_context.h"
#include "gateway/shard/shard_record_copy.h"
#include "ledger/scoped_watch.h"

namespace stackbond {

// An operator can remove a group's only gateway while it runs and has a lease by FALLBACK_PROBES. Two rules keep it
// from writing beside its successor, and model/shard_removal.pml checks them:
// - That fallback lasts only for `confirmation_duration` after a confirmation of the tenure.
// - The successor waits until every router has sent it the shard's probes for `route_proof_duration`, although it has
//   announced only backup routes.
inline constexpr Duration confirmation_duration = timing::resume_limit;
inline constexpr Duration route_proof_duration = confirmation_duration + timing::stall_timeout;

// Confirms a tenure of this gateway by the shard's probes, or by reading its record. Once a confirmation has expired,
// only the record renews it. Those reads are also the grants of FALLBACK_LEDGER.
class TenureConfirmation {
 public:
  TenureConfirmation(ShardContext& context, ShardId shard_id, ShardRecordCopy& record)
      : context_(context), shard_id_(shard_id), record_(record) {}

  // Call it before the commit of `tenure`.
  void start_tenure(Incarnation tenure);
  // Call it while this gateway may still serve that tenure.
  void poll();

  [[nodiscard]] TimePoint get_deadline() const { return confirmation_time_ + confirmation_duration; }
  // Returns the start of the latest request to the ledger that has found the tenure.
  [[nodiscard]] TimePoint get_read_time() const { return read_time_; }

 private:
  void read_record();

  ShardContext& context_;
  ShardId shard_id_;
  ShardRecordCopy& record_;
  Incarnation tenure_{};
  TimePoint confirmation_time_ = distant_past;
  TimePoint read_time_ = distant_past;
  std::optional<ScopedWatch> record_read_;
  bool has_read_result_ = false;
};

}  // namespace stackbond
