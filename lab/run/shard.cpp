#include "lab/run/shard.h"

#include "base/prefetch.h"
#include "lab/run/site_record.h"

namespace stackbond::lab {
namespace {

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

}  // namespace

Shard::Shard(ShardEnvironment& environment, size_t index, EventSink& sink)
    : WorkloadLoop(environment.plan,
                   {.group_public_key = environment.deployment.get_group_public_key(),
                    .published_addresses = environment.deployment.get_published_addresses(),
                    .first_port = static_cast<uint16_t>(first_site_port + index),
                    .shard_index = index,
                    .shard_count = environment.sizing.thread_count,
                    .site_shards = environment.thread_indexes},
                   environment.sizing.batch_interval, sink),
      inbox_(environment.core_reader.get_inbox(index)),
      site_socket_(open_socket_inside(
          environment.deployment.get_namespace(sites_host),
          {.local_address = {IpAddress::from_ipv4(0), static_cast<uint16_t>(first_site_port + index)},
           .has_per_datagram_address = true})),
      frame_socket_(open_frame_socket(environment.deployment.get_namespace(sites_host))),
      site_sender_(site_socket_, {.frame_socket = frame_socket_.get()}),
      core_sender_(environment.deployment, environment.interrupt_meter.get()) {
  get_loop().add_descriptor(site_socket_.get_descriptor(), [this] {
    receiver_.receive_batches(site_socket_, SIZE_MAX, std::bind_front(&Shard::handle_site_datagrams, this));
  });
  if (SiteRings* rings = environment.site_rings.get()) {
    get_loop().add_descriptor(rings->get_descriptor(index), [this, rings, index] {
      rings->read_datagrams(index,
                            [this](auto datagrams) { handle_site_datagrams(datagrams, read_monotonic_clock()); });
    });
  }
  get_loop().add_descriptor(inbox_.get_descriptor(), [this] { read_inbox(); });
  for (size_t site_index = 0; site_index < environment.plan.sites.size(); ++site_index) {
    if (environment.thread_indexes[site_index] != index) continue;
    add_tcp_site(site_index,
                 [&] { return IpAddress::from_ipv4(environment.subscribers[site_index].record.ipv4_address()); });
  }
}

void Shard::flush_output() {
  core_sender_.flush();
  site_sender_.flush();
}

void Shard::handle_site_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now) {
  statistics_.received_datagram_count += datagrams.size();
  run_prefetch_pipeline<Workload::prefetch_level_count>(
      datagrams.size(), /*distance=*/3,
      [&](size_t index, int level) { get_workload().prefetch_site(datagrams[index].path, level); },
      [&](size_t index) { get_workload().handle_site_datagram(datagrams[index].path, datagrams[index].payload, now); });
}

void Shard::read_inbox() {
  inbox_.consume_packets([this](const CoreInbox::Header& header, ByteView packet) {
    const auto& [bundle_id, epoch, sequence] = header.position;
    get_workload().handle_core_packet(bundle_id, epoch, sequence, packet, header.receive_time);
  });
}

void Shard::send_site_datagram(const DatagramPath& path, ByteView datagram) {
  ++statistics_.sent_datagram_count;
  site_sender_.send_datagram(path, datagram);
}

void Shard::send_core_packet(size_t /*site_index*/, ByteView packet) { core_sender_.send_packet(packet); }

ShardStatistics Shard::get_statistics() const {
  ShardStatistics statistics = statistics_;
  statistics.lag = get_lag();
  statistics.cpu_seconds = get_cpu_seconds();
  statistics.lost_datagram_count = site_socket_.get_receive_drop_count() + site_sender_.get_counters().failed_datagrams;
  return statistics;
}

}  // namespace stackbond::lab
