#include "net/router_echo_socket.h"

#include <linux/if_packet.h>
#include <net/ethernet.h>
#include <netinet/icmp6.h>

#include <algorithm>

#include "base/internet_checksum.h"
#include "net/native_address.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

using EchoRequest = std::array<uint8_t, ipv6_header_size + sizeof(icmp6_hdr)>;

// The router's IPv6 address is unknown, so only the Ethernet address selects it (RFC 6085).
EchoRequest make_echo_request(const IpAddress& source, uint32_t id) {
  constexpr uint8_t hop_limit = 255;
  constexpr uint16_t type_and_code = ICMP6_ECHO_REQUEST << 8;
  constexpr uint16_t payload_size = sizeof(icmp6_hdr);
  const IpAddress all_nodes = IpAddress::parse("ff02::1").value();
  EchoRequest packet{};
  ByteWriter writer(packet);
  writer.write<uint32_t>(6U << 28);
  writer.write(payload_size);
  writer.write<uint8_t>(IPPROTO_ICMPV6);
  writer.write(hop_limit);
  writer.write_bytes(source.bytes);
  writer.write_bytes(all_nodes.bytes);
  writer.write(type_and_code);
  writer.write(complement_sum(sum_words(source.bytes) + sum_words(all_nodes.bytes) + payload_size + IPPROTO_ICMPV6 +
                              type_and_code + sum_words(id)));
  writer.write(id);
  return packet;
}

// Compares at most 64 bits, because an address from DHCPv6 has the length 128.
bool is_in_link_prefix(const IpPrefix& prefix, const IpAddress& address) {
  return (prefix.address.get_word(0) ^ address.get_word(0)) >> (64 - std::clamp<int>(prefix.length, 1, 64)) == 0;
}

FileDescriptor open_raw_socket(int family, int type, int protocol) {
  return FileDescriptor(check_system_call(socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
                                          "cannot open a socket for echo requests (it needs CAP_NET_RAW)"));
}

}  // namespace

// With protocol 0 the packet socket receives nothing.
RouterEchoSocket::RouterEchoSocket()
    : request_socket_(open_raw_socket(AF_PACKET, SOCK_DGRAM, 0)),
      reply_socket_(open_raw_socket(AF_INET6, SOCK_RAW, IPPROTO_ICMPV6)) {
  icmp6_filter filter{};
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ICMP6_ECHO_REPLY, &filter);
  check_system_call(setsockopt(reply_socket_.get(), IPPROTO_ICMPV6, ICMP6_FILTER, &filter, sizeof filter),
                    "cannot set the socket option ICMP6_FILTER");
}

void RouterEchoSocket::send_requests(unsigned interface_index, const std::vector<IpPrefix>& sources,
                                     const std::vector<MacAddress>& routers) {
  requests_.clear();
  sockaddr_ll destination{.sll_family = AF_PACKET,
                          .sll_protocol = htons(ETHERTYPE_IPV6),
                          .sll_ifindex = static_cast<int>(interface_index),
                          .sll_halen = ETH_ALEN};
  for (const IpPrefix& source : sources) {
    for (const MacAddress& router : routers) {
      requests_.push_back({.id = next_id_++, .source = source});
      const EchoRequest packet = make_echo_request(source.address, requests_.back().id);
      std::ranges::copy(router, destination.sll_addr);
      // A request that cannot be sent has no reply.
      sendto(request_socket_.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&destination),
             sizeof destination);
    }
  }
}

std::vector<IpAddress> RouterEchoSocket::read_confirmed_sources() {
  constexpr int max_read_count = 256;
  for (int count = 0; count < max_read_count; ++count) {
    icmp6_hdr reply{};
    NativeAddress sender{};
    socklen_t size = sizeof sender;
    if (recvfrom(reply_socket_.get(), &reply, sizeof reply, 0, &sender.generic, &size) < 0) break;
    const auto request = std::ranges::find(requests_, ntohl(reply.icmp6_data32[0]), &Request::id);
    // A router without the prefix can still reply through another router.
    if (request != requests_.end() && is_in_link_prefix(request->source, from_native_address(&sender.generic).address))
      request->has_reply = true;
  }
  std::vector<IpAddress> sources;
  for (const Request& request : requests_) {
    if (sources.empty() || sources.back() != request.source.address) sources.push_back(request.source.address);
  }
  for (const Request& request : requests_) {
    if (!request.has_reply) std::erase(sources, request.source.address);
  }
  if (!sources.empty()) requests_.clear();
  return sources;
}

}  // namespace stackbond
