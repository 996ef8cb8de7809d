#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/time.h"
#include "wire/secure_stream.h"

namespace stackbond {

// The accepted SecureStream connections of one listener.
class StreamAcceptor {
 public:
  // Limits for connections that have not sent an authentic message yet. A further connection replaces the oldest of
  // them, so the listener's own limit must be higher. The transport's descriptor share can lower the count.
  static constexpr size_t max_unauthenticated_count = 1024;
  static constexpr size_t max_unauthenticated_size = 64 << 10;

  using MessageHandler = std::function<bool(StreamId, SecureStream&, ByteView)>;

  // `handle_message` returns false to close the connection. `handle_closed` is called once for every connection.
  StreamAcceptor(const GroupKeyring& group_key, StreamTransport& transport, RandomSource& random,
                 MessageHandler handle_message, std::function<void(StreamId)> handle_closed);

  // `data` may be empty, which starts the timeout of a new connection.
  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  // Closes the connections that have sent no authentic message for several seconds.
  TimePoint poll(TimePoint now);

  // Must not be called while a message of `stream_id` is being handled.
  void close_connection(StreamId stream_id);
  SecureStream* find_stream(StreamId stream_id);
  // Returns the number of connections closed for a wrong key, a malformed message or one of the limits above.
  [[nodiscard]] uint64_t get_rejected_count() const { return rejected_count_; }

 private:
  struct Connection {
    SecureStream stream;
    TimePoint deadline;
    size_t unauthenticated_size = 0;
  };

  GroupKeyring group_key_;
  StreamTransport& transport_;
  RandomSource& random_;
  MessageHandler handle_message_;
  std::function<void(StreamId)> handle_closed_;
  std::map<StreamId, Connection> connections_;
  // The oldest first.
  std::set<StreamId> unauthenticated_ids_;
  TimePoint next_sweep_time_ = distant_past;
  uint64_t rejected_count_ = 0;
};

}  // namespace stackbond
