#pragma once

// The contents of a scenario file. docs/scenarios.md describes every key.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/counters.h"
#include "base/time.h"

namespace stackbond::lab {

// Down is core to site; up is site to core.
STACKBOND_NAMED_ENUM(Direction, down, up);
inline constexpr std::array both_directions{Direction::down, Direction::up};

template <typename T>
struct PerDirection {
  T down{};
  T up{};

  T& operator[](Direction direction) { return direction == Direction::down ? down : up; }
  const T& operator[](Direction direction) const { return direction == Direction::down ? down : up; }
};

// Traffic stops at the end of a scenario's duration, and the run continues for this long.
inline constexpr Duration drain_duration = 5s;

// The promised bound of a stall. A scenario may only lower it.
inline constexpr Duration max_stall_limit = 3s;

struct ChannelProfile {
  std::string name;
  PerDirection<double> rate_mbps;
  Duration delay{};
  Duration jitter{};
  double spread_percent = 0;
  double loss_percent = 0;
  double loss_burst_packets = 1;
  Duration queue_duration{};
  size_t mtu_bytes = 1500;
  // A period of 0 disables the feature.
  Duration outage_period{};
  Duration outage_duration{};
  Duration nat_rebind_period{};
  // This share of datagrams is delayed by `reorder_delay` more, so later ones overtake them.
  double reorder_percent = 0;
  Duration reorder_delay{};
  // If not empty, these replace the constant rate and delay (trace.h). `rate_mbps` still sizes the queue.
  PerDirection<std::vector<float>> rate_trace_mbps;
  std::vector<float> delay_trace_ms;
};

struct SiteGroup {
  std::string name;
  size_t count = 0;
  // One index into Scenario::profiles per channel.
  std::vector<size_t> profile_indexes;
  Duration dial_start{};
  Duration dial_window{};
  PerDirection<bool> has_bulk_tcp;
};

struct PacketMixEntry {
  size_t size = 0;
  double percent = 0;
};

// From `start` until the next step, the sites get this share of the packets of their bursts.
struct TrafficStep {
  Duration start{};
  PerDirection<double> percent;
};

struct TrafficModel {
  PerDirection<double> rate_mbps;
  double zipf_exponent = 0;
  double site_cap_percent = 0;
  Duration burst_on{};
  Duration burst_off{};
  PerDirection<std::vector<PacketMixEntry>> packet_mix;
  // Ordered by start time.
  std::vector<TrafficStep> steps;
  double interactive_sites_percent = 0;
  size_t interactive_packet_size = 0;
  Duration interactive_interval{};
  // Every second UDP flow uses IPv6, and so does the interactive flow of every second site. Only the simulator sets it.
  bool has_ipv6 = false;
};

STACKBOND_NAMED_ENUM(FaultKind, server_crash, server_pause, server_partition, channel_stall, channel_blackhole,
                     channel_slowdown, site_power_loss, ledger_stop, gateway_crash, server_drain, rolling_restart,
                     rebalance, zone_reroute, gateway_pause, gateway_partition, gateway_route_loss, fabric_loss,
                     fabric_mtu_mismatch, port_block, zone_crash, zone_partition);

// The hosts that a fabric_loss, fabric_mtu_mismatch or port_block selects. `fabric` is every server and gateway.
STACKBOND_NAMED_ENUM(FilterScope, servers, gateway, fabric);

STACKBOND_NAMED_ENUM(TransportProtocol, udp, tcp);

// Drops `loss_percent` of the IP packets that meet every condition.
struct DropRule {
  double loss_percent = 100;
  // Only larger packets are dropped.
  size_t mtu_bytes = 0;
  // Source or destination ports. Empty: any.
  std::vector<uint16_t> ports;
  // Empty: any.
  std::optional<TransportProtocol> protocol;

  friend bool operator==(const DropRule&, const DropRule&) = default;
};

// As seen from the selected servers or sites. For a channel, outbound is up.
STACKBOND_NAMED_ENUM(FaultDirection, both, outbound, inbound);

// most_bundles    The server without an active fault that owns the most bundles; the lowest index on a tie.
// ledger_leader   The server that hosts the ledger's leader.
// ledger_follower Like most_bundles, among the servers that host a follower of the ledger.
// no_ledger       Like most_bundles, among the servers that host no member of the ledger.
// listed          Fault::server_indexes.
STACKBOND_NAMED_ENUM(ServerSelector, most_bundles, ledger_leader, ledger_follower, no_ledger, listed);

// `listed` refers to Fault::peer_indexes.
STACKBOND_NAMED_ENUM(PartitionPeers, servers, core, sites, all, listed);

struct Fault {
  FaultKind kind{};
  Duration start{};
  // Empty: until the end of the run.
  std::optional<Duration> duration;
  FaultDirection direction = FaultDirection::both;

  // Server faults.
  ServerSelector server_selector = ServerSelector::listed;
  std::vector<size_t> server_indexes;
  PartitionPeers peers = PartitionPeers::all;
  std::vector<size_t> peer_indexes;

  // Channel and site faults.
  std::optional<size_t> group_index;
  std::optional<size_t> profile_index;
  double sites_percent = 0;
  double rate_percent = 100;
  Duration redial_window{};

  // Gateway faults. A gateway_partition also has `direction` and `peers`, which is not `sites`.
  size_t gateway_index = 0;

  // Filter faults, which also have `direction` and `peers`.
  FilterScope filter_scope = FilterScope::servers;
  DropRule drop_rule;

  // rolling_restart, which restarts every server if server_indexes is empty.
  bool restarts_gateways = false;

  // Zone faults. A zone_partition also has `direction`.
  size_t zone_index = 0;
  // Empty: every other zone.
  std::vector<size_t> peer_zone_indexes;
  // The zone also loses its links to the sites and to the core.
  bool cuts_routers = false;
  // zone_reroute, which selects no zone.
  Duration zone_round_trip{};

  [[nodiscard]] bool is_zone_fault() const { return kind >= FaultKind::zone_crash; }
  [[nodiscard]] bool is_filter_fault() const { return kind >= FaultKind::fabric_loss && !is_zone_fault(); }
  [[nodiscard]] bool has_peers() const {
    return kind == FaultKind::server_partition || kind == FaultKind::gateway_partition || is_filter_fault();
  }
  // True for the faults that select servers, which includes those of a zone.
  [[nodiscard]] bool is_server_fault() const {
    if (is_filter_fault()) return filter_scope == FilterScope::servers;
    return kind <= FaultKind::server_partition || kind == FaultKind::server_drain || is_zone_fault();
  }
  // True for the faults that have a gateway_index.
  [[nodiscard]] bool is_gateway_fault() const {
    if (is_filter_fault()) return filter_scope == FilterScope::gateway;
    return kind == FaultKind::gateway_crash || (kind >= FaultKind::gateway_pause && !is_zone_fault());
  }
  // True for the faults that the sites and their channels implement. The deployment implements the others.
  [[nodiscard]] bool is_site_fault() const {
    return kind >= FaultKind::channel_stall && kind <= FaultKind::site_power_loss;
  }
};

// ecmp One published address on every server, behind a multipath route.
// dns  One published address per server, so replies return through the server that a channel dialed.
STACKBOND_NAMED_ENUM(Publication, ecmp, dns);

// The fewest gateways that a command chooses, so that every shard has a standby.
inline constexpr size_t min_default_gateway_count = 2;

STACKBOND_NAMED_ENUM(CorePortKind, ip, tun, geneve);

// Each zone has a consecutive range of the servers, of the gateways and of the ledger's members.
struct ZoneSettings {
  size_t count = 1;
  // Of the packets between two zones.
  Duration round_trip{};
  double loss_percent = 0;
};

// Returns the zone of the element `index` of `element_count` servers, gateways or members.
constexpr size_t get_zone_index(size_t index, size_t element_count, size_t zone_count) {
  return index * zone_count / element_count;
}

// Neither of two zones may have a majority of the ledger, so one member runs alone in the zone with the index 2.
constexpr bool has_ledger_zone(size_t zone_count) { return zone_count == 2; }

struct ServerSettings {
  size_t count = 0;
  size_t max_bundles = 0;
  // Empty: the default of stackbond-server.
  std::optional<size_t> max_channels;
  std::optional<size_t> max_buffer_mib;
  // These confine all servers together, and all gateways together, to this many CPUs.
  std::optional<size_t> cpu_count;
  std::optional<size_t> gateway_cpu_count;
  // The seed bids of the first servers; the others bid "default".
  std::vector<std::string> seed_bids;
  // Empty: a run chooses the count from its packet rate, and the other commands use 1.
  std::optional<size_t> worker_count;
  bool is_direct_return_enabled = true;
  Publication publication = Publication::ecmp;
  size_t fabric_mtu = 9000;
  // The file or one of its faults has chosen fabric_mtu. Otherwise a command may.
  bool has_fabric_mtu = false;
  size_t gateway_thread_count = 1;
  // Empty: chosen by the command.
  std::optional<CorePortKind> core_port;
  // Empty: chosen by the command.
  std::optional<size_t> gateway_count;
  // A power of two. Empty: each gateway is the home of one shard.
  std::optional<size_t> shard_count;
  // Each gateway shares its host with the server of its index. Only the simulator sets it.
  bool has_shared_hosts = false;
  // The simulated ledger writes at any rate until then, so that many sites can dial in little time.
  Duration ledger_limit_start{};
  // Shrinks each IPv4 pool to this prefix length.
  uint8_t min_pool_prefix_length = 0;
  // Of each site's prefix. Only the simulator sets it.
  uint8_t ipv6_length = 64;
  ZoneSettings zones;

  [[nodiscard]] size_t get_worker_count() const { return worker_count.value_or(1); }
};

// Forged and replayed datagrams for one server. It is not a fault, so the checker excuses nothing for it.
struct Flood {
  size_t server_index = 0;
  Duration start{};
  Duration duration{};
  uint32_t datagrams_per_second = 0;
};

struct Scenario {
  uint64_t seed = 0;
  Duration duration{};
  Duration warmup{};
  Duration stall_limit = max_stall_limit;
  // The group counts, servers.max_bundles and the traffic rates already include both factors.
  double scale = 1;
  double traffic_scale = 1;
  std::optional<double> max_interactive_pps;
  ServerSettings servers;
  // In file order.
  std::vector<ChannelProfile> profiles;
  std::vector<SiteGroup> groups;
  TrafficModel traffic;
  // Ordered by start time, then in file order.
  std::vector<Fault> faults;
  std::optional<Flood> flood;
  // The sites report their status and apply profiles. Otherwise they act like agents of release 0.3.0.
  bool has_managed_sites = false;
};

// The command-line options of `run` and `simulate`.
struct ScenarioOverrides {
  std::optional<double> scale;
  std::optional<double> traffic_scale;
  std::optional<double> max_interactive_pps;
  std::optional<uint64_t> seed;
};

// Parse, validate and scale a scenario. They throw ConfigError.
Scenario load_scenario(const std::filesystem::path& path, const ScenarioOverrides& overrides = {});
Scenario parse_scenario(const std::filesystem::path& path, std::string_view text,
                        const ScenarioOverrides& overrides = {});

// Reads only the [[faults]] of a file, whose servers, groups and profiles refer to those of `scenario`.
std::vector<Fault> load_faults(const std::filesystem::path& path, const Scenario& scenario);

}  // namespace stackbond::lab
