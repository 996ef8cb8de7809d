#pragma once

#include <map>

#include "gateway/outgoing_stream.h"
#include "gateway/shard_record_copy.h"
#include "gateway/standby_records.h"

namespace stackbond {

// Counts the downstream packets of a shard that ended at this gateway while it was not the holder, and delivers those
// counts to whichever gateway holds the shard.
class LossReporter {
 public:
  LossReporter(ShardContext& context, ShardId shard_id) : context_(context), shard_id_(shard_id) {}

  void count_dropped_packets(BundleId bundle_id, uint64_t count);
  // `successor_tenure` has replaced `tenure` while this gateway was paused or cut off. Only this gateway knows of the
  // packets that the core sent until its route changed, and only that successor can compare the totals with its own.
  void record_replaced_tenure(Incarnation tenure, Incarnation successor_tenure);

  // While another gateway holds the shard.
  void poll(const ShardRecordCopy& record);
  // While this gateway holds the shard.
  void apply_dropped_counts();

 private:
  void prepare_report();

  ShardContext& context_;
  ShardId shard_id_;
  std::map<BundleId, uint64_t> dropped_counts_;
  Incarnation replaced_tenure_{};
  Incarnation successor_tenure_{};
  std::vector<standby::BundleCount> read_counts_;
  TimePoint next_report_time_ = distant_past;
  // It stays until the holder has answered.
  std::optional<standby::LossReport> report_;
  std::optional<OutgoingStream> stream_;
};

}  // namespace stackbond
