#include "lab/scenario/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/config_file.h"
#include "base/ids.h"
#include "lab/scenario/site_rates.h"
#include "lab/scenario/trace.h"

namespace stackbond::lab {
namespace {

constexpr double smallest_positive = 1e-9;
constexpr double max_zone_round_trip_ms = 1000;
// Keeps every sum of durations far from an overflow.
constexpr Duration longest_duration = std::chrono::hours(24 * 365 * 10);

// A positive value never becomes 0, which would disable a period or stop a clock.
Duration parse_duration(const ConfigValue& value, Duration unit, double min = 0, double max = 1e18) {
  const double number = value.to_number(min, max);
  const double ticks = std::min(number * static_cast<double>(unit.count()), double{longest_duration.count()});
  return Duration(number > 0 ? std::max(1LL, std::llround(ticks)) : 0);
}

Duration parse_optional_duration(const ConfigValue& table, std::string_view key, Duration unit, double max = 1e18) {
  const auto value = table.find(key);
  return value ? parse_duration(*value, unit, 0, max) : Duration{};
}

// The default is `min`.
double parse_optional_number(const ConfigValue& table, std::string_view key, double min, double max = 1e18) {
  const auto value = table.find(key);
  return value ? value->to_number(min, max) : min;
}

std::optional<size_t> parse_optional_count(const ConfigValue& table, std::string_view key, size_t min, size_t max) {
  const auto value = table.find(key);
  return value ? std::optional(value->to_integer(min, max)) : std::nullopt;
}

// Parses one of the first `count` enumerators.
template <typename Enum>
Enum parse_enumerator(const ConfigValue& value, size_t count = enumerator_count<Enum>) {
  const auto names = get_enumerator_names(Enum{});
  return value.to_choice<Enum>({names.begin(), names.begin() + count});
}

template <typename T>
size_t parse_name(const ConfigValue& value, const std::vector<T>& candidates) {
  std::vector<std::string_view> names;
  names.reserve(candidates.size());
  for (const T& candidate : candidates) names.push_back(candidate.name);
  return value.to_choice(names);
}

std::vector<std::pair<std::string, ConfigValue>> get_named_tables(const ConfigValue& table) {
  auto entries = table.get_entries();
  if (entries.empty()) table.throw_error("expected at least one table");
  return entries;
}

ServerSettings parse_servers(const ConfigValue& table, double scale) {
  constexpr size_t max_count = 1'000'000'000;
  const auto max_bundles = static_cast<double>(table.get("max_bundles").to_integer<size_t>(1, max_count));
  ServerSettings servers{.count = table.get("count").to_integer<uint16_t>(1),
                         .max_bundles = static_cast<size_t>(std::ceil(max_bundles * scale * (1 - 1e-12)))};
  servers.max_channels = parse_optional_count(table, "max_channels", 1, max_count);
  servers.max_buffer_mib = parse_optional_count(table, "max_buffer_mib", 1, 1 << 20);
  servers.cpu_count = parse_optional_count(table, "cpus", 1, 1024);
  servers.gateway_cpu_count = parse_optional_count(table, "gateway_cpus", 1, 1024);
  if (const auto value = table.find("core_port"))
    servers.core_port = value->to_choice<CorePortKind>({"ip", "tun", "geneve"});
  servers.gateway_thread_count = parse_optional_count(table, "gateway_threads", 1, 16).value_or(1);
  servers.worker_count = parse_optional_count(table, "workers", 1, 64);
  servers.fabric_mtu = parse_optional_count(table, "fabric_mtu", 1500, 9000).value_or(servers.fabric_mtu);
  servers.has_fabric_mtu = table.find("fabric_mtu").has_value();
  servers.gateway_count = parse_optional_count(table, "gateways", 1, 32);
  servers.shard_count = parse_optional_count(table, "shards", 1, 256);
  if (servers.shard_count && !std::has_single_bit(*servers.shard_count)) {
    table.get("shards").throw_error(fmt::format("expected a power of two, got {}", *servers.shard_count));
  }
  if (const auto value = table.find("pool_prefix_length"))
    servers.min_pool_prefix_length = value->to_integer<uint8_t>(10, 30);
  servers.ledger_limit_start = parse_optional_duration(table, "ledger_limit_start_s", 1s);
  if (const auto value = table.find("direct_return")) servers.is_direct_return_enabled = value->to_bool();
  if (const auto value = table.find("publication")) servers.publication = parse_enumerator<Publication>(*value);
  if (const auto value = table.find("seed_bids")) {
    for (const ConfigValue& bid : value->to_array(0, servers.count)) {
      if (bid.is_string()) std::ignore = bid.to_choice({"default", "offload", "forward-only"});
      servers.seed_bids.push_back(bid.is_string() ? bid.to_string() : std::to_string(bid.to_integer(0, 9999)));
    }
  }
  return servers;
}

ZoneSettings parse_zones(const ConfigValue& table, size_t server_count) {
  constexpr size_t max_zone_count = 32;
  return {.count = table.get("count").to_integer<size_t>(1, std::min(server_count, max_zone_count)),
          .round_trip = parse_optional_duration(table, "round_trip_ms", 1ms, max_zone_round_trip_ms),
          .loss_percent = parse_optional_number(table, "loss_percent", 0, 50)};
}

ChannelProfile parse_profile(const std::string& name, const ConfigValue& table) {
  ChannelProfile profile{.name = name,
                         .rate_mbps = {table.get("down_mbps").to_number(smallest_positive),
                                       table.get("up_mbps").to_number(smallest_positive)},
                         .delay = parse_duration(table.get("delay_ms"), 1ms),
                         .jitter = parse_optional_duration(table, "jitter_ms", 1ms),
                         .spread_percent = parse_optional_number(table, "spread_percent", 0, 99),
                         .loss_percent = parse_optional_number(table, "loss_percent", 0, 50),
                         .loss_burst_packets = parse_optional_number(table, "loss_burst_packets", 1),
                         .queue_duration = parse_duration(table.get("queue_ms"), 1ms, smallest_positive),
                         .mtu_bytes = table.get("mtu_bytes").to_integer<size_t>(576, 9000),
                         .outage_period = parse_optional_duration(table, "outage_period_s", 1s),
                         .outage_duration = parse_optional_duration(table, "outage_ms", 1ms),
                         .nat_rebind_period = parse_optional_duration(table, "nat_rebind_period_s", 1s)};
  profile.reorder_percent = parse_optional_number(table, "reorder_percent", 0, 100);
  if (profile.reorder_percent > 0) profile.reorder_delay = parse_duration(table.get("reorder_ms"), 1ms);
  if (const auto value = table.find("down_trace")) profile.rate_trace_mbps.down = load_rate_trace(*value);
  if (const auto value = table.find("up_trace")) profile.rate_trace_mbps.up = load_rate_trace(*value);
  if (const auto value = table.find("delay_trace")) profile.delay_trace_ms = load_delay_trace(*value);
  const bool has_outage = profile.outage_period > 0s || profile.outage_duration > 0s;
  if (has_outage && (profile.outage_duration == 0s || profile.outage_duration >= profile.outage_period)) {
    table.throw_error(fmt::format("outage_ms={} must be above 0 and below outage_period_s={}",
                                  to_milliseconds(profile.outage_duration), to_seconds(profile.outage_period)));
  }
  return profile;
}

SiteGroup parse_group(const std::string& name, const ConfigValue& table, const Scenario& scenario) {
  const auto count = static_cast<double>(table.get("count").to_integer<size_t>(1, 100'000'000));
  SiteGroup group{.name = name,
                  .count = std::max<size_t>(1, static_cast<size_t>(std::floor(count * scenario.scale + 0.5))),
                  .dial_start = parse_optional_duration(table, "dial_start_s", 1s, to_seconds(scenario.duration)),
                  .dial_window = parse_duration(table.get("dial_window_s"), 1s)};
  for (const ConfigValue& channel : table.get("channels").to_array(2, max_channel_count)) {
    group.profile_indexes.push_back(parse_name(channel, scenario.profiles));
  }
  if (const auto value = table.find("bulk_tcp")) {
    const size_t mask = value->to_choice({"none", "down", "up", "both"});
    group.has_bulk_tcp = {.down = (mask & 1) != 0, .up = (mask & 2) != 0};
  }
  return group;
}

size_t parse_packet_size(const ConfigValue& value) { return value.to_integer<size_t>(40, max_packet_size); }

std::vector<PacketMixEntry> parse_packet_mix(const ConfigValue& value) {
  std::vector<PacketMixEntry> mix;
  double total_percent = 0;
  for (const ConfigValue& entry : value.to_array(1)) {
    const std::vector<ConfigValue> pair = entry.to_array(2, 2);
    mix.push_back({parse_packet_size(pair[0]), pair[1].to_number(smallest_positive)});
    total_percent += mix.back().percent;
  }
  if (std::abs(total_percent - 100) > 1e-7) {
    value.throw_error(fmt::format("the percentages sum to {}, not to 100", total_percent));
  }
  return mix;
}

std::vector<TrafficStep> parse_traffic_steps(const ConfigValue& traffic) {
  std::vector<TrafficStep> steps;
  if (const auto value = traffic.find("steps")) {
    for (const ConfigValue& table : value->to_array()) {
      steps.push_back({parse_duration(table.get("at_s"), 1s),
                       {table.get("down_percent").to_number(0, 100), table.get("up_percent").to_number(0, 100)}});
    }
  }
  std::ranges::stable_sort(steps, {}, &TrafficStep::start);
  return steps;
}

TrafficModel parse_traffic(const ConfigValue& table, double rate_factor) {
  return {
      .rate_mbps = {table.get("down_mbps").to_number(0) * rate_factor, table.get("up_mbps").to_number(0) * rate_factor},
      .zipf_exponent = table.get("zipf_exponent").to_number(0),
      .site_cap_percent = table.get("site_cap_percent").to_number(smallest_positive),
      .burst_on = parse_duration(table.get("burst_on_ms"), 1ms, smallest_positive),
      .burst_off = parse_duration(table.get("burst_off_ms"), 1ms),
      .packet_mix = {parse_packet_mix(table.get("down_packet_mix")), parse_packet_mix(table.get("up_packet_mix"))},
      .steps = parse_traffic_steps(table),
      .interactive_sites_percent = table.get("interactive_sites_percent").to_number(0, 100),
      .interactive_packet_size = parse_packet_size(table.get("interactive_packet_bytes")),
      .interactive_interval = parse_duration(table.get("interactive_interval_ms"), 1ms, smallest_positive)};
}

// Assumes the lowest rates that the spread allows and an interactive flow at every site, so that the validity of a file
// does not depend on its seed.
void check_offered_load(const ConfigValue& root, const Scenario& scenario, Direction direction) {
  const TrafficModel& traffic = scenario.traffic;
  double total_cap_mbps = 0;
  for (const SiteGroup& group : scenario.groups) {
    double channel_rate = 0;
    for (const size_t index : group.profile_indexes) {
      const ChannelProfile& profile = scenario.profiles[index];
      channel_rate += profile.rate_mbps[direction] * 1e6 * (1 - profile.spread_percent / 100);
    }
    const double cap = compute_site_cap(traffic, direction, channel_rate, traffic.interactive_sites_percent > 0);
    if (cap <= 0) {
      root.get("groups")
          .get(group.name)
          .throw_error(fmt::format("the interactive flow exceeds the site cap in direction {}", get_name(direction)));
    }
    if (!group.has_bulk_tcp.down && !group.has_bulk_tcp.up)
      total_cap_mbps += static_cast<double>(group.count) * cap / 1e6;
  }
  if (traffic.rate_mbps[direction] > total_cap_mbps * (1 + 1e-12)) {
    root.get("traffic")
        .get(fmt::format("{}_mbps", get_name(direction)))
        .throw_error(fmt::format("the scaled rate {} exceeds the summed site caps of {:.1f}",
                                 traffic.rate_mbps[direction], total_cap_mbps));
  }
}

// Parses a name or a list of server indexes. The last enumerator of Enum stands for the list.
template <typename Enum>
Enum parse_server_set(const ConfigValue& value, const Scenario& scenario, std::vector<size_t>& indexes) {
  if (value.is_string()) return parse_enumerator<Enum>(value, enumerator_count<Enum> - 1);
  for (const ConfigValue& element : value.to_array(1)) {
    const auto index = element.to_integer<size_t>(0, scenario.servers.count - 1);
    if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
  return Enum::listed;
}

void parse_site_selection(const ConfigValue& table, const Scenario& scenario, Fault& fault) {
  fault.sites_percent = table.get("sites_percent").to_number(0, 100);
  if (const auto value = table.find("group")) fault.group_index = parse_name(*value, scenario.groups);
  if (fault.kind == FaultKind::site_power_loss) return;
  const ConfigValue profile = table.get("profile");
  const size_t profile_index = parse_name(profile, scenario.profiles);
  fault.profile_index = profile_index;
  for (size_t index = 0; index < scenario.groups.size(); ++index) {
    const bool has_profile = std::ranges::count(scenario.groups[index].profile_indexes, profile_index) > 0;
    if (has_profile && fault.group_index.value_or(index) == index) return;
  }
  profile.throw_error(fmt::format("no selected group has a channel with the profile {}", profile.to_string()));
}

void parse_restarted_hosts(const ConfigValue& table, const Scenario& scenario, Fault& fault) {
  if (const auto value = table.find("servers")) {
    for (const ConfigValue& element : value->to_array(1)) {
      fault.server_indexes.push_back(element.to_integer<size_t>(0, scenario.servers.count - 1));
    }
  }
  const auto gateways = table.find("gateways");
  fault.restarts_gateways = gateways ? gateways->to_bool() : fault.server_indexes.empty();
}

void parse_filter_fault(const ConfigValue& table, const Scenario& scenario, Fault& fault) {
  if (table.find("servers") && table.find("gateway")) table.throw_error("expected servers or gateway, but not both");
  if (!table.find("servers")) fault.filter_scope = table.find("gateway") ? FilterScope::gateway : FilterScope::fabric;
  DropRule& rule = fault.drop_rule;
  if (fault.kind == FaultKind::fabric_loss) {
    rule.loss_percent = table.get("loss_percent").to_number(0.01, 100);
  } else if (fault.kind == FaultKind::fabric_mtu_mismatch) {
    rule.mtu_bytes = parse_optional_count(table, "mtu_bytes", 576, 9000).value_or(1500);
    if (rule.mtu_bytes >= scenario.servers.fabric_mtu) {
      table.throw_error(
          fmt::format("mtu_bytes={} must be below fabric_mtu={}", rule.mtu_bytes, scenario.servers.fabric_mtu));
    }
  } else {
    for (const ConfigValue& port : table.get("ports").to_array(1)) rule.ports.push_back(port.to_integer<uint16_t>(1));
    if (const auto value = table.find("protocol")) rule.protocol = parse_enumerator<TransportProtocol>(*value);
  }
}

void parse_peers(const ConfigValue& table, const Scenario& scenario, Fault& fault) {
  const auto peers = fault.kind == FaultKind::server_partition ? table.get("peers") : table.find("peers");
  if (!peers) return;
  fault.peers = parse_server_set<PartitionPeers>(*peers, scenario, fault.peer_indexes);
  if (fault.is_gateway_fault() && fault.peers == PartitionPeers::sites) {
    peers->throw_error("a gateway exchanges no packets with the sites");
  }
}

void parse_zone_fault(const ConfigValue& table, size_t zone_count, Fault& fault) {
  const size_t max_index = has_ledger_zone(zone_count) ? zone_count : zone_count - 1;
  fault.zone_index = table.get("zone").to_integer<size_t>(0, max_index);
  if (fault.kind != FaultKind::zone_partition) return;
  if (const auto value = table.find("cuts_routers")) fault.cuts_routers = value->to_bool();
  const auto peers = table.find("peer_zones");
  if (!peers) return;
  for (const ConfigValue& element : peers->to_array(1)) {
    if (fault.peer_zone_indexes.emplace_back(element.to_integer<size_t>(0, max_index)) == fault.zone_index) {
      element.throw_error(fmt::format("expected another zone than zone={}", fault.zone_index));
    }
  }
}

Fault parse_fault(const ConfigValue& table, const Scenario& scenario, double max_start_seconds) {
  Fault fault{.kind = parse_enumerator<FaultKind>(table.get("kind")),
              .start = parse_duration(table.get("at_s"), 1s, 0, max_start_seconds)};
  if (const auto value = table.find("duration_s")) fault.duration = parse_duration(*value, 1s, smallest_positive);
  if (fault.is_filter_fault()) parse_filter_fault(table, scenario, fault);
  if ((fault.is_zone_fault() || fault.kind == FaultKind::zone_reroute) && scenario.servers.zones.count == 1)
    table.throw_error(fmt::format("{} needs a zones.count of at least 2", get_name(fault.kind)));
  if (fault.is_zone_fault()) {
    parse_zone_fault(table, scenario.servers.zones.count, fault);
  } else if (fault.is_server_fault()) {
    fault.server_selector = parse_server_set<ServerSelector>(table.get("servers"), scenario, fault.server_indexes);
  }
  if (fault.kind == FaultKind::rolling_restart) parse_restarted_hosts(table, scenario, fault);
  if (fault.is_site_fault()) parse_site_selection(table, scenario, fault);
  if (fault.has_peers() || fault.profile_index || fault.kind == FaultKind::zone_partition) {
    if (const auto value = table.find("direction")) fault.direction = parse_enumerator<FaultDirection>(*value);
  }
  if (fault.has_peers()) parse_peers(table, scenario, fault);
  if (fault.kind == FaultKind::channel_slowdown) {
    fault.rate_percent = table.get("rate_percent").to_number(smallest_positive, 100);
  } else if (fault.kind == FaultKind::zone_reroute) {
    fault.zone_round_trip = parse_duration(table.get("round_trip_ms"), 1ms, 0, max_zone_round_trip_ms);
  } else if (fault.kind == FaultKind::site_power_loss) {
    fault.redial_window = parse_duration(table.get("redial_window_s"), 1s);
  } else if (fault.is_gateway_fault()) {
    const size_t gateway_count = scenario.servers.gateway_count.value_or(min_default_gateway_count);
    fault.gateway_index = parse_optional_count(table, "gateway", 0, gateway_count - 1).value_or(0);
  }
  return fault;
}

// Appends `fault` and its repetitions.
void repeat_fault(const ConfigValue& table, Fault fault, double max_start_seconds, std::vector<Fault>& faults) {
  faults.push_back(fault);
  const auto count = parse_optional_count(table, "repeat_count", 1, 1000);
  if (!count) return;
  const ConfigValue period_value = table.get("repeat_period_s");
  const Duration period = parse_duration(period_value, 1s);
  if (period <= fault.duration.value_or(period)) period_value.throw_error("expected a duration_s below this period");
  for (size_t index = 1; index < *count; ++index) {
    fault.start += period;
    if (to_seconds(fault.start) > max_start_seconds) {
      table.get("repeat_count")
          .throw_error(fmt::format("a repetition starts at {} s, after the scenario's duration_s={}",
                                   to_seconds(fault.start), max_start_seconds));
    }
    faults.push_back(fault);
  }
}

std::vector<Fault> parse_faults(const ConfigValue& root, const Scenario& scenario, double max_start_seconds) {
  std::vector<Fault> faults;
  if (const auto value = root.find("faults")) {
    for (const ConfigValue& table : value->to_array())
      repeat_fault(table, parse_fault(table, scenario, max_start_seconds), max_start_seconds, faults);
  }
  std::ranges::stable_sort(faults, {}, &Fault::start);
  return faults;
}

void check_override(std::string_view option, std::optional<double> value, double min, double max) {
  const bool is_valid = !value || (*value >= min && *value <= max);
  if (!is_valid)
    throw ConfigError(fmt::format("{}: expected a number from {} to {}, got {}", option, min, max, *value));
}

Flood parse_flood(const ConfigValue& table, const Scenario& scenario) {
  const Duration start = parse_duration(table.get("at_s"), 1s, 0, to_seconds(scenario.duration));
  return {table.get("server").to_integer<size_t>(0, scenario.servers.count - 1), start,
          parse_duration(table.get("duration_s"), 1s, smallest_positive, to_seconds(scenario.duration - start)),
          table.get("datagrams_per_second").to_integer<uint32_t>(100, 10'000'000)};
}

Scenario parse_file(const ConfigFile& file, const ScenarioOverrides& overrides) {
  check_override("--scale", overrides.scale, smallest_positive, 1);
  check_override("--traffic-scale", overrides.traffic_scale, 0, 1000);
  check_override("--max-interactive-pps", overrides.max_interactive_pps, 0, 1e18);
  const ConfigValue root = file.get_root();
  const auto scale = root.find("scale");
  Scenario scenario{.seed = overrides.seed.value_or(root.get("seed").to_integer<uint64_t>()),
                    .duration = parse_duration(root.get("duration_s"), 1s, smallest_positive),
                    .warmup = parse_duration(root.get("warmup_s"), 1s),
                    .scale = overrides.scale.value_or(scale ? scale->to_number(smallest_positive, 1) : 1),
                    .traffic_scale = overrides.traffic_scale.value_or(1),
                    .max_interactive_pps = overrides.max_interactive_pps};
  if (const auto value = root.find("managed_sites")) scenario.has_managed_sites = value->to_bool();
  if (scenario.warmup >= scenario.duration) {
    root.get("warmup_s").throw_error(fmt::format("must be less than duration_s={}", to_seconds(scenario.duration)));
  }
  if (const auto value = root.find("stall_limit_ms")) {
    scenario.stall_limit = parse_duration(*value, 1ms, 500, to_milliseconds(max_stall_limit));
  }
  scenario.servers = parse_servers(root.get("servers"), scenario.scale);
  if (const auto table = root.find("zones")) scenario.servers.zones = parse_zones(*table, scenario.servers.count);
  for (const auto& [name, table] : get_named_tables(root.get("profiles"))) {
    scenario.profiles.push_back(parse_profile(name, table));
  }
  for (const auto& [name, table] : get_named_tables(root.get("groups"))) {
    scenario.groups.push_back(parse_group(name, table, scenario));
  }
  scenario.traffic = parse_traffic(root.get("traffic"), scenario.scale * scenario.traffic_scale);
  scenario.faults = parse_faults(root, scenario, to_seconds(scenario.duration));
  for (const Fault& fault : scenario.faults)
    scenario.servers.has_fabric_mtu |= fault.drop_rule.mtu_bytes >= max_packet_size;
  if (const auto table = root.find("flood")) scenario.flood = parse_flood(*table, scenario);
  file.reject_unknown_keys();
  for (const Direction direction : both_directions) check_offered_load(root, scenario, direction);
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, const ScenarioOverrides& overrides) {
  return parse_file(ConfigFile(path), overrides);
}

Scenario parse_scenario(const std::filesystem::path& path, std::string_view text, const ScenarioOverrides& overrides) {
  return parse_file(ConfigFile(path, text), overrides);
}

std::vector<Fault> load_faults(const std::filesystem::path& path, const Scenario& scenario) {
  const ConfigValue root = ConfigFile(path).get_root();
  std::vector<Fault> faults = parse_faults(root, scenario, 1e18);
  root.get("faults").reject_unknown_keys();
  return faults;
}

}  // namespace stackbond::lab
