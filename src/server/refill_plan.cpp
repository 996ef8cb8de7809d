#include "server/refill_plan.h"

#include <algorithm>

namespace stackbond {
namespace {

// Below this, an imbalance costs less than the moves that would remove it.
constexpr double min_start_deficit_share = 0.15;
constexpr double min_running_deficit_share = 0.05;

}  // namespace

std::vector<ServerId> list_refill_destinations(const std::map<ServerId, const control::Bid*>& bids, ServerId self_id,
                                               bool is_running) {
  const auto own = bids.find(self_id);
  if (own == bids.end() || own->second->max_bundles() == 0) return {};
  std::vector<std::pair<double, ServerId>> loads;
  double bundle_count = 0;
  double capacity = 0;
  for (const auto& [server_id, bid] : bids) {
    if (bid->is_overloaded()) return {};
    const bool is_fit = !bid->is_demoted() && !bid->was_recently_evicted() && !bid->shard_ids().empty();
    if (bid->max_bundles() == 0 || bid->seed() != own->second->seed() || (!is_fit && server_id != self_id)) continue;
    loads.emplace_back(static_cast<double>(bid->bundle_count()) / bid->max_bundles(), server_id);
    bundle_count += bid->bundle_count();
    capacity += bid->max_bundles();
  }
  const auto compute_share = [&](const control::Bid& bid) { return bundle_count * bid.max_bundles() / capacity; };
  if (own->second->bundle_count() <= compute_share(*own->second)) return {};
  std::ranges::sort(loads);
  std::vector<ServerId> destination_ids;
  for (const auto& [load, server_id] : loads) {
    const control::Bid& bid = *bids.at(server_id);
    const double share = compute_share(bid);
    const double min_deficit = is_running ? std::max(min_running_deficit_share * share, 1.0)
                                          : std::max<double>(min_start_deficit_share * share, min_refill_deficit);
    if (share - bid.bundle_count() >= min_deficit && bid.bundle_count() < bid.max_new_bundles())
      destination_ids.push_back(server_id);
  }
  return destination_ids;
}

}  // namespace stackbond
