#include "lab/deployment/fault_outages.h"

#include <algorithm>
#include <map>

namespace stackbond::lab {
namespace {

using Hosts = std::vector<FabricHost>;

HostLayout get_layout(const Scenario& scenario) {
  const ServerSettings& settings = scenario.servers;
  return {settings.count, settings.gateway_count.value_or(min_default_gateway_count), settings.zones.count};
}

template <typename Predicate>
Hosts filter_hosts(const Hosts& hosts, Predicate predicate) {
  Hosts result;
  std::ranges::copy_if(hosts, std::back_inserter(result), predicate);
  return result;
}

// What works in one DeploymentState.
class Availability {
 public:
  // `restarted_servers` has those that have not reached the ledger since their process ended. It is updated.
  Availability(const Scenario& scenario, std::span<const FabricHost> ledger_hosts, const DeploymentState& state,
               std::set<FabricHost>& restarted_servers)
      : scenario_(scenario), state_(state), has_separate_ledger_(ledger_hosts.empty()) {
    find_serving_members(ledger_hosts);
    const Hosts daemons = filter_hosts(get_layout(scenario).list_hosts(),
                                       [](FabricHost host) { return host.role <= FabricHost::Role::gateway; });
    Hosts servers;
    for (const FabricHost host : daemons) {
      if (!is_host_running(host) || state.stopped_daemons.contains(host)) continue;
      if (host.role == FabricHost::Role::server) {
        servers.push_back(host);
      } else if (is_link_working(host, core_host, TransportProtocol::udp, 0)) {
        gateways_.push_back(host);
      }
    }
    ingress_servers_ = filter_hosts(servers, [&](FabricHost server) {
      return !state.unrouted_server_indexes.contains(server.index) &&
             is_link_working(server, sites_host, TransportProtocol::udp, published_port);
    });
    owners_ =
        filter_hosts(servers, [&](FabricHost server) { return has_ingress(server) && has_trunk(server, gateways_); });
    for (const FabricHost server : servers) {
      if (reaches_ledger(server)) restarted_servers.erase(server);
    }
    const Hosts witnesses =
        filter_hosts(servers, [&](FabricHost server) { return !restarted_servers.contains(server); });
    gateways_ = filter_hosts(gateways_, [&](FabricHost gateway) { return has_trunk(gateway, owners_); });
    unleased_gateways_ =
        filter_hosts(gateways_, [&](FabricHost gateway) { return !can_have_lease(gateway, witnesses); });
    impaired_daemons_ = filter_hosts(daemons, [&](FabricHost host) {
      return std::ranges::count(owners_, host) + std::ranges::count(gateways_, host) == 0 ||
             state.stopping_daemons.contains(host) || (!serving_members_.empty() && !reaches_ledger(host));
    });
  }

  [[nodiscard]] const Hosts& get_impaired_daemons() const { return impaired_daemons_; }
  [[nodiscard]] const Hosts& get_unleased_gateways() const { return unleased_gateways_; }

  [[nodiscard]] bool has_outage(OutageKind kind) const {
    switch (kind) {
      case OutageKind::ingress:
        return ingress_servers_.empty();
      case OutageKind::path:
        return owners_.empty();
      case OutageKind::owner:
        return !has_free_slot();
      case OutageKind::gateway:
        break;
    }
    return std::ranges::none_of(gateways_, [&](FabricHost gateway) { return reaches_ledger(gateway); });
  }

 private:
  [[nodiscard]] bool is_host_running(FabricHost host) const {
    return state_.effects.get_state(host) == RunState::running;
  }

  [[nodiscard]] bool is_link_working(FabricHost first, FabricHost second, TransportProtocol protocol,
                                     uint16_t port) const {
    const bool is_fabric = second != core_host && second != sites_host;
    const PacketTraits packet{protocol, port, port, is_fabric ? scenario_.servers.fabric_mtu : max_packet_size};
    const auto can_send = [&](FabricHost sender, FabricHost receiver) {
      return !state_.effects.blocked_pairs.contains({sender, receiver}) &&
             compute_loss_probability(state_.effects.filters, sender, receiver, packet) < min_failed_loss_probability;
    };
    return can_send(first, second) && can_send(second, first);
  }

  // Finds the members that are connected to one which has a majority.
  void find_serving_members(std::span<const FabricHost> ledger_hosts) {
    if (state_.effects.is_ledger_stopped) return;
    Hosts members;
    for (const FabricHost host : ledger_hosts) {
      if (is_host_running(host)) members.push_back(host);
    }
    for (const FabricHost leader : members) {
      const Hosts voters = filter_hosts(members, [&](FabricHost member) {
        return is_link_working(leader, member, TransportProtocol::tcp, ledger_peer_port);
      });
      if (2 * voters.size() > ledger_hosts.size()) serving_members_.insert(voters.begin(), voters.end());
    }
  }

  [[nodiscard]] bool reaches_ledger(FabricHost host) const {
    if (has_separate_ledger_) return !state_.effects.is_ledger_stopped;
    return std::ranges::any_of(serving_members_, [&](FabricHost member) {
      return is_link_working(host, member, TransportProtocol::tcp, ledger_client_port);
    });
  }

  [[nodiscard]] bool has_ingress(FabricHost server) const {
    return std::ranges::any_of(ingress_servers_, [&](FabricHost ingress) {
      return is_link_working(server, ingress, TransportProtocol::udp, tunnel_port);
    });
  }

  [[nodiscard]] bool has_trunk(FabricHost host, const Hosts& peers) const {
    return std::ranges::any_of(peers, [&](FabricHost peer) {
      return is_link_working(host, peer, TransportProtocol::tcp, get_trunk_address(0).port);
    });
  }

  // Otherwise the side with the ledger and the other servers may have taken over.
  [[nodiscard]] bool can_have_lease(FabricHost gateway, const Hosts& witnesses) const {
    const size_t count = std::ranges::count_if(witnesses, [&](FabricHost server) {
      return is_link_working(gateway, server, TransportProtocol::tcp, get_control_address(0).port);
    });
    return reaches_ledger(gateway) || 3 * count >= 2 * scenario_.servers.count ||
           get_layout(scenario_).gateway_count == 1;
  }

  // True if the servers that can take a bundle have a slot for every admitted one.
  [[nodiscard]] bool has_free_slot() const {
    const ServerSettings& settings = scenario_.servers;
    const auto may_own = [&](size_t index) {
      return index >= settings.seed_bids.size() || settings.seed_bids[index] != "forward-only";
    };
    const auto is_candidate = [&](FabricHost server) {
      const auto has_control_link = [&](FabricHost ingress) {
        return is_link_working(server, ingress, TransportProtocol::udp, get_control_address(0).port);
      };
      return may_own(server.index) && !state_.stopping_daemons.contains(server) && reaches_ledger(server) &&
             std::ranges::any_of(ingress_servers_, has_control_link);
    };
    size_t site_count = 0;
    for (const SiteGroup& group : scenario_.groups) site_count += group.count;
    const size_t owner_count = settings.count - std::ranges::count(settings.seed_bids, "forward-only");
    // Admission reserves the slots of one server for orphans.
    const size_t admitted_count = std::min(site_count, (std::max<size_t>(owner_count, 2) - 1) * settings.max_bundles);
    return std::ranges::count_if(owners_, is_candidate) * settings.max_bundles >= admitted_count;
  }

  const Scenario& scenario_;
  const DeploymentState& state_;
  bool has_separate_ledger_;
  std::set<FabricHost> serving_members_;
  Hosts ingress_servers_;
  // The servers and the gateways that are part of a working path from the sites to the core.
  Hosts owners_;
  Hosts gateways_;
  Hosts impaired_daemons_;
  Hosts unleased_gateways_;
};

// Appends `interval`, or extends the last element if the two are adjacent.
void extend_intervals(std::vector<Interval>& intervals, Interval interval) {
  if (intervals.empty() || intervals.back().end != interval.begin) intervals.push_back(interval);
  intervals.back().end = interval.end;
}

void record_selection(const Scenario& scenario, const FaultSelection& selection, EventSink& sink) {
  const Fault& fault = scenario.faults[selection.fault_index];
  const Interval interval = get_fault_interval(scenario, fault);
  const bool fails_whole_fabric =
      fault.filter_scope == FilterScope::fabric && fault.drop_rule.loss_percent >= 100 * min_failed_loss_probability;
  const bool is_crash = fault.kind == FaultKind::gateway_crash || fault.kind == FaultKind::zone_crash;
  const HostLayout layout = get_layout(scenario);
  for (size_t index = 0; index < layout.gateway_count; ++index) {
    if (!fails_whole_fabric && !is_gateway_affected(fault, index, layout)) continue;
    sink.record_event({fault.start, 0,
                       GatewayFaulted{interval.end, static_cast<GatewayId>(index + 1), static_cast<uint8_t>(is_crash),
                                      static_cast<uint8_t>(fault.kind == FaultKind::gateway_pause)}});
    record_impairment(get_gateway_host(index), interval, sink);
    if (fault.cuts_routers && fault.direction != FaultDirection::outbound)
      sink.record_event(
          {fault.start, 0, CoreLinkFailed{interval.end, static_cast<GatewayId>(index + 1), min_link_detection_time}});
  }
  for (const size_t index : selection.server_indexes) {
    sink.record_event({fault.start, 0,
                       ServerFaulted{static_cast<uint32_t>(selection.fault_index), static_cast<ServerId>(index + 1)}});
    record_impairment(get_server_host(index), interval, sink, is_crash || fault.kind == FaultKind::server_crash);
  }
  for (const size_t index : fault.peer_indexes) record_impairment(get_server_host(index), interval, sink);
}

FaultEffects compute_effects(const Scenario& scenario, std::span<const FaultSelection> selections, Duration time) {
  std::vector<AppliedFault> faults;
  for (const auto& [fault_index, server_indexes] : selections) {
    const Fault& fault = scenario.faults[fault_index];
    if (get_fault_interval(scenario, fault).contains(time)) faults.push_back({fault, server_indexes});
  }
  return combine_fault_effects(faults, get_layout(scenario));
}

}  // namespace

void record_impairment(FabricHost host, Interval interval, EventSink& sink, bool is_crash) {
  if (host.role == FabricHost::Role::server) {
    sink.record_event(
        {interval.begin, 0,
         ServerImpaired{interval.end, static_cast<ServerId>(host.index + 1), static_cast<uint8_t>(is_crash)}});
  } else if (host.role == FabricHost::Role::gateway) {
    sink.record_event({interval.begin, 0, GatewayImpaired{interval.end, static_cast<GatewayId>(host.index + 1)}});
  }
}

void record_deployment_faults(const Scenario& scenario, std::span<const FaultSelection> selections,
                              std::span<const FabricHost> ledger_hosts, std::span<const DeploymentState> states,
                              EventSink& sink) {
  for (const FaultSelection& selection : selections) record_selection(scenario, selection, sink);
  std::set<FabricHost> restarted_servers;
  std::map<OutageKind, std::vector<Interval>> outages;
  std::map<FabricHost, std::vector<Interval>> impairments;
  std::map<FabricHost, std::vector<Interval>> shutdowns;
  std::map<FabricHost, std::vector<Interval>> lease_losses;
  for (size_t index = 0; index < states.size(); ++index) {
    const Duration run_end = get_run_end(scenario);
    const Interval interval{states[index].time, index + 1 < states.size() ? states[index + 1].time : 2 * run_end};
    for (size_t server = 0; server < scenario.servers.count; ++server) {
      const FabricHost host = get_server_host(server);
      if (states[index].effects.get_state(host) == RunState::killed || states[index].killed_daemons.contains(host))
        restarted_servers.insert(host);
    }
    if (interval.begin >= std::min(interval.end, run_end)) continue;
    const Availability availability(scenario, ledger_hosts, states[index], restarted_servers);
    for (const OutageKind kind : {OutageKind::path, OutageKind::ingress, OutageKind::owner, OutageKind::gateway}) {
      if (availability.has_outage(kind)) extend_intervals(outages[kind], interval);
    }
    for (const FabricHost host : availability.get_impaired_daemons()) extend_intervals(impairments[host], interval);
    for (const FabricHost host : availability.get_unleased_gateways()) extend_intervals(lease_losses[host], interval);
    for (const FabricHost host : states[index].stopping_daemons) extend_intervals(shutdowns[host], interval);
  }
  for (const auto& [kind, intervals] : outages) {
    for (const Interval& interval : intervals)
      sink.record_event({interval.begin, 0, ServiceOutage{interval.end, kind}});
  }
  for (const auto& [host, intervals] : lease_losses) {
    for (const Interval& interval : intervals)
      sink.record_event({interval.begin, 0, GatewayUnleased{interval.end, static_cast<GatewayId>(host.index + 1)}});
  }
  for (const auto& [host, intervals] : impairments) {
    for (const Interval& interval : intervals) record_impairment(host, interval, sink);
    for (const Interval& interval : shutdowns[host]) record_impairment(host, interval, sink, /*is_crash=*/true);
  }
}

void record_deployment_faults(const Scenario& scenario, std::span<const FaultSelection> selections,
                              std::span<const FabricHost> ledger_hosts, EventSink& sink) {
  std::set<Duration> times;
  for (const FaultSelection& selection : selections) {
    const auto [begin, end] = get_fault_interval(scenario, scenario.faults[selection.fault_index]);
    times.insert({begin, end, begin + rotation_delay, end + rotation_delay});
  }
  std::vector<DeploymentState> states;
  for (const Duration time : times) {
    DeploymentState& state = states.emplace_back(DeploymentState{time, compute_effects(scenario, selections, time)});
    if (scenario.servers.publication == Publication::dns) continue;
    const FaultEffects earlier = compute_effects(scenario, selections, time - rotation_delay);
    for (size_t index = 0; index < scenario.servers.count; ++index) {
      if (earlier.server_states[index] != RunState::running || earlier.is_separated_from_sites(index) ||
          earlier.drained_server_indexes.contains(index)) {
        state.unrouted_server_indexes.insert(index);
      }
    }
  }
  record_deployment_faults(scenario, selections, ledger_hosts, states, sink);
}

}  // namespace stackbond::lab
