#pragma once

// The input of a simulation: a scenario, and what a scenario file cannot express.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/plan.h"
#include "lab/simulator/fabric_model.h"
#include "lab/simulator/ledger_model.h"
#include "lab/simulator/virtual_thread.h"
#include "server/server_options.h"

namespace stackbond::lab {

// process_kill       The process on `host` ends and restarts. Its kernel and its ledger member keep running.
// thread_pause       One thread on `host` stops.
// one_way_partition  Packets from `host` to `peer` are dropped.
// fabric_degradation The packets of `host` are delayed, reordered, lost and duplicated.
// ledger_degradation The ledger is slow, loses responses and restarts watches.
// replay             Earlier datagrams between sites and servers are sent again, some from another address.
STACKBOND_NAMED_ENUM(DisturbanceKind, process_kill, thread_pause, one_way_partition, fabric_degradation,
                     ledger_degradation, replay);

// A fault that only the simulator can apply.
struct Disturbance {
  DisturbanceKind kind{};
  Duration start{};
  Duration duration{};
  FabricHost host;
  FabricHost peer;
  // 0 is a server's control thread or a gateway's only thread. Workers follow.
  size_t thread_index = 0;
  // If set, the disturbance starts only after the thread's next step of this kind. Its end does not move.
  std::optional<StepKind> trigger;
  Degradation degradation;
  LedgerDegradation ledger_degradation;
};

// rate_plan      The site gets `rate_kbps` in both directions.
// routed_prefix  The site gets a further prefix, which carries no traffic.
// site_key       A rotation of the site's key starts.
// group_key      The group key is rotated.
STACKBOND_NAMED_ENUM(ChangeKind, rate_plan, routed_prefix, site_key, group_key);

// A change of the configuration that must interrupt nothing.
struct OperatorChange {
  ChangeKind kind{};
  Duration start{};
  size_t site_index = 0;
  uint32_t rate_kbps = 0;
};

struct SimulationPlan {
  Scenario scenario;
  std::vector<Disturbance> disturbances;
  std::vector<OperatorChange> changes;
  // Each host draws a drift between the negative and the positive value.
  double max_clock_drift = 0;
  // A crashing host closes its TCP connections, as after SIGKILL. Otherwise it is silent, as after a power loss.
  bool is_crash_announced = false;
  // If set, every site must carry its interactive flow in both directions from this time on.
  std::optional<Duration> recovery_deadline;
  // The parallel lanes of the EventQueue, over which the servers and the sites are distributed.
  size_t lane_count = 0;
  // More than one excludes a trace, a recovery deadline and an event observer.
  size_t thread_count = 1;
  // Changes the options of each server before its first start.
  std::function<void(ServerOptions&)> configure_server;
};

// Returns the group's size and one line per fault, disturbance and change.
std::string describe_plan(const SimulationPlan& plan);

}  // namespace stackbond::lab
