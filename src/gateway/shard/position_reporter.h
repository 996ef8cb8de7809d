#pragma once

#include "gateway/shard/outgoing_stream.h"
#include "gateway/shard/shard_record_copy.h"
#include "gateway/shard/standby_records.h"

namespace stackbond {

// Sends the final upstream positions of a holder that a takeover has replaced to its successor. See WriteBounds.
class PositionReporter {
 public:
  PositionReporter(ShardContext& context, ShardId shard_id) : context_(context), shard_id_(shard_id) {}

  // Closes the shard at the forwarder, which settles the writes that await their probes, and collects the positions.
  // Without `successor_address`, they go to the holder in the shard's record.
  void finish_tenure(Incarnation tenure, std::optional<SocketAddress> successor_address = std::nullopt);
  // Asks the gateway at `address` for the positions of `tenure`, whose lease must have ended.
  void request_positions(Incarnation tenure, const SocketAddress& address);
  TimePoint send_positions(const ShardRecordCopy& record);
  // Returns whether the successor has every position, or needs them no more.
  [[nodiscard]] bool is_finished() const { return positions_.empty(); }

 private:
  [[nodiscard]] size_t get_batch_size() const;
  [[nodiscard]] Bytes encode_batch() const;
  bool handle_answer();

  ShardContext& context_;
  ShardId shard_id_;
  Incarnation tenure_{};
  std::optional<SocketAddress> successor_address_;
  // Those that the successor has not answered. A batch consists of the last ones.
  std::vector<standby::FinalPosition> positions_;
  TimePoint expiry_time_ = distant_past;
  TimePoint retry_time_ = distant_past;
  std::optional<OutgoingStream> stream_;
  std::optional<OutgoingStream> request_stream_;
};

}  // namespace stackbond
