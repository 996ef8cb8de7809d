#include "lab/deployment/core_sender.h"

#include <net/ethernet.h>
#include <net/if.h>

#include "lab/deployment/fabric.h"
#include "net/socket_calls.h"
#include "wire/geneve.h"

namespace stackbond::lab {
namespace {

constexpr int packet_socket_buffer_size = 16 << 20;
constexpr size_t max_frame_count = 128;

// Returns a socket that receives nothing, and the address of the core's interface.
std::pair<FileDescriptor, sockaddr_ll> open_core_packet_socket(const Deployment& deployment) {
  FileDescriptor descriptor;
  sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETHERTYPE_IP), .sll_halen = ETH_ALEN};
  deployment.get_namespace(core_host).run_inside([&] {
    descriptor = FileDescriptor(check_system_call(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                                  "cannot open a packet socket"));
    address.sll_ifindex = static_cast<int>(if_nametoindex("eth0"));
  });
  set_buffer_sizes(descriptor.get(), packet_socket_buffer_size);
  return {std::move(descriptor), address};
}

}  // namespace

CoreSender::CoreSender(const Deployment& deployment, InterruptMeter* interrupt_meter)
    : interrupt_meter_(interrupt_meter),
      routes_(deployment.get_core_router().get_routes()),
      table_(routes_.get_table()),
      sent_counts_(deployment.get_gateway_count()) {
  const DeploymentOptions& options = deployment.get_options();
  if (options.core_port == CorePortKind::geneve) {
    deployment.get_namespace(core_host).run_inside([&] {
      geneve_socket_ = std::make_unique<UdpSocket>(
          UdpOptions{.local_address = {core_host.get_address(), 0}, .is_fragmentation_allowed = true});
    });
    while (geneve_senders_.size() < sent_counts_.size()) {
      geneve_senders_.emplace_back(*geneve_socket_,
                                   UdpSenderOptions{options.servers.fabric_mtu - ipv4_and_udp_header_size});
    }
    return;
  }
  auto [descriptor, address] = open_core_packet_socket(deployment);
  packet_socket_ = std::move(descriptor);
  set_socket_option(packet_socket_.get(), SOL_PACKET, PACKET_QDISC_BYPASS, 1, "PACKET_QDISC_BYPASS");
  for (size_t index = 0; index < sent_counts_.size(); ++index) {
    std::ranges::copy(get_mac_address(get_gateway_host(index)), address.sll_addr);
    gateway_addresses_.push_back(address);
  }
  // Messages point into these.
  buffer_.reserve(max_frame_count * max_packet_size);
  vectors_.reserve(max_frame_count);
}

void CoreSender::send_packet(ByteView packet) {
  const std::optional<size_t> index = table_->find_gateway(packet);
  if (!index || !table_->is_reachable(*index)) return;
  ++sent_counts_[*index];
  if (!geneve_senders_.empty()) {
    const GeneveDatagram datagram{.packet = packet};
    return write_geneve_datagram(datagram,
                                 geneve_senders_[*index].append_datagram({.remote = get_gateway_geneve_address(*index)},
                                                                         get_geneve_size(datagram)));
  }
  if (messages_.size() == max_frame_count || buffer_.size() + packet.size() > buffer_.capacity()) send_frames();
  vectors_.push_back({&*buffer_.insert(buffer_.end(), packet.begin(), packet.end()), packet.size()});
  messages_.push_back({.msg_hdr = {.msg_name = &gateway_addresses_[*index],
                                   .msg_namelen = sizeof(sockaddr_ll),
                                   .msg_iov = &vectors_.back(),
                                   .msg_iovlen = 1}});
}

// A packet that the kernel refuses is in sent_counts_ and reaches no gateway, which makes the run invalid.
void CoreSender::send_frames() {
  const auto send_messages = [this] {
    for (size_t index = 0; index < messages_.size();) {
      index += std::max(sendmmsg(packet_socket_.get(), &messages_[index], messages_.size() - index, 0), 1);
    }
  };
  interrupt_meter_ != nullptr ? interrupt_meter_->measure_interrupts(send_messages) : send_messages();
  buffer_.clear();
  vectors_.clear();
  messages_.clear();
}

void CoreSender::flush() {
  for (UdpSender& sender : geneve_senders_) sender.flush();
  if (!messages_.empty()) send_frames();
  table_ = routes_.get_table();
}

}  // namespace stackbond::lab
