#include "ctl/setup/group_plan.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "net/config_values.h"
#include "provisioning/prefix_range.h"

namespace stackbond {
namespace {

constexpr size_t max_host_count = 1000;
constexpr size_t max_prefix_count = 1000;
// The limits of the gateway's and the server's configuration.
constexpr size_t max_private_prefix_count = 64;
constexpr size_t max_router_count = 4;
constexpr size_t max_published_address_count = 8;
// Leaves room for the suffix of a gateway's name.
constexpr size_t max_host_name_size = 56;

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

std::vector<IpPrefix> read_prefixes(const ConfigValue& array, size_t max_count,
                                    const std::vector<IpPrefix>& subscriber_prefixes) {
  std::vector<IpPrefix> prefixes;
  for (const ConfigValue& value : array.to_array(1, max_count)) {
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

BgpPlan read_bgp(const ConfigValue& table, const GroupPlan& plan) {
  BgpPlan bgp{read_addresses(table.get("router_address"), max_router_count,
                             [&](const ConfigValue& value) { return read_bgp_address(value, plan); }),
              table.get("router_as").to_integer<uint32_t>(1), table.get("host_as").to_integer<uint32_t>(1)};
  if (bgp.host_as == bgp.router_as)
    table.get("host_as").throw_error("expected another number than router_as, because the sessions are external BGP");
  return bgp;
}

std::vector<RouterLink> read_links(const ConfigValue& host, const GroupPlan& plan, const BgpPlan& bgp) {
  const IpAddress address = read_bgp_address(host.get("address"), plan);
  std::vector<RouterLink> links;
  if (const auto array = host.find("links")) {
    for (const ConfigValue& link : array->to_array(bgp.router_addresses.size(), bgp.router_addresses.size()))
      links.push_back(
          {read_bgp_address(link.get("address"), plan), read_bgp_address(link.get("router_address"), plan)});
  } else {
    for (const IpAddress& router_address : bgp.router_addresses) links.push_back({address, router_address});
  }
  return links;
}

HostPlan read_host(const ConfigValue& table, const GroupPlan& plan) {
  HostPlan host{table.get("id").to_integer<uint16_t>(1), read_host_name(table.get("name")),
                read_private_address(table.get("address"), plan)};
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
    host.links = read_links(table, plan, *plan.bgp);
  } else if (const auto value = table.find("links")) {
    value->throw_error("only a server or a gateway has links, and only if the plan has bgp");
  }
  for (const HostPlan& other : plan.hosts) {
    if (other.id == host.id || other.name == host.name || other.address == host.address) {
      table.throw_error(fmt::format("{} has the same id, name or address as {}", host.name, other.name));
    }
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
  plan.subscriber_prefixes = read_prefixes(root.get("subscriber_prefixes"), max_prefix_count, {});
  if (const auto value = root.find("private_prefixes"))
    plan.private_prefixes = read_prefixes(*value, max_private_prefix_count, plan.subscriber_prefixes);
  if (const auto table = root.find("bgp")) plan.bgp = read_bgp(*table, plan);
  if (const auto value = root.find("geneve_device")) {
    if (!plan.bgp || plan.bgp->router_addresses.size() > 1)
      value->throw_error("Geneve needs bgp with one router_address, because a gateway has one tunnel");
    plan.geneve_device = read_interface_name(*value);
  }
  if (const auto value = root.find("server_settings")) plan.server_settings = value->to_string();
  if (const auto value = root.find("gateway_settings")) plan.gateway_settings = value->to_string();
  const ConfigValue hosts = root.get("hosts");
  for (const ConfigValue& table : hosts.to_array(1, max_host_count)) plan.hosts.push_back(read_host(table, plan));
  check_roles(hosts, plan);
  if (const auto table = root.find("radius")) read_radius(*table, plan);
  file.reject_unknown_keys();
  return plan;
}

}  // namespace stackbond
