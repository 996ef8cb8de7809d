#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/write_coalescer.h"
#include "server/trunk_connection.h"
#include "server/trunk_routes.h"

namespace stackbond {

// A worker's use of one shard, over the trunk to the shard's holder. It follows a planned handover of the shard with no
// end of a term.
class TrunkClient {
 public:
  // Requires is_connected().
  template <typename Record>
  void send_record(const Record& record) {
    if (!is_holding()) [[likely]]
      return connection_->send_record(record);
    held_writer_.append_record(record, held_messages_);
  }

  // The records so far leave in the next poll, unless is_holding().
  void request_write() {
    if (!is_holding()) connection_->request_write();
  }

  // Only the gateway that has accepted the claim can use `record`, so it is never held.
  void send_write_bound(const trunk::WriteBound& record) {
    if (state_ == State::open) connection_->send_message(trunk::OwnerRecords::encode_message(record));
  }

  // Records wait during a handover, while the gateway is suspected, and then until it has the shard's lease. No gateway
  // sees them if the terms end meanwhile.
  [[nodiscard]] bool is_holding() const {
    return state_ != State::open || is_awaiting_lease_ || connection_->is_suspected();
  }
  // Rises whenever the held records are sent.
  [[nodiscard]] uint32_t get_release_count() const { return release_count_; }
  [[nodiscard]] bool is_connected() const { return state_ != State::closed && state_ != State::opening; }
  // Returns whether the trunk has recently carried data in both directions. An unreachable trunk stays connected for a
  // while longer.
  [[nodiscard]] bool is_reachable() const;
  // Returns whether the gateway has fallen so far behind that the worker should take no more upstream data.
  [[nodiscard]] bool is_congested() const;
  // Returns the gateway's upstream FairShare.
  [[nodiscard]] uint32_t get_up_packet_rate() const {
    return connection_ != nullptr ? connection_->get_gateway_load().packet_rate : 0;
  }
  // Returns whether the message that is being handled belongs to the current terms. A gateway that has lost the shard
  // can still send records for its bundles.
  [[nodiscard]] bool is_message_source() const {
    return (state_ == State::open || state_ == State::suspended) && connection_->is_handling_data();
  }

 private:
  friend class TrunkSet;

  // `opening` and `resuming` wait for the answer to that signal, and the others follow the gateway's. From `suspended`
  // on, the terms continue and their records wait.
  enum class State : uint8_t { closed, opening, open, suspended, detached, resuming };

  struct HeldMessages {
    std::vector<Bytes> messages;
    size_t byte_count = 0;

    void send_message(ByteView message) { byte_count += messages.emplace_back(message.begin(), message.end()).size(); }
  };

  [[nodiscard]] bool is_used() const { return is_permanent_ || user_count_ > 0; }
  [[nodiscard]] bool needs_holder_search() const;
  void release_records();

  State state_ = State::closed;
  bool is_permanent_ = true;
  // It has been unused since it was last connected.
  bool was_unused_ = false;
  uint32_t user_count_ = 0;
  // Only while `open`: a suspected gateway has answered, and the held records are not yet released.
  bool is_awaiting_lease_ = false;
  uint32_t release_count_ = 0;
  // Null while `closed` or `detached`.
  TrunkConnection* connection_ = nullptr;
  trunk::Token token_{};
  // While no reachable holder with a lease serves this client, a search asks for the shard over all other trunks.
  std::optional<trunk::Token> search_token_;
  std::set<StreamId> searched_stream_ids_;
  // Of the shard's holder, and of the one that has detached this client.
  SocketAddress address_;
  SocketAddress previous_address_;
  std::vector<SocketAddress> successor_addresses_;
  // A search has found another holder since the ledger last changed `address_`.
  bool is_address_stale_ = false;
  // Since the `detach` signal.
  int detached_tick_count_ = 0;
  // While `closed` or `opening`, until a search starts.
  int unconnected_tick_count_ = 0;
  MessageWriter<trunk::OwnerRecords> held_writer_;
  HeldMessages held_messages_;
};

// The trunks of one worker: one connection to each gateway thread that it monitors, or whose shard it uses. It
// reconnects by itself.
class TrunkSet {
 public:
  struct Callbacks {
    // The shard's holder accepts claims.
    std::function<void(ShardId)> handle_connected;
    // Every term that was claimed in the shard has ended.
    std::function<void(ShardId)> handle_disconnected;
    // Receives trunk::GatewayRecords or a trunk::WriteBound. Returns false if the message is malformed.
    std::function<bool(ByteView)> handle_message;
    SecureStream::BufferAllocator allocate_buffer;
  };

  TrunkSet(const GroupKeyring& group_key, StreamTransport& transport, RandomSource& random, Callbacks callbacks)
      : group_key_(group_key), transport_(transport), random_(random), callbacks_(std::move(callbacks)) {}

  void set_routes(const TrunkRoutes& routes);
  void set_address(ShardId shard_id, const SocketAddress& address);
  // Requires an earlier set_address(). A client is never removed.
  TrunkClient& get_client(ShardId shard_id) { return clients_.at(shard_id); }
  // A client with a user attaches to its shard, even if that is not permanent.
  TrunkClient& add_user(ShardId shard_id);
  void remove_user(ShardId shard_id) { --clients_.at(shard_id).user_count_; }
  [[nodiscard]] std::vector<ShardId> list_reachable_shards() const;
  // Returns the shards that are unused, or whose first attachment since then is not yet late.
  [[nodiscard]] std::vector<ShardId> list_unattached_shards() const;
  [[nodiscard]] std::vector<ShardId> list_late_shards() const;
  [[nodiscard]] std::vector<ShardId> list_unleased_shards() const;

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  // Returns the cost of the packets that wait for this worker at the gateways.
  [[nodiscard]] uint64_t get_queued_cost() const;
  // Returns the lowest upstream FairShare of any gateway.
  [[nodiscard]] uint32_t get_lowest_up_packet_rate() const;
  // The next poll() tells the gateways.
  void set_load(const WorkerLoad& load) { load_ = load; }
  // The timeouts follow it. It is 0 unless the private network is congested.
  void set_congested_round_trip(Duration round_trip) { congested_round_trip_ = round_trip; }
  // Sends heartbeats and the records that are due.
  TimePoint poll(TimePoint now);

 private:
  using State = TrunkClient::State;

  TrunkConnection* find_connection(StreamId stream_id);
  bool handle_signal(TrunkConnection& connection, const trunk::Signal& signal);
  void release_leased_clients(const TrunkConnection& connection);
  void handle_tick(TimePoint now);
  void release_client(ShardId shard_id, TrunkClient& client);
  void update_connections(TimePoint now);
  void start_holder_search(ShardId shard_id, TrunkClient& client);
  void end_holder_search(ShardId shard_id, TrunkClient& client, const TrunkConnection* holder_connection = nullptr);
  void attach_clients(TimePoint now);
  void close_connection(TrunkConnection& connection);
  // Tells the gateway, unless `client` has no connection.
  void end_terms(ShardId shard_id, TrunkClient& client);

  GroupKeyring group_key_;
  StreamTransport& transport_;
  RandomSource& random_;
  Callbacks callbacks_;
  std::map<ShardId, TrunkClient> clients_;
  std::set<SocketAddress> monitored_addresses_;
  bool is_full_mesh_ = true;
  std::map<SocketAddress, TrunkConnection> connections_;
  // A write costs system calls at both ends.
  WriteCoalescer<StreamId> pending_connections_{{.write_interval = 1ms, .max_delay = 2500us}};
  TimePoint next_tick_time_ = distant_past;
  WorkerLoad load_;
  Duration congested_round_trip_{};
  // A client can attach before the next tick.
  bool has_attachable_client_ = false;
  bool has_client_awaiting_lease_ = false;
};

}  // namespace stackbond
