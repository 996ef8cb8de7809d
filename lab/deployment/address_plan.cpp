#include "lab/deployment/address_plan.h"

#include <fmt/format.h>

#include <array>
#include <bit>

#include "lab/scenario/scenario.h"
#include "wire/ip_packet.h"

namespace stackbond::lab {

std::string FabricHost::get_name() const {
  constexpr std::array names{"server", "gateway", "core", "sites", "ledger", "management"};
  const char* name = names.at(static_cast<size_t>(role));
  return role <= Role::gateway ? fmt::format("{}-{}", name, index) : name;
}

std::vector<FabricHost> list_fabric_hosts(size_t server_count, size_t gateway_count) {
  std::vector<FabricHost> hosts{management_host, core_host, sites_host};
  for (size_t index = 0; index < server_count; ++index) hosts.push_back(get_server_host(index));
  for (size_t index = 0; index < gateway_count; ++index) hosts.push_back(get_gateway_host(index));
  return hosts;
}

std::vector<size_t> list_ledger_hosts(size_t server_count) {
  std::vector<size_t> hosts(server_count < 5 ? 3 : 5);
  for (size_t member = 0; member < hosts.size(); ++member) hosts[member] = member * server_count / hosts.size();
  return hosts;
}

std::vector<FabricHost> HostLayout::list_hosts() const {
  std::vector<FabricHost> hosts = list_fabric_hosts(server_count, gateway_count);
  if (has_ledger_zone(zone_count)) hosts.push_back(ledger_host);
  return hosts;
}

std::vector<FabricHost> HostLayout::list_ledger_members() const {
  std::vector<FabricHost> members;
  for (const size_t index : list_ledger_hosts(server_count)) members.push_back(get_server_host(index));
  if (zone_count == 1) return members;
  const size_t divided_count = members.size() - (has_ledger_zone(zone_count) ? 1 : 0);
  members.back() = ledger_host;
  // A zone's members run on its first servers.
  for (size_t member = 0, server = 0; member < divided_count; ++member, ++server) {
    while (find_zone(get_server_host(server)) < get_zone_index(member, divided_count, zone_count)) ++server;
    members[member] = get_server_host(server);
  }
  return members;
}

std::optional<size_t> HostLayout::find_zone(FabricHost host) const {
  if (host == ledger_host) return zone_count;
  if (host.role > FabricHost::Role::gateway) return std::nullopt;
  return get_zone_index(host.index, host.role == FabricHost::Role::server ? server_count : gateway_count, zone_count);
}

bool HostLayout::is_between_zones(FabricHost sender, FabricHost receiver) const {
  return find_zone(sender) && find_zone(receiver) && find_zone(sender) != find_zone(receiver);
}

IpPrefix get_ipv4_pool(size_t gateway_index, size_t gateway_count) {
  const auto length = static_cast<uint8_t>(10 + std::bit_width(gateway_count - 1));
  return {IpAddress::from_ipv4(0x64400000 + (static_cast<uint32_t>(gateway_index) << (32 - length))), length};
}

IpPrefix get_ipv6_pool(size_t gateway_index) {
  return {{{0x20, 0x01, 0x0d, 0xb8, static_cast<uint8_t>(gateway_index)}}, 40};
}

std::optional<size_t> find_pool_index(ByteView packet, size_t gateway_count) {
  const std::optional<IpAddress> address = read_ip_destination(packet);
  if (!address) return std::nullopt;
  const IpPrefix first_pool = address->is_ipv4() ? get_ipv4_pool(0, gateway_count) : get_ipv6_pool(0);
  const size_t index = address->is_ipv4()
                           ? (address->to_ipv4() - first_pool.address.to_ipv4()) >> (32 - first_pool.length)
                           : (address->get_word(0) - first_pool.address.get_word(0)) >> (64 - first_pool.length);
  return index < gateway_count ? std::optional(index) : std::nullopt;
}

}  // namespace stackbond::lab
