#include "lab/deployment/route_socket.h"

#include <arpa/inet.h>
#include <libmnl/libmnl.h>
#include <linux/neighbour.h>
#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <cstring>

#include "base/ids.h"
#include "net/native_address.h"
#include "net/netlink_request.h"

namespace stackbond::lab {
namespace {

void put_address(nlmsghdr* message, uint16_t type, const IpAddress& address) {
  mnl_attr_put(message, type, address.get_bytes().size(), address.get_bytes().data());
}

}  // namespace

RouteSocket::RouteSocket(const NetworkNamespace& network_namespace, const char* device_name)
    : socket_(nullptr, mnl_socket_close) {
  network_namespace.run_inside([&] {
    device_index_ = if_nametoindex(device_name);
    socket_.reset(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC));
    check_system_call(socket_ ? 0 : -1, "open a netlink socket");
  });
}

void RouteSocket::set_neighbour(const IpAddress& address, const MacAddress& mac_address) {
  nlmsghdr* request = start_request(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK);
  *static_cast<ndmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(ndmsg))) = {
      .ndm_family = static_cast<uint8_t>(get_address_family(address)),
      .ndm_ifindex = static_cast<int>(device_index_),
      .ndm_state = NUD_PERMANENT};
  put_address(request, NDA_DST, address);
  mnl_attr_put(request, NDA_LLADDR, mac_address.size(), mac_address.data());
  exchange_request();
}

nlmsghdr* RouteSocket::start_route_request(uint16_t type, uint16_t flags, const IpPrefix& prefix) {
  nlmsghdr* request = start_request(type, flags | NLM_F_ACK);
  *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(rtmsg))) = {
      .rtm_family = static_cast<uint8_t>(get_address_family(prefix.address)),
      .rtm_dst_len = prefix.length,
      .rtm_table = RT_TABLE_MAIN,
      .rtm_protocol = RTPROT_BGP,
      .rtm_type = RTN_UNICAST};
  put_address(request, RTA_DST, prefix.address);
  return request;
}

void RouteSocket::set_route(const IpPrefix& prefix, const IpAddress& next_hop, const std::optional<IpAddress>& source) {
  nlmsghdr* request = start_route_request(RTM_NEWROUTE, NLM_F_CREATE | NLM_F_REPLACE, prefix);
  put_address(request, RTA_GATEWAY, next_hop);
  mnl_attr_put_u32(request, RTA_OIF, device_index_);
  if (source) put_address(request, RTA_PREFSRC, *source);
  nlattr* metrics = mnl_attr_nest_start(request, RTA_METRICS);
  mnl_attr_put_u32(request, RTAX_MTU, max_packet_size);
  mnl_attr_nest_end(request, metrics);
  exchange_request();
}

void RouteSocket::remove_route(const IpPrefix& prefix) {
  start_route_request(RTM_DELROUTE, 0, prefix);
  exchange_request();
}

std::vector<RouteSocket::ListedRoute> RouteSocket::list_routes() {
  std::vector<ListedRoute> routes;
  const auto add_route = [](const nlmsghdr* message, void* output) {
    const auto& header = get_header<rtmsg>(message);
    uint32_t metric = 0;
    if (const ByteView bytes = find_attribute<rtmsg>(message, RTA_PRIORITY); bytes.size() == sizeof metric)
      std::memcpy(&metric, bytes.data(), sizeof metric);
    static_cast<decltype(routes)*>(output)->push_back(
        {header.rtm_table,
         metric,
         {IpAddress::from_bytes(find_attribute<rtmsg>(message, RTA_DST)), header.rtm_dst_len}});
    return MNL_CB_OK;
  };
  nlmsghdr* request = start_request(RTM_GETROUTE, NLM_F_DUMP);
  mnl_nlmsg_put_extra_header(request, sizeof(rtmsg));
  check_system_call(mnl_socket_sendto(socket_.get(), request, request->nlmsg_len), "send a netlink request");
  for (int status = MNL_CB_OK; status == MNL_CB_OK;) {
    const ssize_t size = check_system_call(mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()),
                                           "receive a netlink reply");
    status = check_system_call(mnl_cb_run(buffer_.data(), size, 0, 0, add_route, &routes), "list the routes");
  }
  return routes;
}

void RouteSocket::set_resilient_group(uint32_t group_id, std::span<const uint32_t> next_hop_ids,
                                      std::chrono::seconds idle_timeout) {
  std::vector<nexthop_grp> members;
  for (const uint32_t id : next_hop_ids) members.push_back({.id = id});
  nlmsghdr* request = start_request(RTM_NEWNEXTHOP, NLM_F_CREATE | NLM_F_REPLACE | NLM_F_ACK);
  mnl_nlmsg_put_extra_header(request, sizeof(nhmsg));
  mnl_attr_put_u32(request, NHA_ID, group_id);
  mnl_attr_put_u16(request, NHA_GROUP_TYPE, NEXTHOP_GRP_TYPE_RES);
  nlattr* parameters = mnl_attr_nest_start(request, NHA_RES_GROUP);
  mnl_attr_put_u16(request, NHA_RES_GROUP_BUCKETS, UINT16_MAX);
  mnl_attr_put_u32(request, NHA_RES_GROUP_IDLE_TIMER,
                   static_cast<uint32_t>(idle_timeout.count() * sysconf(_SC_CLK_TCK)));
  mnl_attr_nest_end(request, parameters);
  STACKBOND_CHECK(
      mnl_attr_put_check(request, buffer_.size(), NHA_GROUP, std::span(members).size_bytes(), members.data()));
  exchange_request();
}

nlmsghdr* RouteSocket::start_request(uint16_t type, uint16_t flags) {
  nlmsghdr* request = mnl_nlmsg_put_header(buffer_.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | flags;
  return request;
}

const nlmsghdr* RouteSocket::exchange_request() {
  const auto* message = reinterpret_cast<const nlmsghdr*>(buffer_.data());
  check_system_call(mnl_socket_sendto(socket_.get(), message, message->nlmsg_len), "send a netlink request");
  check_system_call(mnl_socket_recvfrom(socket_.get(), buffer_.data(), buffer_.size()), "receive a netlink reply");
  if (message->nlmsg_type == NLMSG_ERROR) {
    const int error = static_cast<const nlmsgerr*>(mnl_nlmsg_get_payload(message))->error;
    if (error != 0) throw std::system_error(-error, std::generic_category(), "netlink request");
  }
  return message;
}

}  // namespace stackbond::lab
