#include "agent/daemon/policy_routing.h"

#include <net/if.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <map>
#include <tuple>

#include "agent/daemon/uplink_state.h"

namespace stackbond {
namespace {

constexpr uint16_t max_rule_port = UINT16_MAX - 1;
constexpr PortRange default_ephemeral_ports{32768, 60999};
// The kernel gives this metric to an IPv6 route that names none.
constexpr uint32_t default_ipv6_metric = 1024;
constexpr Duration router_check_interval = 1s;

bool has_gateway(const UplinkConfig& uplink, bool is_ipv4) {
  return uplink.gateway && uplink.gateway->is_ipv4() == is_ipv4;
}

bool is_default_route(const KernelRoute& route, bool is_ipv4) {
  return route.prefix_length == 0 && route.destination.is_ipv4() == is_ipv4;
}

std::set<KernelHop> find_equivalent_routers(const std::vector<KernelRoute>& main_routes) {
  std::map<std::pair<unsigned, uint32_t>, std::set<KernelHop>> routers_by_interface_and_metric;
  for (const KernelRoute& route : main_routes) {
    if (is_default_route(route, /*is_ipv4=*/false) && route.gateway)
      routers_by_interface_and_metric[{route.interface_index, route.metric}].insert(
          {route.interface_index, route.gateway});
  }
  std::set<KernelHop> equivalent_routers;
  for (auto& [key, routers] : routers_by_interface_and_metric) {
    if (routers.size() > 1) equivalent_routers.merge(routers);
  }
  return equivalent_routers;
}

// A replaced modem's route stays for its lifetime, and with IPv6 forwarding on the kernel does not skip it.
void sort_ipv6_default_routes(const std::set<KernelHop>& unresolved_routers, std::vector<KernelRoute>& main_routes) {
  const auto first_default_route =
      std::stable_partition(main_routes.begin(), main_routes.end(),
                            [](const KernelRoute& route) { return !is_default_route(route, /*is_ipv4=*/false); });
  const auto get_sort_key = [&](const KernelRoute& route) {
    return std::tuple(unresolved_routers.contains({route.interface_index, route.gateway}), route.metric,
                      -route.router_preference);
  };
  std::ranges::stable_sort(first_default_route, main_routes.end(), {}, get_sort_key);
}

// Prefers the channel's `gateway`, then the main table, and then the `gateway` of another channel of the interface.
std::optional<KernelRoute> find_default_route(const UplinkConfig& uplink, unsigned interface_index,
                                              const std::vector<UplinkConfig>& uplinks,
                                              const std::vector<KernelRoute>& main_routes, bool is_ipv4) {
  const auto make_route = [&](const UplinkConfig& source) {
    KernelRoute route{.destination = is_ipv4 ? IpAddress::from_ipv4(0) : IpAddress{},
                      .interface_index = interface_index,
                      .gateway = source.gateway};
    const auto main_route = std::ranges::find_if(main_routes, [&](const KernelRoute& other) {
      return other.prefix_length == 0 && other.interface_index == interface_index && other.gateway == source.gateway;
    });
    if (main_route != main_routes.end()) route.preferred_source = main_route->preferred_source;
    return route;
  };
  if (has_gateway(uplink, is_ipv4) && !uplink.prefers_default_route) return make_route(uplink);
  std::optional<KernelRoute> best;
  for (const KernelRoute& route : main_routes) {
    if (!is_default_route(route, is_ipv4) || route.interface_index != interface_index) continue;
    if (!best || route.metric < best->metric) best = route;
  }
  if (best) return best;
  for (const UplinkConfig& other : uplinks) {
    if (has_gateway(other, is_ipv4) && if_nametoindex(other.interface.c_str()) == interface_index)
      best = make_route(other);
  }
  return best;
}

// The table of one uplink in one address family.
struct UplinkTable {
  uint32_t id = 0;
  unsigned interface_index = 0;
  const UplinkConfig* uplink = nullptr;
  std::vector<IpAddress> addresses;
  // By destination and prefix length.
  std::map<std::pair<IpAddress, uint8_t>, KernelRoute> routes;

  [[nodiscard]] KernelRoute copy_route(const KernelRoute& route, bool is_throw) const {
    KernelRoute copy{id, route.destination, route.prefix_length};
    if (!is_throw) {
      copy.interface_index = route.interface_index;
      copy.gateway = route.gateway;
      // A multipath route names one source for all uplinks.
      if (route.preferred_source && std::ranges::count(addresses, *route.preferred_source) > 0)
        copy.preferred_source = route.preferred_source;
    }
    return copy;
  }

  // The first route to a destination stays, as it does among the main table's, which are listed by metric.
  void add_route(const KernelRoute& route, bool is_throw) {
    routes.try_emplace({route.destination, route.prefix_length}, copy_route(route, is_throw));
  }

  // Makes each of this uplink's routes that `other` has too a multipath route through both.
  void merge_hops(const UplinkTable& other) {
    for (auto& [destination, route] : routes) {
      const auto entry = other.routes.find(destination);
      if (route.interface_index == 0 || entry == other.routes.end() || entry->second.interface_index == 0) continue;
      const KernelHop hop{entry->second.interface_index, entry->second.gateway};
      if (std::ranges::count(route.further_hops, hop) == 0) route.further_hops.push_back(hop);
    }
  }
};

// Copies the interface's other IPv6 default routes if `default_route` is one of `main_routes`, so that the kernel can
// skip an unreachable router. Each has its own metric, because equal ones would make a multipath route.
void plan_alternative_routes(const UplinkTable& table, const KernelRoute& default_route,
                             const std::vector<KernelRoute>& main_routes, std::set<KernelRoute>& routes) {
  if (default_route.destination.is_ipv4() || default_route.table_id != Netlink::main_table_id) return;
  uint32_t metric = default_ipv6_metric;
  for (const KernelRoute& route : main_routes) {
    if (!is_default_route(route, /*is_ipv4=*/false) || route.interface_index != table.interface_index ||
        route.gateway == default_route.gateway)
      continue;
    KernelRoute copy = table.copy_route(route, /*is_throw=*/false);
    copy.metric = ++metric;
    routes.insert(copy);
  }
}

// Lists only the first table of each interface for an address.
std::map<IpAddress, std::vector<UplinkTable*>> group_tables_by_address(std::deque<UplinkTable>& tables) {
  std::map<IpAddress, std::vector<UplinkTable*>> tables_by_address;
  for (UplinkTable& table : tables) {
    for (const IpAddress& address : table.addresses) {
      std::vector<UplinkTable*>& sharing_tables = tables_by_address[address];
      if (std::ranges::count(sharing_tables, table.interface_index, &UplinkTable::interface_index) == 0)
        sharing_tables.push_back(&table);
    }
  }
  return tables_by_address;
}

std::vector<PortRange> list_other_ports(const PortRange& ports) {
  std::vector<PortRange> ranges;
  if (ports.first > 1) ranges.emplace_back(1, ports.first - 1);
  if (ports.second < max_rule_port) ranges.emplace_back(ports.second + 1, max_rule_port);
  return ranges;
}

PortRange read_ephemeral_ports() {
  std::ifstream file("/proc/sys/net/ipv4/ip_local_port_range");
  PortRange ports;
  if (!(file >> ports.first >> ports.second)) return default_ephemeral_ports;
  return {ports.first, std::min(ports.second, max_rule_port)};
}

// Returns the interface of the working uplink whose IPv4 default route has the lowest metric, or 0.
unsigned find_default_interface(const std::vector<KernelRoute>& main_routes, const std::deque<UplinkTable>& tables) {
  const auto route = std::ranges::find_if(main_routes, [&](const KernelRoute& candidate) {
    return candidate.prefix_length == 0 && candidate.destination.is_ipv4() &&
           std::ranges::count(tables, candidate.interface_index, &UplinkTable::interface_index) > 0;
  });
  return route == main_routes.end() ? 0 : route->interface_index;
}

// Returns the id of the table for packets from `address`, which the uplinks `tables` have.
//
// Modems often lease the same address, and the kernel's reverse-path lookup does not know the interface of arrival. It
// accepts any hop of a multipath route, however, so such an address gets a table with the hops of all its uplinks. A
// bound socket still uses only its own interface's hop. That table is the second uplink's, unless that uplink has
// another address. It is then a copy with the id `spare_table_id`, which is appended to `copies`.
uint32_t plan_source_table(const IpAddress& address, const std::vector<UplinkTable*>& tables, uint32_t spare_table_id,
                           std::deque<UplinkTable>& copies) {
  if (!address.is_ipv4() || tables.size() == 1) return tables[0]->id;
  UplinkTable* merged_table = tables[1];
  if (merged_table->addresses.size() > 1) {
    merged_table = &copies.emplace_back(*tables[1]);
    merged_table->id = spare_table_id;
    for (auto& [destination, route] : merged_table->routes) route.table_id = spare_table_id;
  }
  for (const UplinkTable* other : tables) {
    if (other != tables[1]) merged_table->merge_hops(*other);
  }
  return merged_table->id;
}

// Keeps TCP from an `address` that the uplinks `tables` share on the first table, or its peer would change by the
// connection. The exception is `server_port`, for the channels that fall back to TCP.
//
// connect() repeats its lookup with the source address. If the site has fallen back to `fallback_interface_index`, and
// that is one of these uplinks, the main table therefore decides for ephemeral source ports.
void plan_shared_address_rules(const IpAddress& address, const std::vector<UplinkTable*>& tables, uint16_t server_port,
                               unsigned fallback_interface_index, std::set<KernelRule>& rules) {
  if (!address.is_ipv4() || tables.size() == 1) return;
  const bool is_fallback = std::ranges::count(tables, fallback_interface_index, &UplinkTable::interface_index) > 0;
  for (const PortRange& ports : list_other_ports({server_port, server_port})) {
    KernelRule tcp_rule{
        .table_id = tables[0]->id, .source_address = address, .is_tcp_only = true, .destination_ports = ports};
    if (!is_fallback) {
      rules.insert(tcp_rule);
      continue;
    }
    // These rules have one priority, so their ports must not overlap.
    const PortRange ephemeral_ports = read_ephemeral_ports();
    rules.insert({.table_id = tables[0]->id,
                  .source_address = address,
                  .source_ports = ephemeral_ports,
                  .destination_ports = ports,
                  .selects_main_table = true});
    for (const PortRange& service_ports : list_other_ports(ephemeral_ports)) {
      tcp_rule.source_ports = service_ports;
      rules.insert(tcp_rule);
    }
  }
}

bool is_source_of_other_channel(const IpAddress& address, const UplinkConfig& uplink,
                                const std::vector<UplinkConfig>& uplinks) {
  return !uplink.source_address && std::ranges::any_of(uplinks, [&](const UplinkConfig& other) {
    return other.interface == uplink.interface && other.source_address == address;
  });
}

// Selects the tables for sockets that are bound to their interfaces. Only the last table of an interface takes every
// source address.
void plan_interface_rules(const std::deque<UplinkTable>& tables, bool is_ipv4, std::set<KernelRule>& rules) {
  for (auto table = tables.begin(); table != tables.end(); ++table) {
    const std::string& interface = table->uplink->interface;
    if (std::ranges::count(table + 1, tables.end(), table->interface_index, &UplinkTable::interface_index) == 0) {
      rules.insert({table->id, is_ipv4, std::nullopt, interface});
      continue;
    }
    for (const IpAddress& address : table->addresses) rules.insert({table->id, is_ipv4, address, interface});
    // An IPv4 socket without `source_address` is bound to the wildcard.
    if (is_ipv4 && !table->uplink->source_address) rules.insert({table->id, true, IpAddress::from_ipv4(0), interface});
  }
}

}  // namespace

PolicyRouting::PolicyRouting(const AgentConfig& config, unsigned device_index)
    : config_(config), device_index_(device_index) {
  failure_log_.run_step([this] { remove_leftovers(); });
  refresh_tables();
}

PolicyRouting::~PolicyRouting() { install_entries({}); }

// The tables beyond those of max_channel_count channels have the last one's rule priority, and ids of no other agent.
uint32_t PolicyRouting::get_table_id(size_t table_index) const {
  const size_t channel_index = std::min<size_t>(table_index, max_channel_count - 1);
  return config_.first_routing_table +
         static_cast<uint32_t>(channel_index + (table_index - channel_index) * rule_priority_modulus);
}

// It exceeds the metrics of DHCP clients, and differs between the agents of one router.
uint32_t PolicyRouting::get_fallback_metric() const { return INT32_MAX - config_.first_routing_table; }

void PolicyRouting::remove_leftovers() {
  std::set<uint32_t> table_ids;
  for (size_t index = 0; index < max_channel_count || tables_.remove_entry(KernelRule{get_table_id(index)}); ++index)
    table_ids.insert(get_table_id(index));
  for (const KernelRoute& route : tables_.list_routes()) {
    const bool is_fallback = route.table_id == Netlink::main_table_id && route.metric == get_fallback_metric();
    if (is_fallback || table_ids.contains(route.table_id)) tables_.remove_entry(route);
  }
  for (size_t index = 0; index < max_channel_count; ++index) {
    for (const bool is_ipv4 : {true, false}) {
      while (tables_.remove_entry(KernelRule{get_table_id(index), is_ipv4})) {
      }
    }
    while (tables_.remove_entry(KernelRule{.table_id = get_table_id(index), .selects_main_table = true})) {
    }
  }
}

// The kernel clears the preferred source of an IPv6 route when that address is deleted, and does not restore it.
void PolicyRouting::remove_routes_with_cleared_source(const std::vector<KernelRoute>& kernel_routes) {
  for (const KernelRoute& route : installed_.routes) {
    if (!route.preferred_source || route.destination.is_ipv4()) continue;
    KernelRoute cleared_route = route;
    cleared_route.preferred_source.reset();
    if (route.metric == 0) cleared_route.metric = default_ipv6_metric;
    if (std::ranges::count(kernel_routes, cleared_route) > 0)
      failure_log_.run_step([&] { tables_.remove_entry(cleared_route); });
  }
}

void PolicyRouting::refresh_tables() {
  monitor_.discard_notifications();
  failure_log_.run_step([this] {
    std::vector<KernelRoute> main_routes = tables_.list_routes();
    remove_routes_with_cleared_source(main_routes);
    std::erase_if(main_routes, [this](const KernelRoute& route) {
      return route.table_id != Netlink::main_table_id || route.metric == get_fallback_metric();
    });
    equivalent_routers_ = find_equivalent_routers(main_routes);
    unresolved_routers_ = find_unresolved_routers();
    sort_ipv6_default_routes(unresolved_routers_, main_routes);
    Entries entries;
    for (const bool is_ipv4 : {true, false}) plan_tables(main_routes, is_ipv4, entries);
    install_entries(std::move(entries));
  });
}

std::set<KernelHop> PolicyRouting::find_unresolved_routers() {
  std::set<KernelHop> routers = equivalent_routers_;
  if (routers.empty()) return routers;
  for (const KernelHop& neighbour : tables_.list_resolved_ipv6_neighbours()) routers.erase(neighbour);
  return routers;
}

TimePoint PolicyRouting::poll(TimePoint now) {
  if (equivalent_routers_.empty()) return no_deadline;
  if (now < next_router_check_time_) return next_router_check_time_;
  next_router_check_time_ = now + router_check_interval;
  failure_log_.run_step([this] {
    if (find_unresolved_routers() != unresolved_routers_) refresh_tables();
    // No packet goes to these routers, so the kernel would not notice their return before their next advertisement.
    for (const KernelHop& router : unresolved_routers_) {
      if (router.gateway) tables_.resolve_ipv6_neighbour(router.interface_index, *router.gateway);
    }
  });
  return next_router_check_time_;
}

void PolicyRouting::set_fallback_enabled(bool is_enabled) {
  if (std::exchange(is_fallback_enabled_, is_enabled) != is_enabled) refresh_tables();
}

void PolicyRouting::plan_tables(const std::vector<KernelRoute>& main_routes, bool is_ipv4, Entries& entries) const {
  std::set<unsigned> excluded_indexes{device_index_};
  for (const UplinkConfig& uplink : config_.uplinks) {
    if (!uplink.interface.empty()) excluded_indexes.insert(if_nametoindex(uplink.interface.c_str()));
  }
  std::deque<UplinkTable> tables;
  // By policy, and by whether the gateway is another channel's.
  std::map<std::pair<ChannelPolicy, bool>, KernelRoute> fallback_routes;
  for (size_t index = 0; index < config_.uplinks.size(); ++index) {
    const UplinkConfig& uplink = config_.uplinks[index];
    UplinkState state = read_uplink_state(uplink);
    std::erase_if(state.addresses, [&](const IpAddress& address) {
      return address.is_ipv4() != is_ipv4 || is_source_of_other_channel(address, uplink, config_.uplinks);
    });
    if (state.interface_index == 0 || state.addresses.empty()) continue;
    const auto default_route = find_default_route(uplink, state.interface_index, config_.uplinks, main_routes, is_ipv4);
    if (!default_route) continue;

    UplinkTable& table =
        tables.emplace_back(UplinkTable{get_table_id(index), state.interface_index, &uplink, state.addresses});
    table.add_route(*default_route, /*is_throw=*/false);
    plan_alternative_routes(table, *default_route, main_routes, entries.routes);
    // The table has the uplink's own IPv4 networks, which another modem may have too. The main table decides for the
    // LAN.
    for (const KernelRoute& route : main_routes) {
      if (route.prefix_length == 0 || route.destination.is_ipv4() != is_ipv4) continue;
      const bool is_own = route.interface_index == state.interface_index;
      // Another agent installs its default route as two /1 routes. As throw routes they would hide `default_route`.
      if (!is_own && route.prefix_length == 1) continue;
      if (is_own || !excluded_indexes.contains(route.interface_index)) table.add_route(route, !is_own || !is_ipv4);
    }
    if (is_fallback_enabled_ && uplink.is_enabled() && default_route->table_id != Netlink::main_table_id) {
      fallback_routes.try_emplace({config_.options.channel_policies[index], !has_gateway(uplink, is_ipv4)},
                                  KernelRoute{Netlink::main_table_id, default_route->destination, 0,
                                              state.interface_index, default_route->gateway, get_fallback_metric()});
    }
  }
  unsigned fallback_interface_index = is_fallback_enabled_ ? find_default_interface(main_routes, tables) : 0;
  if (!fallback_routes.empty()) {
    const KernelRoute& route = fallback_routes.begin()->second;
    entries.routes.insert(route);
    if (fallback_interface_index == 0) fallback_interface_index = route.interface_index;
  }
  std::deque<UplinkTable> copies;
  for (const auto& [address, sharing_tables] : group_tables_by_address(tables)) {
    const uint32_t spare_table_id = get_table_id(config_.uplinks.size() + copies.size());
    entries.rules.insert({plan_source_table(address, sharing_tables, spare_table_id, copies), is_ipv4, address});
    plan_shared_address_rules(address, sharing_tables, config_.server.port, fallback_interface_index, entries.rules);
  }
  plan_interface_rules(tables, is_ipv4, entries.rules);
  tables.insert(tables.end(), copies.begin(), copies.end());
  for (const UplinkTable& table : tables) {
    for (const auto& [destination, route] : table.routes) entries.routes.insert(route);
  }
}

// Adds every entry again, because the kernel deletes the routes of an interface that goes down without a notification.
void PolicyRouting::install_entries(Entries entries) {
  const auto replace_entries = [this](const auto& old_entries, const auto& new_entries) {
    for (const auto& entry : old_entries) {
      if (!new_entries.contains(entry)) failure_log_.run_step([&] { tables_.remove_entry(entry); });
    }
    for (const auto& entry : new_entries) failure_log_.run_step([&] { tables_.add_entry(entry); });
  };
  replace_entries(installed_.routes, entries.routes);
  replace_entries(installed_.rules, entries.rules);
  installed_ = std::move(entries);
}

}  // namespace stackbond
