#include "net/tcp_peers.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <netinet/in.h>

#include <system_error>

#include "net/netlink_request.h"

namespace stackbond {
namespace {

// TCP_ESTABLISHED of <netinet/tcp.h>, which conflicts with <linux/tcp.h> and lacks tcpi_bytes_received.
constexpr unsigned established_state = 1;

// Returns true if the kernel does not report the byte count.
bool has_received_data(const nlmsghdr* message) {
  constexpr size_t offset = offsetof(tcp_info, tcpi_bytes_received);
  const ByteView information = find_attribute<inet_diag_msg>(message, INET_DIAG_INFO);
  uint64_t byte_count = 0;
  if (information.size() < offset + sizeof byte_count) return true;
  read_attribute(information.subspan(offset, sizeof byte_count), byte_count);
  return byte_count > 0;
}

}  // namespace

std::vector<IpAddress> list_tcp_peers(uint16_t port) {
  std::vector<IpAddress> addresses;
  const auto add_address = [&](const nlmsghdr* message) {
    if (!has_received_data(message)) return;
    addresses.push_back(IpAddress::from_ipv4(ntohl(get_header<inet_diag_msg>(message).id.idiag_dst[0])));
  };
  try {
    for (const auto& id :
         {inet_diag_sockid{.idiag_sport = htons(port)}, inet_diag_sockid{.idiag_dport = htons(port)}}) {
      const NetlinkRequest request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
                                   inet_diag_req_v2{.sdiag_family = AF_INET,
                                                    .sdiag_protocol = IPPROTO_TCP,
                                                    .idiag_ext = 1U << (INET_DIAG_INFO - 1),
                                                    .idiag_states = 1U << established_state,
                                                    .id = id});
      read_netlink_dump(NETLINK_SOCK_DIAG, request, "cannot list the TCP connections", add_address);
    }
  } catch (const std::system_error&) {
    return {};
  }
  return addresses;
}

}  // namespace stackbond
