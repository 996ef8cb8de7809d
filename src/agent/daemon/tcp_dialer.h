#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/token_bucket.h"
#include "net/datagram_stream.h"

namespace stackbond {

// Keeps one TCP connection of a channel to some server that answers. Each connection starts with a ping, which names
// the bundle to the server and shows that the server runs. The first one also probes whether the path carries full
// segments.
//
// A change of the group's routes can send a connection's segments to another server, whose resets the kernel mostly
// ignores. So each stall opens a *successor*, which takes over if its handshake ends before any acknowledgement arrives
// on the stalled connection.
class TcpDialer {
 public:
  struct Callbacks {
    // Returns connect_channel_socket() for the next server. May throw std::system_error.
    std::function<FileDescriptor(bool uses_min_segments)> connect_socket;
    // May call any function but poll() and stop_dialing().
    std::function<void(ByteView, TimePoint)> handle_datagram;
  };

  TcpDialer(EventLoop& loop, const PingDatagram& ping, Callbacks callbacks)
      : loop_(loop), ping_(ping), pong_(make_pong(ping).value()), callbacks_(std::move(callbacks)) {}

  // Replaces a connection that is missing, has failed or gets no answer. Returns true if it did.
  bool poll(TimePoint now);
  // Call it before poll(). `is_stalled` means that the channel's receipts are overdue.
  void set_stalled(bool is_stalled, TimePoint now);
  // Returns true once for each connection, after its handshake.
  bool take_connect_event() { return stream_ && stream_->is_connected() && !std::exchange(is_connected_, true); }
  // Returns when poll() is due.
  [[nodiscard]] TimePoint get_deadline(TimePoint now) const;
  // Closes the connection, until the next poll().
  void stop_dialing();
  // The channel gets no service through this server. A connection stays if it is new or has recently carried an owner's
  // data, because the next one would begin in slow start, unless its own segments are not acknowledged.
  void request_new_connection(TimePoint now);

  // Returns true from the first answer until connections have got none for a few seconds.
  [[nodiscard]] bool is_answered(TimePoint now) const { return now < answered_until_; }
  // Returns true if the current connection has its pong, and nobody has asked for another connection.
  [[nodiscard]] bool has_working_connection() const { return answered_until_ == no_deadline; }
  // Returns null without a connection.
  DatagramStream* get_stream() { return stream_.get(); }

 private:
  static constexpr Duration initial_answer_timeout = 2s;
  static constexpr Duration max_answer_timeout = 4s;
  static constexpr int max_connection_burst_count = 10;

  // Returns null if the socket cannot be opened.
  std::unique_ptr<DatagramStream> try_open_stream();
  void start_probe(TimePoint now);
  void handle_datagram(ByteView datagram);
  void handle_pong(TimePoint now);
  void mark_unanswered(TimePoint now);
  [[nodiscard]] TimePoint get_replacement_time() const;

  EventLoop& loop_;
  PingDatagram ping_;
  PingDatagram pong_;
  Callbacks callbacks_;
  std::unique_ptr<DatagramStream> stream_;
  std::unique_ptr<DatagramStream> successor_;
  // The start of the latest stall, and the value of stream_->get_progress_count() then.
  TimePoint stall_time_;
  std::optional<uint32_t> stalled_progress_count_;
  TimePoint connect_time_;
  TimePoint last_data_time_;
  Duration answer_timeout_ = initial_answer_timeout;
  bool is_stalled_ = false;
  bool is_connected_ = false;
  bool has_pong_ = false;
  // The current connection has delivered a datagram other than its pong.
  bool has_carried_channel_ = false;
  // A connection has stalled as it does on a path that drops full segments.
  bool uses_min_segments_ = false;
  bool has_passed_probe_ = false;
  // The pongs that the current connection's probe still lacks. They are due at `probe_deadline_`.
  size_t missing_pong_count_ = 0;
  TimePoint probe_deadline_;
  // It is no_deadline while the current connection has its pong and nobody has asked for another.
  TimePoint answered_until_ = distant_past;
  TokenBucket connection_budget_{1s, max_connection_burst_count};
  TokenBucket successor_budget_ = connection_budget_;
};

}  // namespace stackbond
