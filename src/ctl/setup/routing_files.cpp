#include "ctl/setup/routing_files.h"

#include <fmt/ranges.h>

#include <array>
#include <set>

#include "base/host_prefix.h"
#include "ctl/setup/group_ports.h"

namespace stackbond {
namespace {

struct AddressFamily {
  bool is_ipv4;
  // BIRD's and nftables' keywords are "ipv" and "ip" followed by these.
  const char* bird_suffix;
  const char* nftables_suffix;
  const char* default_prefix;
  const char* bird_next_hop;
  const char* host_next_hop;
};

// BIRD selects the IPv6 next hop when a session starts, and announces no IPv6 route if the link has no global address
// then. Any link-local value makes it use the link's own link-local address instead.
constexpr std::array address_families{
    AddressFamily{true, "4", "", "0.0.0.0/0", "next hop self;", "next hop self;"},
    AddressFamily{false, "6", "6", "::/0", "next hop self; next hop address fe80::1;", "next hop address fe80::1;"}};

std::vector<std::string> select_prefixes(const std::vector<IpPrefix>& prefixes, const AddressFamily& family) {
  std::vector<std::string> texts;
  for (const IpPrefix& prefix : prefixes) {
    if (prefix.address.is_ipv4() == family.is_ipv4) texts.push_back(prefix.to_string());
  }
  return texts;
}

// `channels` completes the template from which every BGP session of the file inherits.
std::string format_bird_preamble(const IpAddress& router_id, const std::string& channels) {
  return fmt::format(R"(# Written by `stackbondctl init`. routing.md explains it.
router id {};
log syslog all;

protocol device {{}}

# A silent peer is down after 200 ms.
protocol bfd {{
  accept ipv4 direct;
  strict bind;
  interface "*" {{ interval 50 ms; multiplier 4; }};
}}

template bgp session {{
  # Listen on the private address only, even before the host has it.
  free bind;
  strict bind;
  bfd;
  # Graceful restart would keep the routes of a host that has failed.
  graceful restart off;
  connect delay time 1;
  connect retry time 2;
  error wait time 1, 5;
{}}}
)",
                     router_id.to_string(), channels);
}

std::string format_host_tables(const AddressFamily& family) {
  return fmt::format(R"(
# Kernel table 147 has the routes that this host serves, and table 148 those for which it is the standby.
ipv{0} table active{0};
ipv{0} table standby{0};
protocol kernel {{
  kernel table 147;
  learn;
  # A takeover changes all routed prefixes at once. A lost notification would leave a wrong route until the next scan.
  netlink rx buffer 268435456;
  ipv{0} {{ table active{0}; import all; export none; }};
}}
protocol kernel {{ kernel table 148; learn; ipv{0} {{ table standby{0}; import all; export none; }}; }}
protocol pipe {{ table active{0}; peer table master{0}; import none; export filter {{ preference = 20; accept; }}; }}
protocol pipe {{
  table standby{0};
  peer table master{0};
  import none;
  export filter {{ preference = 10; accept; }};
}}
# The default route of the routers that announce one.
protocol kernel {{ merge paths; ipv{0} {{ import none; export where source = RTS_BGP; }}; }}
)",
                     family.bird_suffix);
}

std::string get_geneve_device_name(const HostPlan& host) { return fmt::format("sbgeneve{}", host.id); }

// The router accepts from a host only the addresses of its roles.
std::string format_import_filter(const GroupPlan& plan, const HostPlan& host, const AddressFamily& family) {
  std::string rules;
  for (const IpAddress& address : host.published_addresses) {
    if (address.is_ipv4() == family.is_ipv4)
      rules += fmt::format("if net = {} then accept; ", make_host_prefix(address).to_string());
  }
  if (host.is_gateway && !select_prefixes(plan.subscriber_prefixes, family).empty()) {
    // BIRD replaces an IPv6 route atomically only if that has a next hop, whose value does not matter in a tunnel.
    const std::string tunnel_attributes =
        plan.geneve_device
            ? fmt::format("ifname = \"{}\"; {}", get_geneve_device_name(host), family.is_ipv4 ? "" : "gw = fe80::1; ")
            : "";
    // The MED keeps BIRD from merging two gateways' routes, so one probe shows where the router sends a shard's flows.
    // With the MTU, the router fragments or reports a packet that is too large for a bundle.
    rules += fmt::format("if net ~ subscribers{} then {{ {}bgp_med = {}; krt_mtu = 1500; accept; }} ",
                         family.bird_suffix, tunnel_attributes, host.id);
  }
  return fmt::format("  ipv{} {{ import filter {{ {}reject; }}; }};\n", family.bird_suffix, rules);
}

// A router that has lost only its link to a shard's holder would otherwise send the shard's packets to the standby.
std::string format_sessions_between_routers(const BgpPlan& bgp, const IpAddress& own_address) {
  std::string text;
  for (const IpAddress& address : bgp.router_addresses) {
    if (address == own_address) continue;
    text += fmt::format(R"(
# Each router reaches through the other what it has lost itself.
protocol bgp '{1}' from session {{
  local {0} as {2};
  neighbor {1} as {2};
  direct;
  # The highest MED makes a router prefer its own sessions, so that two routers never send a packet to each other.
  ipv4 {{ import filter {{ bgp_med = 4294967295; accept; }}; export where source != RTS_STATIC; }};
  ipv6 {{ import filter {{ bgp_med = 4294967295; accept; }}; export where source != RTS_STATIC; }};
}}
)",
                        own_address.to_string(), address.to_string(), bgp.router_as);
  }
  return text;
}

std::string format_router_bird_config(const GroupPlan& plan, const BgpPlan& bgp, size_t router_index) {
  std::string channels;
  std::string protocols;
  for (const AddressFamily& family : address_families) {
    channels += fmt::format("  ipv{} {{ export where net = {}; {} }};\n", family.bird_suffix, family.default_prefix,
                            family.bird_next_hop);
    const std::vector<std::string> prefixes = select_prefixes(plan.subscriber_prefixes, family);
    protocols += fmt::format(R"(
# The kernel also gets the other routers' default route, and uses it as soon as its own has lost the carrier.
ipv{0} table forwarding{0};
protocol kernel {{
  merge paths on limit 255;
  # Above the metric of the router's own default route.
  metric 2000000000;
  # Learns that route, which the hosts and the other routers get.
  learn;
  # Only a scan shows that its link has lost the carrier.
  scan time 1;
  ipv{0} {{ table forwarding{0}; preference 50; import where net = {1}; export all; }};
}}
protocol pipe {{
  table forwarding{0};
  peer table master{0};
  import all;
  export filter {{ preference = 200; accept; }};
}}
)",
                             family.bird_suffix, family.default_prefix);
    if (prefixes.empty()) continue;
    protocols += fmt::format(R"(define subscribers{0} = [ {1}+ ];
# A packet for an address that no gateway announces must not follow the default route and return.
protocol static {{ ipv{0} {{ preference 1; }}; route {2} blackhole; }}
)",
                             family.bird_suffix, fmt::join(prefixes, "+, "), fmt::join(prefixes, " blackhole; route "));
  }
  for (const HostPlan& host : plan.hosts) {
    if (host.links.empty()) continue;
    const RouterLink& link = host.links.at(router_index);
    protocols +=
        fmt::format("\nprotocol bgp '{}' from session {{\n  local {} as {};\n  neighbor {} as {};\n", host.name,
                    link.router_address.to_string(), bgp.router_as, link.host_address.to_string(), bgp.host_as);
    for (const AddressFamily& family : address_families) protocols += format_import_filter(plan, host, family);
    protocols += "}\n";
  }
  const IpAddress& address = bgp.router_addresses[router_index];
  return format_bird_preamble(address, channels) + protocols + format_sessions_between_routers(bgp, address);
}

std::vector<IpPrefix> list_private_prefixes(const GroupPlan& plan) {
  if (!plan.private_prefixes.empty()) return plan.private_prefixes;
  std::set<IpAddress> addresses;
  for (const HostPlan& host : plan.hosts) {
    addresses.insert(host.address);
    for (const RouterLink& link : host.links) addresses.insert({link.host_address, link.router_address});
  }
  std::vector<IpPrefix> prefixes;
  for (const IpAddress& address : addresses) prefixes.push_back(make_host_prefix(address));
  return prefixes;
}

// A gateway knows neither the routers' other addresses nor what else listens at the published ones.
std::string format_subscriber_rules(const GroupPlan& plan, const AddressFamily& family) {
  const std::vector<std::string> prefixes = select_prefixes(plan.subscriber_prefixes, family);
  if (prefixes.empty()) return "";
  const std::string match = fmt::format("    ip{} saddr {{ {} }} meta l4proto {{ tcp, udp }}", family.nftables_suffix,
                                        fmt::join(prefixes, ", "));
  std::set<std::string> published_addresses;
  for (const HostPlan& host : plan.hosts) {
    for (const IpAddress& address : host.published_addresses) {
      if (address.is_ipv4() == family.is_ipv4) published_addresses.insert(address.to_string());
    }
  }
  std::string rules = match + " fib daddr type local counter drop\n";
  if (published_addresses.empty()) return rules;
  return rules + fmt::format("{} ip{} daddr {{ {} }} th dport != {} counter drop\n", match, family.nftables_suffix,
                             fmt::join(published_addresses, ", "), plan.published_address.port);
}

// The gateways drop what subscribers send to the private network through their bundles. This drops what arrives from
// anywhere else, such as a site's uplink. It keeps no connection state, so either router can carry either direction.
std::string format_router_filter(const GroupPlan& plan) {
  std::string rules;
  for (const AddressFamily& family : address_families) {
    const std::vector<std::string> prefixes = select_prefixes(list_private_prefixes(plan), family);
    if (prefixes.empty()) continue;
    rules += fmt::format(R"(    ip{0} daddr {{ {1} }} ip{0} saddr {{ {1} }} fib saddr . iif oif exists accept
    ip{0} daddr {{ {1} }} meta l4proto {{ tcp, udp }} th dport $private_ports counter drop
)",
                         family.nftables_suffix, fmt::join(prefixes, ", "));
  }
  for (const AddressFamily& family : address_families) rules += format_subscriber_rules(plan, family);
  return fmt::format(R"(# Written by `stackbondctl init`. Only the private network reaches the group's private ports.
# BGP, the ledger, BFD, the servers and gateways, and Geneve.
define private_ports = {{ 179, {}-{}, 3784, {}, {}-4899, {} }}

table inet stackbond
delete table inet stackbond
table inet stackbond {{
  chain private_network {{
    type filter hook prerouting priority raw;
{}  }}
}}
)",
                     ledger_port, ledger_port + 3, coa_port, control_port, geneve_port, rules);
}

std::string format_geneve_devices(const GroupPlan& plan) {
  std::string text;
  for (const HostPlan& host : plan.hosts) {
    if (!host.is_gateway) continue;
    text += fmt::format("link add {} up mtu 1500 type geneve id 0 innerprotoinherit tos inherit remote {} dstport {}\n",
                        get_geneve_device_name(host), host.links.front().host_address.to_string(), geneve_port);
  }
  return text;
}

constexpr const char* router_kernel_settings = R"(net.ipv4.ip_forward = 1
net.ipv6.conf.all.forwarding = 1
# Spread the channels of one site over the servers by their ports.
net.ipv4.fib_multipath_hash_policy = 1
net.ipv6.fib_multipath_hash_policy = 1
# A packet between two subscribers leaves through the interface on which it arrived.
net.ipv4.conf.*.send_redirects = 0
# A subscriber's packets can arrive before its route does, and from another gateway than the one that it names.
net.ipv4.conf.*.rp_filter = 0
# Use the other router's default route while the uplink has no carrier.
net.ipv4.conf.*.ignore_routes_with_linkdown = 1
net.ipv6.conf.*.ignore_routes_with_linkdown = 1
)";

}  // namespace

std::string format_host_bird_config(const BgpPlan& bgp, const HostPlan& host) {
  // See RouteAnnouncer. `next hop self` would override it, and is the default for these routes.
  constexpr const char* global_next_hop_rule = "if defined(krt_prefsrc) then bgp_next_hop = krt_prefsrc;\n      ";
  const bool has_separate_link =
      std::ranges::any_of(host.links, [&](const RouterLink& link) { return link.host_address != host.address; });
  std::string channels;
  std::string protocols;
  for (const AddressFamily& family : address_families) {
    // A longer AS path makes the routers prefer the holder of a shard to its standby.
    channels += fmt::format(R"(  ipv{0} {{
    import where net = {1};
    export filter {{
      if source != RTS_INHERIT then reject;
      if preference = 10 then {{ bgp_path.prepend({2}); bgp_path.prepend({2}); bgp_path.prepend({2}); }}
      {4}accept;
    }};
    {3}
  }};
)",
                            family.bird_suffix, family.default_prefix, bgp.host_as, family.host_next_hop,
                            family.is_ipv4 || has_separate_link ? "" : global_next_hop_rule);
    protocols += format_host_tables(family);
  }
  protocols += '\n';
  for (const RouterLink& link : host.links) {
    protocols +=
        fmt::format("protocol bgp '{0}' from session {{ local {1} as {2}; neighbor {0} as {3}; }}\n",
                    link.router_address.to_string(), link.host_address.to_string(), bgp.host_as, bgp.router_as);
  }
  return format_bird_preamble(host.address, channels) + protocols;
}

std::map<std::string, Files> make_router_files(const GroupPlan& plan) {
  std::map<std::string, Files> files_by_router;
  if (!plan.bgp) return files_by_router;
  for (size_t index = 0; index < plan.bgp->router_addresses.size(); ++index) {
    Files& files = files_by_router[plan.bgp->router_addresses[index].to_string()];
    files = {{"bird.conf", format_router_bird_config(plan, *plan.bgp, index)},
             {"filter.nft", format_router_filter(plan)},
             {"sysctl.conf", std::string(bird_kernel_settings) + '\n' + router_kernel_settings}};
    if (plan.geneve_device) files["geneve.ip"] = format_geneve_devices(plan);
  }
  return files_by_router;
}

}  // namespace stackbond
