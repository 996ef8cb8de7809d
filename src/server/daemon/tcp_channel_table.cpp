#include "server/daemon/tcp_channel_table.h"

#include <spdlog/spdlog.h>

namespace stackbond {
namespace {

constexpr size_t max_new_connections_per_iteration = 64;

}  // namespace

TcpChannelTable::TcpChannelTable(EventLoop& loop, Limits limits, DatagramHandler handle_datagram)
    : limits_(limits),
      handle_datagram_(std::move(handle_datagram)),
      new_connections_(max_new_connections_per_iteration) {
  loop.add_reader(connection_loop_.get_descriptor(), [this] {
    connection_loop_.run_once(distant_past);
    return connection_loop_.has_backlog();
  });
  loop.add_reader(new_connections_.get_descriptor(), [this] {
    return new_connections_.consume_messages(max_new_connections_per_iteration,
                                             std::bind_front(&TcpChannelTable::add_connection, this));
  });
}

void TcpChannelTable::add_connection(AcceptedConnection connection) {
  // The reset of an earlier connection from the same port has not been read yet. The site connects again.
  if (by_path_.contains(make_key(connection.path))) return;
  const auto entry = unverified_.emplace(unverified_.end());
  entry->path = connection.path;
  entry->bundle_id = connection.bundle_id;
  entry->expiry_time = read_monotonic_clock() + unverified_lifetime;
  entry->stream.emplace(connection_loop_, std::move(connection.descriptor),
                        DatagramStream::Handlers{std::bind_front(&TcpChannelTable::handle_datagram, this, entry),
                                                 [this, entry] { mark_expired(entry); }});
  by_path_[make_key(entry->path)] = entry;
}

void TcpChannelTable::handle_datagram(EntryList::iterator entry, ByteView datagram) {
  // Another bundle may belong to another worker.
  if (ByteReader(datagram.subspan(worker_selector_offset)).read<BundleId>() != entry->bundle_id) mark_expired(entry);
  if (entry->expiry_time != distant_past) handle_datagram_(entry->path, datagram);
}

MutableByteView TcpChannelTable::append_datagram(const DatagramPath& path, size_t size) {
  send_staged_datagram();
  if (const auto found = by_path_.find(make_key(path)); found != by_path_.end()) staged_entry_ = found->second;
  staged_datagram_.resize(size);
  return staged_datagram_;
}

void TcpChannelTable::send_staged_datagram() {
  if (!staged_entry_) return;
  const auto entry = *std::exchange(staged_entry_, std::nullopt);
  if (entry->expiry_time == distant_past) return;
  const auto parsed = parse_channel_header(staged_datagram_);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header == nullptr) return;
  if (header->type == DatagramType::data && header->bundle_id == entry->bundle_id)
    mark_verified(entry, header->channel);
  DatagramStream& stream = *entry->stream;
  stream.send_datagram(staged_datagram_);
  if (streams_to_flush_.empty() || streams_to_flush_.back() != &stream) streams_to_flush_.push_back(&stream);
}

void TcpChannelTable::mark_verified(EntryList::iterator entry, ChannelIndex channel) {
  const TimePoint now = read_monotonic_clock();
  if (!entry->channel) {
    const ChannelKey key(entry->bundle_id, channel);
    if (const auto previous = by_channel_.find(key); previous != by_channel_.end())
      mark_unverified(previous->second, now + unverified_lifetime);
    if (verified_.size() >= limits_.max_verified_count) {
      if (log_budget_.try_acquire_token(now)) spdlog::warn("resetting new TCP channels: max_tcp_channels is reached");
      return mark_expired(entry);
    }
    by_channel_[key] = entry;
    entry->channel = channel;
    verified_.splice(verified_.end(), unverified_, entry);
  }
  verified_.splice(verified_.end(), verified_, entry);
  entry->expiry_time = now + verified_idle_timeout;
}

void TcpChannelTable::mark_unverified(EntryList::iterator entry, TimePoint expiry_time) {
  unverified_.splice(expiry_time == distant_past ? unverified_.begin() : unverified_.end(),
                     entry->channel ? verified_ : unverified_, entry);
  if (entry->channel) by_channel_.erase({entry->bundle_id, *entry->channel});
  entry->channel.reset();
  entry->expiry_time = expiry_time;
}

TimePoint TcpChannelTable::flush_connections(TimePoint now) {
  send_staged_datagram();
  for (DatagramStream* stream : streams_to_flush_) stream->flush();
  streams_to_flush_.clear();
  const auto get_deadline = [](const EntryList& list) { return list.empty() ? no_deadline : list.front().expiry_time; };
  while (get_deadline(verified_) <= now) mark_expired(verified_.begin());
  while (get_deadline(unverified_) <= now || unverified_.size() > limits_.max_unverified_count) {
    by_path_.erase(make_key(unverified_.front().path));
    unverified_.pop_front();
  }
  return std::min(get_deadline(verified_), get_deadline(unverified_));
}

}  // namespace stackbond
