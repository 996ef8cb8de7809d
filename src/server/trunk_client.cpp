#include "server/trunk_client.h"

namespace stackbond {
namespace {

constexpr Duration heartbeat_interval = 75ms;
constexpr Duration reconnect_delay = 50ms;
constexpr int unreachable_tick_count = 300ms / heartbeat_interval;
constexpr int connect_timeout_tick_count = 600ms / heartbeat_interval;
// Bounds how long TCP's retransmission backoff can hide that a gateway has returned.
constexpr int disconnect_tick_count = 1500ms / heartbeat_interval;
constexpr size_t max_backlog_size = size_t{8} << 20;

}  // namespace

void TrunkClient::set_address(const SocketAddress& address, TimePoint now) {
  if (std::exchange(address_, address) != address && stream_) close_connection(now);
}

void TrunkClient::handle_stream_data(ByteView data, TimePoint now) {
  const bool was_ready = stream_->is_ready();
  const auto handle_message = [this](ByteView message) {
    silent_tick_count_ = 0;
    if (!std::exchange(is_connected_, true)) callbacks_.handle_connected();
    return callbacks_.handle_message(message);
  };
  if (!stream_->handle_data(data, handle_message)) return close_connection(now);
  if (!was_ready && stream_->is_ready()) stream_->send_message({});
}

void TrunkClient::handle_stream_closed(TimePoint now) {
  stream_.reset();
  stream_id_ = {};
  writer_ = {};
  is_congested_ = false;
  next_tick_time_ = now + reconnect_delay;
  if (std::exchange(is_connected_, false)) callbacks_.handle_disconnected();
}

TimePoint TrunkClient::poll(TimePoint now) {
  if (is_connected_) {
    writer_.flush(*stream_);
    is_congested_ = transport_.get_backlog_size(stream_id_) > max_backlog_size;
  }
  if (now < next_tick_time_) return next_tick_time_;
  next_tick_time_ = now + heartbeat_interval;
  if (!stream_) {
    stream_id_ = transport_.connect_stream(address_);
    stream_.emplace(group_key_, StreamPurpose::trunk, transport_, stream_id_, random_);
    silent_tick_count_ = 0;
  } else if (++silent_tick_count_ > (is_connected_ ? disconnect_tick_count : connect_timeout_tick_count)) {
    close_connection(now);
  } else if (stream_->is_ready()) {
    stream_->send_message({});
  }
  return next_tick_time_;
}

bool TrunkClient::is_reachable() const { return is_connected_ && silent_tick_count_ <= unreachable_tick_count; }

void TrunkClient::close_connection(TimePoint now) {
  transport_.close_stream(stream_id_);
  handle_stream_closed(now);
}

}  // namespace stackbond
