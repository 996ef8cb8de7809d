#pragma once

#include "gateway/counters/account_store.h"
#include "gateway/counters/count_reporter.h"
#include "gateway/shard/shard_record_copy.h"

namespace stackbond {

// One gateway thread's part in the accounts of one shard. It counts and reports in every role. The holder also merges
// the others' reports, writes the accounts to the ledger, and folds their rows.
class ShardCounters {
 public:
  // The store must run no callback after the destruction of this object.
  ShardCounters(ShardContext& context, ShardId shard_id, const ShardRecordCopy& record);

  // The Forwarder counts each packet that it reads from the core or is given. A packet that it has diverted, or that
  // count_received_packet() has counted, must be given to it, dropped or passed to another gateway.
  void count_dropped_packet(BundleId bundle_id);
  // Returns the `sender` for the other gateway.
  RowKey count_passed_packet(BundleId bundle_id);
  void count_received_packet(BundleId bundle_id, RowKey sender);

  AccountStore& get_store() { return store_; }
  [[nodiscard]] const AccountStore& get_store() const { return store_; }
  // Call it before the forwarder opens the shard, also to resume a tenure. The state `is_exact` after a handover, or if
  // this process has served the previous tenure.
  void start_tenure(bool is_exact);
  // A takeover has replaced this holder, so only this thread has its last counts.
  void handle_replacement() { has_unique_counts_ = true; }
  void merge_counts(const witness::Counts& counts);
  // In every role.
  void poll(bool is_serving);

  // Returns whether this thread's counts would survive its end, or nobody can take them.
  [[nodiscard]] bool is_saved(bool is_serving) const;
  [[nodiscard]] AccountReader make_reader() const { return writer_.make_reader(); }

 private:
  FencedBundle& get_counted_bundle(BundleId bundle_id);
  // Returns whether a gateway that has failed as the holder may still have counts that it could not report.
  [[nodiscard]] bool has_absent_predecessor() const;
  void fold_rows();

  ShardContext& context_;
  const ShardRecordCopy& record_;
  EpochFence& fence_;
  CounterWriter& writer_ = fence_.get_counter_writer();
  AccountStore store_{context_, fence_};
  CountReporter reporter_{context_, fence_};
  uint64_t served_tenure_index_ = 0;

  TimePoint next_report_time_ = distant_past;
  // No successor has received some counts of this thread with a handover, and no count keeper has confirmed them.
  bool has_unique_counts_ = false;

  // A sweep visits every bundle. It folds the rows that the previous one saw.
  TimePoint sweep_time_ = no_deadline;
  size_t sweep_index_ = 0;
  // A sweep that starts before this time only limits the number of rows.
  TimePoint fold_time_ = no_deadline;
  bool is_folding_ = false;
  // A sweep keeps the rows of this tenure and later ones. A replaced holder may be cut off for any time.
  uint64_t fold_end_index_ = 0;
};

}  // namespace stackbond
