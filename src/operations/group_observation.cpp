#include "operations/group_observation.h"

#include <future>
#include <mutex>
#include <thread>

#include "ledger/bundle_state.h"
#include "ledger/etcd/stale_store.h"
#include "ledger/keys.h"
#include "operations/holder_retry.h"
#include "operations/process_list.h"
#include "operations/provisioning_commands.h"
#include "operations/zone_health.h"
#include "provisioning/clock_query.h"
#include "provisioning/group_prefixes.h"

namespace stackbond::ctl {
namespace {

// Several times as long as a gateway takes to collect the drops of its kernel.
constexpr Duration drop_rate_interval = 100ms;

// One response has all subscribers.
constexpr Duration stale_census_timeout = 3s;

auto read_stale_copy(const Context& context, Duration timeout, const auto& read) {
  StaleStore store(context.ledger_options, timeout);
  LedgerClient client(store, [&store](const std::function<bool()>&) { store.run_callbacks(); });
  return read(client);
}

// Returns nothing unless the responses cover each partition exactly once, which a change of membership can prevent.
std::optional<Census> merge_censuses(const std::vector<OptionalResponse>& responses) {
  Census total;
  std::multiset<uint32_t> indexes;
  for (const OptionalResponse& response : responses) {
    if (!response) continue;
    const management::BundleCensus& census = response->census();
    indexes.insert(census.partition_indexes().begin(), census.partition_indexes().end());
    for (const auto& [state, count] : census.bundle_counts()) total.bundle_counts[state] += count;
    total.bound_address_count += census.bound_address_count();
    total.expired_bundle_count += census.expired_bundle_count();
    total.site_tallies.add_census(census);
  }
  if (indexes.size() != partition_count || std::ranges::adjacent_find(indexes) != indexes.end()) return std::nullopt;
  return total;
}

bool probe_ledger_member(const Context& context, const std::string& endpoint) {
  EtcdOptions options = context.ledger_options;
  options.endpoints = {endpoint};
  EtcdStore store(options);
  const auto has_result = [&store] { return store.has_quorum() || !store.get_last_error().empty(); };
  const TimePoint deadline = read_monotonic_clock() + context.query_timeout;
  // An error wakes no waiter, so the waits are short.
  while (!store.run_until(has_result, 10ms) && read_monotonic_clock() < deadline) {
  }
  return store.has_quorum();
}

// A gateway that does not answer the first query gets no second one, so that it costs only one timeout.
void observe_gateways(const Context& context, GroupObservation& observation) {
  const GroupView& group = observation.layout.group;
  const std::vector<QueryTarget> targets = group.list_gateway_targets();
  std::mutex mutex;
  std::map<uint32_t, std::pair<management::Response, Duration>> first_responses;
  const auto query_twice = [&](ManagementConnection& connection) {
    management::Response first = connection.send_request({});
    const TimePoint first_time = read_monotonic_clock();
    std::this_thread::sleep_for(drop_rate_interval);
    management::Response second = connection.send_request({});
    const std::lock_guard lock(mutex);
    first_responses[second.gateway().gateway_id()] = {std::move(first), read_monotonic_clock() - first_time};
    return second;
  };
  std::vector<std::string> errors;
  const auto responses = run_exchanges(context, targets, query_twice, errors);
  observation.gateways = describe_gateways(group, responses, errors);
  observation.gateway_drop_rates.clear();
  for (size_t index = 0; index < targets.size(); ++index) {
    if (!responses[index]) continue;
    const auto& [first, interval] = first_responses.at(responses[index]->gateway().gateway_id());
    const Json first_counts = count_gateway_drops(to_sorted_json(first.gateway().counters()));
    const Json second_counts = count_gateway_drops(observation.gateways[index]["counters"]);
    for (const auto& entry : second_counts.items()) {
      observation.gateway_drop_rates[targets[index].name][entry.key()] =
          (entry.value().get<double>() - first_counts[entry.key()].get<double>()) / to_seconds(interval);
    }
  }
}

}  // namespace

GroupLayout::GroupLayout(LedgerClient& client)
    : group(client), address_capacity(sum_pool_capacities(client)), radius_instances(read_radius_instances(client)) {
  warn_of_unknown_gateways(client, group.gateways, pool_warnings);
  for (const Pool& pool : read_pools(client)) {
    if (const std::optional<IpPrefix> prefix = find_unrouted_prefix(pool, client.subscriber_prefixes))
      unrouted_pools[pool.ipv4_prefix.to_string()] = "the pool " + describe_unrouted_prefix(*prefix);
  }
}

void Census::add_record(const ledger::BundleRecord& record, const GroupView& group) {
  const BundleState state = classify_bundle(record, group.find_owner(record) != nullptr);
  ++bundle_counts[std::string(get_name(state))];
  if (is_expired(state, record)) ++expired_bundle_count;
  bound_address_count += count_bound_addresses(record);
  site_tallies.add_record(record, state);
}

GroupLayout read_stale_layout(const Context& context) {
  try {
    return read_stale_copy(context, context.query_timeout, [](LedgerClient& client) { return GroupLayout(client); });
  } catch (const std::runtime_error&) {
    GroupLayout layout;
    layout.is_known = false;
    return layout;
  }
}

Census read_stale_census(const Context& context, const GroupView& group) {
  return read_stale_copy(context, stale_census_timeout,
                         [&](LedgerClient& client) { return read_census(client, group); });
}

Census read_census(LedgerClient& client, const GroupView& group) {
  Census census;
  for (const auto& [id, record] : client.list_bundles()) census.add_record(record, group);
  return census;
}

GroupObservation observe_group(const Context& context, GroupLayout layout,
                               const std::function<Census(const GroupView&)>& count_records) {
  GroupObservation observation{std::move(layout)};
  const GroupView& group = observation.layout.group;
  std::map<std::string, std::future<bool>> ledger_probes;
  for (const std::string& endpoint : context.ledger_options.endpoints) {
    ledger_probes[endpoint] = std::async(std::launch::async, probe_ledger_member, std::cref(context), endpoint);
  }
  auto ledger_zones = std::async(std::launch::async, [&] { return query_ledger_zones(context, group); });
  auto gateways = std::async(std::launch::async, [&] {
    retry_until_shards_are_listed(group, context.query_timeout, [&] {
      observe_gateways(context, observation);
      return observation.gateways;
    });
  });
  management::Request request;
  request.set_includes_census(true);
  std::vector<std::string> errors;
  const std::vector<QueryTarget> targets = group.list_server_targets();
  const WallTime request_time = read_wall_clock();
  const auto responses = run_exchanges(context, targets, make_exchange(request), errors);
  observation.clock = compare_server_clocks(targets, responses, request_time);
  observation.servers = describe_servers(group, responses, errors);
  gateways.get();
  observation.ledger_zones = ledger_zones.get();
  observation.layout.group.apply_server_responses(responses);
  for (auto& [endpoint, probe] : ledger_probes) observation.ledger_members[endpoint] = probe.get();
  const std::optional<Census> census = merge_censuses(responses);
  observation.census = census ? *census : observation.layout.is_known ? count_records(group) : Census();
  return observation;
}

}  // namespace stackbond::ctl
