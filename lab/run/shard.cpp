#include "lab/run/shard.h"

#include "base/prefetch.h"
#include "wire/geneve.h"
#include "wire/path_probe.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t first_site_port = 20000;
// Several hundred milliseconds of traffic, so that a thread that is late loses nothing.
constexpr int socket_buffer_size = 256 << 20;

UdpSocket open_socket_inside(const NetworkNamespace& network_namespace, UdpOptions options) {
  options.buffer_size = socket_buffer_size;
  std::vector<UdpSocket> sockets;
  network_namespace.run_inside([&] { sockets.emplace_back(options); });
  return std::move(sockets.at(0));
}

std::unique_ptr<FrameSocket> open_frame_socket(const NetworkNamespace& network_namespace) {
  std::unique_ptr<FrameSocket> socket;
  network_namespace.run_inside([&] { socket = std::make_unique<FrameSocket>(); });
  return socket;
}

bool can_shards_move(const Scenario& scenario) {
  return std::ranges::any_of(scenario.faults, [](const Fault& fault) {
    return fault.is_gateway_fault() || fault.kind == FaultKind::rolling_restart;
  });
}

}  // namespace

std::vector<UdpSocket> open_core_sockets(const Deployment& deployment) {
  std::vector<UdpSocket> sockets;
  for (size_t index = 0; index < deployment.get_gateway_count(); ++index) {
    sockets.push_back(
        open_socket_inside(deployment.get_namespace(core_host),
                           {.local_address = get_core_geneve_address(index), .is_fragmentation_allowed = true}));
  }
  return sockets;
}

Shard::Shard(ShardEnvironment& environment, size_t index, EventSink& sink)
    : WorkloadLoop(environment.plan,
                   {.group_public_key = environment.deployment.get_group_public_key(),
                    .published_addresses = environment.deployment.get_published_addresses(),
                    .first_port = static_cast<uint16_t>(first_site_port + index),
                    .shard_index = index,
                    .shard_count = environment.sizing.thread_count},
                   environment.sizing.batch_interval, sink),
      environment_(environment),
      index_(index),
      site_socket_(open_socket_inside(
          environment.deployment.get_namespace(sites_host),
          {.local_address = {IpAddress::from_ipv4(0), static_cast<uint16_t>(first_site_port + index)},
           .has_per_datagram_address = true})),
      frame_socket_(open_frame_socket(environment.deployment.get_namespace(sites_host))),
      site_sender_(site_socket_, {.frame_socket = frame_socket_.get()}),
      inbox_batches_(environment.sizing.thread_count) {
  const size_t thread_count = environment.sizing.thread_count;
  get_loop().add_descriptor(site_socket_.get_descriptor(), [this] { read_site_socket(); });
  get_loop().add_descriptor(environment.inboxes[index].get_descriptor(), [this] { read_inbox(); });
  if (can_shards_move(environment.plan.scenario)) previous_gateway_receiver_.emplace();
  for (const UdpSocket& socket : environment.core_sockets) {
    holder_indexes_.push_back(core_senders_.size());
    if ((previous_gateway_receiver_ ? 0 : core_senders_.size() % thread_count) == index) {
      get_loop().add_descriptor(socket.get_descriptor(),
                                [this, gateway_index = core_senders_.size()] { read_core_socket(gateway_index); });
    }
    core_senders_.emplace_back(
        socket, UdpSenderOptions{environment.plan.scenario.servers.fabric_mtu - ipv4_and_udp_header_size});
  }
  core_statistics_.resize(core_senders_.size());
  source_indexes_ = holder_indexes_;
  for (const Subscriber& subscriber : environment.subscribers) {
    gateway_indexes_.push_back(static_cast<uint8_t>(subscriber.record.gateway_id() - 1));
  }
  for (size_t site_index = index; site_index < environment.plan.sites.size(); site_index += thread_count) {
    add_tcp_site(site_index,
                 [&] { return IpAddress::from_ipv4(environment.subscribers[site_index].record.ipv4_address()); });
  }
}

void Shard::flush_output() {
  for (UdpSender& sender : core_senders_) sender.flush();
  // The routes change only between two flushes, so that a previous gateway receives its packets first.
  for (size_t index = 0; index < holder_indexes_.size(); ++index) {
    holder_indexes_[index] = environment_.deployment.get_holder_index(index);
  }
  site_sender_.flush();
}

void Shard::read_site_socket() {
  receiver_.receive_batches(site_socket_, SIZE_MAX, [this](std::span<const ReceivedDatagram> datagrams, TimePoint now) {
    statistics_.received_datagram_count += datagrams.size();
    PrefetchPipeline pipeline(datagrams.size(), Workload::prefetch_level_count, /*distance=*/3);
    for (const ReceivedDatagram& datagram : datagrams) {
      pipeline.advance([&](size_t index, int level) { get_workload().prefetch_site(datagrams[index].path, level); });
      get_workload().handle_site_datagram(datagram.path, datagram.payload, now);
    }
  });
}

// Empties the socket, so that a backlog in it shows as lag of the timers.
void Shard::read_core_datagrams(size_t gateway_index, UdpReceiver& receiver) {
  const bool follows_moves = previous_gateway_receiver_ && &receiver == &receiver_;
  receiver.receive_batches(environment_.core_sockets[gateway_index], SIZE_MAX, [&](auto datagrams, TimePoint now) {
    for (const ReceivedDatagram& datagram : datagrams) {
      const std::optional<GeneveDatagram> geneve = parse_geneve_datagram(datagram.payload);
      if (geneve && !geneve->position && parse_path_probe(geneve->packet)) {
        if (const auto index = find_pool_index(geneve->packet, holder_indexes_.size())) {
          send_to_gateway(holder_indexes_[*index], geneve->packet);
        }
        continue;
      }
      const size_t site_index =
          geneve && geneve->position ? size_t{to_underlying(geneve->position->bundle_id)} - 1 : SIZE_MAX;
      if (site_index >= environment_.plan.sites.size()) {
        ++core_statistics_[gateway_index].malformed_datagram_count;
        continue;
      }
      // What the shard's previous gateway sent has arrived earlier, but may still wait in its socket.
      if (follows_moves && source_indexes_[gateway_indexes_[site_index]] != gateway_index) {
        read_core_datagrams(std::exchange(source_indexes_[gateway_indexes_[site_index]], gateway_index),
                            *previous_gateway_receiver_);
      }
      CoreInbox::append_to_batch(datagram.payload, now, inbox_batches_[site_index % inbox_batches_.size()]);
    }
  });
}

void Shard::read_core_socket(size_t gateway_index) {
  read_core_datagrams(gateway_index, receiver_);
  for (size_t index = 0; index < inbox_batches_.size(); ++index)
    environment_.inboxes[index].post_batch(inbox_batches_[index]);
}

void Shard::read_inbox() {
  environment_.inboxes[index_].consume_datagrams([this](ByteView datagram, TimePoint receive_time) {
    const std::optional<GeneveDatagram> geneve = parse_geneve_datagram(datagram);
    if (!geneve || !geneve->position) return;
    const GenevePosition& position = *geneve->position;
    get_workload().handle_core_packet(position.bundle_id, position.epoch, position.sequence, geneve->packet,
                                      receive_time);
  });
}

void Shard::send_site_datagram(const DatagramPath& path, ByteView datagram) {
  ++statistics_.sent_datagram_count;
  site_sender_.send_datagram(path, datagram);
}

void Shard::send_core_packet(size_t site_index, ByteView packet) {
  send_to_gateway(holder_indexes_[gateway_indexes_[site_index]], packet);
}

void Shard::send_to_gateway(size_t gateway_index, ByteView packet) {
  if (!parse_path_probe(packet)) ++core_statistics_.at(gateway_index).sent_packet_count;
  const GeneveDatagram datagram{.packet = packet};
  write_geneve_datagram(
      datagram, core_senders_[gateway_index].append_datagram({.remote = get_gateway_geneve_address(gateway_index)},
                                                             get_geneve_size(datagram)));
}

ShardStatistics Shard::get_statistics() const {
  ShardStatistics statistics = statistics_;
  statistics.lag = get_lag();
  statistics.cpu_seconds = get_cpu_seconds();
  statistics.lost_datagram_count = site_socket_.get_receive_drop_count() + site_sender_.get_counters().failed_datagrams;
  return statistics;
}

}  // namespace stackbond::lab
