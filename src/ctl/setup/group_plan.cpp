#include "ctl/setup/group_plan.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "net/config_values.h"

namespace stackbond {
namespace {

constexpr size_t max_host_count = 1000;
constexpr size_t max_prefix_count = 1000;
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

HostPlan read_host(const ConfigValue& table, const GroupPlan& plan) {
  HostPlan host{table.get("id").to_integer<uint16_t>(1), read_host_name(table.get("name")),
                read_host_address(table.get("address"))};
  const std::array role_flags{&host.is_ledger_member, &host.is_server, &host.is_gateway};
  for (const ConfigValue& role : table.get("roles").to_array(0, role_flags.size())) {
    *role_flags.at(role.to_choice({"ledger", "server", "gateway"})) = true;
  }
  if (host.is_server && !IpAddress::parse(plan.published_address.host)) {
    host.public_address = read_host_address(table.get("public_address"));
  } else if (const auto value = table.find("public_address")) {
    value->throw_error("only a server has one, and only if published_address is a DNS name");
  }
  if (plan.bgp && !(host.address.is_ipv4() && plan.bgp->router_address.is_ipv4())) {
    table.get("address").throw_error("bgp needs IPv4 addresses, because the host's address is also its router id");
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
}

}  // namespace

GroupPlan read_group_plan(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  GroupPlan plan{.published_address = root.get("published_address").to_host_and_port()};
  for (const ConfigValue& value : root.get("subscriber_prefixes").to_array(1, max_prefix_count)) {
    plan.subscriber_prefixes.push_back(read_route_prefix(value));
  }
  if (const auto table = root.find("bgp")) {
    plan.bgp = {read_host_address(table->get("router_address")), table->get("router_as").to_integer<uint32_t>(1),
                table->get("host_as").to_integer<uint32_t>(1)};
  }
  if (const auto value = root.find("server_settings")) plan.server_settings = value->to_string();
  if (const auto value = root.find("gateway_settings")) plan.gateway_settings = value->to_string();
  const ConfigValue hosts = root.get("hosts");
  for (const ConfigValue& table : hosts.to_array(1, max_host_count)) plan.hosts.push_back(read_host(table, plan));
  check_roles(hosts, plan);
  file.reject_unknown_keys();
  return plan;
}

}  // namespace stackbond
