#pragma once

// Expands a scenario into individual sites, channels and fault targets. The result depends only on the scenario.

#include <span>
#include <vector>

#include "base/ids.h"
#include "lab/scenario/scenario.h"

namespace stackbond::lab {

struct ChannelPlan {
  size_t profile_index = 0;
  // After spread.
  PerDirection<double> rate_mbps;
  Duration delay{};
  // The offsets of the first outage and the first NAT rebinding from the start of the run.
  Duration outage_phase{};
  Duration nat_rebind_phase{};
  // Seeds loss and jitter.
  uint64_t seed = 0;
};

// The on/off traffic of one site in one direction, in inner bits per second. A mean rate of 0 means no traffic.
struct BurstPlan {
  double mean_rate = 0;
  double peak_rate = 0;
  Duration mean_off{};
};

struct SitePlan {
  size_t group_index = 0;
  std::vector<ChannelPlan> channels;
  Duration dial_time{};
  PerDirection<BurstPlan> bursts;
  bool is_interactive = false;
  Duration interactive_phase{};
  PerDirection<bool> has_bulk_tcp;
  // Seeds the site's traffic and its agent.
  uint64_t seed = 0;
};

// Returns the sites of all groups, in file order. Site `index` is the subscriber "site-INDEX" with bundle INDEX + 1.
// Throws ConfigError if the traffic exceeds the sum of the site caps.
std::vector<SitePlan> plan_sites(const Scenario& scenario);

struct FaultTarget {
  size_t site_index = 0;
  // Channel faults: bit i is set if channel i is affected.
  uint8_t channel_mask = 0;
  // site_power_loss: the time from the return of power to the dial.
  Duration redial_delay{};
};

// Returns the sites that the channel or site fault `scenario.faults[fault_index]` affects, in ascending order.
std::vector<FaultTarget> select_fault_targets(const Scenario& scenario, size_t fault_index,
                                              std::span<const SitePlan> sites);

struct SiteFault {
  // Into Scenario::faults.
  size_t fault_index = 0;
  FaultTarget target;
};

// Everything that a run decides in advance.
struct RunPlan {
  Scenario scenario;
  std::vector<SitePlan> sites;
  // For each site, its channel and site faults in the order of Scenario::faults.
  std::vector<std::vector<SiteFault>> site_faults;
};

RunPlan make_run_plan(Scenario scenario);

inline BundleId get_bundle_id(size_t site_index) { return static_cast<BundleId>(site_index + 1); }

enum class LedgerRole { none, follower, leader };

struct ServerCandidate {
  size_t bundle_count = 0;
  bool has_active_fault = false;
  LedgerRole ledger_role = LedgerRole::none;
};

// Returns the indexes of the servers that a server fault affects. `servers` is their state when the fault starts.
std::vector<size_t> select_fault_servers(const Fault& fault, std::span<const ServerCandidate> servers,
                                         size_t zone_count);

}  // namespace stackbond::lab
