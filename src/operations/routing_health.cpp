#include "operations/routing_health.h"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "base/address.h"

namespace stackbond::ctl {
namespace {

// Returns a predicate for the subject "the router", or an empty string.
std::string find_session_fault(const Json& session, uint32_t expected_interval_ms) {
  if (session["is_established"] == false) return "has no BGP session";
  if (expected_interval_ms == 0) return "";
  if (session["bfd_interval_ms"].is_null()) return "has no BFD session";
  const uint32_t interval_ms = session["bfd_interval_ms"];
  if (interval_ms <= expected_interval_ms) return "";
  return fmt::format("runs BFD at {} ms instead of {} ms", interval_ms, expected_interval_ms);
}

}  // namespace

Json describe_routing(const management::RoutingStatus& status) {
  Json sessions = Json::array();
  for (const management::BgpSession& session : status.sessions()) {
    sessions.push_back({{"router", session.router_address()},
                        {"is_established", session.is_established()},
                        {"bfd_interval_ms", session.bfd_interval_ms() > 0 ? Json(session.bfd_interval_ms()) : Json()}});
  }
  return {{"error", status.error().empty() ? Json() : Json(status.error())},
          {"expected_bfd_interval_ms", status.expected_bfd_interval_ms()},
          {"sessions", std::move(sessions)}};
}

std::vector<RoutingProblem> list_routing_problems(const Json& servers, const Json& gateways) {
  std::vector<RoutingProblem> problems;
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> names_by_fault;
  // A server and a gateway on one host report the same BIRD.
  std::set<IpAddress> host_addresses;
  for (const auto& [rows, address_key] : {std::pair(&servers, "control_address"), {&gateways, "trunk_address"}}) {
    for (const Json& row : *rows) {
      const Json routing = row.value("routing", Json());
      if (routing.is_null() || (routing["error"].is_null() && routing["sessions"].empty())) continue;
      const std::optional<SocketAddress> address = SocketAddress::parse(row[address_key].get<std::string>());
      if (address && !host_addresses.insert(address->address).second) continue;
      const std::string name = row["name"];
      if (routing["error"].is_string())
        problems.push_back(
            {name, fmt::format("the BIRD of {} does not answer at {}", name, format_value(routing["error"]))});
      for (const Json& session : routing["sessions"]) {
        const std::string fault = find_session_fault(session, routing["expected_bfd_interval_ms"]);
        if (!fault.empty()) names_by_fault[{session["router"], fault}].push_back(name);
      }
    }
  }
  for (const auto& [key, names] : names_by_fault) {
    const auto& [router, fault] = key;
    problems.push_back({router, fmt::format("router {} {} with {}", router, fault, fmt::join(names, ", "))});
  }
  return problems;
}

}  // namespace stackbond::ctl
