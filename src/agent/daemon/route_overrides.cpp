#include "agent/daemon/route_overrides.h"

#include <net/if.h>

#include <functional>

#include "agent/daemon/routing_tables.h"

namespace stackbond {
namespace {

// Exceeds the offsets of PolicyRouting's further tables, and leaves the rule priority as it is.
constexpr uint32_t override_table_offset = 100 * rule_priority_modulus;
constexpr uint32_t unreachable_override_metric = 1 << 20;
// A larger private network is a carrier's, and may contain the group's pools or resolvers.
constexpr uint8_t min_modem_network_length = 16;

IpPrefix get_route_prefix(const KernelRoute& route) { return {route.destination, route.prefix_length}; }

bool contains_prefix(const IpPrefix& outer, const IpPrefix& inner) {
  if (outer.address.is_ipv4() != inner.address.is_ipv4() || outer.length > inner.length) return false;
  const ByteView left = outer.address.get_bytes();
  const ByteView right = inner.address.get_bytes();
  const size_t byte_count = outer.length / 8;
  return std::ranges::equal(left.first(byte_count), right.first(byte_count)) &&
         (outer.length % 8 == 0 || (left[byte_count] ^ right[byte_count]) >> (8 - outer.length % 8) == 0);
}

bool contains_address(const KernelRoute& route, const IpAddress& address) {
  return contains_prefix(get_route_prefix(route), {address, static_cast<uint8_t>(address.is_ipv4() ? 32 : 128)});
}

// The LAN keeps its access to a modem's own pages.
bool is_modem_network(const KernelRoute& route) {
  const auto contains_route = [&](const char* text) {
    return contains_prefix(*IpPrefix::parse(text), get_route_prefix(route));
  };
  constexpr std::array private_prefixes{"10.0.0.0/8",     "172.16.0.0/12", "192.168.0.0/16",
                                        "169.254.0.0/16", "fc00::/7",      "fe80::/10"};
  return !route.gateway && route.prefix_length >= min_modem_network_length &&
         std::ranges::any_of(private_prefixes, contains_route);
}

// Returns whether `network` contains the address of a modem: a channel's `gateway`, or the next hop of a default or
// learned route of the same interface.
bool contains_modem(const KernelRoute& network, const std::vector<KernelRoute>& main_routes,
                    const std::vector<UplinkConfig>& uplinks) {
  const auto contains_gateway = [&](const std::optional<IpAddress>& gateway) {
    return gateway && contains_address(network, *gateway);
  };
  const auto has_modem_as_next_hop = [&](const KernelRoute& route) {
    return route.interface_index == network.interface_index && (route.prefix_length == 0 || route.is_learned) &&
           contains_gateway(route.gateway);
  };
  return std::ranges::any_of(uplinks, contains_gateway, &UplinkConfig::gateway) ||
         std::ranges::any_of(main_routes, has_modem_as_next_hop);
}

// Plans the routes of one table in one address family.
struct OverrideTable {
  // Sends `prefix` to `targets`, in their order. The main table keeps deciding for each of its routes within `prefix`
  // that is not overridden.
  void add_override(const IpPrefix& prefix, const std::vector<KernelRoute>& targets, bool is_otherwise_unreachable) {
    const auto main_route = std::ranges::find(main_routes, prefix, get_route_prefix);
    if (prefix.length > 0 && main_route != main_routes.end() && !is_overridden(*main_route)) return;
    for (const KernelRoute& route : main_routes) {
      if (route.prefix_length > prefix.length && contains_prefix(prefix, get_route_prefix(route)) &&
          !is_overridden(route)) {
        add_exception(get_route_prefix(route));
      }
    }
    uint32_t metric = 1;
    for (const KernelRoute& target : targets)
      routes.insert({id, prefix.address, prefix.length, target.interface_index, target.gateway, ++metric});
    if (is_otherwise_unreachable) {
      routes.insert({.table_id = id,
                     .destination = prefix.address,
                     .prefix_length = prefix.length,
                     .metric = unreachable_override_metric,
                     .is_unreachable = true});
    }
  }

  void add_exception(const IpPrefix& prefix) {
    routes.insert({.table_id = id, .destination = prefix.address, .prefix_length = prefix.length, .metric = 1});
  }

  // Sends the overridden routes' parts within `configured_routes` to the device.
  void add_device_overrides(const std::vector<IpPrefix>& configured_routes, unsigned device_index,
                            bool is_otherwise_unreachable) {
    for (const KernelRoute& route : main_routes) {
      if (!is_overridden(route)) continue;
      for (const IpPrefix& configured : configured_routes) {
        const IpPrefix prefix = configured.length > route.prefix_length ? configured : get_route_prefix(route);
        if (!contains_prefix(configured, prefix) || !contains_prefix(get_route_prefix(route), prefix)) continue;
        const auto device_route = std::ranges::find_if(main_routes, [&](const KernelRoute& other) {
          return other.interface_index == device_index && contains_prefix(get_route_prefix(other), prefix);
        });
        add_override(prefix, {device_route, device_route + (device_route == main_routes.end() ? 0 : 1)},
                     is_otherwise_unreachable);
      }
    }
  }

  uint32_t id = 0;
  const std::vector<KernelRoute>& main_routes;
  std::function<bool(const KernelRoute&)> is_overridden;
  std::set<KernelRoute> routes;
};

void install_override_table(const OverrideTable& table, const KernelRule& rule, std::vector<KernelRoute> kernel_routes,
                            RoutingTables& tables, FailureLog& failure_log) {
  std::erase_if(kernel_routes, [&](const KernelRoute& route) { return route.table_id != table.id; });
  if (table.routes.empty()) tables.remove_entry(rule);
  for (const KernelRoute& route : kernel_routes) {
    if (!table.routes.contains(route)) failure_log.run_step([&] { tables.remove_entry(route); });
  }
  for (const KernelRoute& route : table.routes) {
    if (std::ranges::count(kernel_routes, route) == 0) failure_log.run_step([&] { tables.add_entry(route); });
  }
  if (!table.routes.empty()) tables.add_entry(rule);
}

void override_family(const AgentConfig& config, std::optional<LanRoute> lan_route, unsigned device_index,
                     std::optional<IpAddress> site_address, bool is_ipv4, FailureLog& failure_log) {
  RoutingTables tables;
  std::vector<KernelRoute> kernel_routes = tables.list_routes();
  std::erase_if(kernel_routes, [&](const KernelRoute& route) { return route.destination.is_ipv4() != is_ipv4; });
  std::vector<KernelRoute> main_routes = kernel_routes;
  std::erase_if(main_routes, [](const KernelRoute& route) { return route.table_id != Netlink::main_table_id; });
  // In a fallback, only those whose channels are all closed.
  std::set<unsigned> avoided_indexes;
  for (const UplinkConfig& uplink : config.uplinks) avoided_indexes.insert(if_nametoindex(uplink.interface.c_str()));
  for (const UplinkConfig& uplink : config.uplinks) {
    if (lan_route == LanRoute::uplink && uplink.is_enabled())
      avoided_indexes.erase(if_nametoindex(uplink.interface.c_str()));
  }
  avoided_indexes.erase(0);
  const auto contains_site_address = [&](const KernelRoute& route) {
    return site_address && !route.gateway && contains_address(route, *site_address);
  };
  // A port can be both an uplink and the segment of the site's hosts, with a routed prefix or the site's IPv6 prefix.
  const auto is_site_network = [&](const KernelRoute& route) {
    return route.is_permanent_network && !route.gateway && !contains_site_address(route) &&
           !contains_modem(route, main_routes, config.uplinks);
  };
  const auto is_overridden = [&](const KernelRoute& route) {
    return route.is_learned && route.prefix_length > 0 && avoided_indexes.contains(route.interface_index) &&
           !is_modem_network(route) && !is_site_network(route);
  };
  const auto hides_other_sites = [&](const KernelRoute& route) {
    return contains_site_address(route) && is_overridden(route);
  };
  // The first rule precedes those of set_forwarding_blocked(), and the second one follows those of PolicyRouting.
  const uint32_t first_table_id = config.first_routing_table + max_channel_count - 1 + override_table_offset;
  OverrideTable forwarded_table{first_table_id, main_routes, is_overridden};
  OverrideTable local_table{first_table_id + 1, main_routes, hides_other_sites};
  if (lan_route == LanRoute::uplink && !avoided_indexes.empty()) {
    std::vector<KernelRoute> default_routes;
    std::ranges::copy_if(main_routes, std::back_inserter(default_routes), [&](const KernelRoute& route) {
      return route.prefix_length == 0 && route.interface_index != 0 && !avoided_indexes.contains(route.interface_index);
    });
    for (const IpPrefix& prefix : config.routes) {
      if (prefix.address.is_ipv4() == is_ipv4)
        forwarded_table.add_override(prefix, default_routes, /*is_otherwise_unreachable=*/true);
    }
  } else if (lan_route) {
    forwarded_table.add_device_overrides(config.routes, device_index, /*is_otherwise_unreachable=*/true);
    local_table.add_device_overrides(config.routes, device_index, /*is_otherwise_unreachable=*/false);
  }
  for (const KernelRoute& route : main_routes) {
    if (!local_table.routes.empty() && route.gateway && route.gateway->is_ipv4())
      local_table.add_exception({*route.gateway, 32});
  }
  install_override_table(forwarded_table,
                         {.table_id = forwarded_table.id, .is_ipv4 = is_ipv4, .is_forwarded_only = true}, kernel_routes,
                         tables, failure_log);
  if (is_ipv4) install_override_table(local_table, {.table_id = local_table.id}, kernel_routes, tables, failure_log);
}

}  // namespace

void set_route_overrides(const AgentConfig& config, std::optional<LanRoute> lan_route, unsigned device_index,
                         std::optional<IpAddress> site_address, FailureLog& failure_log) {
  if (!config.has_policy_routing) return;
  for (const bool is_ipv4 : {true, false})
    failure_log.run_step([&] { override_family(config, lan_route, device_index, site_address, is_ipv4, failure_log); });
}

}  // namespace stackbond
