#pragma once

// What a set of overlapping faults does to a deployment. No I/O.

#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "lab/deployment/address_plan.h"
#include "lab/scenario/scenario.h"
#include "wire/management.pb.h"

namespace stackbond::lab {

// The router spreads sites over the servers that were healthy and not draining this long ago.
inline constexpr Duration rotation_delay = 1s;

inline constexpr uint16_t ledger_client_port = 2379;
inline constexpr uint16_t ledger_peer_port = 2380;

// A deployment fault that has started.
struct AppliedFault {
  Fault fault;
  // The selected servers. Empty for ledger_stop and gateway faults.
  std::vector<size_t> server_indexes;
  // The fault took effect between these two times, which are a few milliseconds apart.
  TimePoint start_time;
  TimePoint effective_time;
  // Empty while the fault lasts.
  std::optional<TimePoint> end_time;
};

// In ascending order of precedence.
enum class RunState { running, paused, killed };

// Ordered pairs of sender and receiver.
using HostPairs = std::set<std::pair<FabricHost, FabricHost>>;

// Applies `rule` to the packets from each of `senders` to each other host among `receivers`.
struct PacketFilter {
  std::set<FabricHost> senders;
  std::set<FabricHost> receivers;
  DropRule rule;
  // It also applies within a host. Only the simulator sets it.
  bool covers_loopback = false;

  [[nodiscard]] bool covers_pair(FabricHost sender, FabricHost receiver) const {
    return (sender != receiver || covers_loopback) && senders.contains(sender) && receivers.contains(receiver);
  }
  friend bool operator==(const PacketFilter&, const PacketFilter&) = default;
};

// What a DropRule reads from an IP packet.
struct PacketTraits {
  TransportProtocol protocol{};
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  size_t size = 0;
};

// Returns the probability that one of `filters` drops the packet.
double compute_loss_probability(std::span<const PacketFilter> filters, FabricHost sender, FabricHost receiver,
                                const PacketTraits& packet);

struct FaultEffects {
  // By server index and by gateway index.
  std::vector<RunState> server_states;
  std::vector<RunState> gateway_states;
  RunState ledger_host_state = RunState::running;
  bool is_ledger_stopped = false;
  HostPairs blocked_pairs;
  std::set<size_t> drained_server_indexes;
  std::vector<PacketFilter> filters;
  // Replaces ZoneSettings::round_trip.
  std::optional<Duration> zone_round_trip;
  // The core has none of these gateways' routes.
  std::set<size_t> unannounced_gateway_indexes;

  // `host` is a server, a gateway or ledger_host.
  [[nodiscard]] RunState get_state(FabricHost host) const {
    if (host == ledger_host) return ledger_host_state;
    return (host.role == FabricHost::Role::server ? server_states : gateway_states).at(host.index);
  }
  [[nodiscard]] bool is_separated_from_sites(size_t server_index) const {
    const FabricHost server = get_server_host(server_index);
    return blocked_pairs.contains({server, sites_host}) || blocked_pairs.contains({sites_host, server});
  }
};

// Combines the elements of `faults` that have not ended.
FaultEffects combine_fault_effects(std::span<const AppliedFault> faults, const HostLayout& layout);

// Returns whether `fault` stops the gateway or cuts some of its links, apart from a filter on the whole fabric.
bool is_gateway_affected(const Fault& fault, size_t gateway_index, const HostLayout& layout);

// Returns the hosts of a rolling_restart in order.
std::vector<FabricHost> list_restarted_hosts(const Fault& fault, size_t server_count, size_t gateway_count);
// Returns whether a rolling restart may continue after the restarted process that sent `response`. A drained server
// never becomes ready.
bool has_restarted(const management::Response& response);
// Returns whether each of the gateway's shards has its preferred holder and standby.
bool is_placement_settled(const management::GatewayStatus& status);

}  // namespace stackbond::lab
