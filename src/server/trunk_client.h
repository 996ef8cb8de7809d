#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "wire/trunk.h"

namespace stackbond {

// A worker's connection to the gateway of one shard. It reconnects by itself, and follows a planned handover of the
// shard with no end of a term.
class TrunkClient {
 public:
  struct Callbacks {
    // The gateway accepts claims.
    std::function<void()> handle_connected;
    // Every term that was claimed on the connection has ended.
    std::function<void()> handle_disconnected;
    // Returns false if the message is malformed.
    std::function<bool(ByteView)> handle_message;
  };

  TrunkClient(const GroupKeyring& group_key, GatewayId shard_id, const SocketAddress& address,
              StreamTransport& transport, RandomSource& random, Callbacks callbacks)
      : group_key_(group_key),
        shard_id_(shard_id),
        address_(address),
        transport_(transport),
        random_(random),
        callbacks_(std::move(callbacks)) {}

  void set_address(const SocketAddress& address, TimePoint now);
  void handle_stream_data(ByteView data, TimePoint now);
  void handle_stream_closed(TimePoint now);
  // Returns true once after each flush_records(), as soon as a record is queued.
  bool take_flush_request() { return !writer_.empty() && !std::exchange(has_requested_flush_, true); }
  void flush_records();
  // Sends heartbeats.
  TimePoint poll(TimePoint now);

  // Requires is_connected().
  template <typename Record>
  void send_record(const Record& record) {
    writer_.append_record(record, output_);
  }

  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] bool is_connected() const { return state_ != State::closed; }
  // Returns whether the gateway has sent something recently. An unreachable trunk stays connected for a while longer.
  [[nodiscard]] bool is_reachable() const;
  // Returns whether the gateway has fallen so far behind that the worker should take no more upstream data.
  [[nodiscard]] bool is_congested() const { return is_congested_; }

 private:
  // The states after the gateway's signal of the same name. In the last two the terms continue and their records wait.
  enum class State : uint8_t { closed, open, suspended, detached };

  // Holds the messages while it has no stream.
  struct Output {
    SecureStream* stream = nullptr;
    std::vector<Bytes> held_messages;
    size_t held_bytes = 0;

    void send_message(ByteView message);
  };

  bool handle_message(ByteView message);
  void send_signal(trunk::SignalKind kind);
  void end_terms();
  void close_connection(TimePoint now);

  GroupKeyring group_key_;
  GatewayId shard_id_;
  SocketAddress address_;
  // The address of the latest connection.
  SocketAddress stream_address_;
  StreamTransport& transport_;
  RandomSource& random_;
  Callbacks callbacks_;
  StreamId stream_id_{};
  std::optional<SecureStream> stream_;
  trunk::MessageWriter<trunk::OwnerRecords> writer_;
  Output output_;
  State state_ = State::closed;
  trunk::Token token_{};
  bool is_congested_ = false;
  bool has_requested_flush_ = false;
  // The next heartbeat, or the next attempt to connect.
  TimePoint next_tick_time_ = distant_past;
  // Counted in ticks and not in time, so that a stall of this worker is not held against the gateway.
  int silent_tick_count_ = 0;
  TimePoint last_receive_time_;
};

}  // namespace stackbond
