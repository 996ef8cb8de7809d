#include "wire/stream_acceptor.h"

namespace stackbond {
namespace {

constexpr Duration idle_timeout = 10s;
constexpr Duration sweep_interval = 1s;

}  // namespace

StreamAcceptor::StreamAcceptor(const GroupKeyring& group_key, StreamTransport& transport, RandomSource& random,
                               MessageHandler handle_message, std::function<void(StreamId)> handle_closed)
    : group_key_(group_key),
      transport_(transport),
      random_(random),
      handle_message_(std::move(handle_message)),
      handle_closed_(std::move(handle_closed)) {}

void StreamAcceptor::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  auto entry = connections_.find(stream_id);
  if (entry == connections_.end()) {
    if (unauthenticated_ids_.size() >= std::min(max_unauthenticated_count, transport_.get_descriptor_share())) {
      ++rejected_count_;
      close_connection(*unauthenticated_ids_.begin());
    }
    unauthenticated_ids_.insert(stream_id);
    Connection connection{SecureStream(group_key_, std::nullopt, transport_, stream_id, random_), now + idle_timeout};
    entry = connections_.emplace(stream_id, std::move(connection)).first;
  }
  const auto handle_message = [&](ByteView message) {
    entry->second.deadline = now + idle_timeout;
    unauthenticated_ids_.erase(stream_id);
    return handle_message_(stream_id, entry->second.stream, message);
  };
  const bool is_valid = entry->second.stream.handle_data(data, std::ref(handle_message));
  if (unauthenticated_ids_.contains(stream_id)) entry->second.unauthenticated_size += data.size();
  if (is_valid && entry->second.unauthenticated_size <= max_unauthenticated_size) return;
  ++rejected_count_;
  close_connection(stream_id);
}

void StreamAcceptor::handle_stream_closed(StreamId stream_id) {
  if (!connections_.contains(stream_id)) return;
  handle_closed_(stream_id);
  connections_.erase(stream_id);
  unauthenticated_ids_.erase(stream_id);
}

TimePoint StreamAcceptor::poll(TimePoint now) {
  if (now < next_sweep_time_) return next_sweep_time_;
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const auto& [stream_id, connection] = *entry++;
    if (now >= connection.deadline) close_connection(stream_id);
  }
  return next_sweep_time_ = now + sweep_interval;
}

SecureStream* StreamAcceptor::find_stream(StreamId stream_id) {
  const auto entry = connections_.find(stream_id);
  return entry == connections_.end() ? nullptr : &entry->second.stream;
}

void StreamAcceptor::close_connection(StreamId stream_id) {
  transport_.close_stream(stream_id);
  handle_stream_closed(stream_id);
}

}  // namespace stackbond
