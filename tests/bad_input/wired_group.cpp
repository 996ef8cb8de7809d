#include "tests/bad_input/wired_group.h"

#include <fmt/core.h>

#include "ledger/keys.h"
#include "tests/support/home_pool.h"

namespace stackbond {
namespace {

constexpr Duration step_duration = 2ms;
constexpr uint16_t first_site_port = 1000;
const IpAddress subscriber_address = *IpAddress::parse("100.64.0.2");
const IpAddress core_host_address = *IpAddress::parse("198.18.0.1");
const SocketAddress published_address = *SocketAddress::parse("192.0.2.1:4700");
const SocketAddress injection_address = *SocketAddress::parse("203.0.113.9:9");

// The port of a server's address is its index plus 1.
ServerOptions make_server_options(uint16_t index, const KeyPair& identity) {
  const auto id = static_cast<uint16_t>(index + 1);
  return {.server_id = ServerId{id},
          .name = fmt::format("server-{}", index),
          .group_key = WiredGroup::group_key,
          .identity = identity,
          .published_addresses = {published_address},
          .control_address = {*IpAddress::parse("10.0.0.1"), id},
          .tunnel_address = {*IpAddress::parse("10.0.0.2"), id}};
}

}  // namespace

WiredGroup::Server::Server(WiredGroup& group, uint16_t index)
    : options(make_server_options(index, group.identity_)),
      worker(options, 0,
             {site_sender, tunnel_sender, trunks, group.random_, quota,
              [this](WorkerEvent event) { events.push_back(std::move(event)); }, [this] { return events.size(); }}),
      control_plane(options,
                    {control_sender, management_streams, group.store_, group.random_,
                     [this](uint16_t, WorkerCommand command) { commands.push_back(std::move(command)); },
                     [this](uint16_t) { return commands.size(); }},
                    group.now_) {
  // The gateway knows each trunk by the server's stream identifier, and numbers its own connections from 1.
  trunks.last_stream_id = (uint64_t{index} + 1) << 32;
}

WiredGroup::WiredGroup()
    : gateway_({GatewayId{1}, "gateway-0", gateway_keyring_, *SocketAddress::parse("10.0.1.1:4703")}, store_,
               gateway_streams_, core_port, random_) {
  write_home_pool(store_, "100.64.0.0/29");
  ledger::BundleRecord record;
  record.set_public_key(to_byte_string(site_keys_.public_key));
  record.set_ipv4_address(subscriber_address.to_ipv4());
  record.set_gateway_id(1);
  store_.write_key(make_bundle_key(bundle_id), record.SerializeAsString());
  for (uint16_t index = 0; index < server_count; ++index) servers_.emplace_back(*this, index);
  run_for(1s);
  restart_agent();
}

void WiredGroup::run_for(Duration duration) {
  for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step_duration) run_step();
}

void WiredGroup::exchange_packets(size_t count) {
  for (size_t index = 0; index < count; ++index) {
    agent_->enqueue_packet(make_ip_packet(subscriber_address, core_host_address), now_);
    gateway_.handle_core_packet(make_ip_packet(core_host_address, subscriber_address));
    run_for(10ms);
  }
  run_for(200ms);
}

void WiredGroup::start_agent() {
  agent_.emplace(AgentOptions{bundle_id, site_keys_, identity_.public_key, {server_count, ChannelPolicy::normal}},
                 pool_, static_cast<AgentListener&>(*this), random_);
}

void WiredGroup::restart_agent() {
  start_agent();
  run_for(500ms);
  EXPECT_TRUE(agent_->get_term());
}

void WiredGroup::inject_datagram(const RecordedDatagram& datagram) { deliver_datagram(datagram, injection_address); }

std::map<std::string, uint64_t> WiredGroup::get_drop_counts() {
  // Workers report their counters periodically.
  run_for(100ms);
  std::map<std::string, uint64_t> counts;
  agent_->get_drop_counters().add_to_map(counts);
  for (Server& server : servers_) {
    const management::Response response = query_server(server);
    for (const auto& entry : response.server().dropped_datagrams()) counts[entry.first] += entry.second;
  }
  return counts;
}

std::string WiredGroup::describe_state() {
  const Term term = agent_->get_term().value_or(Term{});
  std::string text = fmt::format(
      "revision={} sessions={} term={}.{} up={} down={}", store_.get_revision_outside(make_account_prefix(ShardId{1})),
      session_count_, to_underlying(term.epoch), term.claim_index, core_port.written.size(), downstream_count);
  for (Server& server : servers_) {
    const management::Response response = query_server(server);
    text += fmt::format("; {}: ready={} bundles={} channels={}", server.options.name, response.server().is_ready(),
                        response.server().bundle_count(), response.server().channel_count());
    for (const management::OwnedBundle& bundle : response.owned_bundles()) {
      for (const management::Channel& channel : bundle.channels()) {
        text += fmt::format(" [{} {} {}]", channel.state(), channel.server_id(), channel.site_address());
      }
    }
  }
  return text;
}

MutableByteView WiredGroup::append_datagram(ChannelIndex channel, size_t size) {
  return history.emplace_back(RecordedDatagram{Port::site, channel, Bytes(size)}).bytes;
}

void WiredGroup::run_step() {
  for (const size_t sent_count = history.size(); delivered_count_ < sent_count; ++delivered_count_) {
    const RecordedDatagram datagram = history[delivered_count_];
    deliver_datagram(datagram,
                     {*IpAddress::parse("198.51.100.1"), static_cast<uint16_t>(first_site_port + datagram.index)});
  }
  store_.run_callbacks();
  core_port.return_probes(gateway_);
  gateway_.poll(now_);
  for (Server& server : servers_) run_server(server);
  if (agent_) agent_->poll(now_);
}

void WiredGroup::run_server(Server& server) {
  for (WorkerEvent& event : std::exchange(server.events, {}))
    server.control_plane.handle_worker_event(0, std::move(event), now_);
  server.control_plane.poll(now_);
  for (WorkerCommand& command : std::exchange(server.commands, {}))
    server.worker.handle_command(std::move(command), now_);
  const StreamId trunk_id{server.trunks.last_stream_id};
  if (const Bytes data = gateway_streams_.take_output(trunk_id); !data.empty())
    server.worker.handle_stream_data(trunk_id, data, now_);
  server.worker.poll(now_);
  if (const Bytes data = server.trunks.take_output(trunk_id); !data.empty())
    gateway_.handle_stream_data(trunk_id, data, now_);
  transmit_datagrams(server);
}

void WiredGroup::transmit_datagrams(Server& server) {
  for (auto& [path, bytes] : server.site_sender.take_datagrams()) {
    if (path.remote == injection_address) {
      reflected_size += bytes.size();
      handle_reflected_datagram(bytes);
    } else {
      history.push_back({Port::agent, size_t{path.remote.port} - first_site_port, std::move(bytes)});
    }
  }
  for (auto& [path, bytes] : server.tunnel_sender.take_datagrams())
    history.push_back({Port::tunnel, path.remote.port - 1U, std::move(bytes)});
  for (auto& [path, bytes] : server.control_sender.take_datagrams())
    history.push_back({Port::control, path.remote.port - 1U, std::move(bytes)});
}

void WiredGroup::deliver_datagram(const RecordedDatagram& datagram, const SocketAddress& source_address) {
  Server& server = servers_.at(datagram.index);
  switch (datagram.port) {
    case Port::site:
      return server.worker.handle_site_datagram({published_address, source_address}, datagram.bytes, now_);
    case Port::tunnel:
      return server.worker.handle_tunnel_datagram(datagram.bytes, now_);
    case Port::control:
      return server.control_plane.handle_control_datagram(datagram.bytes, now_);
    case Port::agent:
      agent_->handle_datagram(static_cast<ChannelIndex>(datagram.index), datagram.bytes, now_);
      return;
  }
}

management::Response WiredGroup::query_server(Server& server) {
  const StreamId stream_id = server.management_streams.connect_stream({});
  const auto exchange = [&](ByteView data) {
    server.control_plane.handle_stream_data(stream_id, data, now_);
    run_for(3 * step_duration);
    return server.management_streams.take_output(stream_id);
  };
  management::Response response = StreamClient(group_key, StreamPurpose::management, exchange).query_bundle(bundle_id);
  server.control_plane.handle_stream_closed(stream_id);
  return response;
}

}  // namespace stackbond
