#include "server/daemon/worker_thread.h"

#include <fmt/format.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include "net/bpf/bpf_frame_batch.h"
#include "wire/channel_header.h"

namespace stackbond {
namespace {

// At most the timer slack of a channel's pacing.
constexpr Duration batch_interval = 2ms;
// A held write leaves after one iteration of this length or two of the first, so the longest delay of a hop stays.
constexpr Duration holding_batch_interval = 3ms;
constexpr size_t queue_capacity = 8192;
// Trunks and commands wait while the bundles have work left, so an overload queues at the gateways. This bound keeps
// the trunks' heartbeats and the calls on time.
constexpr Duration max_backlog_duration = 8ms;

UdpSenderOptions get_tunnel_sender_options(const ServerOptions& options, FrameSocket* frame_socket,
                                           FrameBatch* frame_batch) {
  return {.max_segment_size = get_udp_payload_size(options.tunnel_address.address, options.fabric_mtu),
          .selector_offset = worker_selector_offset,
          .frame_socket = frame_socket,
          .frame_batch = frame_batch};
}

std::unique_ptr<FrameBatch> open_frame_batch() {
  try {
    return std::make_unique<BpfFrameBatch>();
  } catch (const std::system_error& error) {
    spdlog::warn("sending each datagram as its own message, which takes more CPU time: {}", error.what());
    return nullptr;
  }
}

}  // namespace

std::unique_ptr<FrameSocket> open_frame_socket(const ServerOptions& options) {
  try {
    return options.is_packet_socket_enabled ? std::make_unique<FrameSocket>() : nullptr;
  } catch (const std::system_error& error) {
    spdlog::warn("sending through UDP sockets only, which takes more CPU time: {}", error.what());
    return nullptr;
  }
}

std::vector<WorkerSockets> open_worker_sockets(const ServerOptions& options) {
  const UdpOptions tunnel_options{
      .local_address = options.tunnel_address, .is_fragmentation_allowed = true, .is_gro_enabled = true};
  std::vector<WorkerSockets> result;
  for (UdpSocket& socket : open_steered_sockets(tunnel_options, options.worker_count, worker_selector_offset)) {
    result.push_back({.tunnel_socket = std::move(socket)});
  }
  for (const SocketAddress& address : options.published_addresses) {
    auto sockets = open_steered_sockets({.local_address = address}, options.worker_count, worker_selector_offset);
    for (size_t index = 0; index < sockets.size(); ++index) {
      result[index].site_sockets.push_back(std::move(sockets[index]));
    }
  }
  return result;
}

WorkerThread::WorkerThread(const ServerOptions& options, uint16_t worker_index, WorkerSockets sockets,
                           ChannelQuota& channel_quota)
    : loop_(batch_interval, unbatched_iteration_count),
      frame_socket_(open_frame_socket(options)),
      frame_batch_(frame_socket_ ? open_frame_batch() : nullptr),
      tunnel_endpoint_(WorkerEndpoint::Kind::tunnel, std::move(sockets.tunnel_socket),
                       get_tunnel_sender_options(options, frame_socket_.get(), frame_batch_.get()), receiver_,
                       std::bind_front(&WorkerThread::handle_tunnel_datagrams, this)),
      tunnel_steering_{worker_index, options.worker_count, worker_selector_offset},
      trunks_(loop_,
              {[this](StreamId id, ByteView data) { worker_.handle_stream_data(id, data, read_monotonic_clock()); },
               [this](StreamId id) { worker_.handle_stream_closed(id, read_monotonic_clock()); }}),
      tcp_channels_(loop_, get_tcp_channel_limits(options),
                    [this](const DatagramPath& path, ByteView datagram) {
                      worker_.handle_site_datagram(path, datagram, read_monotonic_clock());
                    }),
      commands_(queue_capacity),
      events_(queue_capacity),
      worker_(options, worker_index,
              {.site_sender = *this,
               .tunnel_sender = tunnel_endpoint_.get_sender(),
               .trunks = trunks_,
               .random = random_,
               .channel_quota = channel_quota,
               .post_event = [this](WorkerEvent event) { events_.push(std::move(event)); },
               .get_event_backlog = [this] { return events_.get_backlog_size(); },
               .read_tunnel_drop_count = [this] { return tunnel_endpoint_.read_drop_count(); },
               .prioritize_bundle =
                   [this](BundleId bundle_id, TimePoint end_time) {
                     for (WorkerEndpoint& endpoint : site_endpoints_) endpoint.prioritize_bundle(bundle_id, end_time);
                   },
               .has_room_for_tcp_channel = std::bind_front(&TcpChannelTable::has_room, &tcp_channels_)}) {
  for (UdpSocket& socket : sockets.site_sockets) {
    site_endpoints_.emplace_back(
        WorkerEndpoint::Kind::site, std::move(socket),
        UdpSenderOptions{.frame_socket = frame_socket_.get(), .frame_batch = frame_batch_.get()}, receiver_,
        std::bind_front(&WorkerThread::handle_site_datagrams, this));
  }
  add_descriptors();
  thread_ = std::thread(&WorkerThread::run, this, worker_index);
}

WorkerThread::~WorkerThread() {
  stop_notifier_.notify();
  thread_.join();
}

MutableByteView WorkerThread::append_datagram(const DatagramPath& path, size_t size) {
  for (WorkerEndpoint& endpoint : site_endpoints_) {
    if (endpoint.get_local_address() == path.local) return endpoint.get_sender().append_datagram(path, size);
  }
  if (get_transport(path) == ChannelTransport::tcp) return tcp_channels_.append_datagram(path, size);
  // Only a peer with an outdated view names another local address. The site drops the datagram by its source.
  WorkerEndpoint& endpoint = site_endpoints_.front();
  return endpoint.get_sender().append_datagram({endpoint.get_local_address(), path.remote}, size);
}

void WorkerThread::handle_site_datagrams(std::span<const ReceivedDatagram> datagrams, ArrivalWindow window) {
  for (const ReceivedDatagram& datagram : datagrams) worker_.prefetch_ingress_state(datagram.payload);
  for (const ReceivedDatagram& datagram : datagrams)
    worker_.handle_site_datagram(datagram.path, datagram.payload, window.now, window.get_queue_delay(datagram));
}

void WorkerThread::handle_tunnel_datagrams(std::span<const ReceivedDatagram> datagrams, ArrivalWindow window) {
  for (const ReceivedDatagram& datagram : datagrams) {
    if (!tunnel_steering_.try_resteer_datagram(datagram, tunnel_endpoint_.get_sender()))
      worker_.handle_tunnel_datagram(datagram.payload, window.now, window.get_queue_delay(datagram));
  }
}

void WorkerThread::add_descriptors() {
  for (WorkerEndpoint& endpoint : site_endpoints_) endpoint.add_readers(loop_);
  tunnel_endpoint_.add_readers(loop_);
  // The worker handles every waiting command, because each request that it reads in an iteration causes one.
  loop_.add_reader(commands_.get_descriptor(), [this] {
    return commands_.consume_messages(queue_capacity, [this](WorkerCommand command) {
      worker_.handle_command(std::move(command), read_monotonic_clock());
    });
  });
  loop_.add_descriptor(stop_notifier_.get_descriptor(), [this] { is_running_ = false; });
}

void WorkerThread::run(uint16_t worker_index) {
  pthread_setname_np(pthread_self(), fmt::format("worker-{}", worker_index).c_str());
  while (is_running_) {
    const TimePoint end_time = read_monotonic_clock() + max_backlog_duration;
    TimePoint deadline = poll_and_flush();
    while (worker_.has_backlog() && read_monotonic_clock() < end_time) {
      for (WorkerEndpoint& endpoint : site_endpoints_) endpoint.read_datagrams();
      tunnel_endpoint_.read_datagrams();
      deadline = poll_and_flush();
    }
    if (worker_.has_backlog()) loop_.report_backlog();
    loop_.set_min_batch_interval(worker_.is_holding_writes() ? holding_batch_interval : 0ms);
    loop_.run_once(deadline);
  }
}

TimePoint WorkerThread::poll_and_flush() {
  const TimePoint now = read_monotonic_clock();
  worker_.record_iteration(loop_.take_busy_time(now), now);
  const TimePoint deadline = worker_.poll(now);
  trunks_.flush();
  tunnel_endpoint_.flush(now);
  for (WorkerEndpoint& endpoint : site_endpoints_) endpoint.flush(now);
  return std::min({deadline, tcp_channels_.flush(now), events_.flush(now)});
}

}  // namespace stackbond
