#pragma once

#include "gateway/counters/arrival_rows.h"
#include "gateway/shard/shard_context.h"

namespace stackbond {

// Sends the accounts in which a gateway thread has counted to its count keepers, which pass them on to the shard's
// holder. What may reach no other host also goes to the CountArchive, from which the gateway's next process sends it.
class CountReporter {
 public:
  CountReporter(ShardContext& context, EpochFence& fence) : context_(context), fence_(fence) {}

  // Call it once per heartbeat interval. A serving thread has other copies, at its standby and its owners.
  void send_changes(bool is_serving);
  // Returns whether a count keeper has confirmed every change.
  [[nodiscard]] bool is_confirmed() const { return get_queue().empty() && confirmation_time_ != no_deadline; }

  // For witness::CountWriter.
  void send_message(ByteView message);

 private:
  [[nodiscard]] ChangeQueue<FencedBundle>& get_queue() const { return fence_.get_changes().get_witness_queue(); }
  void load_archive();
  void clear_archive();
  void repeat_accounts();

  ShardContext& context_;
  EpochFence& fence_;
  uint64_t report_number_ = 0;
  // WitnessLinks::get_keeper_version() at the latest report, or nothing if no keeper was responsive.
  std::optional<uint64_t> keeper_version_;
  // When the latest change was sent, and when a count keeper confirmed it, or no_deadline.
  TimePoint report_time_ = distant_past;
  TimePoint confirmation_time_ = distant_past;
  // Empty until the archive has been read.
  std::string archive_name_;
  size_t archive_size_ = 0;
  bool is_archiving_ = false;
  // Empty without an archive.
  std::optional<ArrivalRows> arrival_rows_;
};

}  // namespace stackbond
