#include <fmt/core.h>
#include <linux/net_tstamp.h>
#include <net/if.h>

#include "gateway/daemon/core_link.h"
#include "gateway/path/probe_writer.h"
#include "net/route_query.h"
#include "net/socket_calls.h"
#include "net/udp_endpoint.h"
#include "wire/geneve.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

// For each thread. A probe proves only the path of its own source port, so the path index selects the port.
constexpr size_t source_port_count = ProbeFlow::tunnel_count;
constexpr const char* loopback_name = "lo";

// Returns the interface on which the deadline filter sees the datagrams.
std::string find_egress_device(const GeneveLinkConfig& config) {
  const std::string remote = config.remote_address.address.to_string();
  RouteQuery query;
  if (query.is_local_address(config.remote_address.address)) return loopback_name;
  const std::optional<NextHop> next_hop = query.find_next_hop({config.local_address, config.remote_address});
  std::array<char, IF_NAMESIZE> name{};
  if (!next_hop || if_indextoname(next_hop->interface_index, name.data()) == nullptr) {
    // A routing daemon may add the route later.
    if (!config.device.empty()) return config.device;
    throw std::runtime_error(fmt::format("there is no route to {}: set core_port.device", remote));
  }
  if (config.device.empty() || config.device == name.data()) return name.data();
  throw std::runtime_error(fmt::format("the route to {} leaves through {}, not through core_port.device ({})", remote,
                                       name.data(), config.device));
}

// One thread's sockets.
class GeneveWriter {
 public:
  GeneveWriter(const GeneveLinkConfig& config, unsigned interface_index, const CorePrograms& programs,
               size_t thread_index)
      : remote_address_(config.remote_address) {
    while (endpoints_.size() < source_port_count) {
      const UdpEndpoint& endpoint =
          endpoints_.emplace_back(UdpSocket({.local_address = {config.local_address.address, 0},
                                             .interface_index = interface_index,
                                             .is_fragmentation_allowed = true}));
      // Nothing reads the socket.
      set_socket_option(endpoint.get_socket().get_descriptor(), SOL_SOCKET, SO_RCVBUF, 0, "SO_RCVBUF");
      // Otherwise the kernel reports success for a datagram that a full qdisc has dropped.
      const bool is_ipv4 = config.local_address.address.is_ipv4();
      set_socket_option(endpoint.get_socket().get_descriptor(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6,
                        is_ipv4 ? IP_RECVERR : IPV6_RECVERR, 1, "IP_RECVERR");
      const sock_txtime transmit_clock{.clockid = CLOCK_MONOTONIC};
      check_system_call(setsockopt(endpoint.get_socket().get_descriptor(), SOL_SOCKET, SO_TXTIME, &transmit_clock,
                                   sizeof transmit_clock),
                        "cannot set SO_TXTIME");
      programs.add_writer(endpoint.get_socket().get_descriptor(), thread_index);
    }
  }

  void write_packets(std::span<CorePacket* const> packets, uint32_t path_index, uint64_t transmit_time_ns) {
    sort_into_runs(packets);
    UdpEndpoint& endpoint = endpoints_[path_index % endpoints_.size()];
    UdpSender& sender = endpoint.get_sender();
    sender.set_transmit_time(transmit_time_ns);
    for (CorePacket* const sorted_packet : sorted_packets_) {
      CorePacket& packet = *sorted_packet;
      // A probe must be as large as the largest packet that it confirms.
      GeneveDatagram datagram{.packet = packet.packet, .is_padded = true};
      if (packet.bundle_id != BundleId{}) datagram.position = {packet.bundle_id, packet.epoch, packet.sequence};
      const size_t size = get_geneve_size(datagram);
      if (!sender.has_capacity(size)) flush_queued_packets(endpoint);
      // The outer header gets the inner DSCP, and the inner ECN field as in the normal mode of RFC 6040.
      sender.set_traffic_class(read_traffic_class(packet.packet));
      write_geneve_datagram(datagram, sender.append_datagram({.remote = remote_address_}, size));
      packet.result = WriteResult::written;
      queued_packets_.push_back(&packet);
    }
    flush_queued_packets(endpoint);
  }

 private:
  // GSO needs consecutive packets of one size and traffic class. Each packet joins the first such run that does not
  // precede an earlier packet of its bundle. The table is lossy: a collision may cost an extra run and never reorders a
  // bundle. A probe follows all earlier packets.
  void sort_into_runs(std::span<CorePacket* const> packets) {
    constexpr ptrdiff_t max_searched_run_count = 64;
    std::array<uint32_t, 1024> bundle_run_indexes{};
    run_keys_.clear();
    run_indexes_.clear();
    for (const CorePacket* packet : packets) {
      const size_t key = packet->packet.size() << 8 | read_traffic_class(packet->packet);
      uint32_t& run_index = bundle_run_indexes[to_underlying(packet->bundle_id) % bundle_run_indexes.size()];
      if (packet->bundle_id == BundleId{}) run_index = static_cast<uint32_t>(run_keys_.size());
      const auto first_run = std::max(run_keys_.begin() + run_index,
                                      run_keys_.end() - std::min(std::ssize(run_keys_), max_searched_run_count));
      run_index = static_cast<uint32_t>(std::find(first_run, run_keys_.end(), key) - run_keys_.begin());
      if (run_index == run_keys_.size()) run_keys_.push_back(key);
      run_indexes_.push_back(run_index);
    }
    run_offsets_.assign(run_keys_.size(), 0);
    for (const uint32_t run_index : run_indexes_) ++run_offsets_[run_index];
    for (uint32_t offset = 0; uint32_t & count : run_offsets_) offset += std::exchange(count, offset);
    sorted_packets_.resize(packets.size());
    for (size_t index = 0; index < packets.size(); ++index) {
      sorted_packets_[run_offsets_[run_indexes_[index]]++] = packets[index];
    }
  }

  void flush_queued_packets(UdpEndpoint& endpoint) {
    for (const uint32_t index : endpoint.flush(read_monotonic_clock()))
      queued_packets_[index]->result = WriteResult::failed;
    queued_packets_.clear();
  }

  SocketAddress remote_address_;
  std::deque<UdpEndpoint> endpoints_;
  std::vector<CorePacket*> sorted_packets_;
  // For each packet, and for each run.
  std::vector<uint32_t> run_indexes_;
  std::vector<uint32_t> run_offsets_;
  std::vector<size_t> run_keys_;
  std::vector<CorePacket*> queued_packets_;
};

// Exchanges packets with one Geneve peer. Upstream packets carry their bundle, epoch and sequence number.
class GeneveLink final : public CoreLink {
 public:
  GeneveLink(const GeneveLinkConfig& config, const CorePrograms& programs, size_t thread_count,
             FileDescriptor inherited)
      : config_(config), programs_(programs) {
    if (find_local_socket_address(inherited.get()) == config.local_address) socket_ = std::move(inherited);
    const std::string device = find_egress_device(config);
    // Several gateways may share the device.
    const auto handle =
        static_cast<uint32_t>(config.local_address.address.get_word(1) << 16 | config.local_address.port);
    attach_filter(device, TcFilter::Hook::egress, handle, programs.get_program_descriptor(CoreProgram::deadline),
                  TcFilter::NeighbourQueues::discard);
    guard_device(device);
    attach_filter(device, TcFilter::Hook::ingress, handle, programs.get_program_descriptor(CoreProgram::receive_probe));
    // Bound to the device, a socket cannot evade the filter when the route changes.
    const unsigned interface_index = device == loopback_name ? 0 : if_nametoindex(device.c_str());
    while (writers_.size() < thread_count) writers_.emplace_back(config, interface_index, programs, writers_.size());
  }

  void start_receiving() override {
    if (!socket_.is_open()) socket_ = UdpSocket({.local_address = config_.local_address}).release_descriptor();
    set_socket_option(socket_.get(), SOL_SOCKET, SO_ATTACH_BPF,
                      programs_.get_program_descriptor(CoreProgram::receive_geneve), "SO_ATTACH_BPF");
  }

  [[nodiscard]] std::optional<int> find_receive_descriptor() const override { return socket_.get(); }

  void write_packets(size_t thread_index, std::span<CorePacket* const> packets, const WriteOptions& options) override {
    programs_.set_deadline(thread_index, options.deadline);
    writers_[thread_index].write_packets(packets, options.path_index,
                                         programs_.encode_transmit_time(thread_index, options.deadline));
  }

  [[nodiscard]] std::string get_router_name(uint32_t /*router_index*/) const override {
    return config_.remote_address.address.to_string();
  }
  [[nodiscard]] std::optional<IpAddress> find_local_address(uint32_t /*router_index*/) const override {
    return config_.local_address.address;
  }
  [[nodiscard]] std::vector<IpAddress> list_addresses() const override {
    return {config_.local_address.address, config_.remote_address.address};
  }

 private:
  GeneveLinkConfig config_;
  const CorePrograms& programs_;
  // Its filter takes every datagram.
  FileDescriptor socket_;
  std::deque<GeneveWriter> writers_;
};

}  // namespace

std::unique_ptr<CoreLink> open_core_link(const GeneveLinkConfig& config, const CorePrograms& programs,
                                         size_t thread_count, FileDescriptor inherited) {
  return std::make_unique<GeneveLink>(config, programs, thread_count, std::move(inherited));
}

}  // namespace stackbond
