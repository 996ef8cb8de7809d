#include "ctl/setup/bird_config.h"

#include <fmt/ranges.h>

#include "ctl/setup/address_family.h"

namespace stackbond {
namespace {

constexpr const char* host_link_table = R"(
# The routers' IPv6 next hops are looked up here, so they become usable even if the host gets its address late.
ipv6 table links6;
protocol direct { ipv6 { table links6; }; }
)";

constexpr const char* kernel_route_lines = R"(  # Learns that route, which the hosts and the other routers get.
  learn;
  # Only a scan shows that its link has lost the carrier.
  scan time 1;
)";

std::string format_bfd_protocol(const BgpPlan& bgp) {
  if (bgp.bfd_interval_ms == 0) return "";
  return fmt::format(R"(
# A silent peer is down after {} ms.
protocol bfd {{
  accept ipv4 direct;
  strict bind;
  interface "*" {{ interval {} ms; multiplier {}; }};
}}
)",
                     bgp.bfd_interval_ms * BgpPlan::bfd_multiplier, bgp.bfd_interval_ms, BgpPlan::bfd_multiplier);
}

// `template_lines` complete the template from which every BGP session of the file inherits.
std::string format_bird_preamble(const BgpPlan& bgp, const IpAddress& router_id, const std::string& definitions,
                                 const std::string& template_lines) {
  return fmt::format(R"(# Written by `stackbondctl init`. routing.md explains it.
router id {};
log syslog all;

protocol device {{}}
{}
template bgp session {{
  # Listen on the private address only, even before the host has it.
  free bind;
  strict bind;
{}{}  # Graceful restart would keep the routes of a host that has failed.
  graceful restart off;
  connect delay time 1;
  connect retry time 2;
  error wait time 1, 5;
{}}}
)",
                     router_id.to_string(), format_bfd_protocol(bgp) + definitions,
                     bgp.bfd_interval_ms > 0 ? "  bfd;\n" : "",
                     bgp.password.empty() ? "" : fmt::format("  password \"{}\";\n", bgp.password), template_lines);
}

std::string format_next_hop(const AddressFamily& family, const std::optional<IpAddress>& ipv6_address) {
  return !family.is_ipv4 && ipv6_address ? fmt::format("next hop address {}; ", ipv6_address->to_string()) : "";
}

std::string format_host_tables(const AddressFamily& family) {
  return fmt::format(R"(
# Kernel table 147 has the routes that this host serves, and table 148 those for which it is the standby. Table 149
# has those that it has handed over and is about to withdraw.
ipv{0} table active{0};
ipv{0} table standby{0};
ipv{0} table ending{0};
protocol kernel {{
  kernel table 147;
  learn;
  # A takeover changes all routed prefixes at once. A lost notification would leave a wrong route until the next scan.
  netlink rx buffer 268435456;
  ipv{0} {{ table active{0}; import all; export none; }};
}}
protocol kernel {{ kernel table 148; learn; ipv{0} {{ table standby{0}; import all; export none; }}; }}
protocol kernel {{ kernel table 149; learn; ipv{0} {{ table ending{0}; import all; export none; }}; }}
protocol pipe {{ table ending{0}; peer table master{0}; import none; export filter {{ preference = 15; accept; }}; }}
protocol pipe {{ table active{0}; peer table master{0}; import none; export filter {{ preference = 20; accept; }}; }}
protocol pipe {{
  table standby{0};
  peer table master{0};
  import none;
  export filter {{ preference = 10; accept; }};
}}
# The default route of the routers that announce one.
protocol kernel {{ merge paths; ipv{0} {{ import none; export where source = RTS_BGP && dest = RTD_UNICAST; }}; }}
)",
                     family.digit);
}

// The router accepts from a host only the addresses of its roles.
std::string format_import_filter(const GroupPlan& plan, const HostPlan& host, const AddressFamily& family) {
  std::string rules;
  for (const std::string& prefix : family.select_host_prefixes(host.published_addresses))
    rules += fmt::format("if net = {} then accept; ", prefix);
  if (host.is_gateway && !family.select_prefixes(plan.subscriber_prefixes).empty()) {
    // BIRD replaces an IPv6 route atomically only if that has a next hop, whose value does not matter in a tunnel.
    const std::string tunnel_attributes =
        plan.geneve_device
            ? fmt::format("ifname = \"{}\"; {}", get_geneve_device_name(host), family.is_ipv4 ? "" : "gw = fe80::1; ")
            : "";
    // With the MTU, the router fragments or reports a packet that is too large for a bundle.
    rules +=
        fmt::format("if net ~ subscribers{} then {{ {}krt_mtu = 1500; accept; }} ", family.digit, tunnel_attributes);
  }
  return fmt::format("import filter {{ {}reject; }}; ", rules);
}

std::string format_host_session(const GroupPlan& plan, const BgpPlan& bgp, const HostPlan& host,
                                const RouterLink& link) {
  std::string text =
      fmt::format("\nprotocol bgp '{}' from session {{\n  local {} as {};\n  neighbor {} as {};\n", host.name,
                  link.router_address.to_string(), bgp.router_as, link.host_address.to_string(), bgp.host_as);
  for (const AddressFamily& family : address_families) {
    text += fmt::format("  {} {{ {}{}}};\n", family.name, format_import_filter(plan, host, family),
                        format_next_hop(family, link.router_ipv6_address));
  }
  return text + "}\n";
}

// A router that has lost only its link to a shard's holder would otherwise send the shard's packets to the standby.
std::string format_internal_session(const BgpPlan& bgp, const RouterAddresses& router, const RouterAddresses& peer) {
  std::string text = fmt::format(R"(
# Each router reaches through the other what it has lost itself. The routes keep their MED.
protocol bgp '{1}' from session {{
  local {0} as {2};
  neighbor {1} as {2};
  direct;
  hold time {3};
)",
                                 router.address.to_string(), peer.address.to_string(), bgp.router_as, bgp.hold_time_s);
  for (const AddressFamily& family : address_families) {
    text += fmt::format("  {} {{ import all; export where source != RTS_STATIC || net.len <= 1; {}}};\n", family.name,
                        format_next_hop(family, router.ipv6_address));
  }
  return text + "}\n";
}

std::string format_core_filter(const BgpPlan& bgp, const RouterPlan& router) {
  if (router.zone.empty() && !router.core_session) return "";
  std::string rules;
  for (const RouterPlan& peer : bgp.routers) {
    if (peer.zone == router.zone) continue;
    rules += fmt::format("  if from = {} then bgp_path.prepend({});\n",
                         peer.get_session_addresses(router).address.to_string(), bgp.router_as);
  }
  return fmt::format(R"(
# For the session with the core, which should send each packet to the zone that serves it.
filter to_core {{
  if source != RTS_BGP || net.len <= 1 then reject;
{}  accept;
}}
)",
                     rules);
}

// BFD runs only over IPv4, so the IPv6 routes resolve through an IPv4 route that it watches.
std::string format_uplink_routes(const CoreSession& session) {
  const std::string core_address = session.core.address.to_string();
  std::string text = fmt::format(R"(
# The router's own default route, which ends with the core's BFD session. It and the other routers' also come as two
# halves, so that no static default route of the kernel keeps a dead uplink in use.
ipv4 table uplink_state;
protocol static {{ ipv4 {{ table uplink_state; }}; route {0}/32 via {0} bfd; }}
)",
                                 core_address);
  for (const AddressFamily& family : address_families) {
    const std::optional<IpAddress> next_hop = family.is_ipv4 ? session.core.address : session.core.ipv6_address;
    if (!next_hop) continue;
    text += fmt::format(R"({0} table uplink{1};
protocol static {{
  {0} {{ table uplink{1}; }};
  igp table uplink_state;
  route {2} recursive {5};
  route {3} recursive {5};
  route {4} recursive {5};
}}
protocol pipe {{
  table uplink{1};
  peer table forwarding{1};
  import none;
  export filter {{ if dest != RTD_UNICAST then reject; gw = {6}; if net.len = 0 then preference = 50; accept; }};
}}
)",
                        family.name, family.digit, family.default_prefix, family.default_prefix_halves[0],
                        family.default_prefix_halves[1], core_address, next_hop->to_string());
  }
  return text;
}

std::string format_core_session(const BgpPlan& bgp, const RouterPlan& router) {
  if (!router.core_session) return "";
  const CoreSession& session = *router.core_session;
  std::string text =
      fmt::format("\nprotocol bgp core from session {{\n  local {} as {};\n  neighbor {} as {};\n",
                  session.router.address.to_string(), bgp.router_as, session.core.address.to_string(), bgp.core_as);
  for (const AddressFamily& family : address_families) {
    text += fmt::format("  {} {{ import none; export filter to_core; {}}};\n", family.name,
                        format_next_hop(family, session.router.ipv6_address));
  }
  return text + "}\n" + format_uplink_routes(session);
}

}  // namespace

std::string get_geneve_device_name(const HostPlan& host) { return fmt::format("sbgeneve{}", host.id); }

std::string format_host_bird_config(const BgpPlan& bgp, const HostPlan& host) {
  std::string template_lines =
      fmt::format("  # The router uses it too, unless its own is shorter.\n  hold time {};\n", bgp.hold_time_s);
  std::string protocols;
  for (const AddressFamily& family : address_families) {
    template_lines += fmt::format(R"(  {0} {{
    import where net = {1};
    export filter {{
      if source != RTS_INHERIT then reject;
      # The routers prefer the holder of a shard to its standby, and to an earlier holder whose route is stale.
      if preference = 10 then {{ bgp_path.prepend({2}); bgp_path.prepend({2}); bgp_path.prepend({2}); }}
      bgp_med = krt_metric;
      # NO_ADVERTISE, so that no router falls back to another one's copy of the route.
      if preference = 15 then bgp_community.add((65535, 65282));
      accept;
    }};
    next hop self;{3}
  }};
)",
                                  family.name, family.default_prefix, bgp.host_as,
                                  family.is_ipv4 ? "" : "\n    gateway recursive;\n    igp table links6;");
    protocols += format_host_tables(family);
  }
  protocols += '\n';
  for (const RouterLink& link : host.links) {
    const std::string next_hop = format_next_hop(address_families.back(), link.host_ipv6_address);
    protocols += fmt::format("protocol bgp '{0}' from session {{ local {1} as {2}; neighbor {0} as {3}; {4}}}\n",
                             link.router_address.to_string(), link.host_address.to_string(), bgp.host_as, bgp.router_as,
                             next_hop.empty() ? "" : fmt::format("ipv6 {{ {}}}; ", next_hop));
  }
  return format_bird_preamble(bgp, host.address, host_link_table, template_lines) + protocols;
}

std::string format_router_bird_config(const GroupPlan& plan, const BgpPlan& bgp, size_t router_index) {
  const RouterPlan& router = bgp.routers[router_index];
  std::string template_lines;
  std::string protocols;
  for (const AddressFamily& family : address_families) {
    template_lines +=
        fmt::format("  {} {{ export where net = {}; next hop self; }};\n", family.name, family.default_prefix);
    const std::vector<std::string> prefixes = family.select_prefixes(plan.subscriber_prefixes);
    protocols += fmt::format(R"(
# The kernel also gets the other routers' default route, and uses it as soon as its own has lost the carrier.
ipv{0} table forwarding{0};
protocol kernel {{
  merge paths on limit 255;
  # Above the metric of the router's own default route.
  metric 2000000000;
{2}  ipv{0} {{ table forwarding{0}; preference 50; import where net = {1}; export all; }};
}}
protocol pipe {{
  table forwarding{0};
  peer table master{0};
  import all;
  export filter {{ preference = 200; accept; }};
}}
)",
                             family.digit, family.default_prefix, router.core_session ? "" : kernel_route_lines);
    if (prefixes.empty()) continue;
    protocols += fmt::format(R"(define subscribers{0} = [ {1}+ ];
# A packet for an address that no gateway announces must not follow the default route and return.
protocol static {{ ipv{0} {{ preference 1; }}; route {2} blackhole; }}
)",
                             family.digit, fmt::join(prefixes, "+, "), fmt::join(prefixes, " blackhole; route "));
  }
  for (const HostPlan& host : plan.hosts) {
    if (const RouterLink* link = host.find_link(router_index)) protocols += format_host_session(plan, bgp, host, *link);
  }
  for (const RouterPlan& peer : bgp.routers) {
    if (peer.address != router.address)
      protocols += format_internal_session(bgp, router.get_session_addresses(peer), peer.get_session_addresses(router));
  }
  return format_bird_preamble(bgp, router.address, "", template_lines) + protocols + format_core_filter(bgp, router) +
         format_core_session(bgp, router);
}

}  // namespace stackbond
