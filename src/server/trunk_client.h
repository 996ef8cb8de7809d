#pragma once

#include <functional>
#include <optional>

#include "base/time.h"
#include "wire/trunk.h"

namespace stackbond {

// A worker's connection to one gateway. It reconnects by itself.
class TrunkClient {
 public:
  struct Callbacks {
    // The gateway has answered a heartbeat, so it accepts claims.
    std::function<void()> handle_connected;
    // Every term that was claimed on the connection has ended.
    std::function<void()> handle_disconnected;
    // Returns false if the message is malformed.
    std::function<bool(ByteView)> handle_message;
  };

  TrunkClient(const GroupKeyring& group_key, const SocketAddress& address, StreamTransport& transport,
              RandomSource& random, Callbacks callbacks)
      : group_key_(group_key),
        address_(address),
        transport_(transport),
        random_(random),
        callbacks_(std::move(callbacks)) {}

  void set_address(const SocketAddress& address, TimePoint now);
  void handle_stream_data(ByteView data, TimePoint now);
  void handle_stream_closed(TimePoint now);
  // Sends the queued records and heartbeats.
  TimePoint poll(TimePoint now);

  // Requires is_connected().
  template <typename Record>
  void send_record(const Record& record) {
    writer_.append_record(record, *stream_);
  }

  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  // Returns whether the gateway has sent something recently. An unreachable trunk stays connected for a while longer.
  [[nodiscard]] bool is_reachable() const;
  // Returns whether the gateway has fallen so far behind that the worker should take no more upstream data.
  [[nodiscard]] bool is_congested() const { return is_congested_; }

 private:
  void close_connection(TimePoint now);

  GroupKeyring group_key_;
  SocketAddress address_;
  StreamTransport& transport_;
  RandomSource& random_;
  Callbacks callbacks_;
  StreamId stream_id_{};
  std::optional<SecureStream> stream_;
  trunk::MessageWriter<trunk::OwnerRecords> writer_;
  bool is_connected_ = false;
  bool is_congested_ = false;
  // The next heartbeat, or the next attempt to connect.
  TimePoint next_tick_time_ = distant_past;
  // Counted in ticks and not in time, so that a stall of this worker is not held against the gateway.
  int silent_tick_count_ = 0;
};

}  // namespace stackbond
