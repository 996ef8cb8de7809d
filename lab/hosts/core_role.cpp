#include <future>
#include <thread>

#include "lab/deployment/configuration.h"
#include "lab/deployment/shard_watcher.h"
#include "lab/hosts/core_link.h"
#include "lab/hosts/roles.h"
#include "lab/hosts/run_follower.h"
#include "net/tcp_transport.h"
#include "wire/path_probe.h"

namespace stackbond::lab {
namespace {

constexpr int socket_buffer_size = 256 << 20;
constexpr Duration core_batch_interval = 1ms;
constexpr Duration max_wait = 50ms;

class Core {
 public:
  explicit Core(const HostRun& run)
      : run_(run),
        path_(get_geneve_path(run.deployment, run.options.id.index)),
        socket_({.local_address = path_.remote, .is_fragmentation_allowed = true, .buffer_size = socket_buffer_size}),
        sender_(socket_, get_sender_options()),
        transport_(loop_, {[this](StreamId id, ByteView data) { handle_stream_data(id, data); },
                           [this](StreamId id) { readers_.erase(id); }}),
        site_streams_(run.get_addresses(HostRole::sites).size()),
        statistics_(run.deployment.get_gateway_count()) {
    if (has_several_gateways()) shards_.emplace(run.deployment, nullptr);
    transport_.start_listening({path_.remote.address, core_link_port}, 2 * site_streams_.size());
    loop_.add_reader(socket_.get_descriptor(), [this] { return read_socket(); });
  }

  // The result is indexed by gateway.
  std::vector<CoreStatistics> forward_packets(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      loop_.run_once(read_monotonic_clock() + max_wait);
      sender_.flush();
      transport_.flush();
    }
    statistics_[run_.options.id.index].dropped_datagram_count = socket_.get_receive_drop_count();
    return statistics_;
  }

 private:
  [[nodiscard]] bool has_several_gateways() const {
    return run_.get_addresses(HostRole::core).size() < run_.deployment.get_gateway_count();
  }

  [[nodiscard]] UdpSenderOptions get_sender_options() const {
    if (path_.local.address == path_.remote.address && !has_several_gateways()) return {};
    return {get_udp_payload_size(path_.local.address, run_.deployment.servers.fabric_mtu)};
  }

  bool read_socket() {
    for (const ReceivedDatagram& received : receiver_.receive_batch(socket_)) {
      const std::optional<GeneveDatagram> datagram = parse_geneve_datagram(received.payload);
      const size_t site_index =
          datagram && datagram->position ? size_t{to_underlying(datagram->position->bundle_id)} - 1 : SIZE_MAX;
      if (site_index < run_.plan.sites.size()) {
        write_core_datagram(*datagram, transport_, site_streams_[site_index % site_streams_.size()]);
      } else if (const auto probe = datagram ? parse_path_probe(datagram->packet) : std::nullopt) {
        return_probe(*datagram, probe->destination);
      } else {
        ++statistics_[run_.options.id.index].malformed_datagram_count;
      }
    }
    return receiver_.is_batch_full();
  }

  void handle_stream_data(StreamId id, ByteView data) {
    auto reader = readers_.find(id);
    if (reader == readers_.end()) {
      const CoreLinkReader::Handlers handlers{
          [this, id](const CoreLinkGreeting& greeting) { return accept_site_host(id, greeting); },
          [this](const GeneveDatagram& datagram) { send_packet(datagram); }};
      reader = readers_.emplace(id, handlers).first;
    }
    if (reader->second.handle_data(data)) return;
    transport_.close_stream(id);
    readers_.erase(reader);
  }

  bool accept_site_host(StreamId id, const CoreLinkGreeting& greeting) {
    if (greeting.fingerprint != run_.fingerprint || greeting.site_host_index >= site_streams_.size()) return false;
    site_streams_[greeting.site_host_index] = id;
    write_greeting(greeting, transport_, id);
    return true;
  }

  void send_packet(const GeneveDatagram& datagram) {
    const size_t index = shards_ ? shards_->get_routes().get_table()->find_gateway(datagram.packet).value_or(SIZE_MAX)
                                 : run_.options.id.index;
    if (index >= statistics_.size()) return;
    if (!parse_path_probe(datagram.packet)) ++statistics_[index].sent_packet_count;
    send_to_gateway(datagram, index);
  }

  // A gateway's own address needs no announced route.
  void return_probe(const GeneveDatagram& datagram, const IpAddress& destination) {
    bool is_link_probe = false;
    for (size_t index = 0; index < run_.deployment.get_gateway_count(); ++index) {
      if (get_geneve_path(run_.deployment, index).local.address != destination) continue;
      is_link_probe = true;
      send_to_gateway(datagram, index);
    }
    if (!is_link_probe) send_packet(datagram);
  }

  void send_to_gateway(const GeneveDatagram& datagram, size_t index) {
    const SocketAddress gateway_address = get_geneve_path(run_.deployment, index).local;
    write_geneve_datagram(datagram, sender_.append_datagram({.remote = gateway_address}, get_geneve_size(datagram)));
  }

  const HostRun& run_;
  // As its first gateway sees it.
  DatagramPath path_;
  EventLoop loop_{core_batch_interval};
  UdpSocket socket_;
  UdpSender sender_;
  UdpReceiver receiver_;
  TcpTransport transport_;
  std::map<StreamId, CoreLinkReader> readers_;
  // Indexed by site host.
  std::vector<StreamId> site_streams_;
  std::vector<CoreStatistics> statistics_;
  // Set if this core serves several gateways.
  std::optional<ShardWatcher> shards_;
};

}  // namespace

HostRecord run_core(const HostRun& run) {
  Core core(run);
  RunFollower follower(run, [](const Probe& /*probe*/) {});
  std::packaged_task task([&](const std::stop_token& stop_token) { return core.forward_packets(stop_token); });
  auto statistics = task.get_future();
  std::jthread thread(std::move(task));
  follower.wait_for_start();
  follower.wait_for_phase(RunPhase::finished);
  thread.request_stop();
  return {.id = run.options.id, .run_id = follower.get_run_id(), .content = statistics.get()};
}

}  // namespace stackbond::lab
