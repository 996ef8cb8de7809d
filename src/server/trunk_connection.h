#pragma once

#include <functional>
#include <set>
#include <vector>

#include "wire/trunk.h"

namespace stackbond {

// What a worker tells the gateways about itself.
struct WorkerLoad {
  // Its FairShare.
  uint32_t down_packet_rate = 0;
  // Its latest iteration had no idle time.
  bool is_saturated = false;
};

// The worker's end of the connection to one gateway thread: its heartbeats, and the credit for the gateway's records.
class TrunkConnection {
 public:
  // Ticks are trunk::heartbeat_interval apart. They do not run during a stall of this worker, which is therefore not
  // held against the gateway.
  static constexpr int unreachable_tick_count = trunk::silence_timeout / trunk::heartbeat_interval;
  // Bounds how long TCP's retransmission backoff can hide that a gateway has returned.
  static constexpr int disconnect_tick_count = 5 * unreachable_tick_count;

  // Starts to connect.
  TrunkConnection(const SocketAddress& address, const GroupKeyring& group_key, StreamTransport& transport,
                  RandomSource& random, TimePoint now);

  // Passes on every message but those about the connection itself. These two return false if the connection must be
  // closed.
  bool handle_data(ByteView data, TimePoint now, const std::function<bool(ByteView)>& handle_message,
                   const SecureStream::BufferAllocator& allocate_buffer);
  bool handle_tick(Duration congested_round_trip, TimePoint now);

  // Requires that the gateway has answered a signal.
  template <typename Record>
  void send_record(const Record& record) {
    writer_.append_record(record, stream_);
  }
  // The message follows the earlier records.
  void send_message(ByteView message);
  void set_auxiliary(bool is_auxiliary);
  // The records so far must not wait for further ones.
  void request_write() { urgent_end_bytes_ = writer_.get_appended_bytes(); }
  [[nodiscard]] bool has_urgent_records() const { return urgent_end_bytes_ > writer_.get_flushed_bytes(); }
  // Returns true once after each flush_records(), as soon as there is something to send.
  bool take_flush_request();
  void flush_records(TimePoint now);
  // Call it once per iteration.
  void report_load(const WorkerLoad& load, TimePoint now) {
    has_been_idle_ = has_been_idle_ || !load.is_saturated;
    if (is_established_) load_reporter_.update_report({load.down_packet_rate}, stream_, now);
  }
  [[nodiscard]] const trunk::LoadReport& get_gateway_load() const { return gateway_load_; }

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] bool is_handling_data() const { return is_handling_data_; }
  // Returns whether the gateway has left records unanswered. Further ones would be in doubt if it has failed.
  [[nodiscard]] bool is_suspected() const { return is_suspected_; }
  [[nodiscard]] bool is_reachable() const { return silent_tick_count_ <= get_unreachable_tick_count(); }
  // Returns whether a heartbeat or the bundles at the gateway wait for too long, although records may still trickle.
  // An overloaded gateway is as late for every other owner.
  [[nodiscard]] bool is_late() const {
    return (is_starved_ || unanswered_tick_count_ > get_unreachable_tick_count()) && gateway_load_.packet_rate == 0;
  }
  // As of the latest answer to a heartbeat.
  [[nodiscard]] bool is_unleased(ShardId shard_id) const { return unleased_shard_ids_.contains(shard_id); }
  // Returns whether the gateway has been unreachable since that answer.
  [[nodiscard]] bool is_lease_report_stale() const { return is_lease_report_stale_; }
  // As of the latest take_flush_request().
  [[nodiscard]] size_t get_backlog_size() const { return backlog_size_; }

 private:
  trunk::Credit take_credit();
  // It allows for one retransmission.
  [[nodiscard]] int get_unreachable_tick_count() const { return unreachable_tick_count + 3 * round_trip_tick_count_; }

  // The worker has had idle time since the latest Credit.
  bool has_been_idle_ = false;
  bool is_handling_data_ = false;
  bool is_established_ = false;
  bool is_auxiliary_ = false;
  bool is_starved_ = false;
  bool is_suspected_ = false;
  bool is_lease_report_stale_ = false;
  bool has_requested_flush_ = false;
  // Since the latest answer to a heartbeat.
  int unanswered_tick_count_ = 0;
  int silent_tick_count_ = 0;
  // The round trip of a congested network. It stays until the next answer, because TCP's backoff outlasts the queue.
  int round_trip_tick_count_ = 0;
  size_t backlog_size_ = 0;
  trunk::LoadReport gateway_load_;
  trunk::LoadReporter load_reporter_;
  SocketAddress address_;
  StreamTransport& transport_;
  StreamId stream_id_;
  SecureStream stream_;
  MessageWriter<trunk::OwnerRecords> writer_;
  uint64_t urgent_end_bytes_ = 0;
  // They wait for the gateway's hello.
  std::vector<Bytes> early_messages_;
  // The sizes of the gateway's messages of records, and how much of that the latest Credit has reported.
  uint64_t handled_bytes_ = 0;
  uint64_t credited_bytes_ = 0;
  TimePoint last_receive_time_;
  // The first flush_records() since then.
  TimePoint unanswered_flush_time_ = no_deadline;
  // The shards that the gateway reported without a lease before its latest answer to a heartbeat, and since then.
  std::set<ShardId> unleased_shard_ids_;
  std::set<ShardId> next_unleased_shard_ids_;
};

}  // namespace stackbond
