#include "lab/run/shard.h"

#include "base/prefetch.h"
#include "lab/workload/packets.h"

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
      core_sender_(environment.deployment),
      inbox_batches_(environment.sizing.thread_count),
      core_statistics_(environment.deployment.get_gateway_count()) {
  const size_t thread_count = environment.sizing.thread_count;
  get_loop().add_descriptor(site_socket_.get_descriptor(), [this] { read_site_socket(); });
  get_loop().add_descriptor(environment.inboxes[index].get_descriptor(), [this] { read_inbox(); });
  if (environment.deployment.get_options().core_port != CorePortKind::geneve) {
    get_loop().add_descriptor(core_receiver_.emplace(environment.deployment).get_descriptor(),
                              [this] { read_core_packets(); });
  } else if (can_shards_move(environment.plan.scenario)) {
    previous_gateway_receiver_.emplace();
    source_indexes_.resize(environment.plan.sites.size());
  }
  for (size_t gateway_index = 0; !core_receiver_ && gateway_index < core_statistics_.size(); ++gateway_index) {
    if ((previous_gateway_receiver_ ? 0 : gateway_index % thread_count) != index) continue;
    get_loop().add_descriptor(
        environment.deployment.get_core_router().get_geneve_socket(gateway_index).get_descriptor(),
        [this, gateway_index] {
          read_core_datagrams(gateway_index, receiver_);
          post_inbox_batches();
        });
  }
  for (size_t site_index = index; site_index < environment.plan.sites.size(); site_index += thread_count) {
    add_tcp_site(site_index,
                 [&] { return IpAddress::from_ipv4(environment.subscribers[site_index].record.ipv4_address()); });
  }
}

void Shard::flush_output() {
  core_sender_.flush();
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
  const UdpSocket& socket = environment_.deployment.get_core_router().get_geneve_socket(gateway_index);
  receiver.receive_batches(socket, SIZE_MAX, [&](auto datagrams, TimePoint now) {
    for (const ReceivedDatagram& datagram : datagrams) {
      const std::optional<GeneveDatagram> geneve = parse_geneve_datagram(datagram.payload);
      const size_t site_index =
          geneve && geneve->position ? size_t{to_underlying(geneve->position->bundle_id)} - 1 : SIZE_MAX;
      if (site_index >= environment_.plan.sites.size()) {
        ++core_statistics_[gateway_index].malformed_datagram_count;
        continue;
      }
      // What the shard's previous gateway sent has arrived earlier, but may still wait in its socket.
      if (follows_moves) {
        const auto previous_index = std::exchange(source_indexes_[site_index], static_cast<uint8_t>(gateway_index));
        if (previous_index && *previous_index != gateway_index)
          read_core_datagrams(*previous_index, *previous_gateway_receiver_);
      }
      CoreInbox::append_to_batch(*geneve, now, inbox_batches_[site_index % inbox_batches_.size()]);
    }
  });
}

void Shard::read_core_packets() {
  for (auto packets = core_receiver_->receive_batch(); !packets.empty(); packets = core_receiver_->receive_batch()) {
    const TimePoint now = read_monotonic_clock();
    for (const ByteView packet : packets) {
      const auto& bundle_ids = environment_.bundle_ids_by_address;
      const auto entry = packet.size() < min_packet_size
                             ? bundle_ids.end()
                             : bundle_ids.find(read_udp_packet_fields(Direction::up, packet).site_address);
      if (entry == bundle_ids.end()) {
        ++core_statistics_.front().malformed_datagram_count;
        continue;
      }
      CoreInbox::append_to_batch({GenevePosition{entry->second, unknown_epoch}, packet}, now,
                                 inbox_batches_[(to_underlying(entry->second) - 1) % inbox_batches_.size()]);
    }
  }
  post_inbox_batches();
}

void Shard::post_inbox_batches() {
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

void Shard::send_core_packet(size_t /*site_index*/, ByteView packet) { core_sender_.send_packet(packet); }

std::vector<CoreStatistics> Shard::get_core_statistics() const {
  std::vector<CoreStatistics> statistics = core_statistics_;
  for (size_t index = 0; index < statistics.size(); ++index)
    statistics[index].sent_packet_count = core_sender_.get_sent_counts()[index];
  if (core_receiver_) statistics.front().dropped_datagram_count = core_receiver_->take_drop_count();
  return statistics;
}

ShardStatistics Shard::get_statistics() const {
  ShardStatistics statistics = statistics_;
  statistics.lag = get_lag();
  statistics.cpu_seconds = get_cpu_seconds();
  statistics.lost_datagram_count = site_socket_.get_receive_drop_count() + site_sender_.get_counters().failed_datagrams;
  return statistics;
}

}  // namespace stackbond::lab
