#include "operations/zone_health.h"

#include "operations/zone_risks.h"
#include "supervisor/member_client.h"

namespace stackbond::ctl {

bool has_zones(const GroupRecords& group) {
  const auto has_zone = [](const auto& entry) { return !entry.second.zone().empty(); };
  return std::ranges::any_of(group.members, has_zone) || std::ranges::any_of(group.gateways, has_zone);
}

std::map<std::string, std::string> query_ledger_zones(const Context& context, const GroupRecords& group) {
  std::map<std::string, std::string> zones;
  if (!has_zones(group)) return zones;
  for (const std::string& endpoint : context.ledger_options.endpoints) {
    const std::optional<SocketAddress> address = SocketAddress::parse(endpoint);
    for (const auto& [id, server] : group.members) {
      if (address &&
          SocketAddress::parse(server.control_address()).value_or(SocketAddress()).address == address->address)
        zones[endpoint] = server.zone();
    }
  }
  // stackbond-ledger always requires a client certificate.
  if (context.ledger_options.key_file.empty()) return zones;
  for (const auto& [endpoint, status] :
       supervisor::MemberClient(context.ledger_options).call_supervisors({}, context.query_timeout)) {
    if (!status.zone().empty()) zones[endpoint] = status.zone();
  }
  return zones;
}

// A ledger member of an unknown zone may be in any.
std::vector<std::string> list_present_zone_risks(const GroupObservation& observation, uint64_t bundle_count) {
  const GroupView& group = observation.layout.group;
  ZoneInventory inventory{.ledger_member_count = observation.ledger_members.size(), .bundle_count = bundle_count};
  for (const auto& [endpoint, zone] : observation.ledger_zones)
    inventory.zones[zone].ledger_member_count += observation.ledger_members.at(endpoint) ? 1 : 0;
  for (const Json& row : observation.servers) {
    const ledger::MemberRecord& server = group.members.at(row["id"].get<ServerId>());
    if (!server.has_left()) ++inventory.server_count;
    ZoneCounts& counts = inventory.zones[server.zone()];
    if (row["state"] != "ready") continue;
    ++counts.server_count;
    if (row["max_new_bundles"] != 0) counts.bundle_slot_count += row["max_bundles"].get<uint64_t>();
  }
  for (const Json& row : observation.gateways)
    inventory.zones[group.gateways.at(row["id"].get<GatewayId>()).zone()].gateway_count +=
        row["state"] == "ready" ? 1 : 0;
  return list_zone_risks(inventory);
}

}  // namespace stackbond::ctl
