#include "ctl/setup/routing_files.h"

#include <fmt/ranges.h>

#include "ctl/setup/address_family.h"
#include "ctl/setup/bird_config.h"
#include "ctl/setup/frr_config.h"
#include "ctl/setup/group_ports.h"
#include "wire/path_probe.h"

namespace stackbond {
namespace {

// Every service of a host that listens on all addresses also listens on the published ones. A gateway does not know the
// routers' other addresses.
std::string format_service_rules(const GroupPlan& plan, const AddressFamily& family) {
  std::string rules;
  if (const auto prefixes = family.select_prefixes(plan.subscriber_prefixes); !prefixes.empty()) {
    rules += fmt::format("    {} saddr {{ {} }} meta l4proto {{ tcp, udp }} fib daddr type local counter drop\n",
                         family.nftables_keyword, fmt::join(prefixes, ", "));
  }
  std::set<IpAddress> addresses;
  for (const HostPlan& host : plan.hosts)
    addresses.insert(host.published_addresses.begin(), host.published_addresses.end());
  if (const auto prefixes = family.select_host_prefixes(addresses); !prefixes.empty()) {
    rules += fmt::format(R"(    {0} daddr {{ {1} }} meta l4proto {{ tcp, udp }} th dport != {2} counter drop
    {0} daddr {{ {1} }} meta l4proto != {{ tcp, udp, icmp, ipv6-icmp }} counter drop
)",
                         family.nftables_keyword, fmt::join(prefixes, ", "), plan.published_address.port);
  }
  return rules;
}

// A gateway's probes come from a pool's address, and return to its own address on the link that they have arrived by.
std::string format_probe_rule(const GroupPlan& plan, const AddressFamily& family) {
  const std::vector<std::string> prefixes = family.select_prefixes(plan.subscriber_prefixes);
  if (prefixes.empty()) return "";
  return fmt::format("    {} saddr {{ {} }} udp dport {} {} accept\n", family.nftables_keyword,
                     fmt::join(prefixes, ", "), path_probe_port,
                     plan.geneve_device ? R"(iifname "sbgeneve*")" : "fib daddr . iif oif exists");
}

// The gateways drop what subscribers send to the private network through their bundles. This drops what arrives from
// anywhere else, such as a site's uplink. It keeps no connection state, so either router can carry either direction.
std::string format_router_filter(const GroupPlan& plan) {
  std::string rules;
  for (const AddressFamily& family : address_families) {
    const std::vector<std::string> prefixes = plan.private_prefixes.empty()
                                                  ? family.select_host_prefixes(list_private_addresses(plan))
                                                  : family.select_prefixes(plan.private_prefixes);
    if (prefixes.empty()) continue;
    rules += format_probe_rule(plan, family);
    rules += fmt::format(R"(    {0} daddr {{ {1} }} {0} saddr {{ {1} }} fib saddr . iif oif exists accept
    {0} daddr {{ {1} }} meta l4proto {{ tcp, udp }} th dport $private_ports counter drop
)",
                         family.nftables_keyword, fmt::join(prefixes, ", "));
  }
  for (const AddressFamily& family : address_families) rules += format_service_rules(plan, family);
  return fmt::format(
      R"(# Written by `stackbondctl init`. Only the private network reaches the group's private ports, and
# a published address has only its published port.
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

// The routing daemon's own discard routes end with it. The metric is above BIRD's, and is FRR's distance of 255.
std::string format_discard_unit(const GroupPlan& plan) {
  std::string commands;
  for (const IpPrefix& prefix : plan.subscriber_prefixes)
    commands += fmt::format("ExecStart=ip route replace blackhole {} metric 4278198272\n", prefix.to_string());
  return fmt::format(
      R"(# Written by `stackbondctl init`. Without the routing daemon, the subscribers' packets would follow the
# default route and loop.
[Unit]
Description=Discard routes for the subscribers of stackbond
Wants=network-pre.target
Before=network-pre.target

[Service]
Type=oneshot
ExecStartPre=ip link set lo up
{}
[Install]
WantedBy=multi-user.target
)",
      commands);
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

std::map<std::string, Files> make_router_files(const GroupPlan& plan) {
  std::map<std::string, Files> files_by_router;
  if (!plan.bgp) return files_by_router;
  for (size_t index = 0; index < plan.bgp->routers.size(); ++index) {
    Files& files = files_by_router[plan.bgp->routers[index].address.to_string()];
    files = {{"bird.conf", format_router_bird_config(plan, *plan.bgp, index)},
             {"filter.nft", format_router_filter(plan)},
             {"stackbond-discard.service", format_discard_unit(plan)},
             {"sysctl.conf", std::string(bgp_kernel_settings) + '\n' + router_kernel_settings}};
    if (plan.geneve_device) {
      files["geneve.ip"] = format_geneve_devices(plan);
    } else {
      // FRR cannot direct a BGP route into a tunnel device.
      files["frr.conf"] = format_router_frr_config(plan, *plan.bgp, index);
      files["frr.daemons"] = frr_daemons;
      files["frr.service.conf"] = format_frr_service_drop_in(plan.bgp->routers[index]);
    }
  }
  return files_by_router;
}

}  // namespace stackbond
