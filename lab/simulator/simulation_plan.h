#pragma once

// The input of a simulation: a scenario, and what a scenario file cannot express.

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "lab/checker/events.h"
#include "lab/scenario/plan.h"
#include "lab/simulator/fabric_model.h"
#include "lab/simulator/ledger_model.h"
#include "lab/simulator/route_table.h"
#include "lab/simulator/virtual_thread.h"
#include "server/server_options.h"

namespace stackbond::lab {

// process_kill       The process on `host` ends and restarts. Its kernel and its ledger member keep running.
// thread_pause       One thread on `host` stops.
// one_way_partition  Packets from `host` to `peer` are dropped.
// fabric_degradation The packets of `host` are delayed, reordered, lost and duplicated.
// ledger_degradation The ledger is slow, loses responses and restarts watches.
// replay             Earlier datagrams between sites and servers are sent again, some from another address.
// gateway_drain      The operator drains the gateway `host`.
// host_filter        The packets between two sets of hosts are dropped, on all ports or on some.
// flow_rehash        The Internet sends each flow to the next router.
// route_delay        The routers apply each change of their routes late, and catch up at the end.
// router_failure     The routers are off.
// core_link_failure  The links between the gateway `host` and the routers are down, which ends their BGP sessions.
// core_blackhole     Those links drop packets, and the sessions stay up.
// uplink_failure     Beyond those links, the routers lack the core. They return probes, and withdraw the default route.
STACKBOND_NAMED_ENUM(DisturbanceKind, process_kill, thread_pause, one_way_partition, fabric_degradation,
                     ledger_degradation, replay, gateway_drain, host_filter, flow_rehash, route_delay, router_failure,
                     core_link_failure, core_blackhole, uplink_failure);

// The routers of a disturbance in the core, and the packets of a core_blackhole.
struct CoreScope {
  // Empty: all.
  std::optional<size_t> router_index;
  // Empty: both. It also applies to a route_delay.
  std::optional<RouteFamily> family;
  // Of a route_delay. Empty: all. Otherwise only this gateway's changes are late, as if its kernel delayed them.
  std::optional<size_t> gateway_index;
  // As seen from the gateway.
  FaultDirection direction = FaultDirection::both;
  // The flows whose hash has this remainder, as on one member of a link aggregate.
  size_t bucket_index = 0;
  size_t bucket_count = 1;

  // The documented time that the probes need to find the fault.
  [[nodiscard]] Duration get_detection_time() const {
    return bucket_count == 1 ? min_link_detection_time : 500ms * static_cast<int>(bucket_count + 1);
  }
  [[nodiscard]] bool covers_router(size_t index) const { return router_index.value_or(index) == index; }
  [[nodiscard]] bool covers_family(RouteFamily value) const { return family.value_or(value) == value; }
};

struct HostFilter {
  // A host in both sets does not reach its own ports.
  std::vector<FabricHost> hosts;
  std::vector<FabricHost> peers;
  // Empty: all.
  std::vector<uint16_t> ports;
};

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
  CoreScope core_scope;
  Duration route_delay{};
  HostFilter host_filter;

  [[nodiscard]] bool is_core_fault() const { return kind >= DisturbanceKind::flow_rehash; }
};

// rate_plan      The site gets `rate_kbps` in both directions.
// routed_prefix  The site gets a further prefix, which carries no traffic.
// site_key       A rotation of the site's key starts.
// group_key      The group key is rotated.
// profile        The group's only profile gets `profile_text`. Only this site and all later ones have it.
// restriction    The site's restriction begins or ends. All of the workload is among the restricted_prefixes.
// pool           A pool is added, and the earlier ones become manual and disabled.
// speed_test     The site's owner runs a speed test's longest step at `rate_kbps`.
STACKBOND_NAMED_ENUM(ChangeKind, rate_plan, routed_prefix, site_key, group_key, profile, restriction, pool, speed_test);

// A change of the configuration that must interrupt nothing.
struct OperatorChange {
  ChangeKind kind{};
  Duration start{};
  size_t site_index = 0;
  uint32_t rate_kbps = 0;
  std::string profile_text;
  // Of a speed_test.
  size_t channel_index = 0;
  bool is_upstream = false;
};

struct SimulationPlan {
  Scenario scenario;
  std::vector<Disturbance> disturbances;
  std::vector<OperatorChange> changes;
  size_t router_count = 1;
  // A router withdraws a silent gateway's routes after this time. The default is that of BFD in the files of `init`.
  Duration session_timeout = 200ms;
  // The routers read the announcements and change their routes at this interval.
  Duration route_update_interval = 10ms;
  // By gateway index: how much longer than core_link_delay the routers' packets take to it.
  std::vector<Duration> extra_core_delays;
  // A TCP connection between zones sends ten segments in its first round trip, and doubles that after each full one.
  bool has_slow_start = false;
  // Each host draws a drift between the negative and the positive value.
  double max_clock_drift = 0;
  // A crashing host closes its TCP connections, as after SIGKILL. Otherwise it is silent, as after a power loss.
  bool is_crash_announced = false;
  // If set, every site must carry its interactive flow in both directions from this time on.
  std::optional<Duration> recovery_deadline;
  // Every offered packet must be delivered.
  bool is_lossless = false;
  // If set, no interactive packet may take this much longer than its site's fastest channel.
  std::optional<Duration> max_added_delay;
  // The parallel lanes of the EventQueue, over which the servers and the sites are distributed.
  size_t lane_count = 0;
  // More than one excludes a trace, a recovery deadline and an event observer.
  size_t thread_count = 1;
  // If set, these replace the defaults of ServerOptions.
  std::optional<Duration> idle_timeout;
  std::optional<uint64_t> max_term_datagram_count;
  // Changes the options of each server before its first start.
  std::function<void(ServerOptions&)> configure_server;
};

// Returns the group's size and one line per fault, disturbance and change.
std::string describe_plan(const SimulationPlan& plan);

}  // namespace stackbond::lab
