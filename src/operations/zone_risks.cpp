#include "operations/zone_risks.h"

#include <fmt/ranges.h>

namespace stackbond {

std::vector<std::string> list_zone_risks(const ZoneInventory& inventory) {
  std::vector<std::string> risks;
  for (const auto& [lost_zone, lost_counts] : inventory.zones) {
    if (lost_zone.empty()) continue;
    ZoneCounts rest;
    for (const auto& [zone, counts] : inventory.zones) {
      if (zone == lost_zone) continue;
      rest.ledger_member_count += counts.ledger_member_count;
      rest.server_count += counts.server_count;
      rest.gateway_count += counts.gateway_count;
      rest.bundle_slot_count += counts.bundle_slot_count;
    }
    std::vector<std::string> causes;
    if (2 * rest.ledger_member_count <= inventory.ledger_member_count) {
      causes.push_back(fmt::format("{} of {} ledger members are no majority", rest.ledger_member_count,
                                   inventory.ledger_member_count));
    }
    if (3 * rest.server_count <= inventory.server_count)
      causes.push_back(fmt::format("{} of {} servers are not over a third", rest.server_count, inventory.server_count));
    if (rest.gateway_count == 0) causes.emplace_back("no gateway is left");
    if (rest.bundle_slot_count < inventory.bundle_count)
      causes.push_back(fmt::format("the servers have room for only {} bundles", rest.bundle_slot_count));
    if (!causes.empty()) risks.push_back(fmt::format("without zone {}, {}", lost_zone, fmt::join(causes, ", and ")));
  }
  return risks;
}

std::string format_zone_verdict(const std::vector<std::string>& risks) {
  return risks.empty() ? "zones:     any one zone may fail\n"
                       : fmt::format("zones:     not every zone may fail: {}\n", fmt::join(risks, "; "));
}

}  // namespace stackbond
