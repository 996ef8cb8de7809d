#include "lab/deployment/fabric.h"

#include <fmt/ranges.h>

#include "lab/deployment/process.h"

namespace stackbond::lab {
namespace {

// No interface has this address. A neighbour entry with it discards packets without an error and at no cost to others.
constexpr MacAddress discard_mac_address{2, 0xff, 0, 0, 0, 0};
// The only next hop while no server is in rotation, because a group cannot be empty.
constexpr FabricHost discard_host{FabricHost::Role::management, 1};

// Server I is next hop I + 1.
constexpr uint32_t discard_next_hop_id = 1000;
constexpr uint32_t next_hop_group_id = 1001;
// A returning server takes over only buckets that have carried no flow within the idle timeout, so it gets its share of
// new flows and no established flow moves.
constexpr std::chrono::seconds bucket_idle_timeout{600};

std::string format_ipv4(FabricHost host) { return host.get_address().to_string(); }
std::string format_ipv6(FabricHost host) { return fmt::format("fd00::{}:{}", static_cast<int>(host.role), host.index); }
IpAddress get_ipv6_address(FabricHost host) { return IpAddress::parse(format_ipv6(host)).value_or(IpAddress{}); }

}  // namespace

Fabric::Fabric(const DeploymentOptions& options) : options_(options) {
  const std::vector<FabricHost> hosts = options.get_layout().list_hosts();
  for (const FabricHost host : hosts) {
    const std::string& prefix = options.namespace_prefix;
    namespaces_[host] = std::make_unique<NetworkNamespace>(prefix.empty() ? "" : prefix + "-" + host.get_name());
  }
  create_links(hosts);
  configure_servers();
  configure_sites();
  configure_core();
  core_routes_.emplace(get_namespace(core_host), "eth0");
}

void Fabric::create_links(const std::vector<FabricHost>& hosts) {
  const size_t mtu = options_.servers.fabric_mtu;
  std::vector<std::string> commands{fmt::format("link add fabric mtu {0} type veth peer name discard mtu {0}", mtu),
                                    "link set fabric up", "link set discard up"};
  for (const FabricHost host : hosts) {
    commands.push_back(fmt::format("link add link fabric name eth0 address {:02x} netns {} type macvlan mode bridge",
                                   fmt::join(get_mac_address(host), ":"), get_namespace(host).get_path().string()));
  }
  get_namespace(management_host).run_ip_commands(commands);
  for (const FabricHost host : hosts) {
    if (const auto zone = options_.get_layout().find_zone(host); zone && options_.servers.zones.count > 1)
      zone_links_.try_emplace(*zone, get_namespace(management_host), *zone, options_.servers.zones);
  }

  for (const FabricHost host : hosts) {
    // The early lookup finds only connected sockets, and stackbond has none.
    get_namespace(host).set_sysctl("ipv4/udp_early_demux", "0");
    // As in the sysctl.conf of `stackbondctl init`.
    get_namespace(host).set_sysctl("ipv4/tcp_min_rtt_wlen", "2");
    get_namespace(host).run_ip_commands(
        {fmt::format("address add {}/16 dev eth0", format_ipv4(host)), "link set eth0 up"});
    route_sockets_.try_emplace(host, get_namespace(host), "eth0");
    for (const FabricHost peer : hosts) {
      if (peer != host) set_neighbour(host, peer, get_next_hop(host, peer));
    }
  }
  route_sockets_.at(sites_host).set_neighbour(discard_host.get_address(), discard_mac_address);
}

void Fabric::configure_servers() const {
  for (size_t index = 0; index < options_.servers.count; ++index) {
    const SocketAddress published = get_published_address(options_.servers.publication == Publication::dns ? index : 0);
    get_namespace(get_server_host(index))
        .run_ip_commands({fmt::format("address add {}/32 dev lo", published.address.to_string()),
                          fmt::format("route add {} via {}", channel_prefix, format_ipv4(sites_host))});
  }
}

void Fabric::configure_sites() const {
  const NetworkNamespace& sites = get_namespace(sites_host);
  sites.set_sysctl("ipv4/fib_multipath_hash_policy", "1");
  // Saves a second route lookup per datagram.
  sites.set_sysctl("ipv4/conf/all/accept_local", "1");
  sites.set_sysctl("ipv4/ip_forward", options_.has_local_channel_addresses ? "0" : "1");

  std::vector<std::string> commands;
  if (options_.has_local_channel_addresses)
    commands.push_back(fmt::format("route add local {} dev lo", channel_prefix));
  const bool is_ecmp = options_.servers.publication == Publication::ecmp;
  for (size_t index = 0; index < options_.servers.count; ++index) {
    const std::string server = format_ipv4(get_server_host(index));
    commands.push_back(
        is_ecmp ? fmt::format("nexthop add id {} via {} dev eth0", index + 1, server)
                : fmt::format("route add {} via {}", get_published_address(index).address.to_string(), server));
  }
  commands.push_back(fmt::format("nexthop add id {} via {} dev eth0", discard_next_hop_id, format_ipv4(discard_host)));
  sites.run_ip_commands(commands);
  if (!is_ecmp) return;
  set_rotation(std::vector(options_.servers.count, true));
  sites.run_ip_commands(
      {fmt::format("route add {} nhid {}", get_published_address().address.to_string(), next_hop_group_id)});
}

void Fabric::configure_core() const {
  const NetworkNamespace& core = get_namespace(core_host);
  core.configure_bulk_tcp();
  core.set_sysctl("ipv4/ip_forward", "1");
  core.set_sysctl("ipv6/conf/all/forwarding", "1");
  // The route to the channels serves traffic that bypasses stackbond, for comparisons.
  core.run_ip_commands({fmt::format("address add {}/32 dev lo", core_ipv4_address),
                        fmt::format("address add {}/128 dev lo nodad", core_ipv6_address),
                        fmt::format("address add {}/64 dev eth0 nodad", format_ipv6(core_host)),
                        fmt::format("route add {} via {} mtu 1500", channel_prefix, format_ipv4(sites_host))});
  if (options_.core_port != CorePortKind::tun) return;
  for (size_t index = 0; index < options_.get_gateway_count(); ++index) configure_tun_gateway(index);
}

// The TUN device is persistent, so its routes survive a restart of the gateway. They take what the host
// forwards from the core, and send all other packets there.
void Fabric::configure_tun_gateway(size_t gateway_index) const {
  const FabricHost host = get_gateway_host(gateway_index);
  const NetworkNamespace& gateway = get_namespace(host);
  gateway.set_sysctl("ipv4/ip_forward", "1");
  gateway.set_sysctl("ipv6/conf/all/forwarding", "1");
  gateway.run_ip_commands({fmt::format("tuntap add dev {} mode tun", core_device_name),
                           fmt::format("link set {} txqueuelen 4096 up", core_device_name),
                           fmt::format("address add {}/64 dev eth0 nodad", format_ipv6(host)),
                           fmt::format("route add 0.0.0.0/0 via {}", format_ipv4(core_host)),
                           fmt::format("route add ::/0 via {}", format_ipv6(core_host)),
                           fmt::format("route add 0.0.0.0/0 dev {} table 100", core_device_name),
                           fmt::format("route add ::/0 dev {} table 100", core_device_name),
                           "rule add iif eth0 table 100"});
  run_checked_command({"ip", "-6", "rule", "add", "iif", "eth0", "table", "100"}, &gateway);
}

void Fabric::set_core_route(const IpPrefix& prefix, std::optional<size_t> gateway_index) {
  if (!gateway_index) return core_routes_->remove_route(prefix);
  const FabricHost host = get_gateway_host(*gateway_index);
  const bool is_ipv4 = prefix.address.is_ipv4();
  core_routes_->set_route(prefix, is_ipv4 ? host.get_address() : get_ipv6_address(host),
                          IpAddress::parse(is_ipv4 ? core_ipv4_address : core_ipv6_address));
}

MacAddress Fabric::get_next_hop(FabricHost sender, FabricHost receiver) const {
  const HostLayout layout = options_.get_layout();
  if (!layout.is_between_zones(sender, receiver)) return get_mac_address(receiver);
  return zone_links_.at(layout.find_zone(receiver).value_or(0)).get_mac_address();
}

void Fabric::set_zone_round_trip(Duration round_trip) {
  for (auto& [zone, link] : zone_links_) link.set_round_trip(round_trip);
}

ZoneTraffic Fabric::get_zone_traffic() const {
  ZoneTraffic traffic;
  for (const auto& [zone, link] : zone_links_) {
    traffic.byte_count += link.get_byte_count();
    traffic.overflow_count += link.get_overflow_count();
  }
  return traffic;
}

// Only the core and the gateways exchange IPv6 packets.
void Fabric::set_neighbour(FabricHost host, FabricHost peer, const MacAddress& mac_address) {
  RouteSocket& socket = route_sockets_.at(host);
  socket.set_neighbour(peer.get_address(), mac_address);
  if (std::minmax(host.role, peer.role) == std::minmax(FabricHost::Role::gateway, FabricHost::Role::core)) {
    socket.set_neighbour(get_ipv6_address(peer), mac_address);
  }
}

void Fabric::set_blocked_pairs(const HostPairs& pairs) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [sender, receiver] : pairs) {
    if (blocked_pairs_.erase({sender, receiver}) == 0) {
      set_neighbour(sender, receiver, discard_mac_address);
    }
  }
  for (const auto& [sender, receiver] : blocked_pairs_) {
    set_neighbour(sender, receiver, get_next_hop(sender, receiver));
  }
  blocked_pairs_ = pairs;
}

void Fabric::set_rotation(const std::vector<bool>& is_in_rotation) const {
  if (options_.servers.publication != Publication::ecmp) return;
  std::vector<uint32_t> next_hop_ids;
  for (uint32_t index = 0; index < is_in_rotation.size(); ++index) {
    if (is_in_rotation[index]) next_hop_ids.push_back(index + 1);
  }
  if (next_hop_ids.empty()) next_hop_ids.push_back(discard_next_hop_id);
  RouteSocket(get_namespace(sites_host), "eth0")
      .set_resilient_group(next_hop_group_id, next_hop_ids, bucket_idle_timeout);
}

std::optional<size_t> Fabric::find_entry_server(const SocketAddress& source,
                                                const SocketAddress& published_address) const {
  std::optional<NextHop> next_hop;
  get_namespace(sites_host).run_inside([&] { next_hop = RouteQuery().find_next_hop({source, published_address}); });
  if (!next_hop || next_hop->address == discard_host.get_address()) return std::nullopt;
  return next_hop->address.to_ipv4() - get_server_host(0).get_address().to_ipv4();
}

}  // namespace stackbond::lab
