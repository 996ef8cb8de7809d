#include "operations/group_health.h"

#include <fmt/ranges.h>

#include <numeric>

#include "ledger/bundle_state.h"
#include "monitoring/metric_list.h"
#include "operations/carrier_health.h"
#include "operations/path_health.h"
#include "operations/process_list.h"
#include "operations/routing_health.h"
#include "operations/zone_health.h"

namespace stackbond::ctl {
namespace {

// In packets per second. The alert StackbondFlood has the same limits. Scans of a public pool stay below the second
// one.
constexpr double min_flood_rate = 1000;
constexpr double min_unassigned_flood_rate = 20'000;

class ProblemList {
 public:
  void add_problem(ProblemCode code, const std::string& subject, const std::string& message) {
    problems_.emplace(code, Json{{"code", get_name(code)},
                                 {"severity", get_name(get_severity(code))},
                                 {"subject", subject},
                                 {"message", message}});
  }

  [[nodiscard]] Json to_json() const {
    Json rows = Json::array();
    for (const auto& [code, row] : problems_) rows.push_back(row);
    return rows;
  }

 private:
  std::multimap<ProblemCode, Json> problems_;
};

bool has_element(const Json& array, const Json& value) {
  return std::find(array.begin(), array.end(), value) != array.end();
}

std::string format_shard_ids(const std::vector<uint32_t>& ids) {
  return fmt::format("shard{} {}", ids.size() == 1 ? "" : "s", format_number_ranges(ids));
}

bool lacks_servers(const Json& gateway) { return gateway.value("reaches_servers", Json()) == false; }

Json assess_processes(const Json& rows, bool has_ready_server, ProblemList& problems) {
  size_t ready_count = 0;
  size_t stopped_count = 0;
  for (const Json& row : rows) {
    const std::string name = row["name"];
    const std::string state = row["state"];
    if (state == "ready" && has_ready_server && lacks_servers(row)) {
      problems.add_problem(ProblemCode::process_not_ready, name, name + " reaches no server");
    } else if (state == "ready") {
      ++ready_count;
    } else if (state == "stopped" || (state == "unreachable" && row.value("is_in_maintenance", Json()) == true)) {
      ++stopped_count;
      problems.add_problem(ProblemCode::maintenance, name, name + " is stopped");
    } else if (state == "unreachable") {
      problems.add_problem(ProblemCode::process_down, name, row["cause"]);
    } else if (state == "evicted") {
      problems.add_problem(ProblemCode::process_down, name, name + " is evicted");
    } else if (state == "not_ready") {
      problems.add_problem(ProblemCode::process_not_ready, name, row["cause"]);
    } else {
      problems.add_problem(ProblemCode::maintenance, name, fmt::format("{} is {}", name, state));
    }
  }
  return {{"total", rows.size()}, {"ready", ready_count}, {"stopped", stopped_count}};
}

void assess_server(const Json& server, const std::vector<uint32_t>& served_ids, ProblemList& problems) {
  const std::string name = server["name"];
  std::vector<uint32_t> missed_ids;
  std::ranges::copy_if(served_ids, std::back_inserter(missed_ids),
                       [&](uint32_t id) { return has_element(server["unreachable_shards"], id); });
  if (!missed_ids.empty()) {
    problems.add_problem(ProblemCode::shard_unreachable, name,
                         fmt::format("{} does not reach the gateway of {}", name, format_shard_ids(missed_ids)));
  }
  if (server["utilization_percent"] >= overload_percent || server.value("is_overloaded", Json()) == true) {
    problems.add_problem(ProblemCode::server_overloaded, name,
                         fmt::format("a worker of {} uses over {}% of its CPU or buffers", name, overload_percent));
  }
  if (server.value("has_lossy_site", Json()) == true) {
    problems.add_problem(ProblemCode::lossy_site, name,
                         name +
                             " loses over 25% of its datagrams from one site; the cause is its link, its firewall "
                             "or that site's line");
  }
}

void assess_gateway_drops(const GroupObservation& observation, ProblemList& problems) {
  for (const auto& [name, rates] : observation.gateway_drop_rates) {
    if (rates.at("flood") >= min_flood_rate || rates.at("unassigned_address") >= min_unassigned_flood_rate) {
      problems.add_problem(ProblemCode::flood, name, name + " is dropping a flood; see `stackbondctl show loss`");
    }
  }
  const auto is_overloaded = [](const Json& host) { return host.value("is_overloaded", Json()) == true; };
  const bool has_overloaded_server = std::any_of(observation.servers.begin(), observation.servers.end(), is_overloaded);
  for (const Json& gateway : observation.gateways) {
    const std::string name = gateway["name"];
    const auto rates = observation.gateway_drop_rates.find(name);
    if (is_overloaded(gateway)) {
      problems.add_problem(ProblemCode::gateway_overloaded, name,
                           fmt::format("a thread of {} is short of CPU time", name));
    } else if (!has_overloaded_server && rates != observation.gateway_drop_rates.end() &&
               rates->second.at("overload") >= min_flood_rate) {
      problems.add_problem(ProblemCode::gateway_overloaded, name,
                           name + " drops packets that it or a trunk cannot take");
    }
  }
}

// A shard is protected if a ready standby on another host would take it over.
Json assess_shards(const GroupObservation& observation, bool has_ready_server, ProblemList& problems) {
  const Json& gateways = observation.gateways;
  std::vector<uint32_t> served_ids;
  std::vector<uint32_t> unserved_ids;
  std::vector<uint32_t> unprotected_ids;
  std::vector<uint32_t> same_host_ids;
  for (const auto& [shard_id, shard] : observation.layout.group.shards) {
    const uint32_t id = to_underlying(shard_id);
    const auto is_holder = [id](const Json& gateway) {
      return has_element(gateway["shards"], id) && !has_element(gateway["shards_without_core_path"], id);
    };
    const auto is_standby = [id, has_ready_server](const Json& gateway) {
      return gateway["state"] == "ready" && !(has_ready_server && lacks_servers(gateway)) &&
             has_element(gateway["standby_for"], id);
    };
    const auto holder = std::find_if(gateways.begin(), gateways.end(), is_holder);
    const bool is_served = holder != gateways.end();
    (is_served ? served_ids : unserved_ids).push_back(id);
    if (is_served && !(shard.is_takeover_allowed() && std::any_of(gateways.begin(), gateways.end(), is_standby))) {
      unprotected_ids.push_back(id);
    } else if (is_served && has_element(holder->at("shards_with_standby_on_same_host"), id)) {
      same_host_ids.push_back(id);
    }
  }
  if (!unserved_ids.empty()) {
    problems.add_problem(ProblemCode::shard_unserved, "", "no gateway serves " + format_shard_ids(unserved_ids));
  } else if (served_ids.empty()) {
    problems.add_problem(ProblemCode::shard_unserved, "", "no gateway serves any shard");
  }
  // A group with one gateway has no standby by its operator's choice.
  if (!unprotected_ids.empty() && gateways.size() > 1) {
    problems.add_problem(ProblemCode::shard_unprotected, "",
                         "no standby would take over " + format_shard_ids(unprotected_ids));
  }
  if (!same_host_ids.empty()) {
    problems.add_problem(
        ProblemCode::shard_unprotected, "host",
        fmt::format("the standby of {} is on the host of the holder", format_shard_ids(same_host_ids)));
  }
  for (const Json& server : observation.servers) {
    if (server["state"] == "ready") assess_server(server, served_ids, problems);
  }
  return {{"total", served_ids.size() + unserved_ids.size()},
          {"served", served_ids.size()},
          {"protected", served_ids.size() - unprotected_ids.size() - same_host_ids.size()}};
}

Json assess_ledger(const GroupObservation& observation, ProblemList& problems) {
  const auto& members = observation.ledger_members;
  const size_t ready_count = std::ranges::count_if(members, [](const auto& member) { return member.second; });
  if (ready_count == 0) {
    const auto has_quorum = [](const Json& server) { return server.value("has_quorum", Json()) == true; };
    problems.add_problem(
        ProblemCode::ledger_unavailable, "",
        std::any_of(observation.servers.begin(), observation.servers.end(), has_quorum)
            ? "the ledger is unreachable from this host, although a server reports that it has a quorum"
            : "the ledger is unreachable or has no quorum, so no site can join and no bundle can move");
  }
  for (const auto& [endpoint, is_ready] : members) {
    // Without a quorum, a working member fails the probe too.
    if (is_ready || ready_count == 0) continue;
    problems.add_problem(ProblemCode::ledger_member_down, endpoint,
                         fmt::format("ledger member {} does not answer", endpoint));
  }
  return {{"total", members.size()},
          {"ready", ready_count},
          {"tolerated_failures", ready_count - std::min(ready_count, members.size() / 2 + 1)},
          {"data_age_s", observation.ledger_age ? Json(to_seconds(*observation.ledger_age)) : Json()}};
}

Json assess_radius(const GroupObservation& observation, ProblemList& problems) {
  const WallTime read_time = read_wall_clock() - observation.ledger_age.value_or(Duration{});
  const Json instances = describe_radius_instances(observation.layout.radius_instances, read_time, observation.clock);
  size_t ready_count = 0;
  for (const Json& instance : instances) {
    const std::string name = instance["name"];
    if (instance["state"] == "down") {
      problems.add_problem(ProblemCode::radius, name, fmt::format("stackbond-radius on {} is down", name));
      continue;
    }
    ++ready_count;
    for (const auto& problem : instance["problems"].items())
      problems.add_problem(ProblemCode::radius, name + " " + problem.key(), problem.value());
  }
  return {{"total", instances.size()}, {"ready", ready_count}};
}

// The ledger calls a bundle active until a surviving server evicts its owner, so only an owner's answer confirms it.
Json count_bundles(const GroupObservation& observation) {
  std::map<std::string, uint64_t> counts = observation.census.bundle_counts;
  Counters<BundleState>().add_to_map(counts);
  uint64_t confirmed_count = 0;
  uint64_t silent_count = 0;
  bool has_unreachable_server = false;
  for (const Json& server : observation.servers) {
    if (server["bundles"].is_number()) confirmed_count += server["bundles"].get<uint64_t>();
    if (server.value("disconnected_bundles", Json()).is_number())
      silent_count += server["disconnected_bundles"].get<uint64_t>();
    has_unreachable_server |= server["state"] == "unreachable";
  }
  counts["unknown"] = has_unreachable_server ? counts["active"] - std::min(counts["active"], confirmed_count) : 0;
  counts["active"] -= counts["unknown"];
  counts["disconnected"] = std::min(counts["active"], silent_count);
  counts["active"] -= counts["disconnected"];
  return counts;
}

// One host's failure can lose packets and billed bytes of a bundle whose owner and holder it both runs.
uint64_t count_colocated_bundles(const Json& servers) {
  uint64_t count = 0;
  for (const Json& server : servers) {
    if (const Json value = server.value("colocated_bundles", Json()); value.is_number()) count += value.get<uint64_t>();
  }
  return count;
}

// A new group whose sites are not installed yet has no problem, and other problems explain unknown or orphaned bundles.
// Returns the outages that many sites have in common, unless all have one.
Json assess_sites(const Json& bundles, const Census& census, ProblemList& problems) {
  const bool has_lost_sites = bundles["disconnected"] > 0 || census.expired_bundle_count > 0;
  if (has_lost_sites && bundles["active"] == 0 && bundles["unknown"] == 0 && bundles["orphaned"] == 0) {
    problems.add_problem(ProblemCode::no_site_connected, "",
                         "no site is connected: check that the published address and port reach the servers");
    return Json::array();
  }
  Json outages = list_common_outages(census.site_tallies);
  for (const Json& outage : outages) {
    problems.add_problem(is_outage_of_sites(outage) ? ProblemCode::sites_offline : ProblemCode::carrier_outage,
                         outage["subject"], format_outage_problem(outage));
  }
  return outages;
}

void assess_addresses(const GroupObservation& observation, ProblemList& problems) {
  for (const auto& [pool, message] : observation.layout.unrouted_pools)
    problems.add_problem(ProblemCode::pool_unrouted, pool, message);
  const std::optional<ledger::GatewayRecord> gateway = find_smallest_gateway(observation.layout.group.gateways);
  if (!gateway || observation.census.bound_address_count <= gateway->max_subscribers()) return;
  problems.add_problem(ProblemCode::gateway_full, gateway->name(),
                       fmt::format("more addresses are bound than the max_subscribers of {}, which is {}",
                                   gateway->name(), gateway->max_subscribers()));
}

void assess_capacity(const Json& health, ProblemList& problems) {
  if (health["addresses"]["bound"] >= health["addresses"]["capacity"]) {
    problems.add_problem(ProblemCode::no_free_address, "", "no pool has a free address");
  }
  if (health["bundles"]["orphaned"] > 0) {
    problems.add_problem(ProblemCode::bundles_orphaned, "", "some bundles have lost their owner");
  }
  if (health["servers"]["ready"] == 0) return problems.add_problem(ProblemCode::no_server, "", "no server is ready");
  if (health["capacity"]["spare_bundles"] == 0) {
    problems.add_problem(ProblemCode::no_room, "", "no server has room for a new bundle");
  }
  if (health["capacity"]["tolerated_server_failures"] == 0) {
    problems.add_problem(ProblemCode::no_failover_capacity, "",
                         "a server failure would leave bundles without an owner");
  }
}

// The reserve is the size of the largest server, as in BidBook::get_admission_limit().
uint64_t count_unreserved_slots(const Json& servers, uint64_t bundle_count) {
  std::vector<uint64_t> limits;
  for (const Json& server : servers) {
    const bool is_forward_only = server["state"] == "ready" && server["max_new_bundles"] == 0;
    if (!is_forward_only && server.value("max_bundles", Json()).is_number()) limits.push_back(server["max_bundles"]);
  }
  if (limits.size() <= 1) return UINT64_MAX;
  const uint64_t group_limit = std::max<uint64_t>(
      limits.size(), std::accumulate(limits.begin(), limits.end(), uint64_t{0}) - std::ranges::max(limits));
  return group_limit - std::min(group_limit, bundle_count);
}

}  // namespace

Severity get_severity(ProblemCode code) {
  if (code >= ProblemCode::lossy_site) return Severity::notice;
  return code <= ProblemCode::bundles_orphaned ? Severity::critical : Severity::warning;
}

Json assess_group(const GroupObservation& observation) {
  ProblemList problems;
  Json health;
  if (!observation.layout.is_known) {
    health["ledger"] = assess_ledger(observation, problems);
    health["problems"] = problems.to_json();
    return health;
  }
  health["servers"] = assess_processes(observation.servers, false, problems);
  const bool has_ready_server = health["servers"]["ready"] > 0;
  health["gateways"] = assess_processes(observation.gateways, has_ready_server, problems);
  health["shards"] = assess_shards(observation, has_ready_server, problems);
  for (const RoutingProblem& problem : list_routing_problems(observation.servers, observation.gateways))
    problems.add_problem(ProblemCode::bgp_session, problem.subject, problem.message);
  for (const RoutingProblem& problem : list_path_problems(observation.gateways))
    problems.add_problem(ProblemCode::core_path, problem.subject, problem.message);
  assess_gateway_drops(observation, problems);
  for (const std::string& warning : observation.layout.pool_warnings) {
    problems.add_problem(ProblemCode::pool_without_gateway, "", warning);
  }
  health["ledger"] = assess_ledger(observation, problems);
  health["radius"] = assess_radius(observation, problems);
  health["bundles"] = count_bundles(observation);
  health["colocated_bundles"] = count_colocated_bundles(observation.servers);
  health["addresses"] = {{"bound", observation.census.bound_address_count},
                         {"capacity", observation.layout.address_capacity}};
  uint64_t bundle_count = 0;
  for (const char* state : {"active", "unknown", "disconnected", "orphaned"})
    bundle_count += health["bundles"][state].get<uint64_t>();
  health["capacity"] = compute_capacity(observation.servers, bundle_count);
  if (has_zones(observation.layout.group))
    health["zones"] = {{"risks", list_present_zone_risks(observation, bundle_count)}};
  health["carriers"] = describe_carriers(observation.census.site_tallies);
  Json outages = assess_sites(health["bundles"], observation.census, problems);
  health["common_outages"] = std::move(outages);
  assess_addresses(observation, problems);
  assess_capacity(health, problems);
  health["problems"] = problems.to_json();
  return health;
}

Json compute_capacity(const Json& servers, uint64_t bundle_count) {
  uint64_t spare_count = 0;
  std::vector<uint64_t> limits;
  for (const Json& server : servers) {
    if (server["state"] != "ready" || server["max_new_bundles"] == 0) continue;
    const uint64_t max_new_bundles = server["max_new_bundles"];
    spare_count += max_new_bundles - std::min(max_new_bundles, server["bundles"].get<uint64_t>());
    limits.push_back(server["max_bundles"]);
  }
  spare_count = std::min(spare_count, count_unreserved_slots(servers, bundle_count));
  std::ranges::sort(limits);
  uint64_t remaining_limit = std::accumulate(limits.begin(), limits.end(), uint64_t{0});
  size_t failure_count = 0;
  for (; limits.size() > 1 && remaining_limit - limits.back() >= bundle_count; limits.pop_back()) {
    remaining_limit -= limits.back();
    ++failure_count;
  }
  return {{"spare_bundles", spare_count}, {"tolerated_server_failures", failure_count}};
}

std::string format_health_metrics(const Json& health) {
  MetricList metrics;
  for (const Json& problem : health["problems"]) {
    MetricList::Labels labels;
    for (const auto& entry : problem.items()) labels.push_back({entry.key(), entry.value()});
    metrics.add_gauge("stackbond_problem", "1 for each problem that stackbondctl status reports.", 1, labels);
  }
  if (!health.contains("bundles")) return metrics.format_text();
  for (const auto& [key, role] : {std::pair("servers", "server"), std::pair("gateways", "gateway")}) {
    metrics.add_gauge("stackbond_group_stopped_processes", "The processes that are stopped for maintenance.",
                      health[key]["stopped"].get<uint64_t>(), {{"role", role}});
  }
  for (const auto& entry : health["bundles"].items()) {
    metrics.add_gauge("stackbond_group_bundles", "The subscribers, by the state of their bundle.",
                      entry.value().get<uint64_t>(), {{"state", entry.key()}});
  }
  for (const Json& row : health["carriers"]) {
    MetricList::Labels labels;
    for (const char* key : {"carrier", "kind", "interface"})
      labels.push_back({key, row[key].is_null() ? "" : row[key]});
    metrics.add_gauge("stackbond_group_carrier_sites", "The sites that have such a channel.",
                      row["sites"].get<uint64_t>(), labels);
    metrics.add_gauge("stackbond_group_carrier_down_sites", "The sites at which such a channel is down.",
                      row["down"].get<uint64_t>(), labels);
  }
  metrics.add_gauge("stackbond_group_spare_bundles", "How many further bundles the ready servers admit.",
                    health["capacity"]["spare_bundles"].get<uint64_t>());
  metrics.add_gauge("stackbond_group_free_addresses", "The pools' addresses that no subscriber has.",
                    health["addresses"]["capacity"].get<double>() - health["addresses"]["bound"].get<double>());
  return metrics.format_text();
}

}  // namespace stackbond::ctl
