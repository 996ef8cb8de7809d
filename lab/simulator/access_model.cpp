#include "lab/simulator/access_model.h"

#include <spdlog/spdlog.h>

#include "lab/workload/packets.h"
#include "wire/channel_header.h"

namespace stackbond::lab {
namespace {

constexpr Duration replay_interval = 10ms;
constexpr size_t max_sample_size = 256;
// No channel has this port.
constexpr uint16_t foreign_port = 9;

WorkloadOptions make_workload_options(const ServerSettings& servers, const VirtualGroup& group, size_t shard_index,
                                      size_t shard_count) {
  WorkloadOptions options{.start_time = group.infrastructure.events.get_time(),
                          .group_public_key = group.get_public_key(),
                          .port_count = 1000,
                          .shard_index = shard_index,
                          .shard_count = shard_count};
  const size_t address_count = servers.publication == Publication::dns ? servers.count : 1;
  for (size_t index = 0; index < address_count; ++index) {
    options.published_addresses.push_back(get_published_address(index));
  }
  return options;
}

void trace_datagram(const DatagramPath& path, ByteView datagram, std::optional<size_t> ingress_index) {
  if (!spdlog::should_log(spdlog::level::trace)) return;
  const auto parsed = parse_channel_header(datagram);
  const auto* header = std::get_if<ChannelHeader>(&parsed);
  if (header == nullptr) return;
  spdlog::trace("site-{} channel {} datagram {} type={} epoch={} size={} address={}",
                to_underlying(header->bundle_id) - 1, header->channel,
                ingress_index ? fmt::format("to server-{}", *ingress_index) : "down", to_underlying(header->type),
                to_underlying(header->epoch), datagram.size(), path.local.to_string());
}

}  // namespace

AccessShard::AccessShard(const RunPlan& plan, VirtualGroup& group, Rotation& rotation, const FaultScheduler& faults,
                         EventSink& sink, size_t shard_index, size_t shard_count)
    : group_(group),
      rotation_(rotation),
      faults_(faults),
      sink_(sink),
      random_(group.infrastructure.seeds.draw_uint64()),
      agent_random_(random_.draw_uint64()),
      thread_("sites", group.infrastructure.events, clock_, random_.draw_uint64(),
              group.infrastructure.events.select_lane(shard_index)),
      workload_(plan, make_workload_options(plan.scenario.servers, group, shard_index, shard_count), *this, sink,
                agent_random_) {
  thread_.start([this](TimePoint now) { return workload_.poll(now); });
  const BulkTcpModel::Environment environment{thread_, workload_, sink, thread_.get_local_time()};
  for (size_t index = shard_index; index < plan.sites.size(); index += shard_count) {
    const PerDirection<bool> has_connection = plan.sites[index].has_bulk_tcp;
    if (!has_connection.down && !has_connection.up) continue;
    tcp_models_.try_emplace(index, environment, index, has_connection, group.read_bundle_record(index).ipv4_address());
  }
  replay_datagram();
}

void AccessShard::receive_core_packet(const CorePacket& packet) {
  thread_.post_step(core_link_delay, StepKind::datagram,
                    [this, packet, copy = Bytes(packet.packet.begin(), packet.packet.end())](TimePoint now) {
                      workload_.handle_core_packet(packet.bundle_id, packet.epoch, packet.sequence, copy, now);
                    });
}

void AccessShard::send_site_datagram(const DatagramPath& path, ByteView datagram) {
  record_datagram(Direction::up, path, datagram);
  route_to_server(path, datagram);
}

void AccessShard::send_core_packet(size_t site_index, ByteView packet) {
  group_.infrastructure.events.run_exclusively([this, site_index, copy = Bytes(packet.begin(), packet.end())] {
    const auto [gateway_index, has_arrived] = group_.core.route_packet(copy);
    const PacketRouted event{read_packet_id(copy), static_cast<GatewayId>(gateway_index ? *gateway_index + 1 : 0),
                             static_cast<uint8_t>(has_arrived)};
    // The checker needs all events of a site from one lane.
    const auto record_event = [this, site_index, event] {
      sink_.record_event({{}, static_cast<uint32_t>(site_index), event});
    };
    group_.infrastructure.events.schedule_after({}, record_event, thread_.get_lane());
  });
}

void AccessShard::set_tcp_site_online(size_t site_index, bool is_online) {
  tcp_models_.at(site_index).set_online(is_online);
}

void AccessShard::deliver_tcp_packet(size_t site_index, Direction /*direction*/, ByteView packet) {
  tcp_models_.at(site_index).deliver_packet(packet);
}

void AccessShard::route_to_server(const DatagramPath& path, ByteView datagram) {
  if (const std::optional<size_t> server_index = rotation_.find_server(path)) {
    trace_datagram(path, datagram, server_index);
    group_.infrastructure.fabric.send_datagram(sites_host, get_server_host(*server_index), path,
                                               Bytes(datagram.begin(), datagram.end()));
  }
}

void AccessShard::receive_site_datagram(const DatagramPath& path, Bytes datagram) {
  trace_datagram(path, datagram, std::nullopt);
  record_datagram(Direction::down, path, datagram);
  deliver_site_datagram(path, std::move(datagram));
}

void AccessShard::deliver_site_datagram(const DatagramPath& path, Bytes datagram) {
  thread_.run_step(StepKind::datagram, [this, path, datagram = std::move(datagram)](TimePoint now) {
    workload_.handle_site_datagram(path, datagram, now);
  });
}

// The first byte of a datagram holds its type.
void AccessShard::record_datagram(Direction direction, const DatagramPath& path, ByteView datagram) {
  if (datagram.empty()) return;
  Sample& sample = samples_[{direction, datagram[0]}];
  const size_t index = sample.seen_count < max_sample_size ? sample.seen_count : random_.draw_index(sample.seen_count);
  ++sample.seen_count;
  if (index >= max_sample_size) return;
  sample.datagrams.resize(std::max(sample.datagrams.size(), index + 1));
  sample.datagrams[index] = {direction, path, Bytes(datagram.begin(), datagram.end())};
}

void AccessShard::replay_datagram() {
  group_.infrastructure.events.schedule_after(replay_interval, [this] { replay_datagram(); });
  if (!faults_.is_replaying() || samples_.empty()) return;
  const Sample& sample =
      std::next(samples_.begin(), static_cast<ptrdiff_t>(random_.draw_index(samples_.size())))->second;
  RecordedDatagram replay = sample.datagrams[random_.draw_index(sample.datagrams.size())];
  if (replay.direction == Direction::down) return deliver_site_datagram(replay.path, std::move(replay.datagram));
  if (random_.draw_index(2) == 0) replay.path.local.port = foreign_port;
  route_to_server(replay.path, replay.datagram);
}

AccessModel::AccessModel(const RunPlan& plan, VirtualGroup& group, Rotation& rotation, const FaultScheduler& faults,
                         EventSink& sink)
    : addresses_(plan.sites.size(), 0, 1) {
  const EventQueue& events = group.infrastructure.events;
  const size_t shard_count = std::max<size_t>(events.get_lane_count() - 1, 1);
  for (size_t index = 0; index < shard_count; ++index) {
    shards_.push_back(std::make_unique<AccessShard>(plan, group, rotation, faults, sink, index, shard_count));
  }
  group.infrastructure.fabric.set_receiver(
      sites_host,
      [this](const DatagramPath& path, Bytes datagram) {
        shards_[find_shard_index(path.local)]->receive_site_datagram(path, std::move(datagram));
      },
      [this, &events](const SocketAddress& address) { return events.select_lane(find_shard_index(address)); });
}

void AccessModel::receive_core_packet(const CorePacket& packet) {
  shards_[(to_underlying(packet.bundle_id) - 1) % shards_.size()]->receive_core_packet(packet);
}

size_t AccessModel::find_shard_index(const SocketAddress& channel_address) const {
  return addresses_.find_channel(channel_address.address).site_index % shards_.size();
}

}  // namespace stackbond::lab
