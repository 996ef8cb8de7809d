#pragma once

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include "net/route_announcer.h"
#include "tests/net/private_network.h"

namespace stackbond {

// Returns the number of routes in the announcer's table, of both address families, that have `required_flags`.
inline size_t count_routes(unsigned required_flags = 0) {
  const NetlinkSocket socket(mnl_socket_open(NETLINK_ROUTE), mnl_socket_close);
  std::vector<uint32_t> buffer(8192);
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = RTM_GETROUTE;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(rtmsg));
  EXPECT_GT(mnl_socket_sendto(socket.get(), request, request->nlmsg_len), 0);
  const auto append_flags = [](const nlmsghdr* message, void* flags) {
    const auto* route = static_cast<const rtmsg*>(mnl_nlmsg_get_payload(message));
    if (route->rtm_table == RouteAnnouncer::routing_table_id)
      static_cast<std::vector<unsigned>*>(flags)->push_back(route->rtm_flags);
    return MNL_CB_OK;
  };
  std::vector<unsigned> route_flags;
  for (int status = MNL_CB_OK; status == MNL_CB_OK;) {
    const ssize_t size = check_system_call(mnl_socket_recvfrom(socket.get(), buffer.data(), 4 * buffer.size()), "recv");
    status = mnl_cb_run(buffer.data(), size, 0, 0, append_flags, &route_flags);
  }
  return std::ranges::count_if(route_flags, [&](unsigned flags) { return (flags & required_flags) == required_flags; });
}

}  // namespace stackbond
