#include "lab/simulator/plan_file.h"

#include <fmt/format.h>

#include <boost/preprocessor/seq/for_each.hpp>
#include <nlohmann/json.hpp>

#include "net/files.h"

namespace stackbond::lab {
namespace {

using PlanJson = nlohmann::ordered_json;

#define STACKBOND_VISIT_FIELD(step, data, name) visit_field(BOOST_PP_STRINGIZE(name), &Struct::name);
// Defines the function that calls `visit_field(name, member_pointer)` for each listed member.
#define STACKBOND_PLAN_FIELDS(Type, ...)                                                   \
  template <typename Visitor>                                                              \
  void visit_fields(std::type_identity<Type>, Visitor visit_field) {                       \
    using Struct = Type;                                                                   \
    BOOST_PP_SEQ_FOR_EACH(STACKBOND_VISIT_FIELD, _, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__)) \
  }                                                                                        \
  static_assert(true)

STACKBOND_PLAN_FIELDS(PerDirection<double>, down, up);
STACKBOND_PLAN_FIELDS(PerDirection<bool>, down, up);
STACKBOND_PLAN_FIELDS(PerDirection<std::vector<PacketMixEntry>>, down, up);
STACKBOND_PLAN_FIELDS(PacketMixEntry, size, percent);
STACKBOND_PLAN_FIELDS(ChannelProfile, name, rate_mbps, delay, jitter, spread_percent, loss_percent, loss_burst_packets,
                      queue_duration, mtu_bytes, outage_period, outage_duration, nat_rebind_period, reorder_percent,
                      reorder_delay);
STACKBOND_PLAN_FIELDS(SiteGroup, name, count, profile_indexes, dial_start, dial_window, has_bulk_tcp);
STACKBOND_PLAN_FIELDS(TrafficModel, rate_mbps, zipf_exponent, site_cap_percent, burst_on, burst_off, packet_mix,
                      interactive_sites_percent, interactive_packet_size, interactive_interval, has_ipv6);
STACKBOND_PLAN_FIELDS(DropRule, loss_percent, mtu_bytes, ports, protocol);
STACKBOND_PLAN_FIELDS(Fault, kind, start, duration, direction, server_selector, server_indexes, peers, peer_indexes,
                      group_index, profile_index, sites_percent, rate_percent, redial_window, gateway_index,
                      filter_scope, drop_rule, restarts_gateways, zone_index, peer_zone_indexes, cuts_routers,
                      zone_round_trip);
STACKBOND_PLAN_FIELDS(ZoneSettings, count, round_trip, loss_percent);
STACKBOND_PLAN_FIELDS(ServerSettings, count, max_bundles, max_channels, max_buffer_mib, seed_bids, worker_count,
                      is_direct_return_enabled, publication, fabric_mtu, gateway_count, shard_count, has_shared_hosts,
                      zones, ipv6_length);
STACKBOND_PLAN_FIELDS(Scenario, seed, duration, warmup, stall_limit, servers, profiles, groups, traffic, faults,
                      has_managed_sites);
STACKBOND_PLAN_FIELDS(Degradation, max_delay, loss_probability, duplication_probability);
STACKBOND_PLAN_FIELDS(LedgerDegradation, max_delay, lost_response_probability, watch_restart_probability);
STACKBOND_PLAN_FIELDS(CoreScope, router_index, family, gateway_index, direction, bucket_index, bucket_count);
STACKBOND_PLAN_FIELDS(HostFilter, hosts, peers, ports);
STACKBOND_PLAN_FIELDS(Disturbance, kind, start, duration, host, peer, thread_index, trigger, degradation,
                      ledger_degradation, core_scope, route_delay, host_filter);
STACKBOND_PLAN_FIELDS(OperatorChange, kind, start, site_index, rate_kbps, profile_text, channel_index, is_upstream);
STACKBOND_PLAN_FIELDS(SimulationPlan, scenario, disturbances, changes, router_count, session_timeout,
                      route_update_interval, extra_core_delays, max_clock_drift, is_crash_announced, recovery_deadline,
                      is_lossless, max_added_delay, has_slow_start, idle_timeout, max_term_datagram_count);

template <typename T>
concept PlanStruct = requires {
  visit_fields(std::type_identity<T>(), [](const char*, auto) {});
};
template <typename T>
concept PlanOptional = std::same_as<T, std::optional<typename T::value_type>>;
template <typename T>
concept PlanVector = std::same_as<T, std::vector<typename T::value_type>>;

template <typename T>
PlanJson encode_value(const T& value) {
  if constexpr (PlanStruct<T>) {
    PlanJson json = PlanJson::object();
    visit_fields(std::type_identity<T>(), [&](const char* name, auto member) {
      const PlanJson field = encode_value(value.*member);
      if (std::string_view(name) == "kind" || field != encode_value(T().*member)) json[name] = field;
    });
    return json;
  } else if constexpr (PlanVector<T>) {
    PlanJson json = PlanJson::array();
    for (const auto& element : value) json.push_back(encode_value(element));
    return json;
  } else if constexpr (PlanOptional<T>) {
    return value ? encode_value(*value) : PlanJson();
  } else if constexpr (std::same_as<T, Duration>) {
    return to_seconds(value);
  } else if constexpr (std::same_as<T, FabricHost>) {
    return get_host_name(value);
  } else if constexpr (std::is_enum_v<T>) {
    return get_name(value);
  } else {
    return value;
  }
}

template <typename Range, typename GetName>
auto find_by_name(const Range& values, const PlanJson& name, GetName get_value_name) {
  const auto match = std::ranges::find(values, name.get<std::string>(), get_value_name);
  if (match == values.end()) throw std::runtime_error(fmt::format("unknown value {}", name.dump()));
  return match - values.begin();
}

template <typename T>
void decode_value(const PlanJson& json, T& value) {
  if constexpr (PlanStruct<T>) {
    for (const auto& item : json.items()) {
      bool is_known = false;
      visit_fields(std::type_identity<T>(), [&](const char* name, auto member) {
        if (item.key() != name) return;
        decode_value(item.value(), value.*member);
        is_known = true;
      });
      if (!is_known) throw std::runtime_error(fmt::format("unknown key \"{}\"", item.key()));
    }
  } else if constexpr (PlanVector<T>) {
    for (const PlanJson& element : json) decode_value(element, value.emplace_back());
  } else if constexpr (PlanOptional<T>) {
    decode_value(json, value.emplace());
  } else if constexpr (std::same_as<T, Duration>) {
    value = std::chrono::round<Duration>(json.get<double>() * 1s);
  } else if constexpr (std::same_as<T, FabricHost>) {
    const std::vector<FabricHost> hosts =
        HostLayout{max_server_count, max_gateway_count, /*zone_count=*/2}.list_hosts();
    value = hosts[find_by_name(hosts, json, get_host_name)];
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(find_by_name(get_enumerator_names(T{}), json, std::identity()));
  } else {
    value = json.get<T>();
  }
}

// Gives each fault, group or profile one line.
std::string format_json(const PlanJson& json, size_t depth) {  // NOLINT(misc-no-recursion): at most three levels
  const bool is_table = json.is_array() && !json.empty() && json[0].is_object();
  if (!is_table && depth > 0 && !json.contains("groups")) return json.dump();
  std::vector<std::string> lines;
  for (const auto& item : json.items()) {
    lines.push_back(fmt::format("{:{}}{}{}", "", 2 * depth + 2, is_table ? "" : fmt::format("\"{}\": ", item.key()),
                                format_json(item.value(), depth + 1)));
  }
  return fmt::format("{}\n{}\n{:{}}{}", is_table ? '[' : '{', fmt::join(lines, ",\n"), "", 2 * depth,
                     is_table ? ']' : '}');
}

}  // namespace

std::string format_plan(const SimulationPlan& plan) { return format_json(encode_value(plan), 0) + "\n"; }

SimulationPlan parse_plan(std::string_view text) {
  SimulationPlan plan;
  try {
    decode_value(PlanJson::parse(text), plan);
  } catch (const PlanJson::exception& error) {
    throw std::runtime_error(error.what());
  }
  return plan;
}

SimulationPlan load_plan(const std::filesystem::path& path) {
  try {
    return parse_plan(read_whole_file(path));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("cannot load the plan {}: {}", path.string(), error.what()));
  }
}

}  // namespace stackbond::lab
