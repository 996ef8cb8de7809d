#include "net/netlink.h"

#include <linux/ethtool.h>
#include <linux/gen_stats.h>
#include <linux/neighbour.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>

#include "net/native_address.h"
#include "net/netlink_request.h"

namespace stackbond {
namespace {

constexpr unsigned routing_groups =
    RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE | RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1);

std::string read_string_attribute(ByteView attribute) { return {attribute.begin(), std::ranges::find(attribute, 0)}; }

template <typename Header>
NetlinkRequest make_request(uint16_t type, const Header& header) {
  return {type, static_cast<uint16_t>(NLM_F_ACK | (type == RTM_NEWADDR || type == RTM_NEWROUTE ? NLM_F_CREATE : 0)),
          header};
}

bool is_already_applied(uint16_t request_type, int error_number) {
  // A kernel without IPv6 has no link-local address to disable.
  if (request_type == RTM_NEWLINK) return error_number == EAFNOSUPPORT;
  return error_number == EEXIST || (request_type == RTM_DELROUTE && error_number == ESRCH) ||
         (request_type == RTM_DELNEIGH && error_number == ENOENT) ||
         (request_type == RTM_DELADDR && error_number == EADDRNOTAVAIL);
}

}  // namespace

std::vector<NetworkDevice> list_network_devices() {
  const NetlinkRequest request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
  mnl_attr_put_u32(request.get_message(), IFLA_EXT_MASK, RTEXT_FILTER_SKIP_STATS);
  std::vector<NetworkDevice> devices;
  read_netlink_dump(NETLINK_ROUTE, request, "cannot list the devices", [&](const nlmsghdr* message) {
    const auto find_link_attribute = [message](uint16_t type) { return find_attribute<ifinfomsg>(message, type); };
    NetworkDevice device{static_cast<unsigned>(get_header<ifinfomsg>(message).ifi_index),
                         read_string_attribute(find_link_attribute(IFLA_IFNAME)),
                         read_string_attribute(find_attribute(find_link_attribute(IFLA_LINKINFO), IFLA_INFO_KIND))};
    // For one end of a pair, IFLA_LINK is the other end.
    if (find_link_attribute(IFLA_LINK_NETNSID).empty() && device.kind != "veth" && device.kind != "netkit")
      read_attribute(find_link_attribute(IFLA_LINK), device.lower_index);
    read_attribute(find_link_attribute(IFLA_MASTER), device.master_index);
    devices.push_back(std::move(device));
  });
  return devices;
}

std::vector<Qdisc> list_qdiscs() {
  const NetlinkRequest request(RTM_GETQDISC, NLM_F_DUMP, tcmsg{});
  std::vector<Qdisc> qdiscs;
  read_netlink_dump(NETLINK_ROUTE, request, "cannot list the qdiscs", [&](const nlmsghdr* message) {
    const auto& header = get_header<tcmsg>(message);
    gnet_stats_queue statistics{};
    read_attribute(find_attribute(find_attribute<tcmsg>(message, TCA_STATS2), TCA_STATS_QUEUE), statistics);
    qdiscs.push_back({static_cast<unsigned>(header.tcm_ifindex), header.tcm_parent, header.tcm_handle,
                      read_string_attribute(find_attribute<tcmsg>(message, TCA_KIND)), statistics.drops});
  });
  return qdiscs;
}

bool disable_lro(const std::string& device_name) {
  const FileDescriptor descriptor(
      check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  ethtool_value flags{.cmd = ETHTOOL_GFLAGS};
  ifreq request{};
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&flags);
  check_system_call(ioctl(descriptor.get(), SIOCETHTOOL, &request), "cannot read the offloads of " + device_name);
  if ((flags.data & ETH_FLAG_LRO) == 0) return false;
  flags = {.cmd = ETHTOOL_SFLAGS, .data = flags.data & ~uint32_t{ETH_FLAG_LRO}};
  check_system_call(ioctl(descriptor.get(), SIOCETHTOOL, &request), "cannot turn off LRO of " + device_name);
  return true;
}

Netlink::Netlink(uint8_t table_id, uint32_t ipv4_next_hop)
    : socket_(open_netlink_socket(0, 0)), table_id_(table_id), ipv4_next_hop_(ipv4_next_hop) {}

void Netlink::set_link_up(unsigned interface_index, uint32_t mtu, uint32_t queue_length) {
  const NetlinkRequest request = make_request(
      RTM_NEWLINK,
      ifinfomsg{.ifi_index = static_cast<int>(interface_index), .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  mnl_attr_put_u32(request.get_message(), IFLA_MTU, mtu);
  mnl_attr_put_u32(request.get_message(), IFLA_TXQLEN, queue_length);
  send_request(request.get_message(), "cannot bring the interface up");
}

void Netlink::disable_link_local_address(unsigned interface_index) {
  const NetlinkRequest request = make_request(RTM_NEWLINK, ifinfomsg{.ifi_index = static_cast<int>(interface_index)});
  nlmsghdr* message = request.get_message();
  nlattr* families = mnl_attr_nest_start(message, IFLA_AF_SPEC);
  nlattr* ipv6 = mnl_attr_nest_start(message, AF_INET6);
  mnl_attr_put_u8(message, IFLA_INET6_ADDR_GEN_MODE, IN6_ADDR_GEN_MODE_NONE);
  mnl_attr_nest_end(message, ipv6);
  mnl_attr_nest_end(message, families);
  send_request(message, "cannot disable the IPv6 link-local address");
}

void Netlink::remove_queue(unsigned interface_index) { replace_qdisc({interface_index, TC_H_ROOT, 0, "noqueue"}); }

void Netlink::replace_qdisc(const Qdisc& qdisc) {
  const NetlinkRequest request(RTM_NEWQDISC, NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE,
                               tcmsg{.tcm_ifindex = static_cast<int>(qdisc.interface_index),
                                     .tcm_handle = qdisc.handle,
                                     .tcm_parent = qdisc.parent});
  mnl_attr_put_strz(request.get_message(), TCA_KIND, qdisc.kind.c_str());
  send_request(request.get_message(), "cannot set the qdisc " + qdisc.kind);
}

void Netlink::remove_unresolved_neighbours(unsigned interface_index) {
  constexpr const char* action = "cannot list the neighbours";
  const auto index = static_cast<int>(interface_index);
  const NetlinkRequest dump_request(RTM_GETNEIGH, NLM_F_DUMP, ndmsg{});
  mnl_attr_put_u32(dump_request.get_message(), NDA_IFINDEX, interface_index);
  check_system_call(mnl_socket_sendto(socket_.get(), dump_request.get_message(), dump_request.get_message()->nlmsg_len),
                    action);
  std::vector<IpAddress> addresses;
  alignas(nlmsghdr) std::array<uint8_t, 32768> reply{};
  for (bool is_done = false; !is_done;) {
    auto size =
        static_cast<int>(check_system_call(mnl_socket_recvfrom(socket_.get(), reply.data(), reply.size()), action));
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(reply.data()); mnl_nlmsg_ok(message, size);
         message = mnl_nlmsg_next(message, &size)) {
      is_done = message->nlmsg_type != RTM_NEWNEIGH;
      if (is_done) break;
      const auto& header = get_header<ndmsg>(message);
      if (header.ndm_ifindex == index && header.ndm_state == NUD_INCOMPLETE)
        addresses.push_back(IpAddress::from_bytes(find_attribute<ndmsg>(message, NDA_DST)));
    }
  }
  for (const IpAddress& address : addresses) {
    NetlinkRequest request(
        RTM_DELNEIGH, NLM_F_ACK,
        ndmsg{.ndm_family = static_cast<uint8_t>(get_address_family(address)), .ndm_ifindex = index});
    request.add_address(NDA_DST, address);
    send_request(request.get_message(), "cannot remove the neighbour " + address.to_string());
  }
}

void Netlink::add_address(unsigned interface_index, const IpPrefix& address) {
  change_address(RTM_NEWADDR, interface_index, address, "cannot add the address " + address.to_string());
}

void Netlink::remove_address(unsigned interface_index, const IpPrefix& address) {
  change_address(RTM_DELADDR, interface_index, address, "cannot remove the address " + address.to_string());
}

void Netlink::add_route_with_metric(unsigned interface_index, const IpPrefix& destination, uint32_t metric) {
  change_route(RTM_NEWROUTE, interface_index, destination, metric, "cannot add the route " + destination.to_string());
}

void Netlink::remove_route_with_metric(unsigned interface_index, const IpPrefix& destination, uint32_t metric) {
  change_route(RTM_DELROUTE, interface_index, destination, metric,
               "cannot remove the route " + destination.to_string());
}

void Netlink::change_address(uint16_t type, unsigned interface_index, const IpPrefix& address,
                             std::string_view action) {
  NetlinkRequest request =
      make_request(type, ifaddrmsg{.ifa_family = static_cast<uint8_t>(get_address_family(address.address)),
                                   .ifa_prefixlen = address.length,
                                   .ifa_flags = static_cast<uint8_t>(address.address.is_ipv4() ? 0 : IFA_F_NODAD),
                                   .ifa_index = interface_index});
  request.add_address(IFA_LOCAL, address.address);
  request.add_address(IFA_ADDRESS, address.address);
  send_request(request.get_message(), action);
}

void Netlink::change_route(uint16_t type, unsigned interface_index, const IpPrefix& destination, uint32_t metric,
                           std::string_view action) {
  const bool has_next_hop = destination.address.is_ipv4() && ipv4_next_hop_ != 0;
  NetlinkRequest request =
      make_request(type, rtmsg{.rtm_family = static_cast<uint8_t>(get_address_family(destination.address)),
                               .rtm_dst_len = destination.length,
                               .rtm_table = table_id_,
                               .rtm_protocol = RTPROT_STATIC,
                               .rtm_scope = static_cast<uint8_t>(has_next_hop ? RT_SCOPE_UNIVERSE : RT_SCOPE_LINK),
                               .rtm_type = RTN_UNICAST,
                               .rtm_flags = has_next_hop ? RTNH_F_ONLINK : 0U});
  if (has_next_hop) request.add_address(RTA_GATEWAY, IpAddress::from_ipv4(ipv4_next_hop_));
  request.add_address(RTA_DST, destination.address);
  mnl_attr_put_u32(request.get_message(), RTA_OIF, interface_index);
  // IPv6 replaces 0 with 1024.
  mnl_attr_put_u32(request.get_message(), RTA_PRIORITY, std::max(metric, destination.address.is_ipv4() ? 0U : 1U));
  send_request(request.get_message(), action);
}

void Netlink::send_request(nlmsghdr* message, std::string_view action) {
  message->nlmsg_seq = ++last_sequence_;
  check_system_call(mnl_socket_sendto(socket_.get(), message, message->nlmsg_len), action);
  alignas(nlmsghdr) std::array<uint8_t, 1024> reply{};
  const ssize_t size = check_system_call(mnl_socket_recvfrom(socket_.get(), reply.data(), reply.size()), action);
  if (mnl_cb_run(reply.data(), size, last_sequence_, mnl_socket_get_portid(socket_.get()), nullptr, nullptr) < 0 &&
      !is_already_applied(message->nlmsg_type, errno)) {
    throw_system_error(std::string(action) + (errno == EPERM ? " (it needs CAP_NET_ADMIN)" : ""));
  }
}

InterfaceMonitor::InterfaceMonitor(Scope scope)
    : socket_(open_netlink_socket(SOCK_NONBLOCK, RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR |
                                                     (scope == Scope::with_routes ? routing_groups : 0))) {}

int InterfaceMonitor::get_descriptor() const { return mnl_socket_get_fd(socket_.get()); }

void InterfaceMonitor::discard_notifications() {
  constexpr int max_notification_count = 256;
  for (int count = 0; count < max_notification_count; ++count) {
    if (recv(get_descriptor(), nullptr, 0, MSG_TRUNC) < 0 && errno != ENOBUFS) return;
  }
}

}  // namespace stackbond
