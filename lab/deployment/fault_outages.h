#pragma once

// Tells the checker which faults applied, and when they left nothing that could serve a site. It derives that from the
// faults alone, never from what the daemons did. No I/O.

#include "lab/checker/check_context.h"
#include "lab/deployment/fault_effects.h"

namespace stackbond::lab {

// A link that loses this share of its full-size packets, or more, does not work.
inline constexpr double min_failed_loss_probability = 0.0999;

struct FaultSelection {
  // Into Scenario::faults.
  size_t fault_index = 0;
  // Empty for a fault that selects no server.
  std::vector<size_t> server_indexes;
};

// Applies from `time` until that of the next state.
struct DeploymentState {
  Duration time{};
  FaultEffects effects;
  // These do not run, although their hosts and ledger members do.
  std::set<FabricHost> stopped_daemons;
  // Those of them that have lost their memory.
  std::set<FabricHost> killed_daemons;
  // The operator is stopping these, so they take nothing new.
  std::set<FabricHost> stopping_daemons;
  // The router sends these no datagram of a site.
  std::set<size_t> unrouted_server_indexes;
};

// Records a ServerImpaired or a GatewayImpaired, or nothing for another host.
void record_impairment(FabricHost host, Interval interval, EventSink& sink, bool is_crash = false);

// Call it once with every fault that the deployment applied, and every state in the order of time. `ledger_hosts` has
// the host of each ledger member, and is empty if no fault of a host or a link affects the ledger.
void record_deployment_faults(const Scenario& scenario, std::span<const FaultSelection> selections,
                              std::span<const FabricHost> ledger_hosts, std::span<const DeploymentState> states,
                              EventSink& sink);
// Derives the states from the scenario's times.
void record_deployment_faults(const Scenario& scenario, std::span<const FaultSelection> selections,
                              std::span<const FabricHost> ledger_hosts, EventSink& sink);

}  // namespace stackbond::lab
