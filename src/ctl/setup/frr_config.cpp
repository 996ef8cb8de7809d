#include "ctl/setup/frr_config.h"

#include <fmt/core.h>

#include "ctl/setup/address_family.h"

namespace stackbond {
namespace {

// A host, another router or the core.
struct FrrPeer {
  std::string name;
  IpAddress address;
  // The router's own end of the session.
  IpAddress local_address;
  std::optional<IpAddress> local_ipv6_address;
  uint32_t as_number = 0;
  // Null for any other peer.
  const HostPlan* host = nullptr;
  bool is_core = false;
};

std::vector<FrrPeer> list_frr_peers(const GroupPlan& plan, const BgpPlan& bgp, size_t router_index) {
  std::vector<FrrPeer> peers;
  for (const HostPlan& host : plan.hosts) {
    if (const RouterLink* link = host.find_link(router_index))
      peers.push_back(
          {host.name, link->host_address, link->router_address, link->router_ipv6_address, bgp.host_as, &host});
  }
  const RouterPlan& router = bgp.routers[router_index];
  for (const RouterPlan& peer : bgp.routers) {
    if (peer.address == router.address) continue;
    const RouterAddresses& local = router.get_session_addresses(peer);
    peers.push_back({"router-" + peer.address.to_string(), peer.get_session_addresses(router).address, local.address,
                     local.ipv6_address, bgp.router_as});
  }
  // No host's name has an underscore.
  if (const std::optional<CoreSession>& session = router.core_session) {
    peers.push_back({"core_network", session->core.address, session->router.address, session->router.ipv6_address,
                     bgp.core_as, nullptr, /*is_core=*/true});
  }
  return peers;
}

// Returns the prefixes that the router accepts from `host`, which are only those of its roles.
std::vector<std::string> list_accepted_prefixes(const GroupPlan& plan, const HostPlan& host,
                                                const AddressFamily& family) {
  std::vector<std::string> prefixes = family.select_host_prefixes(host.published_addresses);
  if (!host.is_gateway) return prefixes;
  for (const std::string& prefix : family.select_prefixes(plan.subscriber_prefixes))
    prefixes.push_back(prefix + (family.is_ipv4 ? " le 32" : " le 128"));
  return prefixes;
}

// The first entries of the core's export map. The core should send each packet to the zone that serves it.
std::string format_core_export_entries(const BgpPlan& bgp, const RouterPlan& router, const std::string& map_name,
                                       const AddressFamily& family) {
  std::string text =
      fmt::format("route-map {} deny 1\n match {} address prefix-list default\nexit\n", map_name, family.frr_keyword);
  for (size_t index = 0; index < bgp.routers.size(); ++index) {
    const RouterPlan& peer = bgp.routers[index];
    if (peer.zone == router.zone) continue;
    text += fmt::format("route-map {} permit {}\n match peer {}\n set as-path prepend {}\n on-match next\nexit\n",
                        map_name, index + 2, peer.get_session_addresses(router).address.to_string(), bgp.router_as);
  }
  return text;
}

// Defines the route maps NAME-inDIGIT and NAME-outDIGIT. Neither changes the MED.
std::string format_route_maps(const GroupPlan& plan, const BgpPlan& bgp, const RouterPlan& router, const FrrPeer& peer,
                              const AddressFamily& family) {
  std::string text;
  std::string import_lines;
  std::string export_lines;
  if (peer.host != nullptr) {
    for (const std::string& prefix : list_accepted_prefixes(plan, *peer.host, family))
      text += fmt::format("{} prefix-list {}-routes permit {}\n", family.frr_keyword, peer.name, prefix);
    if (text.empty()) text = fmt::format("{} prefix-list {}-routes deny any\n", family.frr_keyword, peer.name);
    import_lines = fmt::format(" match {} address prefix-list {}-routes\n", family.frr_keyword, peer.name);
    export_lines = fmt::format(" match {} address prefix-list default\n", family.frr_keyword);
  } else if (peer.is_core) {
    text = format_core_export_entries(bgp, router, fmt::format("{}-out{}", peer.name, family.digit), family);
    import_lines = fmt::format(" match {} address prefix-list default\n", family.frr_keyword);
  }
  if (!family.is_ipv4) import_lines += " set ipv6 next-hop prefer-global\n";
  if (!family.is_ipv4 && peer.local_ipv6_address)
    export_lines += fmt::format(" set ipv6 next-hop global {}\n", peer.local_ipv6_address->to_string());
  return text + fmt::format("route-map {0}-in{1} permit 1\n{2}exit\nroute-map {0}-out{1} permit {4}\n{3}exit\n",
                            peer.name, family.digit, import_lines, export_lines,
                            peer.is_core ? bgp.routers.size() + 2 : 1);
}

std::string format_neighbor(const BgpPlan& bgp, const FrrPeer& peer) {
  std::vector<std::string> settings{fmt::format("remote-as {}", peer.as_number), "description " + peer.name,
                                    "update-source " + peer.local_address.to_string(),
                                    fmt::format("timers {} {}", bgp.hold_time_s / 3, bgp.hold_time_s),
                                    "timers connect 2"};
  if (bgp.bfd_interval_ms > 0) settings.insert(settings.end(), {"bfd", "bfd profile stackbond"});
  if (!bgp.password.empty()) settings.push_back("password " + bgp.password);
  std::string text;
  for (const std::string& setting : settings)
    text += fmt::format(" neighbor {} {}\n", peer.address.to_string(), setting);
  return text;
}

// FRR keeps a kernel route whose link has no carrier, and installs no second route for a prefix in one table. The
// kernel skips the dead route, and then searches table 253.
std::string format_fallback_routes(const BgpPlan& bgp, size_t router_index) {
  if (bgp.routers.size() == 1) return "";
  const RouterAddresses& next_router =
      bgp.routers[(router_index + 1) % bgp.routers.size()].get_session_addresses(bgp.routers[router_index]);
  std::string text =
      fmt::format("\n! For the time in which the uplink has no carrier.\nip route 0.0.0.0/0 {} table 253\n",
                  next_router.address.to_string());
  if (next_router.ipv6_address)
    text += fmt::format("ipv6 route ::/0 {} table 253\n", next_router.ipv6_address->to_string());
  return text;
}

std::string format_bfd_profile(const BgpPlan& bgp) {
  if (bgp.bfd_interval_ms == 0) return "";
  return fmt::format(R"(
bfd
 profile stackbond
  receive-interval {0}
  transmit-interval {0}
  detect-multiplier {1}
 exit
exit
)",
                     bgp.bfd_interval_ms, BgpPlan::bfd_multiplier);
}

}  // namespace

// Only IPv4 has that rule by default. The core's default route ends with FRR, before the gateways have left the router,
// so the last table gets one that stays. Its metric is FRR's distance of 255.
std::string format_frr_service_drop_in(const RouterPlan& router) {
  std::string text =
      "# Written by `stackbondctl init`.\n[Service]\nExecStartPre=-ip -6 rule add priority 32767 table 253\n";
  if (!router.core_session) return text;
  const RouterAddresses& core = router.core_session->core;
  for (const std::optional<IpAddress>& address : {std::optional(core.address), core.ipv6_address}) {
    if (address)
      text += fmt::format("ExecStartPre=-ip route replace default via {} table 253 metric 4278198272\n",
                          address->to_string());
  }
  return text;
}

std::string format_router_frr_config(const GroupPlan& plan, const BgpPlan& bgp, size_t router_index) {
  const RouterPlan& router = bgp.routers[router_index];
  const std::vector<FrrPeer> peers = list_frr_peers(plan, bgp, router_index);
  std::string policies = format_fallback_routes(bgp, router_index);
  std::string sessions;
  for (const FrrPeer& peer : peers) sessions += format_neighbor(bgp, peer);
  for (const AddressFamily& family : address_families) {
    policies += "\n! A packet for an address that no gateway announces must not follow the default route and return.\n";
    for (const std::string& prefix : family.select_prefixes(plan.subscriber_prefixes))
      policies += fmt::format("{} route {} blackhole 254\n", family.frr_keyword, prefix);
    policies += fmt::format(
        "{0} prefix-list default permit {1}\nroute-map default{2} permit 1\n match {0} address prefix-list "
        "default\nexit\n",
        family.frr_keyword, family.default_prefix, family.digit);
    sessions += fmt::format(" address-family {} unicast\n", family.name);
    // FRR 8.4 cannot tie a static route to BFD, so a router with a core session has the core's default route.
    if (!router.core_session) {
      sessions += fmt::format(R"(  ! The router's own default route, which the hosts and the other routers get.
  redistribute kernel route-map default{0}
  redistribute static route-map default{0}
)",
                              family.digit);
    }
    for (const FrrPeer& peer : peers) {
      policies += format_route_maps(plan, bgp, router, peer, family);
      sessions += fmt::format(R"(  neighbor {0} route-map {1}-in{2} in
  neighbor {0} route-map {1}-out{2} out
  neighbor {0} next-hop-self
  neighbor {0} activate
)",
                              peer.address.to_string(), peer.name, family.digit);
    }
    sessions += " exit-address-family\n";
  }
  return fmt::format(R"(! Written by `stackbondctl init`. routing.md explains it.
log syslog informational
ip forwarding
ipv6 forwarding
{}{}
router bgp {}
 bgp router-id {}
 bgp log-neighbor-changes
 no bgp default ipv4-unicast
 ! Graceful restart would keep the routes of a host that has failed.
 bgp graceful-restart-disable
{}exit
)",
                     format_bfd_profile(bgp), policies, bgp.router_as, router.address.to_string(), sessions);
}

}  // namespace stackbond
