#include "net/route_query.h"

#include <linux/neighbour.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "net/native_address.h"
#include "net/netlink_request.h"

namespace stackbond {
namespace {

constexpr size_t max_reply_size = 8192;
// 240.0.0.1, which normally matches only a default route.
constexpr uint32_t reserved_ipv4_address = 0xf0000001;

uint8_t get_family(const IpAddress& address) { return static_cast<uint8_t>(get_address_family(address)); }

}  // namespace

RouteQuery::RouteQuery() : socket_(open_netlink_socket(0, 0)), reply_(max_reply_size) {}

std::optional<NextHop> RouteQuery::find_next_hop(const DatagramPath& path) {
  const auto address_bits = static_cast<uint8_t>(8 * path.remote.address.get_bytes().size());
  NetlinkRequest request(
      RTM_GETROUTE, 0,
      rtmsg{.rtm_family = get_family(path.remote.address), .rtm_dst_len = address_bits, .rtm_src_len = address_bits});
  request.add_address(RTA_SRC, path.local.address);
  request.add_address(RTA_DST, path.remote.address);
  mnl_attr_put_u8(request.get_message(), RTA_IP_PROTO, IPPROTO_UDP);
  mnl_attr_put_u16(request.get_message(), RTA_SPORT, htons(path.local.port));
  mnl_attr_put_u16(request.get_message(), RTA_DPORT, htons(path.remote.port));
  const nlmsghdr* const reply = exchange_request(request.get_message());
  NextHop next_hop{.address = path.remote.address};
  if (reply == nullptr || get_header<rtmsg>(reply).rtm_type != RTN_UNICAST ||
      !find_attribute<rtmsg>(reply, RTA_ENCAP).empty() ||
      !read_attribute(find_attribute<rtmsg>(reply, RTA_OIF), next_hop.interface_index)) {
    return std::nullopt;
  }
  if (const ByteView gateway = find_attribute<rtmsg>(reply, RTA_GATEWAY); !gateway.empty()) {
    next_hop.address = IpAddress::from_bytes(gateway);
  }
  // A gateway of the other address family, as with unnumbered BGP.
  if (const ByteView via = find_attribute<rtmsg>(reply, RTA_VIA); via.size() > sizeof(rtvia)) {
    next_hop.address = IpAddress::from_bytes(via.subspan(sizeof(rtvia)));
  }
  read_attribute(find_attribute(find_attribute<rtmsg>(reply, RTA_METRICS), RTAX_MTU), next_hop.route_mtu);
  return next_hop;
}

std::optional<EthernetLink> RouteQuery::find_link(const NextHop& next_hop) {
  const auto interface_index = static_cast<int>(next_hop.interface_index);
  EthernetLink link;
  NetlinkRequest neighbour_request(RTM_GETNEIGH, 0,
                                   ndmsg{.ndm_family = get_family(next_hop.address), .ndm_ifindex = interface_index});
  neighbour_request.add_address(NDA_DST, next_hop.address);
  const nlmsghdr* reply = exchange_request(neighbour_request.get_message());
  // A stale entry is confirmed only when the kernel itself sends to it.
  constexpr uint16_t usable_states = NUD_PERMANENT | NUD_REACHABLE | NUD_DELAY | NUD_PROBE;
  if (reply == nullptr || (get_header<ndmsg>(reply).ndm_state & usable_states) == 0 ||
      !read_attribute(find_attribute<ndmsg>(reply, NDA_LLADDR), link.destination)) {
    return std::nullopt;
  }

  // Unlike RTM_GETLINK, these do not wait for the RTNL lock, which any change of any interface holds.
  const int descriptor = mnl_socket_get_fd(socket_.get());
  ifreq request{};
  request.ifr_ifindex = interface_index;
  if (ioctl(descriptor, SIOCGIFNAME, &request) < 0 || ioctl(descriptor, SIOCGIFHWADDR, &request) < 0 ||
      request.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return std::nullopt;
  }
  std::memcpy(link.source.data(), request.ifr_hwaddr.sa_data, link.source.size());
  if (ioctl(descriptor, SIOCGIFMTU, &request) < 0) return std::nullopt;
  const auto mtu = static_cast<uint32_t>(request.ifr_mtu);
  link.mtu = next_hop.route_mtu == 0 ? mtu : std::min(mtu, next_hop.route_mtu);
  return link;
}

void RouteQuery::request_resolution(const NextHop& next_hop) {
  NetlinkRequest request(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_ACK,
                         ndmsg{.ndm_family = get_family(next_hop.address),
                               .ndm_ifindex = static_cast<int>(next_hop.interface_index),
                               .ndm_flags = NTF_USE});
  request.add_address(NDA_DST, next_hop.address);
  exchange_request(request.get_message());
}

std::vector<IpAddress> RouteQuery::list_default_routers() {
  NetlinkRequest request(RTM_GETROUTE, 0,
                         rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_flags = RTM_F_FIB_MATCH});
  request.add_address(RTA_DST, IpAddress::from_ipv4(reserved_ipv4_address));
  const nlmsghdr* const reply = exchange_request(request.get_message());
  if (reply == nullptr || get_header<rtmsg>(reply).rtm_dst_len != 0 ||
      get_header<rtmsg>(reply).rtm_protocol != RTPROT_BIRD) {
    return {};
  }
  std::vector<IpAddress> addresses;
  const auto add_address = [&](ByteView gateway) {
    if (!gateway.empty()) addresses.push_back(IpAddress::from_bytes(gateway));
  };
  add_address(find_attribute<rtmsg>(reply, RTA_GATEWAY));
  for (ByteView hops = find_attribute<rtmsg>(reply, RTA_MULTIPATH); hops.size() >= sizeof(rtnexthop);) {
    rtnexthop hop{};
    read_attribute(hops.first(sizeof hop), hop);
    const size_t size = std::clamp<size_t>(hop.rtnh_len, sizeof hop, hops.size());
    add_address(find_attribute(hops.first(size).subspan(sizeof hop), RTA_GATEWAY));
    hops = hops.subspan(size);
  }
  return addresses;
}

bool RouteQuery::is_local_address(const IpAddress& address) {
  NetlinkRequest request(
      RTM_GETROUTE, 0,
      rtmsg{.rtm_family = get_family(address), .rtm_dst_len = static_cast<uint8_t>(8 * address.get_bytes().size())});
  request.add_address(RTA_DST, address);
  const nlmsghdr* const reply = exchange_request(request.get_message());
  return reply != nullptr && get_header<rtmsg>(reply).rtm_type == RTN_LOCAL;
}

const nlmsghdr* RouteQuery::exchange_request(const nlmsghdr* request) {
  // The kernel queues the reply before the send returns.
  if (mnl_socket_sendto(socket_.get(), request, request->nlmsg_len) < 0) return nullptr;
  const ssize_t size = mnl_socket_recvfrom(socket_.get(), reply_.data(), reply_.size());
  const auto* const reply = reinterpret_cast<const nlmsghdr*>(reply_.data());
  return size > 0 && mnl_nlmsg_ok(reply, static_cast<int>(size)) && reply->nlmsg_type != NLMSG_ERROR ? reply : nullptr;
}

}  // namespace stackbond
