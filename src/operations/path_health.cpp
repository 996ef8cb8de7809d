#include "operations/path_health.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

namespace stackbond::ctl {
namespace {

// Returns a predicate for the subject "the router" that a list of gateways completes, or an empty string.
std::string find_path_fault(const Json& path) {
  const std::string family = path["family"];
  if (path["state"] == "down") return fmt::format("is off or returns no {} probes to", family);
  if (path["state"] == "unrouted") return fmt::format("returns no {} probes for the announced addresses of", family);
  if (path["state"] == "partial")
    return fmt::format("drops some {} flows, as a dead member of a link aggregate does, of", family);
  return "";
}

}  // namespace

Json describe_core_paths(const management::GatewayStatus& status) {
  Json rows = Json::array();
  for (const management::PathStatus& path : status.paths()) {
    rows.push_back({{"router", path.router()},
                    {"family", path.is_ipv6() ? "IPv6" : "IPv4"},
                    {"state", absl::AsciiStrToLower(management::PathStatus::State_Name(path.state()))},
                    {"sent_probes", path.sent_probes()},
                    {"lost_probes", path.lost_probes()}});
  }
  return rows;
}

std::vector<RoutingProblem> list_path_problems(const Json& gateways) {
  std::vector<RoutingProblem> problems;
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> names_by_fault;
  for (const Json& gateway : gateways) {
    if (!gateway.value("core_paths", Json()).is_array()) continue;
    const std::string name = gateway["name"];
    // A fault of IPv4 normally includes IPv6.
    std::set<std::string> failed_routers;
    for (const Json& path : gateway["core_paths"]) {
      const std::string fault = find_path_fault(path);
      if (!fault.empty() && failed_routers.insert(path["router"]).second)
        names_by_fault[{path["router"], fault}].push_back(name);
    }
    if (const Json& ids = gateway["shards_without_ipv6"]; !ids.empty()) {
      problems.push_back(
          {name, fmt::format("IPv6 packets from the core do not reach {} for shard{} {}", name,
                             ids.size() == 1 ? "" : "s", format_number_ranges(ids.get<std::vector<uint32_t>>()))});
    }
  }
  for (const auto& [key, names] : names_by_fault) {
    const auto& [router, fault] = key;
    problems.push_back({router, fmt::format("router {} {} {}", router, fault, fmt::join(names, ", "))});
  }
  return problems;
}

}  // namespace stackbond::ctl
