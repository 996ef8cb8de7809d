#include "lab/run/shard.h"

#include <sys/prctl.h>

#include <thread>

#include "wire/geneve.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t first_site_port = 20000;
// Several hundred milliseconds of traffic, so that a thread that is late loses nothing.
constexpr int socket_buffer_size = 256 << 20;
// Bounds the time until a thread sees a stop request.
constexpr Duration max_wait = 50ms;
constexpr size_t udp_header_size = 28;

UdpSocket open_socket_inside(const NetworkNamespace& network_namespace, UdpOptions options) {
  options.buffer_size = socket_buffer_size;
  std::vector<UdpSocket> sockets;
  network_namespace.run_inside([&] { sockets.emplace_back(options); });
  return std::move(sockets.at(0));
}

// Covers a site's agent, its packets in flight and the checker's records.
constexpr size_t heap_size_per_site = size_t{96} << 10;

// Touches and frees `size` bytes, which the allocator keeps for this thread. On a virtual machine the first access to a
// page can take so long that a growing heap makes the generator late.
void prefault_heap(size_t size) {
  constexpr size_t block_size = size_t{1} << 20;
  const std::vector<Bytes> blocks(size / block_size, Bytes(block_size, 1));
}

double read_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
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
    : environment_(environment),
      index_(index),
      sink_(sink),
      site_socket_(open_socket_inside(
          environment.deployment.get_namespace(sites_host),
          {.local_address = {IpAddress::from_ipv4(0), static_cast<uint16_t>(first_site_port + index)},
           .has_per_datagram_address = true})),
      site_sender_(site_socket_),
      inbox_batches_(environment.sizing.thread_count) {
  const size_t thread_count = environment.sizing.thread_count;
  loop_.add_descriptor(site_socket_.get_descriptor(), [this] { read_site_socket(); });
  loop_.add_descriptor(environment.inboxes[index].get_descriptor(), [this] { read_inbox(); });
  for (const UdpSocket& socket : environment.core_sockets) {
    if (core_senders_.size() % thread_count == index) {
      loop_.add_descriptor(socket.get_descriptor(), [this, &socket] { read_core_socket(socket); });
    }
    core_senders_.emplace_back(socket,
                               UdpSenderOptions{environment.plan.scenario.servers.fabric_mtu - udp_header_size});
  }
  statistics_.core_packet_counts.resize(core_senders_.size());
  for (const Subscriber& subscriber : environment.subscribers) {
    gateway_indexes_.push_back(static_cast<uint8_t>(subscriber.record.gateway_id() - 1));
  }
  for (size_t site_index = index; site_index < environment.plan.sites.size(); site_index += thread_count) {
    const PerDirection<bool>& has_bulk_tcp = environment.plan.sites[site_index].has_bulk_tcp;
    if (has_bulk_tcp.down || has_bulk_tcp.up) add_tcp_site(site_index);
  }
}

void Shard::add_tcp_site(size_t site_index) {
  const auto handle_packet = [this, site_index](Direction direction, Direction connection, MutableByteView packet) {
    workload_->offer_tcp_packet(site_index, direction, connection, packet, read_monotonic_clock());
  };
  const auto handle_data_read = [this, site_index](Direction connection, size_t size) {
    sink_.record_event({read_monotonic_clock() - start_time_, static_cast<uint32_t>(site_index),
                        TcpDataRead{connection, static_cast<uint32_t>(size)}});
  };
  tcp_sites_.try_emplace(
      site_index, loop_, IpAddress::from_ipv4(environment_.subscribers[site_index].record.ipv4_address()),
      environment_.plan.sites[site_index].has_bulk_tcp, BulkTcpSite::Handlers{handle_packet, handle_data_read});
}

void Shard::prepare_thread() const {
  prefault_heap(heap_size_per_site * environment_.plan.sites.size() / environment_.sizing.thread_count);
}

void Shard::run_workload(TimePoint start_time, const std::stop_token& stop_token) {
  // The default slack of 50 us would add to every emulated delay.
  prctl(PR_SET_TIMERSLACK, 1000UL);
  start_time_ = start_time;
  workload_ = std::make_unique<Workload>(
      environment_.plan,
      WorkloadOptions{.start_time = start_time,
                      .group_public_key = environment_.deployment.get_group_public_key(),
                      .published_addresses = environment_.deployment.get_published_addresses(),
                      .first_port = site_socket_.get_local_address().port,
                      .shard_index = index_,
                      .shard_count = environment_.sizing.thread_count},
      *this, sink_, random_);
  TimePoint deadline = start_time;
  TimePoint previous_time = start_time;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_until(previous_time + environment_.sizing.batch_interval);
    loop_.run_once(deadline);
    const TimePoint now = read_monotonic_clock();
    record_lag(now - deadline, now - previous_time);
    previous_time = now;
    deadline = std::min(workload_->poll(now), now + max_wait);
    for (UdpSender& sender : core_senders_) sender.flush();
    site_sender_.flush();
    connected_count_.store(workload_->get_connected_count(), std::memory_order_relaxed);
  }
  statistics_.cpu_seconds = read_thread_cpu_seconds();
}

void Shard::record_lag(Duration lag, Duration weight) {
  statistics_.lag.add(lag, static_cast<uint64_t>(weight.count()));
  if (lag > recent_lag_.load(std::memory_order_relaxed)) recent_lag_.store(lag, std::memory_order_relaxed);
}

// Empties the socket, so that a backlog in it shows as lag of the timers.
template <typename Handler>
void Shard::read_socket(const UdpSocket& socket, Handler handle_datagram) {
  do {
    const std::span<const ReceivedDatagram> datagrams = receiver_.receive_batch(socket);
    const TimePoint now = read_monotonic_clock();
    for (const ReceivedDatagram& datagram : datagrams) handle_datagram(datagram, now);
  } while (receiver_.is_batch_full());
}

void Shard::read_site_socket() {
  read_socket(site_socket_, [this](const ReceivedDatagram& datagram, TimePoint now) {
    ++statistics_.received_datagram_count;
    workload_->handle_site_datagram(datagram.path, datagram.payload, now);
  });
}

void Shard::read_core_socket(const UdpSocket& socket) {
  read_socket(socket, [this](const ReceivedDatagram& datagram, TimePoint now) {
    const std::optional<GeneveDatagram> geneve = parse_geneve_datagram(datagram.payload);
    const size_t site_index =
        geneve && geneve->position ? size_t{to_underlying(geneve->position->bundle_id)} - 1 : SIZE_MAX;
    if (site_index < environment_.plan.sites.size()) {
      CoreInbox::append_to_batch(datagram.payload, now, inbox_batches_[site_index % inbox_batches_.size()]);
    } else {
      ++statistics_.malformed_core_datagram_count;
    }
  });
  for (size_t index = 0; index < inbox_batches_.size(); ++index)
    environment_.inboxes[index].post_batch(inbox_batches_[index]);
}

void Shard::read_inbox() {
  environment_.inboxes[index_].consume_datagrams([this](ByteView datagram, TimePoint receive_time) {
    const std::optional<GeneveDatagram> geneve = parse_geneve_datagram(datagram);
    if (!geneve || !geneve->position) return;
    const GenevePosition& position = *geneve->position;
    workload_->handle_core_packet(position.bundle_id, position.epoch, position.sequence, geneve->packet, receive_time);
  });
}

void Shard::send_site_datagram(const DatagramPath& path, ByteView datagram) {
  ++statistics_.sent_datagram_count;
  site_sender_.send_datagram(path, datagram);
}

void Shard::send_core_packet(size_t site_index, ByteView packet) {
  const size_t gateway_index = gateway_indexes_[site_index];
  ++statistics_.core_packet_counts.at(gateway_index);
  const GeneveDatagram datagram{.packet = packet};
  write_geneve_datagram(
      datagram, core_senders_[gateway_index].append_datagram({.remote = get_gateway_geneve_address(gateway_index)},
                                                             get_geneve_size(datagram)));
}

bool Shard::is_path_broken(const DatagramPath& path) const {
  const Deployment& deployment = environment_.deployment;
  if (!deployment.has_unreachable_server()) return false;
  const std::optional<size_t> server_index = deployment.find_entry_server(path.local, path.remote);
  return !server_index || deployment.is_server_unreachable(*server_index);
}

void Shard::set_tcp_site_online(size_t site_index, bool is_online) { tcp_sites_.at(site_index).set_online(is_online); }

void Shard::deliver_tcp_packet(size_t site_index, Direction direction, ByteView packet) {
  const auto site = tcp_sites_.find(site_index);
  if (site != tcp_sites_.end()) site->second.deliver_packet(direction, packet);
}

ShardStatistics Shard::get_statistics() const {
  ShardStatistics statistics = statistics_;
  statistics.lost_datagram_count = site_socket_.get_receive_drop_count() + site_sender_.get_counters().failed_datagrams;
  return statistics;
}

}  // namespace stackbond::lab
