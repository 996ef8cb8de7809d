#include "server/trunk_client.h"

#include "base/overload_controller.h"

namespace stackbond {
namespace {

constexpr size_t max_backlog_size = size_t{8} << 20;
// Within this many ticks, the ledger normally names the successor of a handover and a holder answers `open`.
constexpr int search_tick_count = 2;

}  // namespace

bool TrunkClient::is_reachable() const {
  if (!is_connected()) return false;
  if (state_ == State::open || state_ == State::suspended) return connection_->is_reachable();
  return detached_tick_count_ <= TrunkConnection::unreachable_tick_count;
}

bool TrunkClient::is_congested() const {
  return (state_ == State::open ? connection_->get_backlog_size() : 0) + held_messages_.byte_count > max_backlog_size;
}

bool TrunkClient::needs_holder_search() const {
  if (state_ == State::detached) return detached_tick_count_ >= search_tick_count;
  return unconnected_tick_count_ > search_tick_count || (state_ == State::open && !connection_->is_reachable());
}

void TrunkClient::release_records() {
  is_awaiting_lease_ = false;
  ++release_count_;
  held_writer_.flush(held_messages_);
  for (const Bytes& message : std::exchange(held_messages_, {}).messages) connection_->send_message(message);
}

void TrunkSet::set_routes(const TrunkRoutes& routes) {
  monitored_addresses_ = routes.monitored_addresses;
  is_full_mesh_ = routes.is_full_mesh;
  for (const auto& [shard_id, route] : routes.shards) {
    set_address(shard_id, route.holder_address);
    TrunkClient& client = clients_.at(shard_id);
    client.successor_addresses_ = route.successor_addresses;
    client.is_permanent_ = route.is_permanent;
    if (!client.is_used()) release_client(shard_id, client);
    if (client.is_used() && client.was_unused_) has_attachable_client_ = true;
  }
}

TrunkClient& TrunkSet::add_user(ShardId shard_id) {
  TrunkClient& client = clients_.at(shard_id);
  if (!client.is_used()) has_attachable_client_ = true;
  ++client.user_count_;
  return client;
}

// It has no term to end.
void TrunkSet::release_client(ShardId shard_id, TrunkClient& client) {
  end_holder_search(shard_id, client);
  client.state_ = State::closed;
  end_terms(shard_id, client);
  client.was_unused_ = true;
  client.unconnected_tick_count_ = 0;
}

void TrunkSet::set_address(ShardId shard_id, const SocketAddress& address) {
  TrunkClient& client = clients_[shard_id];
  if (std::exchange(client.address_, address) == address) return;
  client.is_address_stale_ = false;
  has_attachable_client_ = true;
  // A search has already found that holder.
  if (client.connection_ != nullptr && client.connection_->get_address() == address) return;
  // A suspended client still has records to read from its gateway.
  if (client.state_ != State::suspended && client.state_ != State::detached) end_terms(shard_id, client);
}

std::vector<ShardId> TrunkSet::list_reachable_shards() const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, client] : clients_) {
    if (client.is_reachable()) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

std::vector<ShardId> TrunkSet::list_unattached_shards() const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, client] : clients_) {
    if (client.was_unused_ && !client.needs_holder_search()) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

std::vector<ShardId> TrunkSet::list_late_shards() const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, client] : clients_) {
    if (client.connection_ != nullptr && client.connection_->is_late()) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

std::vector<ShardId> TrunkSet::list_unleased_shards() const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, client] : clients_) {
    if (client.connection_ != nullptr && client.connection_->is_unleased(shard_id)) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

uint32_t TrunkSet::get_lowest_up_packet_rate() const {
  uint32_t packet_rate = 0;
  for (const auto& [address, connection] : connections_)
    packet_rate = select_lower_rate(packet_rate, connection.get_gateway_load().packet_rate);
  return packet_rate;
}

uint64_t TrunkSet::get_queued_cost() const {
  uint64_t cost = 0;
  for (const auto& [address, connection] : connections_) {
    if (connection.is_reachable()) cost += connection.get_gateway_load().queued_cost;
  }
  return cost;
}

void TrunkSet::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  TrunkConnection* const connection = find_connection(stream_id);
  if (connection == nullptr) return;
  if (connection->is_suspected()) {
    for (auto& [shard_id, client] : clients_) {
      if (client.connection_ == connection && client.state_ == State::open) client.is_awaiting_lease_ = true;
    }
    has_client_awaiting_lease_ = true;
  }
  const auto handle_message = [&](ByteView message) {
    const std::optional<trunk::Signal> signal = trunk::parse_signal(message);
    return signal ? handle_signal(*connection, *signal) : callbacks_.handle_message(message);
  };
  if (!connection->handle_data(data, now, std::ref(handle_message), callbacks_.allocate_buffer))
    return close_connection(*connection);
  if (has_client_awaiting_lease_) release_leased_clients(*connection);
}

// A holder that resumes without its lease may lose the shard, and every record that it was sent would be in doubt.
void TrunkSet::release_leased_clients(const TrunkConnection& connection) {
  if (connection.is_lease_report_stale()) return;
  has_client_awaiting_lease_ = false;
  for (auto& [shard_id, client] : clients_) {
    if (client.is_awaiting_lease_ && client.connection_ == &connection && !connection.is_unleased(shard_id))
      client.release_records();
    if (client.is_awaiting_lease_) has_client_awaiting_lease_ = true;
  }
}

void TrunkSet::handle_stream_closed(StreamId stream_id) {
  if (TrunkConnection* const connection = find_connection(stream_id)) close_connection(*connection);
}

bool TrunkSet::handle_signal(TrunkConnection& connection, const trunk::Signal& signal) {
  const auto entry = clients_.find(signal.shard_id);
  if (entry == clients_.end()) return true;
  TrunkClient& client = entry->second;
  const bool is_resumed = signal.kind == trunk::SignalKind::resume && client.state_ == State::detached;
  if ((is_resumed || signal.kind == trunk::SignalKind::open) && signal.token == client.search_token_) {
    end_holder_search(signal.shard_id, client, &connection);
    if (is_resumed) {
      client.state_ = State::resuming;
    } else {
      end_terms(signal.shard_id, client);
    }
    client.connection_ = &connection;
    client.token_ = signal.token;
    client.is_address_stale_ = connection.get_address() != client.address_;
  }
  if (client.connection_ != &connection || client.token_ != signal.token) return true;
  switch (signal.kind) {
    case trunk::SignalKind::open:
      client.connection_ = nullptr;
      end_holder_search(signal.shard_id, client);
      end_terms(signal.shard_id, client);
      client.connection_ = &connection;
      client.state_ = State::open;
      client.unconnected_tick_count_ = 0;
      client.was_unused_ = false;
      callbacks_.handle_connected(signal.shard_id);
      return true;
    case trunk::SignalKind::resume:
      if (client.state_ != State::resuming) return false;
      client.release_records();
      client.state_ = State::open;
      return true;
    case trunk::SignalKind::suspend:
      if (client.state_ != State::open) return false;
      end_holder_search(signal.shard_id, client);
      if (client.is_awaiting_lease_) client.release_records();
      connection.send_message(trunk::encode_signal(signal));
      client.state_ = State::suspended;
      return true;
    case trunk::SignalKind::detach:
      if (client.state_ != State::suspended) return false;
      client.state_ = State::detached;
      client.connection_ = nullptr;
      client.previous_address_ = connection.get_address();
      client.detached_tick_count_ = 0;
      has_attachable_client_ = true;
      return true;
    case trunk::SignalKind::close:
      client.connection_ = nullptr;
      end_terms(signal.shard_id, client);
      has_attachable_client_ = true;
      return true;
    case trunk::SignalKind::padding:
    case trunk::SignalKind::progress:
    case trunk::SignalKind::starved:
    case trunk::SignalKind::auxiliary:
      break;
  }
  return false;
}

TimePoint TrunkSet::poll(TimePoint now) {
  if (now >= next_tick_time_) handle_tick(now);
  if (std::exchange(has_attachable_client_, false)) attach_clients(now);
  for (auto& [address, connection] : connections_) {
    connection.report_load(load_, now);
    if (connection.take_flush_request()) pending_connections_.add_peer(connection.get_stream_id());
  }
  const auto is_urgent = [this](StreamId stream_id) {
    const TrunkConnection* const connection = find_connection(stream_id);
    return connection != nullptr && connection->has_urgent_records();
  };
  const TimePoint flush_time = pending_connections_.write_due(now, is_urgent, [&](StreamId stream_id) {
    if (TrunkConnection* const connection = find_connection(stream_id)) connection->flush_records(now);
  });
  return std::min(flush_time, next_tick_time_);
}

void TrunkSet::handle_tick(TimePoint now) {
  next_tick_time_ = now + trunk::heartbeat_interval;
  has_attachable_client_ = true;
  for (auto& [shard_id, client] : clients_) {
    if (!client.is_used()) {
      release_client(shard_id, client);
      continue;
    }
    const bool is_detached = client.state_ == State::detached || client.state_ == State::resuming;
    if (is_detached && ++client.detached_tick_count_ > TrunkConnection::disconnect_tick_count) {
      end_terms(shard_id, client);
    }
    if (!client.is_connected() && !client.needs_holder_search()) ++client.unconnected_tick_count_;
    const bool is_unleased = client.state_ == State::open && client.connection_->is_unleased(shard_id);
    is_unleased || client.needs_holder_search() ? start_holder_search(shard_id, client)
                                                : end_holder_search(shard_id, client);
  }
  update_connections(now);
}

void TrunkSet::update_connections(TimePoint now) {
  std::set<SocketAddress> addresses = monitored_addresses_;
  std::set<SocketAddress> attached_addresses;
  for (const auto& [shard_id, client] : clients_) {
    if (!client.is_used()) continue;
    addresses.insert(client.successor_addresses_.begin(), client.successor_addresses_.end());
    attached_addresses.insert(client.connection_ != nullptr ? client.connection_->get_address() : client.address_);
  }
  for (auto entry = connections_.begin(); entry != connections_.end();) {
    const SocketAddress address = entry->first;
    TrunkConnection& connection = (entry++)->second;
    connection.set_auxiliary(!is_full_mesh_ && !monitored_addresses_.contains(address));
    const bool is_used = addresses.contains(address) || attached_addresses.contains(address);
    if (!is_used || !connection.handle_tick(congested_round_trip_, now)) close_connection(connection);
  }
  for (const SocketAddress& address : addresses) {
    connections_.try_emplace(address, address, group_key_, transport_, random_, now);
  }
}

// Without the ledger, this server cannot read a takeover or a handover. Only a holder with a lease answers.
void TrunkSet::start_holder_search(ShardId shard_id, TrunkClient& client) {
  const bool is_resuming = client.state_ == State::detached;
  if (!client.search_token_)
    client.search_token_ = is_resuming ? client.token_ : trunk::Token{random_.generate_uint64() | 1};
  const trunk::Signal signal{is_resuming ? trunk::SignalKind::resume : trunk::SignalKind::open, shard_id,
                             *client.search_token_};
  for (auto& [address, connection] : connections_) {
    if (&connection == client.connection_ || (is_resuming && address == client.previous_address_)) continue;
    if (client.searched_stream_ids_.insert(connection.get_stream_id()).second)
      connection.send_message(trunk::encode_signal(signal));
  }
}

// A gateway ignores the token of `close`, so this must precede the client's next attachment.
void TrunkSet::end_holder_search(ShardId shard_id, TrunkClient& client, const TrunkConnection* holder_connection) {
  const std::optional<trunk::Token> token = std::exchange(client.search_token_, std::nullopt);
  if (!token) return;
  const std::set<StreamId> stream_ids = std::exchange(client.searched_stream_ids_, {});
  for (auto& [address, connection] : connections_) {
    if (stream_ids.contains(connection.get_stream_id()) && &connection != holder_connection)
      connection.send_message(trunk::encode_signal({trunk::SignalKind::close, shard_id, *token}));
  }
}

void TrunkSet::attach_clients(TimePoint now) {
  for (auto& [shard_id, client] : clients_) {
    // A detached client waits until the ledger names the next holder.
    const bool is_resuming =
        client.state_ == State::detached && !client.is_address_stale_ && client.address_ != client.previous_address_;
    if ((client.state_ != State::closed && !is_resuming) || !client.is_used()) continue;
    client.connection_ =
        &connections_.try_emplace(client.address_, client.address_, group_key_, transport_, random_, now).first->second;
    client.state_ = is_resuming ? State::resuming : State::opening;
    client.is_address_stale_ = false;
    const bool has_sent_signal = client.searched_stream_ids_.contains(client.connection_->get_stream_id());
    if (has_sent_signal) client.token_ = *client.search_token_;
    if (has_sent_signal || is_resuming) end_holder_search(shard_id, client, client.connection_);
    if (has_sent_signal) continue;
    if (!is_resuming) client.token_ = trunk::Token{random_.generate_uint64() | 1};
    client.connection_->send_message(trunk::encode_signal(
        {is_resuming ? trunk::SignalKind::resume : trunk::SignalKind::open, shard_id, client.token_}));
  }
}

TrunkConnection* TrunkSet::find_connection(StreamId stream_id) {
  for (auto& [address, connection] : connections_) {
    if (connection.get_stream_id() == stream_id) return &connection;
  }
  return nullptr;
}

// Its clients attach again at the next tick.
void TrunkSet::close_connection(TrunkConnection& connection) {
  for (auto& [shard_id, client] : clients_) {
    client.searched_stream_ids_.erase(connection.get_stream_id());
    if (client.connection_ != &connection) continue;
    client.connection_ = nullptr;
    end_terms(shard_id, client);
  }
  transport_.close_stream(connection.get_stream_id());
  connections_.erase(SocketAddress(connection.get_address()));
}

void TrunkSet::end_terms(ShardId shard_id, TrunkClient& client) {
  // A search outlasts the attempts to attach at the ledger's address.
  const bool was_connected = client.is_connected();
  if (was_connected) end_holder_search(shard_id, client);
  if (TrunkConnection* const connection = std::exchange(client.connection_, nullptr)) {
    connection->send_message(trunk::encode_signal({trunk::SignalKind::close, shard_id, client.token_}));
  }
  client.state_ = State::closed;
  client.is_awaiting_lease_ = false;
  client.held_writer_ = {};
  client.held_messages_ = {};
  if (was_connected) callbacks_.handle_disconnected(shard_id);
}

}  // namespace stackbond
