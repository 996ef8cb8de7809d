#include "operations/holder_retry.h"

#include <algorithm>
#include <set>
#include <thread>

namespace stackbond::ctl {
namespace {

constexpr Duration holder_retry_interval = 20ms;

bool have_same_holders(const GroupView& first, const GroupView& second) {
  const auto get_holder_id = [](const auto& entry) { return entry.second.holder_id(); };
  return std::ranges::equal(first.shards, second.shards, {}, get_holder_id, get_holder_id);
}

bool has_unlisted_shard(const GroupView& group, const Json& gateways) {
  std::set<uint32_t> answering_gateway_ids;
  std::set<uint32_t> listed_shard_ids;
  for (const Json& gateway : gateways) {
    if (gateway["shards"].is_null()) continue;
    answering_gateway_ids.insert(gateway["id"].get<uint32_t>());
    listed_shard_ids.merge(gateway["shards"].get<std::set<uint32_t>>());
  }
  return std::ranges::any_of(group.shards, [&](const auto& entry) {
    return answering_gateway_ids.contains(entry.second.holder_id()) &&
           !listed_shard_ids.contains(to_underlying(entry.first));
  });
}

}  // namespace

void retry_during_handover(const std::function<GroupView()>& read_group, Duration timeout,
                           const std::function<HolderQueryResult(const GroupView&)>& query_holders) {
  GroupView group = read_group();
  HolderQueryResult result = query_holders(group);
  const TimePoint deadline = read_monotonic_clock() + timeout;
  while (result != HolderQueryResult::complete && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(holder_retry_interval);
    const GroupView previous_group = std::exchange(group, read_group());
    if (result == HolderQueryResult::failed && have_same_holders(previous_group, group)) return;
    result = query_holders(group);
  }
}

void retry_until_shards_are_listed(const GroupView& group, Duration timeout,
                                   const std::function<Json()>& query_gateways) {
  const auto query_holders = [&](const GroupView&) {
    return has_unlisted_shard(group, query_gateways()) ? HolderQueryResult::counters_missing
                                                       : HolderQueryResult::complete;
  };
  retry_during_handover([&] { return group; }, timeout, query_holders);
}

}  // namespace stackbond::ctl
