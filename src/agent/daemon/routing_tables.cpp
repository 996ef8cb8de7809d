#include "agent/daemon/routing_tables.h"

#include <linux/fib_rules.h>
#include <linux/icmpv6.h>
#include <linux/neighbour.h>

#include <cerrno>

#include "net/native_address.h"
#include "net/netlink_request.h"

namespace stackbond {
namespace {

constexpr size_t max_reply_size = 32768;
// systemd-networkd deletes the routes and rules of every other protocol when it configures a link.
constexpr uint8_t entry_protocol = RTPROT_KERNEL;

uint16_t get_change_flags(uint16_t type) {
  return type == RTM_NEWROUTE || type == RTM_NEWRULE ? NLM_F_ACK | NLM_F_CREATE | NLM_F_EXCL : NLM_F_ACK;
}

// RTA_VIA holds a gateway of the other address family, after that family's number.
std::optional<IpAddress> read_gateway(ByteView gateway_attribute, ByteView via_attribute) {
  if (via_attribute.size() == sizeof(sa_family_t) + sizeof(in6_addr))
    return IpAddress::from_bytes(via_attribute.subspan(sizeof(sa_family_t)));
  return gateway_attribute.empty() ? std::nullopt : std::optional(IpAddress::from_bytes(gateway_attribute));
}

void add_gateway(const IpAddress& destination, const IpAddress& gateway, NetlinkRequest& request) {
  if (gateway.is_ipv4() == destination.is_ipv4()) return request.add_address(RTA_GATEWAY, gateway);
  const sa_family_t family = AF_INET6;
  std::array<uint8_t, sizeof family + sizeof(in6_addr)> via{};
  std::memcpy(via.data(), &family, sizeof family);
  std::ranges::copy(gateway.bytes, via.begin() + sizeof family);
  mnl_attr_put(request.get_message(), RTA_VIA, via.size(), via.data());
}

// Appends a copy of `route` for each next hop in the RTA_MULTIPATH attribute `next_hops`.
void append_next_hops(KernelRoute route, ByteView next_hops, std::vector<KernelRoute>& routes) {
  for (rtnexthop hop{}; next_hops.size() >= sizeof hop; next_hops = next_hops.subspan(hop.rtnh_len)) {
    std::memcpy(&hop, next_hops.data(), sizeof hop);
    if (hop.rtnh_len < sizeof hop || hop.rtnh_len > next_hops.size()) return;
    route.interface_index = hop.rtnh_ifindex;
    const ByteView attributes = next_hops.first(hop.rtnh_len).subspan(sizeof hop);
    route.gateway = read_gateway(find_attribute(attributes, RTA_GATEWAY), find_attribute(attributes, RTA_VIA));
    routes.push_back(route);
  }
}

int read_router_preference(const nlmsghdr* message) {
  const ByteView attribute = find_attribute<rtmsg>(message, RTA_PREF);
  if (attribute.empty()) return 0;
  if (attribute[0] == ICMPV6_ROUTER_PREF_LOW) return -1;
  return attribute[0] == ICMPV6_ROUTER_PREF_HIGH ? 1 : 0;
}

int append_route(const nlmsghdr* message, void* output) {
  auto& routes = *static_cast<std::vector<KernelRoute>*>(output);
  const auto& header = get_header<rtmsg>(message);
  // A dump also lists each learned path MTU and redirect, as a cloned host route.
  if ((header.rtm_family != AF_INET && header.rtm_family != AF_INET6) || (header.rtm_flags & RTM_F_CLONED) != 0) {
    return MNL_CB_OK;
  }
  KernelRoute route;
  route.destination = header.rtm_family == AF_INET ? IpAddress::from_ipv4(0) : IpAddress{};
  route.prefix_length = header.rtm_dst_len;
  if (route.prefix_length > 0) route.destination = IpAddress::from_bytes(find_attribute<rtmsg>(message, RTA_DST));
  read_attribute(find_attribute<rtmsg>(message, RTA_TABLE), route.table_id);
  read_attribute(find_attribute<rtmsg>(message, RTA_PRIORITY), route.metric);
  if (header.rtm_type == RTN_UNICAST) read_attribute(find_attribute<rtmsg>(message, RTA_OIF), route.interface_index);
  route.router_preference = read_router_preference(message);
  route.is_learned =
      route.table_id == Netlink::main_table_id &&
      (header.rtm_protocol == RTPROT_KERNEL || header.rtm_protocol == RTPROT_DHCP || header.rtm_protocol == RTPROT_RA);
  rta_cacheinfo cache_info{};
  read_attribute(find_attribute<rtmsg>(message, RTA_CACHEINFO), cache_info);
  route.is_permanent_network = route.is_learned && header.rtm_protocol == RTPROT_KERNEL && cache_info.rta_expires == 0;
  route.is_unreachable = header.rtm_type == RTN_UNREACHABLE;
  route.gateway = read_gateway(find_attribute<rtmsg>(message, RTA_GATEWAY), find_attribute<rtmsg>(message, RTA_VIA));
  if (const ByteView source = find_attribute<rtmsg>(message, RTA_PREFSRC); !source.empty())
    route.preferred_source = IpAddress::from_bytes(source);
  if (const ByteView next_hops = find_attribute<rtmsg>(message, RTA_MULTIPATH); !next_hops.empty()) {
    append_next_hops(route, next_hops, routes);
  } else {
    routes.push_back(route);
  }
  return MNL_CB_OK;
}

int insert_resolved_neighbour(const nlmsghdr* message, void* output) {
  const auto& header = get_header<ndmsg>(message);
  if (header.ndm_state != NUD_NONE && (header.ndm_state & (NUD_INCOMPLETE | NUD_FAILED)) == 0) {
    static_cast<std::set<KernelHop>*>(output)->insert(
        {static_cast<unsigned>(header.ndm_ifindex), IpAddress::from_bytes(find_attribute<ndmsg>(message, NDA_DST))});
  }
  return MNL_CB_OK;
}

// A cellular modem's gateway is often outside the prefix of its address. Without the flag, Linux would also look for an
// IPv6 gateway in the uplink's own table, and fail at its throw route.
uint8_t get_hop_flags(const KernelHop& hop) { return hop.gateway ? RTNH_F_ONLINK : 0; }

void add_next_hops(const IpAddress& destination, const std::vector<KernelHop>& hops, NetlinkRequest& request) {
  nlmsghdr* message = request.get_message();
  nlattr* attribute = mnl_attr_nest_start(message, RTA_MULTIPATH);
  for (const KernelHop& hop : hops) {
    const uint32_t start_size = message->nlmsg_len;
    auto* header = static_cast<rtnexthop*>(mnl_nlmsg_put_extra_header(message, sizeof(rtnexthop)));
    if (hop.gateway) add_gateway(destination, *hop.gateway, request);
    *header = {.rtnh_len = static_cast<uint16_t>(message->nlmsg_len - start_size),
               .rtnh_flags = get_hop_flags(hop),
               .rtnh_ifindex = static_cast<int>(hop.interface_index)};
  }
  mnl_attr_nest_end(message, attribute);
}

void add_port_range(uint16_t attribute_type, const PortRange& ports, NetlinkRequest& request) {
  const fib_rule_port_range range{ports.first, ports.second};
  mnl_attr_put(request.get_message(), attribute_type, sizeof range, &range);
}

}  // namespace

RoutingTables::RoutingTables() : socket_(open_netlink_socket(0, 0)) {}

std::vector<KernelRoute> RoutingTables::list_routes() {
  std::vector<KernelRoute> routes;
  const NetlinkRequest request(RTM_GETROUTE, NLM_F_DUMP, rtmsg{});
  exchange_request(request.get_message(), "cannot list the routes", append_route, &routes);
  return routes;
}

std::set<KernelHop> RoutingTables::list_resolved_ipv6_neighbours() {
  std::set<KernelHop> neighbours;
  const NetlinkRequest request(RTM_GETNEIGH, NLM_F_DUMP, ndmsg{.ndm_family = AF_INET6});
  exchange_request(request.get_message(), "cannot list the neighbours", insert_resolved_neighbour, &neighbours);
  return neighbours;
}

void RoutingTables::resolve_ipv6_neighbour(unsigned interface_index, const IpAddress& address) {
  NetlinkRequest request(
      RTM_NEWNEIGH, NLM_F_ACK | NLM_F_CREATE,
      ndmsg{.ndm_family = AF_INET6, .ndm_ifindex = static_cast<int>(interface_index), .ndm_flags = NTF_USE});
  request.add_address(NDA_DST, address);
  exchange_request(request.get_message(), "cannot resolve the neighbour " + address.to_string());
}

bool RoutingTables::add_entry(const KernelRoute& route) { return change_route(RTM_NEWROUTE, route); }

bool RoutingTables::remove_entry(const KernelRoute& route) { return change_route(RTM_DELROUTE, route); }

bool RoutingTables::add_entry(const KernelRule& rule) { return change_rule(RTM_NEWRULE, rule); }

bool RoutingTables::remove_entry(const KernelRule& rule) { return change_rule(RTM_DELRULE, rule); }

bool RoutingTables::change_route(uint16_t type, const KernelRoute& route) {
  rtmsg header{.rtm_family = static_cast<uint8_t>(get_address_family(route.destination)),
               .rtm_dst_len = route.prefix_length,
               .rtm_protocol = static_cast<uint8_t>(type == RTM_NEWROUTE ? entry_protocol : RTPROT_UNSPEC),
               .rtm_type = static_cast<uint8_t>(route.interface_index != 0 ? RTN_UNICAST
                                                : route.is_unreachable     ? RTN_UNREACHABLE
                                                                           : RTN_THROW)};
  std::vector<KernelHop> hops{{route.interface_index, route.gateway}};
  hops.insert(hops.end(), route.further_hops.begin(), route.further_hops.end());
  if (type == RTM_NEWROUTE && hops.size() == 1) header.rtm_flags = get_hop_flags(hops.front());
  NetlinkRequest request(type, get_change_flags(type), header);
  request.add_address(RTA_DST, route.destination);
  mnl_attr_put_u32(request.get_message(), RTA_TABLE, route.table_id);
  if (route.metric != 0) mnl_attr_put_u32(request.get_message(), RTA_PRIORITY, route.metric);
  if (type == RTM_NEWROUTE && route.preferred_source) request.add_address(RTA_PREFSRC, *route.preferred_source);
  if (hops.size() > 1) {
    add_next_hops(route.destination, hops, request);
  } else {
    if (route.interface_index != 0) mnl_attr_put_u32(request.get_message(), RTA_OIF, route.interface_index);
    if (route.gateway) add_gateway(route.destination, *route.gateway, request);
  }
  return exchange_request(request.get_message(), "cannot change a route of table " + std::to_string(route.table_id));
}

bool RoutingTables::change_rule(uint16_t type, const KernelRule& rule) {
  const size_t source_length = rule.source_address ? 8 * rule.source_address->get_bytes().size() : 0;
  NetlinkRequest request(type, get_change_flags(type),
                         fib_rule_hdr{.family = static_cast<uint8_t>(rule.is_ipv4 ? AF_INET : AF_INET6),
                                      .src_len = static_cast<uint8_t>(source_length),
                                      .action = FR_ACT_TO_TBL,
                                      .flags = rule.is_forwarded_only ? FIB_RULE_INVERT : 0U});
  mnl_attr_put_u32(request.get_message(), FRA_TABLE,
                   rule.selects_main_table || rule.is_exception ? Netlink::main_table_id : rule.table_id);
  mnl_attr_put_u32(request.get_message(), FRA_PRIORITY, rule.table_id % rule_priority_modulus);
  if (type == RTM_NEWRULE) mnl_attr_put_u8(request.get_message(), FRA_PROTOCOL, entry_protocol);
  if (rule.source_address) request.add_address(FRA_SRC, *rule.source_address);
  if (rule.is_exception) mnl_attr_put_u32(request.get_message(), FRA_SUPPRESS_PREFIXLEN, 0);
  // The host's own packets count as arriving on the loopback interface.
  if (rule.is_forwarded_only) mnl_attr_put_strz(request.get_message(), FRA_IIFNAME, "lo");
  if (rule.is_tcp_only) mnl_attr_put_u8(request.get_message(), FRA_IP_PROTO, IPPROTO_TCP);
  if (rule.source_ports) add_port_range(FRA_SPORT_RANGE, *rule.source_ports, request);
  if (rule.destination_ports) add_port_range(FRA_DPORT_RANGE, *rule.destination_ports, request);
  if (!rule.output_interface.empty())
    mnl_attr_put_strz(request.get_message(), FRA_OIFNAME, rule.output_interface.c_str());
  return exchange_request(request.get_message(), "cannot change a rule for table " + std::to_string(rule.table_id));
}

bool RoutingTables::exchange_request(const nlmsghdr* request, std::string_view action, mnl_cb_t handle_reply,
                                     void* output) {
  check_system_call(mnl_socket_sendto(socket_.get(), request, request->nlmsg_len), action);
  Bytes reply(max_reply_size);
  int status = MNL_CB_OK;
  while (status == MNL_CB_OK) {
    const ssize_t size = check_system_call(mnl_socket_recvfrom(socket_.get(), reply.data(), reply.size()), action);
    status = mnl_cb_run(reply.data(), size, 0, 0, handle_reply, output);
  }
  if (status == MNL_CB_STOP) return true;
  // A kernel without IPv6 or without policy routing has no rule to remove.
  const bool is_unsupported = request->nlmsg_type == RTM_DELRULE && (errno == EAFNOSUPPORT || errno == EOPNOTSUPP);
  if (errno == EEXIST || errno == ESRCH || errno == ENOENT || is_unsupported) return false;
  const int error_number = errno;
  // The rest of an interrupted dump must not be taken for the next reply.
  socket_ = open_netlink_socket(0, 0);
  errno = error_number;
  throw_system_error(action);
}

}  // namespace stackbond
