#include "net/udp_socket.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>

#include "base/steering.h"
#include "net/socket_calls.h"

namespace stackbond {
namespace {

void set_ipv4_options(int descriptor, const UdpOptions& options) {
  const int discovery_mode = options.is_fragmentation_allowed ? IP_PMTUDISC_DONT : IP_PMTUDISC_PROBE;
  set_socket_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, discovery_mode, "IP_MTU_DISCOVER");
  if (options.has_per_datagram_address) set_socket_option(descriptor, IPPROTO_IP, IP_PKTINFO, 1, "IP_PKTINFO");
}

void set_ipv6_options(int descriptor, const UdpOptions& options) {
  if (!options.is_fragmentation_allowed) {
    set_socket_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE, "IPV6_MTU_DISCOVER");
    set_socket_option(descriptor, IPPROTO_IPV6, IPV6_DONTFRAG, 1, "IPV6_DONTFRAG");
  }
  if (options.has_per_datagram_address) {
    set_socket_option(descriptor, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1, "IPV6_RECVPKTINFO");
    // Unlike IPv4, IPv6 does not accept an address of a local route as the source without this.
    set_socket_option(descriptor, IPPROTO_IPV6, IPV6_FREEBIND, 1, "IPV6_FREEBIND");
  }
}

// The program computes get_steered_index().
void attach_steering_program(int descriptor, size_t socket_count, size_t selector_offset, uint32_t selector_mask) {
  std::array<sock_filter, 11> instructions{{
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = static_cast<uint32_t>(selector_offset)},
      {.code = BPF_ALU | BPF_AND | BPF_K, .k = selector_mask},
      {.code = BPF_MISC | BPF_TAX},
      {.code = BPF_ALU | BPF_RSH | BPF_K, .k = steering_block_bit_count},
      {.code = BPF_ALU | BPF_MUL | BPF_K, .k = steering_multiplier},
      {.code = BPF_ALU | BPF_RSH | BPF_K, .k = 16},
      {.code = BPF_ALU | BPF_MUL | BPF_K, .k = static_cast<uint32_t>(socket_count)},
      {.code = BPF_ALU | BPF_RSH | BPF_K, .k = 16},
      {.code = BPF_ALU | BPF_ADD | BPF_X},
      {.code = BPF_ALU | BPF_MOD | BPF_K, .k = static_cast<uint32_t>(socket_count)},
      {.code = BPF_RET | BPF_A},
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
                    "cannot attach the SO_REUSEPORT steering program");
}

}  // namespace

UdpSocket::UdpSocket(const UdpOptions& options)
    : descriptor_(open_socket(options.local_address.address, SOCK_DGRAM)),
      has_per_datagram_address_(options.has_per_datagram_address),
      is_fragmentation_allowed_(options.is_fragmentation_allowed) {
  const int descriptor = descriptor_.get();
  set_buffer_sizes(descriptor, options.buffer_size);
  if (options.local_address.address.is_ipv4()) {
    set_ipv4_options(descriptor, options);
  } else {
    set_ipv6_options(descriptor, options);
  }
  if (options.is_gro_enabled) set_socket_option(descriptor, IPPROTO_UDP, UDP_GRO, 1, "UDP_GRO");
  if (options.is_port_shared) set_socket_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1, "SO_REUSEPORT");
  if (options.interface_index != 0) {
    set_socket_option(descriptor, SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(options.interface_index),
                      "SO_BINDTOIFINDEX");
  }
  local_address_ = bind_socket(descriptor, options.local_address);
}

void UdpSocket::enable_arrival_times() const {
  set_socket_option(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMPNS, 1, "SO_TIMESTAMPNS");
}

uint32_t UdpSocket::get_receive_drop_count() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  getsockopt(descriptor_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
  return values[SK_MEMINFO_DROPS];
}

std::vector<UdpSocket> open_steered_sockets(UdpOptions options, size_t socket_count, size_t selector_offset,
                                            uint32_t selector_mask) {
  // SO_REUSEPORT would let these sockets join those of another process. An exclusive bind detects such a process.
  options.is_port_shared = false;
  options.local_address = UdpSocket(options).get_local_address();
  options.is_port_shared = socket_count > 1;
  std::vector<UdpSocket> sockets;
  while (sockets.size() < socket_count) sockets.emplace_back(options);
  if (options.is_port_shared)
    attach_steering_program(sockets.front().get_descriptor(), socket_count, selector_offset, selector_mask);
  return sockets;
}

}  // namespace stackbond
