#pragma once

#include "gateway/shard/shard_context.h"

namespace stackbond {

// A connection to the holder of a shard or to a witness. The Gateway finds it in ShardContext::outgoing_streams.
class OutgoingStream {
 public:
  // Sends `first_message` once the peer has answered. `handle_message` returns false to close the connection.
  OutgoingStream(ShardContext& context, const SocketAddress& address, StreamPurpose purpose, Bytes first_message,
                 std::function<bool(ByteView)> handle_message)
      : context_(context),
        stream_id_(context.streams.connect_stream(address)),
        stream_(context.options.group_key, purpose, context.streams, stream_id_, context.random),
        first_message_(std::move(first_message)),
        handle_message_(std::move(handle_message)),
        receive_time_(context.now) {
    context.outgoing_streams[stream_id_] = this;
  }
  OutgoingStream(const OutgoingStream&) = delete;
  OutgoingStream& operator=(const OutgoingStream&) = delete;
  ~OutgoingStream() { close(); }

  void handle_data(ByteView data) {
    receive_time_ = context_.now;
    const bool was_ready = stream_.is_ready();
    has_invalid_data_ = !stream_.handle_data(data, handle_message_);
    if (has_invalid_data_) return close();
    if (!was_ready && stream_.is_ready()) stream_.send_message(first_message_);
  }

  // Requires a received message and !is_closed().
  void send_message(ByteView message) { stream_.send_message(message); }

  void close() {
    if (context_.outgoing_streams.erase(stream_id_) > 0) context_.streams.close_stream(stream_id_);
    stream_id_ = {};
  }

  // Requires !is_closed().
  [[nodiscard]] size_t get_backlog_size() const { return context_.streams.get_backlog_size(stream_id_); }
  [[nodiscard]] bool is_closed() const { return stream_id_ == StreamId{}; }
  // Returns whether received data has closed the connection, such as a message under an unknown group key.
  [[nodiscard]] bool has_invalid_data() const { return has_invalid_data_; }
  // Returns the time of the latest data, or of the construction.
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }

 private:
  ShardContext& context_;
  StreamId stream_id_;
  SecureStream stream_;
  Bytes first_message_;
  std::function<bool(ByteView)> handle_message_;
  TimePoint receive_time_;
  bool has_invalid_data_ = false;
};

}  // namespace stackbond
