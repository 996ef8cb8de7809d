#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/time.h"
#include "wire/secure_stream.h"

namespace stackbond {

// The accepted SecureStream connections of one listener.
class StreamAcceptor {
 public:
  using MessageHandler = std::function<bool(StreamId, SecureStream&, ByteView)>;

  // `handle_message` returns false to close the connection. `handle_closed` is called once for every connection.
  StreamAcceptor(const GroupKeyring& group_key, StreamTransport& transport, RandomSource& random,
                 MessageHandler handle_message, std::function<void(StreamId)> handle_closed);

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  // Closes the connections that have sent no authentic message for several seconds.
  TimePoint poll(TimePoint now);

  // Must not be called while a message of `stream_id` is being handled.
  void close_connection(StreamId stream_id);
  SecureStream* find_stream(StreamId stream_id);
  // Returns the number of connections closed for a wrong key or a malformed message.
  [[nodiscard]] uint64_t get_rejected_count() const { return rejected_count_; }

 private:
  struct Connection {
    SecureStream stream;
    TimePoint deadline;
  };

  GroupKeyring group_key_;
  StreamTransport& transport_;
  RandomSource& random_;
  MessageHandler handle_message_;
  std::function<void(StreamId)> handle_closed_;
  std::map<StreamId, Connection> connections_;
  TimePoint next_sweep_time_ = distant_past;
  uint64_t rejected_count_ = 0;
};

}  // namespace stackbond
