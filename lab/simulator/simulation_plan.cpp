#include "lab/simulator/simulation_plan.h"

#include <fmt/format.h>

#include <map>

namespace stackbond::lab {
namespace {

std::string describe_fault(const Scenario& scenario, const Fault& fault) {
  std::string text(get_name(fault.kind));
  if (fault.is_zone_fault()) {
    text += fmt::format(" zone={} peer_zones=[{}] cuts_routers={}", fault.zone_index,
                        fmt::join(fault.peer_zone_indexes, ","), fault.cuts_routers);
  } else if (fault.is_server_fault() || fault.kind == FaultKind::rolling_restart) {
    text += fmt::format(" servers={}[{}]", get_name(fault.server_selector), fmt::join(fault.server_indexes, ","));
  }
  if (fault.has_peers()) {
    text += fmt::format(" peers={}[{}]", get_name(fault.peers), fmt::join(fault.peer_indexes, ","));
  }
  if (const DropRule& rule = fault.drop_rule; fault.is_filter_fault()) {
    text += fmt::format(" loss_percent={:.0f} mtu_bytes={} ports=[{}]", rule.loss_percent, rule.mtu_bytes,
                        fmt::join(rule.ports, ","));
  }
  if (fault.is_gateway_fault()) text += fmt::format(" gateway={}", fault.gateway_index);
  if (fault.is_site_fault()) text += fmt::format(" sites_percent={:.0f}", fault.sites_percent);
  if (fault.profile_index) text += fmt::format(" profile={}", scenario.profiles[*fault.profile_index].name);
  if (fault.kind == FaultKind::channel_slowdown) text += fmt::format(" rate_percent={:.0f}", fault.rate_percent);
  if (fault.direction != FaultDirection::both) text += fmt::format(" direction={}", get_name(fault.direction));
  return text;
}

std::string describe_scope(const CoreScope& scope) {
  std::string text = scope.router_index ? fmt::format("router={}", *scope.router_index) : "router=all";
  if (scope.family) text += fmt::format(" family={}", get_name(*scope.family));
  if (scope.gateway_index) text += fmt::format(" gateway={}", *scope.gateway_index);
  if (scope.direction != FaultDirection::both) text += fmt::format(" direction={}", get_name(scope.direction));
  if (scope.bucket_count > 1) text += fmt::format(" bucket={}/{}", scope.bucket_index, scope.bucket_count);
  return text;
}

std::string format_host_names(const std::vector<FabricHost>& hosts) {
  std::vector<std::string> names;
  std::ranges::transform(hosts, std::back_inserter(names), get_host_name);
  return fmt::format("[{}]", fmt::join(names, ","));
}

std::string describe_arguments(const Disturbance& disturbance) {
  const std::string host = get_host_name(disturbance.host);
  switch (disturbance.kind) {
    case DisturbanceKind::process_kill:
    case DisturbanceKind::thread_pause:
      return fmt::format("{} thread={} trigger={}", host, disturbance.thread_index,
                         disturbance.trigger ? get_name(*disturbance.trigger) : "none");
    case DisturbanceKind::one_way_partition:
      return fmt::format("{} to {}", host, get_host_name(disturbance.peer));
    case DisturbanceKind::fabric_degradation:
      return fmt::format("{} max_delay_ms={:.1f} loss={:.2f} duplication={:.2f}", host,
                         to_milliseconds(disturbance.degradation.max_delay), disturbance.degradation.loss_probability,
                         disturbance.degradation.duplication_probability);
    case DisturbanceKind::ledger_degradation:
      return fmt::format("max_delay_ms={:.1f} lost_responses={:.2f} watch_restarts={:.2f}",
                         to_milliseconds(disturbance.ledger_degradation.max_delay),
                         disturbance.ledger_degradation.lost_response_probability,
                         disturbance.ledger_degradation.watch_restart_probability);
    case DisturbanceKind::gateway_drain:
      return get_host_name(disturbance.host);
    case DisturbanceKind::host_filter:
      return fmt::format("{} {} ports=[{}]", format_host_names(disturbance.host_filter.hosts),
                         format_host_names(disturbance.host_filter.peers),
                         fmt::join(disturbance.host_filter.ports, ","));
    case DisturbanceKind::route_delay:
      return fmt::format("{} delay_ms={:.0f}", describe_scope(disturbance.core_scope),
                         to_milliseconds(disturbance.route_delay));
    case DisturbanceKind::router_failure:
      return describe_scope(disturbance.core_scope);
    case DisturbanceKind::core_link_failure:
    case DisturbanceKind::uplink_failure:
    case DisturbanceKind::core_blackhole:
      return fmt::format("{} {}", host, describe_scope(disturbance.core_scope));
    case DisturbanceKind::replay:
    case DisturbanceKind::flow_rehash:
      break;
  }
  return {};
}

}  // namespace

std::string describe_plan(const SimulationPlan& plan) {
  const Scenario& scenario = plan.scenario;
  const ServerSettings& servers = scenario.servers;
  std::multimap<Duration, std::string> lines;
  const auto add_line = [&](Duration start, Duration duration, const std::string& text) {
    lines.emplace(start,
                  fmt::format("  {:7.3f} s to {:7.3f} s  {}\n", to_seconds(start), to_seconds(start + duration), text));
  };
  for (const Fault& fault : scenario.faults) {
    add_line(fault.start, fault.duration.value_or(scenario.duration + drain_duration - fault.start),
             describe_fault(scenario, fault));
  }
  for (const Disturbance& disturbance : plan.disturbances) {
    add_line(disturbance.start, disturbance.duration,
             fmt::format("{} {}", get_name(disturbance.kind), describe_arguments(disturbance)));
  }
  for (const OperatorChange& change : plan.changes) {
    add_line(
        change.start, {},
        fmt::format("change of {} site={} rate_kbps={}", get_name(change.kind), change.site_index, change.rate_kbps));
  }
  std::string text = fmt::format(
      "servers={} workers={} gateways={} max_bundles={} max_channels={} publication={} direct_return={} "
      "announced_crashes={} routers={} session_timeout_ms={:.0f} ipv6={}\n",
      servers.count, servers.get_worker_count(), servers.gateway_count.value_or(min_default_gateway_count),
      servers.max_bundles, servers.max_channels.value_or(ServerOptions().max_channels), get_name(servers.publication),
      servers.is_direct_return_enabled, plan.is_crash_announced, plan.router_count,
      to_milliseconds(plan.session_timeout), scenario.traffic.has_ipv6);
  if (servers.zones.count > 1) {
    text += fmt::format("  {} zones with round_trip_ms={:.1f} loss_percent={}\n", servers.zones.count,
                        to_milliseconds(servers.zones.round_trip), servers.zones.loss_percent);
  }
  for (const SiteGroup& group : scenario.groups) {
    text += fmt::format("  {} sites with", group.count);
    for (const size_t index : group.profile_indexes) text += " " + scenario.profiles[index].name;
    text += "\n";
  }
  for (const auto& [start, line] : lines) text += line;
  return text;
}

}  // namespace stackbond::lab
