#include "ctl/cli/group_observation.h"

#include <future>

#include "ctl/cli/process_list.h"
#include "ctl/cli/provisioning_commands.h"
#include "ledger/bundle_state.h"
#include "ledger/keys.h"

namespace stackbond::ctl {
namespace {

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

}  // namespace

GroupLayout::GroupLayout(LedgerClient& client) : group(client), address_capacity(sum_pool_capacities(client)) {
  warn_of_unknown_gateways(client, group.gateways, pool_warnings);
}

void Census::add_record(const ledger::BundleRecord& record, const GroupView& group) {
  ++bundle_counts[std::string(get_name(classify_bundle(record, group.find_owner(record) != nullptr)))];
  bound_address_count += count_bound_addresses(record);
}

GroupObservation observe_group(const Context& context, GroupLayout layout,
                               const std::function<Census(const GroupView&)>& read_census) {
  GroupObservation observation{std::move(layout)};
  const GroupView& group = observation.layout.group;
  std::map<std::string, std::future<bool>> ledger_probes;
  for (const std::string& endpoint : context.ledger_options.endpoints) {
    ledger_probes[endpoint] = std::async(std::launch::async, probe_ledger_member, std::cref(context), endpoint);
  }
  auto gateways = std::async(std::launch::async, [&] {
    std::vector<std::string> errors;
    const auto responses = query_targets(context, group.list_gateway_targets(), {}, errors);
    return describe_gateways(group, responses, errors);
  });
  management::Request request;
  request.set_includes_census(true);
  std::vector<std::string> errors;
  const auto responses = run_exchanges(context, group.list_server_targets(), make_exchange(request), errors);
  observation.servers = describe_servers(group, responses, errors);
  observation.gateways = gateways.get();
  for (auto& [endpoint, probe] : ledger_probes) observation.ledger_members[endpoint] = probe.get();
  const std::optional<Census> census = merge_censuses(responses);
  observation.census = census ? *census : read_census(group);
  return observation;
}

}  // namespace stackbond::ctl
