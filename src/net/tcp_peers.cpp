#include "net/tcp_peers.h"

#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <system_error>

#include "net/netlink_request.h"

namespace stackbond {

std::vector<IpAddress> list_tcp_peers(uint16_t port) {
  std::vector<IpAddress> addresses;
  const auto add_address = [&](const nlmsghdr* message) {
    addresses.push_back(IpAddress::from_ipv4(ntohl(get_header<inet_diag_msg>(message).id.idiag_dst[0])));
  };
  try {
    for (const auto& id :
         {inet_diag_sockid{.idiag_sport = htons(port)}, inet_diag_sockid{.idiag_dport = htons(port)}}) {
      const NetlinkRequest request(
          SOCK_DIAG_BY_FAMILY, NLM_F_DUMP,
          inet_diag_req_v2{
              .sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP, .idiag_states = 1U << TCP_ESTABLISHED, .id = id});
      read_netlink_dump(NETLINK_SOCK_DIAG, request, "cannot list the TCP connections", add_address);
    }
  } catch (const std::system_error&) {
    return {};
  }
  return addresses;
}

}  // namespace stackbond
