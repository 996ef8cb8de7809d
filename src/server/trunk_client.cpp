#include "server/trunk_client.h"

namespace stackbond {
namespace {

constexpr Duration heartbeat_interval = 75ms;
constexpr Duration reconnect_delay = 50ms;
constexpr int unreachable_tick_count = 300ms / heartbeat_interval;
constexpr int connect_timeout_tick_count = 600ms / heartbeat_interval;
// Bounds how long TCP's retransmission backoff can hide that a gateway has returned.
constexpr int disconnect_tick_count = 1500ms / heartbeat_interval;
// Ticks do not run while the process is paused. The address quarantine relies on this bound by the clock.
constexpr Duration max_silence = 10s;
constexpr size_t max_backlog_size = size_t{8} << 20;

}  // namespace

void TrunkClient::Output::send_message(ByteView message) {
  if (stream != nullptr) return stream->send_message(message);
  held_bytes += held_messages.emplace_back(message.begin(), message.end()).size();
}

void TrunkClient::set_address(const SocketAddress& address, TimePoint now) {
  // A suspended trunk still has records to read from its gateway.
  if (std::exchange(address_, address) == address || state_ == State::suspended) return;
  if (stream_) close_connection(now);
  next_tick_time_ = now;
}

void TrunkClient::handle_stream_data(ByteView data, TimePoint now) {
  last_receive_time_ = now;
  const bool was_ready = stream_->is_ready();
  const State previous_state = state_;
  if (!stream_->handle_data(data, [this](ByteView message) { return handle_message(message); })) {
    return close_connection(now);
  }
  if (!was_ready && stream_->is_ready()) {
    send_signal(state_ == State::detached ? trunk::SignalKind::resume : trunk::SignalKind::open);
  } else if (state_ == State::detached && previous_state != State::detached) {
    transport_.close_stream(std::exchange(stream_id_, {}));
    stream_.reset();
    next_tick_time_ = now;
  }
}

bool TrunkClient::handle_message(ByteView message) {
  silent_tick_count_ = 0;
  const std::optional<trunk::Signal> signal = trunk::parse_signal(message);
  if (!signal) return (state_ == State::open || state_ == State::suspended) && callbacks_.handle_message(message);
  switch (signal->kind) {
    case trunk::SignalKind::open:
      end_terms();
      state_ = State::open;
      output_.stream = &*stream_;
      callbacks_.handle_connected();
      return true;
    case trunk::SignalKind::resume:
      if (state_ != State::detached) return false;
      for (const Bytes& held_message : output_.held_messages) stream_->send_message(held_message);
      state_ = State::open;
      output_ = {&*stream_};
      return true;
    case trunk::SignalKind::suspend:
      if (state_ != State::open) return false;
      writer_.flush(output_);
      send_signal(trunk::SignalKind::suspend);
      state_ = State::suspended;
      output_.stream = nullptr;
      return true;
    case trunk::SignalKind::detach:
      return std::exchange(state_, State::detached) == State::suspended;
  }
  return false;
}

void TrunkClient::send_signal(trunk::SignalKind kind) {
  if (kind == trunk::SignalKind::open) token_ = trunk::Token{random_.generate_uint64() | 1};
  stream_->send_message(trunk::encode_signal({kind, shard_id_, token_}));
}

void TrunkClient::handle_stream_closed(TimePoint now) {
  stream_.reset();
  stream_id_ = {};
  next_tick_time_ = now + reconnect_delay;
  end_terms();
}

void TrunkClient::end_terms() {
  writer_ = {};
  output_ = {};
  is_congested_ = false;
  if (std::exchange(state_, State::closed) != State::closed) callbacks_.handle_disconnected();
}

void TrunkClient::flush_records() {
  has_requested_flush_ = false;
  writer_.flush(output_);
}

TimePoint TrunkClient::poll(TimePoint now) {
  if (is_connected()) {
    is_congested_ =
        (state_ == State::open ? transport_.get_backlog_size(stream_id_) : output_.held_bytes) > max_backlog_size;
  }
  if (now < next_tick_time_) return next_tick_time_;
  next_tick_time_ = now + heartbeat_interval;
  // A detached trunk waits until the ledger names the next gateway.
  if (!stream_ && (state_ == State::closed || address_ != stream_address_)) {
    stream_id_ = transport_.connect_stream(stream_address_ = address_);
    stream_.emplace(group_key_, StreamPurpose::trunk, transport_, stream_id_, random_);
    silent_tick_count_ = 0;
  } else if (++silent_tick_count_ > (is_connected() ? disconnect_tick_count : connect_timeout_tick_count) ||
             (is_connected() && now - last_receive_time_ > max_silence)) {
    close_connection(now);
  } else if (state_ == State::open || state_ == State::suspended) {
    stream_->send_message({});
  }
  return next_tick_time_;
}

bool TrunkClient::is_reachable() const { return is_connected() && silent_tick_count_ <= unreachable_tick_count; }

void TrunkClient::close_connection(TimePoint now) {
  if (stream_) transport_.close_stream(stream_id_);
  handle_stream_closed(now);
}

}  // namespace stackbond
