#include "tests/gateway/gateway_group.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "ledger/keys.h"
#include "ledger/shard_notice.h"
#include "wire/secure_stream.h"

namespace stackbond {

GatewayGroup::Node::Node(GatewayGroup& group, GatewayOptions node_options)
    : options(std::move(node_options)), group_(group) {
  core_port.router_count = group.router_count;
  if (options.gateway_id == GatewayId{}) return;
  options.convert_to_unix_ms = [offset = group.wall_clock_offset](TimePoint time) {
    return (time.time_since_epoch() + offset) / 1ms;
  };
  gateway.emplace(options, *this, *this, core_port, group.random_, [this](const GatewayQuery& query) {
    GatewayOptions next_options = options;
    next_options.thread_index = (options.thread_index + 1) % options.thread_count;
    Node* const next = group_.find_node(next_options.get_own_address());
    next->inbox_.emplace_back([next, query] { next->gateway->handle_query(query); });
  });
}

void GatewayGroup::Node::commit_transaction(Transaction transaction,
                                            std::function<void(TransactionResult)> handle_result) {
  if (!has_ledger_link || !sends_ledger_requests || !sends_commits) return;
  if (holds_commits) return held_commits_.push_back({std::move(transaction), std::move(handle_result)});
  group_.store.commit_transaction(std::move(transaction), [this, handle_result](const TransactionResult& result) {
    inbox_.emplace_back([=] { handle_result(result); });
  });
}

WatchId GatewayGroup::Node::start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) {
  const auto watch_id = std::make_shared<WatchId>();
  *watch_id = group_.store.start_watch(std::move(prefix), [=, this](WatchUpdate update) {
    inbox_.emplace_back([=, this]() mutable {
      if (has_ledger_link && watch_ids_.contains(*watch_id)) handle_update(std::move(update));
    });
  });
  if (sends_ledger_requests) watch_ids_.insert(*watch_id);
  return *watch_id;
}

void GatewayGroup::Node::cancel_watch(WatchId watch_id) {
  watch_ids_.erase(watch_id);
  group_.store.cancel_watch(watch_id);
}

StreamId GatewayGroup::Node::connect_stream(const SocketAddress& remote) {
  const StreamId stream_id{++group_.last_stream_id_};
  Node* const peer = group_.find_node(remote);
  streams_[stream_id].first = peer;
  if (peer->accepts_connections) peer->streams_[stream_id].first = this;
  return stream_id;
}

MutableByteView GatewayGroup::Node::append_stream_data(StreamId stream_id, size_t size) {
  Bytes& output = streams_.at(stream_id).second;
  output.resize(output.size() + size);
  return MutableByteView(output).last(size);
}

void GatewayGroup::Node::close_stream(StreamId stream_id) {
  const auto stream = streams_.extract(stream_id);
  Node* const peer = stream ? stream.mapped().first : nullptr;
  if (peer == nullptr) return;
  peer->inbox_.emplace_back([peer, stream_id] {
    if (peer->streams_.erase(stream_id) > 0 && peer->gateway) peer->gateway->handle_stream_closed(stream_id);
  });
}

void GatewayGroup::Node::reset_rejected_streams() {
  std::vector<StreamId> stream_ids;
  for (const auto& [id, stream] : streams_) {
    const Node* const peer = stream.first;
    if (peer != nullptr && (rejected_peers.contains(peer) || peer->rejected_peers.contains(this)))
      stream_ids.push_back(id);
  }
  for (const StreamId id : stream_ids) {
    close_stream(id);
    if (gateway) gateway->handle_stream_closed(id);
  }
}

void GatewayGroup::Node::run_step() {
  if (is_paused || (!gateway && !witness_acceptor_)) return;
  for (auto& [transaction, handle_result] : std::exchange(held_commits_, {}))
    commit_transaction(std::move(transaction), std::move(handle_result));
  for (const auto& task : std::exchange(inbox_, {})) task();
  if (gateway) poll_gateway();
  reset_rejected_streams();
  for (auto& [id, stream] : streams_) {
    Node* const peer = stream.first;
    const Bytes data = std::exchange(stream.second, {});
    if (peer == nullptr) std::ranges::copy(data, std::back_inserter(group_.client_input_));
    if (peer == nullptr || data.empty()) continue;
    peer->inbox_.emplace_back([peer, stream_id = id, data] {
      if (!peer->streams_.contains(stream_id)) return;
      peer->gateway ? peer->gateway->handle_stream_data(stream_id, data, peer->group_.now)
                    : peer->witness_acceptor_->handle_stream_data(stream_id, data, peer->group_.now);
    });
  }
}

void GatewayGroup::Node::poll_gateway() {
  if (!has_core_link) core_port.probes.clear();
  std::erase_if(core_port.probes, [this](const Bytes& probe) {
    return group_.unrouted_block &&
           group_.unrouted_block->contains(parse_path_probe(probe).value().destination.to_ipv4());
  });
  core_port.return_probes(*gateway);
  gateway->poll(group_.now);
  routes = gateway->take_route_change().value_or(routes);
  for (uint16_t id = 1; id <= group_.shard_count_; ++id) {
    const std::string_view role = gateway->get_role_name(ShardId{id});
    if (std::exchange(roles_.try_emplace(ShardId{id}, "idle").first->second, role) == role) continue;
    group_.transcript_.push_back(fmt::format("{} {}", to_underlying(options.gateway_id), role));
  }
}

GatewayGroup::~GatewayGroup() {
  for (const auto& node : nodes_) node->gateway.reset();
}

void GatewayGroup::add_pool(const char* ipv4_prefix, uint16_t gateway_id, uint32_t shard_count,
                            const char* ipv6_prefix) {
  ledger::PoolRecord pool;
  pool.set_ipv4_prefix(ipv4_prefix);
  pool.set_ipv6_prefix(ipv6_prefix);
  pool.set_gateway_id(gateway_id);
  pool.set_shard_count(shard_count);
  store.write_key(fmt::format("{}{}", pool_prefix, pool_count_++), pool.SerializeAsString());
  shard_count_ = std::max({shard_count_, gateway_id, static_cast<uint16_t>(shard_count)});
}

void GatewayGroup::write_subscriber(BundleId id, const ledger::BundleRecord& record) {
  store.apply_transaction({.writes = {make_notice(id, record)}});
}

GatewayGroup::Node& GatewayGroup::start_gateway(uint16_t gateway_id, const std::string& host, uint32_t thread_count) {
  const SocketAddress address{IpAddress::from_ipv4(0x0a000100 + gateway_id), 4703};
  for (uint32_t index = 0; index < thread_count; ++index) {
    nodes_.push_back(std::make_unique<Node>(
        *this, GatewayOptions{GatewayId{gateway_id}, "gateway", Key{1}, address, host, thread_count, index}));
  }
  return *find_node(address);
}

void GatewayGroup::Node::start_witness() {
  start_watch(std::string(shard_prefix),
              [this](const WatchUpdate& update) { witness_.apply_shard_records(update, group_.now); });
  witness_acceptor_.emplace(
      options.group_key, *this, group_.random_,
      [this](StreamId id, SecureStream& stream, ByteView message) {
        return witness_.handle_message(id, stream, message, get_cluster_id(), group_.now);
      },
      [](StreamId /*id*/) {});
}

GatewayGroup::Node& GatewayGroup::start_witness(uint16_t server_id) {
  const SocketAddress address{IpAddress::from_ipv4(0x0a000000 + server_id), 4701};
  ledger::MemberRecord record;
  record.set_control_address(address.to_string());
  store.write_key(make_member_key(ServerId{server_id}), record.SerializeAsString());
  nodes_.push_back(std::make_unique<Node>(*this, GatewayOptions{GatewayId{}, "server", Key{1}, address}));
  nodes_.back()->start_witness();
  return *nodes_.back();
}

GatewayGroup::Node* GatewayGroup::find_node(const SocketAddress& address) const {
  for (size_t index = nodes_.size(); index-- > 0;) {
    if (nodes_[index]->options.get_own_address() == address) return nodes_[index].get();
  }
  throw std::runtime_error("no gateway has the address " + address.to_string());
}

void GatewayGroup::run_for(Duration duration) {
  for (const TimePoint end_time = now + duration; now < end_time; now += step_duration) {
    if (has_quorum) store.run_callbacks();
    for (const auto& node : nodes_) node->run_step();
  }
}

ledger::ShardRecord GatewayGroup::read_shard(uint16_t shard_id) const {
  ledger::ShardRecord record;
  EXPECT_TRUE(record.ParseFromString(store.read_key(make_shard_key(ShardId{shard_id})).value));
  return record;
}

management::Response GatewayGroup::query_gateway(Node& node, const management::Request& request) {
  const StreamId stream_id{++last_stream_id_};
  node.streams_[stream_id] = {};
  BufferedStreams output;
  SecureStream client(Key{1}, StreamPurpose::management, output, stream_id, random_);
  management::Response response;
  const auto exchange_data = [&] {
    node.gateway->handle_stream_data(stream_id, output.take_output(stream_id), now);
    run_for(2 * step_duration * node.options.thread_count);
    EXPECT_TRUE(client.handle_data(std::exchange(client_input_, {}), [&](ByteView message) {
      return response.ParseFromArray(message.data(), static_cast<int>(message.size()));
    }));
  };
  exchange_data();
  client.send_message(view_bytes(request.SerializeAsString()));
  exchange_data();
  return response;
}

}  // namespace stackbond
