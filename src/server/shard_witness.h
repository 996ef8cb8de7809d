#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/flat_map.hpp>
#include <deque>
#include <map>

#include "ledger/store.h"
#include "wire/witness.h"

namespace stackbond {

// This server's part in the gateways' failover, as wire/witness.h describes it.
class ShardWitness {
 public:
  // `update` is from a watch of shard_prefix.
  void apply_shard_records(const WatchUpdate& update, TimePoint now);
  // `cluster_id` is that of the watched store. Returns false if `message` is malformed.
  bool handle_message(StreamId stream_id, SecureStream& stream, ByteView message, uint64_t cluster_id, TimePoint now);
  // Return when any gateway last sent one, and when one did that could serve.
  [[nodiscard]] TimePoint get_heartbeat_time() const { return heartbeat_time_; }
  [[nodiscard]] TimePoint get_usable_gateway_time() const { return usable_gateway_time_; }

 private:
  struct KeptAccount {
    Bytes bytes;
    // It is in `unsent_ids`.
    bool is_unsent = false;
  };

  // The latest accounts of one gateway thread.
  struct KeptCounts {
    uint64_t number = 0;
    absl::flat_hash_map<BundleId, KeptAccount> accounts;
    // Those that the holder's connection has not carried.
    std::deque<BundleId> unsent_ids;
    // The latest message from the source, and how many heartbeats the holder's connection has carried since.
    TimePoint source_time;
    int holder_heartbeat_count = 0;
  };

  struct Shard {
    Incarnation tenure{};
    // Of the latest known record, or 0 before the first read.
    Revision revision = 0;
    // Both are upper bounds.
    TimePoint grant_time = no_deadline;
    TimePoint earlier_grant_time;
    // One time, on its holder's wall clock and on this server's clock. The second may be unknown.
    uint64_t accounted_unix_ms = 0;
    TimePoint accounted_time = distant_past;
    StreamId holder_stream_id{};
    std::map<Incarnation, KeptCounts> counts_by_source;
  };

  // Of a gateway thread's latest heartbeat, with the delay of its fastest recent one.
  struct SenderClock {
    Duration offset{};
    TimePoint receive_time;
  };

  // Both take `send_time` on this server's clock.
  static void record_accounted_time(Shard& shard, uint64_t unix_ms, const witness::Heartbeat& heartbeat,
                                    TimePoint send_time);
  static uint64_t convert_accounted_time(const Shard& shard, const witness::Heartbeat& heartbeat, TimePoint send_time);
  TimePoint estimate_send_time(const witness::Heartbeat& heartbeat, TimePoint now);
  static void apply_tenure(Shard& shard, Incarnation tenure, Revision revision, TimePoint now);
  void apply_notice(const witness::TenureNotice& notice, uint64_t cluster_id, TimePoint now);
  void handle_heartbeat(StreamId stream_id, SecureStream& stream, const witness::Heartbeat& heartbeat, TimePoint now);
  witness::Answer grant_leases(const witness::Heartbeat& heartbeat, TimePoint now);
  void keep_counts(const witness::Counts& record, TimePoint now);
  static void return_counts(ShardId shard_id, Shard& shard, Incarnation holder, StreamId stream_id,
                            SecureStream& stream);

  // Each heartbeat visits all.
  boost::container::flat_map<ShardId, Shard> shards_;
  std::map<Incarnation, SenderClock> sender_clocks_;
  TimePoint heartbeat_time_ = distant_past;
  TimePoint usable_gateway_time_ = distant_past;
};

}  // namespace stackbond
