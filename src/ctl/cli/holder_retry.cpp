#include "ctl/cli/holder_retry.h"

#include <algorithm>
#include <thread>

namespace stackbond::ctl {
namespace {

constexpr Duration holder_retry_interval = 20ms;

bool have_same_holders(const GroupView& first, const GroupView& second) {
  const auto get_holder_id = [](const auto& entry) { return entry.second.holder_id(); };
  return std::ranges::equal(first.shards, second.shards, {}, get_holder_id, get_holder_id);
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

}  // namespace stackbond::ctl
