#include "ctl/setup/group_plan.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "net/config_values.h"
#include "provisioning/prefix_range.h"
#include "server/restriction.h"

namespace stackbond {
namespace {

constexpr size_t max_host_count = 1000;
constexpr size_t max_prefix_count = 1000;
// The limits of the gateway's and the server's configuration.
constexpr size_t max_private_prefix_count = 64;
constexpr size_t max_zone_router_count = 4;
constexpr size_t max_router_count = 3 * max_zone_router_count;
constexpr size_t max_published_address_count = 8;
// Leaves room for the suffix of a gateway's name.
constexpr size_t max_host_name_size = 56;
// TCP_MD5SIG_MAXKEYLEN.
constexpr size_t max_password_size = 80;

std::string read_host_name(const ConfigValue& value) {
  std::string name = value.to_string();
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '.';
  };
  if (name.empty() || name.size() > max_host_name_size || !absl::ascii_isalnum(name.front()) ||
      !std::ranges::all_of(name, is_allowed)) {
    value.throw_error(fmt::format("expected 1 to {} letters, digits, '-' and '.', beginning with a letter or a digit",
                                  max_host_name_size));
  }
  return name;
}

IpAddress read_host_address(const ConfigValue& value) {
  const IpAddress address = value.to_ip_address();
  if (address == IpAddress{} || address == IpAddress::from_ipv4(0))
    value.throw_error("expected an address of the host, got a wildcard");
  return address;
}

// Reads one address or a list of them.
std::vector<IpAddress> read_addresses(const ConfigValue& value, size_t max_count,
                                      const std::function<IpAddress(const ConfigValue&)>& read_address) {
  std::vector<IpAddress> addresses;
  for (const ConfigValue& element : value.is_string() ? std::vector{value} : value.to_array(1, max_count)) {
    const IpAddress address = read_address(element);
    if (std::ranges::count(addresses, address) > 0) element.throw_error(address.to_string() + " is listed twice");
    addresses.push_back(address);
  }
  return addresses;
}

bool covers_address(const std::vector<IpPrefix>& prefixes, const IpAddress& address) {
  const PrefixRange range(IpPrefix{address, static_cast<uint8_t>(address.is_ipv4() ? 32 : 64)});
  return std::ranges::any_of(prefixes, [&](const IpPrefix& prefix) { return PrefixRange(prefix).overlaps(range); });
}

std::vector<IpPrefix> read_prefixes(const ConfigValue& array, size_t min_count, size_t max_count,
                                    const std::vector<IpPrefix>& subscriber_prefixes) {
  std::vector<IpPrefix> prefixes;
  for (const ConfigValue& value : array.to_array(min_count, max_count)) {
    const IpPrefix prefix = prefixes.emplace_back(read_route_prefix(value));
    if (prefix.length < 1 || prefix.length > 64) value.throw_error("expected a prefix length of 1 to 64");
    for (const IpPrefix& other : subscriber_prefixes) {
      if (PrefixRange(prefix).overlaps(PrefixRange(other)))
        value.throw_error(fmt::format("{} overlaps the subscriber prefix {}", prefix.to_string(), other.to_string()));
    }
  }
  return prefixes;
}

IpAddress read_private_address(const ConfigValue& value, const GroupPlan& plan) {
  const IpAddress address = read_host_address(value);
  if (!plan.private_prefixes.empty() && !covers_address(plan.private_prefixes, address))
    value.throw_error(address.to_string() + " is outside private_prefixes");
  if (covers_address(plan.subscriber_prefixes, address))
    value.throw_error(address.to_string() + " is inside subscriber_prefixes");
  return address;
}

IpAddress read_bgp_address(const ConfigValue& value, const GroupPlan& plan) {
  if (!value.to_ip_address().is_ipv4())
    value.throw_error("bgp needs IPv4 addresses, because each is also a router id; the sessions carry IPv6 routes too");
  return read_private_address(value, plan);
}

IpAddress read_global_ipv6_address(const ConfigValue& value) {
  const uint64_t first_byte = value.to_ip_address().bytes[0];
  const bool is_global = first_byte >> 5 == 0x20 >> 5;
  const bool is_unique_local = first_byte >> 1 == 0xfc >> 1;
  if (!is_global && !is_unique_local)
    value.throw_error("expected an IPv6 address in 2000::/3 or fc00::/7, got " + value.to_string());
  return value.to_ip_address();
}

IpAddress read_ipv6_next_hop(const ConfigValue& value, const GroupPlan& plan) {
  read_global_ipv6_address(value);
  return read_private_address(value, plan);
}

std::optional<IpAddress> find_ipv6_next_hop(const ConfigValue& table, std::string_view key, const GroupPlan& plan) {
  const auto value = table.find(key);
  return value ? std::optional(read_ipv6_next_hop(*value, plan)) : std::nullopt;
}

// Returns the elements of a list that has one for each router. A single router's needs no brackets.
std::vector<ConfigValue> list_router_values(const ConfigValue& value, size_t router_count) {
  std::vector<ConfigValue> values = value.is_string() ? std::vector{value} : value.to_array(1, max_router_count);
  if (values.size() != router_count)
    value.throw_error(fmt::format("expected one for each router_address: {}, got {}", router_count, values.size()));
  return values;
}

std::vector<RouterAddresses> read_router_addresses(const ConfigValue& table, const std::string& key_prefix,
                                                   const GroupPlan& plan) {
  std::vector<RouterAddresses> routers;
  const auto read_address = [&](const ConfigValue& element) { return read_bgp_address(element, plan); };
  for (const IpAddress& address : read_addresses(table.get(key_prefix + "address"), max_router_count, read_address))
    routers.push_back({address});
  const auto value = table.find(key_prefix + "ipv6_address");
  if (!value) return routers;
  const std::vector<IpAddress> addresses = read_addresses(
      *value, max_router_count, [&](const ConfigValue& element) { return read_ipv6_next_hop(element, plan); });
  list_router_values(*value, routers.size());
  for (size_t index = 0; index < routers.size(); ++index) routers[index].ipv6_address = addresses[index];
  return routers;
}

std::vector<RouterPlan> read_routers(const ConfigValue& table, const GroupPlan& plan) {
  std::vector<RouterPlan> routers;
  for (const RouterAddresses& addresses : read_router_addresses(table, "router_", plan)) routers.push_back({addresses});
  if (const auto value = table.find("router_zone")) {
    const std::vector<ConfigValue> zones = list_router_values(*value, routers.size());
    for (size_t index = 0; index < routers.size(); ++index) routers[index].zone = read_host_name(zones[index]);
  }
  for (const RouterPlan& router : routers) {
    if (const size_t count = std::ranges::count(routers, router.zone, &RouterPlan::zone);
        count > max_zone_router_count) {
      table.get("router_address")
          .throw_error(fmt::format("expected 1 to {} routers in one zone, got {}", max_zone_router_count, count));
    }
  }
  const auto value = table.find("router_backbone_address");
  if (!value) return routers;
  if (routers.front().zone.empty()) value->throw_error("a backbone joins zones, so it needs router_zone");
  list_router_values(*value, routers.size());
  const std::vector<RouterAddresses> backbone = read_router_addresses(table, "router_backbone_", plan);
  if (routers.front().ipv6_address && !backbone.front().ipv6_address)
    value->throw_error("router_ipv6_address needs router_backbone_ipv6_address too");
  for (size_t index = 0; index < routers.size(); ++index) routers[index].backbone = backbone[index];
  return routers;
}

// Neither BIRD's nor FRR's file has an escape for other characters.
std::string read_password(const ConfigValue& value) {
  std::string password = value.to_string();
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("+-./=@_").find(character) != std::string_view::npos;
  };
  if (password.empty() || password.size() > max_password_size || !std::ranges::all_of(password, is_allowed))
    value.throw_error(fmt::format("expected 1 to {} letters, digits and characters of \"+-./=@_\"", max_password_size));
  return password;
}

// Those of the core's link need not be private.
RouterAddresses read_core_link_end(const ConfigValue& table, const std::string& key_prefix, size_t router_index,
                                   size_t router_count) {
  const auto read_address = [&](const ConfigValue& list, bool is_ipv4) {
    const ConfigValue value = list_router_values(list, router_count)[router_index];
    const IpAddress address = is_ipv4 ? read_host_address(value) : read_global_ipv6_address(value);
    if (address.is_ipv4() != is_ipv4) value.throw_error("expected an IPv4 address, got " + address.to_string());
    return address;
  };
  RouterAddresses end{read_address(table.get(key_prefix + "address"), /*is_ipv4=*/true)};
  if (const auto list = table.find(key_prefix + "ipv6_address"))
    end.ipv6_address = read_address(*list, /*is_ipv4=*/false);
  return end;
}

void read_core_sessions(const ConfigValue& table, BgpPlan& bgp) {
  if (!table.find("core_address") && !table.find("router_uplink_address") && !table.find("core_as")) return;
  if (bgp.bfd_interval_ms == 0)
    table.get("bfd_interval_ms").throw_error("core_address needs BFD, which ends the default route of a dead uplink");
  bgp.core_as = table.get("core_as").to_integer<uint32_t>(1);
  if (bgp.core_as == bgp.router_as || bgp.core_as == bgp.host_as)
    table.get("core_as").throw_error("expected another number than router_as and host_as");
  for (size_t index = 0; index < bgp.routers.size(); ++index) {
    const CoreSession session{read_core_link_end(table, "router_uplink_", index, bgp.routers.size()),
                              read_core_link_end(table, "core_", index, bgp.routers.size())};
    if (session.router.address == session.core.address)
      table.get("core_address").throw_error(session.core.address.to_string() + " is router_uplink_address too");
    const bool has_ipv6 = bgp.routers[index].ipv6_address || session.router.ipv6_address || session.core.ipv6_address;
    if (has_ipv6 && !(session.router.ipv6_address && session.core.ipv6_address))
      table.get("core_address").throw_error("IPv6 needs both core_ipv6_address and router_uplink_ipv6_address");
    bgp.routers[index].core_session = session;
  }
}

BgpPlan read_bgp(const ConfigValue& table, const GroupPlan& plan) {
  BgpPlan bgp{read_routers(table, plan), table.get("router_as").to_integer<uint32_t>(1),
              table.get("host_as").to_integer<uint32_t>(1)};
  if (bgp.host_as == bgp.router_as)
    table.get("host_as").throw_error("expected another number than router_as, because the sessions are external BGP");
  if (const auto value = table.find("bfd_interval_ms"))
    bgp.bfd_interval_ms = value->to_integer() == 0 ? 0 : value->to_integer<uint32_t>(10, 10'000);
  if (const auto value = table.find("hold_time_s")) bgp.hold_time_s = value->to_integer<uint32_t>(3, 240);
  if (const auto value = table.find("password")) bgp.password = read_password(*value);
  read_core_sessions(table, bgp);
  return bgp;
}

std::vector<RouterLink> read_links(const ConfigValue& table, const HostPlan& host, const GroupPlan& plan) {
  const std::vector<RouterPlan>& routers = plan.bgp.value().routers;
  const IpAddress address = read_bgp_address(table.get("address"), plan);
  std::vector<RouterLink> links;
  for (size_t index = 0; index < routers.size(); ++index) {
    const RouterPlan& router = routers[index];
    if (router.zone.empty() || router.zone == host.zone)
      links.push_back({index, address, router.address, host.ipv6_address, router.ipv6_address});
  }
  if (links.empty()) table.throw_error(fmt::format("bgp.router_zone has no router for the zone of {}", host.name));
  if (const auto array = table.find("links")) {
    const std::vector<ConfigValue> values = array->to_array(links.size(), links.size());
    for (size_t index = 0; index < links.size(); ++index) {
      const ConfigValue& link = values[index];
      links[index] = {links[index].router_index, read_bgp_address(link.get("address"), plan),
                      read_bgp_address(link.get("router_address"), plan),
                      find_ipv6_next_hop(link, "ipv6_address", plan),
                      find_ipv6_next_hop(link, "router_ipv6_address", plan)};
    }
  }
  return links;
}

HostPlan read_host(const ConfigValue& table, const GroupPlan& plan) {
  HostPlan host{table.get("id").to_integer<uint16_t>(1), read_host_name(table.get("name")),
                read_private_address(table.get("address"), plan), find_ipv6_next_hop(table, "ipv6_address", plan)};
  if (const auto value = table.find("zone")) host.zone = read_host_name(*value);
  if (!plan.hosts.empty() && host.zone.empty() != plan.hosts.front().zone.empty())
    table.throw_error(fmt::format("either {} and {} both have a zone, or neither", plan.hosts.front().name, host.name));
  const std::array role_flags{&host.is_ledger_member, &host.is_server, &host.is_gateway};
  for (const ConfigValue& role : table.get("roles").to_array(0, role_flags.size())) {
    *role_flags.at(role.to_choice({"ledger", "server", "gateway"})) = true;
  }
  if (host.is_server && plan.anycast_addresses.empty()) {
    host.published_addresses =
        read_addresses(table.get("public_address"), max_published_address_count, read_host_address);
  } else if (const auto value = table.find("public_address")) {
    value->throw_error("only a server has one, and only if published_address is a DNS name without anycast_addresses");
  } else if (host.is_server) {
    host.published_addresses = plan.anycast_addresses;
  }
  if (plan.bgp && (host.is_server || host.is_gateway)) {
    host.links = read_links(table, host, plan);
  } else if (const auto value = table.find("links")) {
    value->throw_error("only a server or a gateway has links, and only if the plan has bgp");
  }
  for (const HostPlan& other : plan.hosts) {
    if (other.id == host.id || other.name == host.name || other.address == host.address) {
      table.throw_error(fmt::format("{} has the same id, name or address as {}", host.name, other.name));
    }
    if (host.ipv6_address && other.ipv6_address == host.ipv6_address)
      table.throw_error(fmt::format("{} has the same ipv6_address as {}", host.name, other.name));
    if (other.address.is_ipv4() != host.address.is_ipv4())
      table.get("address").throw_error("expected the address family of " + other.name);
  }
  return host;
}

void check_roles(const ConfigValue& hosts, const GroupPlan& plan) {
  const auto member_count = std::ranges::count_if(plan.hosts, &HostPlan::is_ledger_member);
  if (member_count != 1 && member_count != 3 && member_count != 5) {
    hosts.throw_error(fmt::format("expected 1, 3 or 5 hosts with the role ledger, got {}", member_count));
  }
  if (std::ranges::none_of(plan.hosts, &HostPlan::is_server)) hosts.throw_error("no host has the role server");
  if (std::ranges::none_of(plan.hosts, &HostPlan::is_gateway)) hosts.throw_error("no host has the role gateway");
  if (!plan.bgp && std::ranges::count_if(plan.hosts, &HostPlan::is_gateway) > 1)
    hosts.throw_error("several gateways need bgp, because a static route cannot follow a shard to another gateway");
}

void read_radius(const ConfigValue& table, GroupPlan& plan) {
  plan.radius = radius::read_group_options(table);
  for (const ConfigValue& value : table.get("hosts").to_array(1, max_host_count)) {
    const auto host = std::ranges::find(plan.hosts, value.to_string(), &HostPlan::name);
    if (host == plan.hosts.end()) value.throw_error("expected the name of a host");
    host->is_radius_client = true;
  }
}

bool has_separate_links(const HostPlan& host) {
  return std::ranges::any_of(host.links, [&](const RouterLink& link) { return link.host_address != host.address; });
}

bool has_ipv6_prefix(const std::vector<IpPrefix>& prefixes) {
  return std::ranges::any_of(prefixes, [](const IpPrefix& prefix) { return !prefix.address.is_ipv4(); });
}

bool announces_ipv6(const HostPlan& host, const GroupPlan& plan) {
  return (host.is_gateway && has_ipv6_prefix(plan.subscriber_prefixes)) ||
         !std::ranges::all_of(host.published_addresses, &IpAddress::is_ipv4);
}

bool lacks_ipv6_next_hop(const HostPlan& host, const GroupPlan& plan) {
  return announces_ipv6(host, plan) && std::ranges::any_of(host.links, [](const RouterLink& link) {
           return !link.host_ipv6_address || !link.router_ipv6_address;
         });
}

// The keys are optional only where the plan shows that the link has IPv6 addresses, which BIRD can then take.
void check_ipv6_next_hops(const ConfigValue& root, const GroupPlan& plan) {
  const std::string keys = format_missing_ipv6_keys(plan);
  const auto lacks_link_keys = [&](const HostPlan& host) {
    return has_separate_links(host) && lacks_ipv6_next_hop(host, plan);
  };
  if (keys.empty() || (has_ipv6_prefix(plan.private_prefixes) && std::ranges::none_of(plan.hosts, lacks_link_keys)))
    return;
  root.get("bgp").throw_error(fmt::format(
      "IPv6 routes need next hops that are not link-local. Give each host and router such an address on their link, "
      "for example in fd00::/64, cover it in private_prefixes, and add these keys: {}",
      keys));
}

}  // namespace

GroupPlan read_group_plan(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  GroupPlan plan{.published_address = root.get("published_address").to_host_and_port()};
  if (const auto value = root.find("anycast_addresses"))
    plan.anycast_addresses = read_addresses(*value, max_published_address_count, read_host_address);
  const std::optional<IpAddress> dialed_address = IpAddress::parse(plan.published_address.host);
  if (dialed_address && std::ranges::count(plan.anycast_addresses, *dialed_address) == 0)
    plan.anycast_addresses.push_back(*dialed_address);
  plan.subscriber_prefixes = read_prefixes(root.get("subscriber_prefixes"), 1, max_prefix_count, {});
  if (const auto value = root.find("private_prefixes"))
    plan.private_prefixes = read_prefixes(*value, 0, max_private_prefix_count, plan.subscriber_prefixes);
  if (const auto value = root.find("restricted_prefixes")) plan.restricted_prefixes = read_restricted_prefixes(*value);
  if (const auto table = root.find("bgp")) plan.bgp = read_bgp(*table, plan);
  if (const auto value = root.find("geneve_device")) {
    if (!plan.bgp || plan.bgp->routers.size() > 1)
      value->throw_error("Geneve needs bgp with one router_address, because a gateway has one tunnel");
    plan.geneve_device = read_interface_name(*value);
  }
  if (const auto value = root.find("peak_gbps")) plan.peak_gbps = value->to_number(0.001, 100'000);
  if (const auto value = root.find("server_settings")) plan.server_settings = value->to_string();
  if (const auto value = root.find("gateway_settings")) plan.gateway_settings = value->to_string();
  const ConfigValue hosts = root.get("hosts");
  for (const ConfigValue& table : hosts.to_array(1, max_host_count)) plan.hosts.push_back(read_host(table, plan));
  check_roles(hosts, plan);
  const bool has_private_network = !std::ranges::all_of(plan.hosts, &IpAddress::is_loopback, &HostPlan::address);
  if (has_private_network && !root.find("private_prefixes")) {
    root.throw_error(
        "private_prefixes is missing. List the networks that subscribers must not reach, which cover every host and "
        "router, as in private_prefixes = [\"10.0.0.0/24\", \"fd00::/64\"]. An empty list closes only the "
        "addresses of the plan");
  }
  check_ipv6_next_hops(root, plan);
  if (const auto table = root.find("radius")) read_radius(*table, plan);
  file.reject_unknown_keys();
  return plan;
}

const RouterLink* HostPlan::find_link(size_t router_index) const {
  const auto link = std::ranges::find(links, router_index, &RouterLink::router_index);
  return link == links.end() ? nullptr : &*link;
}

std::optional<ZoneInventory> count_zone_hosts(const GroupPlan& plan) {
  if (plan.hosts.front().zone.empty()) return std::nullopt;
  ZoneInventory inventory;
  for (const HostPlan& host : plan.hosts) {
    ZoneCounts& counts = inventory.zones[host.zone];
    for (size_t* count : {&counts.ledger_member_count, &inventory.ledger_member_count})
      *count += host.is_ledger_member ? 1 : 0;
    for (size_t* count : {&counts.server_count, &inventory.server_count}) *count += host.is_server ? 1 : 0;
    counts.gateway_count += host.is_gateway ? 1 : 0;
  }
  return inventory;
}

std::set<IpAddress> list_private_addresses(const GroupPlan& plan) {
  std::set<IpAddress> addresses;
  const auto add_addresses = [&](const IpAddress& address, const std::optional<IpAddress>& ipv6_address) {
    addresses.insert({address, ipv6_address.value_or(address)});
  };
  if (plan.bgp) {
    for (const RouterPlan& router : plan.bgp->routers) {
      add_addresses(router.address, router.ipv6_address);
      if (router.backbone) add_addresses(router.backbone->address, router.backbone->ipv6_address);
    }
  }
  for (const HostPlan& host : plan.hosts) {
    add_addresses(host.address, host.ipv6_address);
    for (const RouterLink& link : host.links) {
      add_addresses(link.host_address, link.host_ipv6_address);
      add_addresses(link.router_address, link.router_ipv6_address);
    }
  }
  return addresses;
}

std::string format_missing_ipv6_keys(const GroupPlan& plan) {
  if (!plan.bgp) return "";
  std::vector<std::string> keys;
  // Several routers also pass IPv6 routes to each other.
  bool needs_router_key = false;
  for (const HostPlan& host : plan.hosts) {
    if (host.links.empty() || !announces_ipv6(host, plan)) continue;
    needs_router_key |= plan.bgp->routers.size() > 1 || !has_separate_links(host);
    if (has_separate_links(host) && lacks_ipv6_next_hop(host, plan))
      keys.push_back("ipv6_address and router_ipv6_address in each link of " + host.name);
    if (!has_separate_links(host) && !host.links.front().host_ipv6_address)
      keys.push_back("ipv6_address of " + host.name);
  }
  if (needs_router_key && !plan.bgp->routers.front().ipv6_address) keys.insert(keys.begin(), "bgp.router_ipv6_address");
  return fmt::format("{}", fmt::join(keys, ", "));
}

}  // namespace stackbond
