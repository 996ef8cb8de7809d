#include "server/refill_plan.h"

#include <algorithm>

namespace stackbond {
namespace {

// Below this, an imbalance costs less than the moves that would remove it.
constexpr double min_start_deficit_share = 0.15;
constexpr double min_running_deficit_share = 0.05;
constexpr double max_return_imbalance_share = 0.03;

struct BundleShare {
  ServerId server_id{};
  double bundle_count = 0;
  double share = 0;
};

struct BundleShares {
  BundleShare own;
  // The other servers of the same seed that can take a bundle, the emptiest first.
  std::vector<BundleShare> peers;
};

// Has no peers while any bidder is overloaded.
BundleShares compute_bundle_shares(const std::map<ServerId, const control::Bid*>& bids, ServerId self_id) {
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
  std::ranges::sort(loads);
  BundleShares shares;
  for (const auto& [load, server_id] : loads) {
    const control::Bid& bid = *bids.at(server_id);
    const BundleShare share{server_id, static_cast<double>(bid.bundle_count()),
                            bundle_count * bid.max_bundles() / capacity};
    if (server_id == self_id) {
      shares.own = share;
    } else if (bid.bundle_count() < bid.max_new_bundles()) {
      shares.peers.push_back(share);
    }
  }
  return shares;
}

}  // namespace

std::vector<ServerId> list_refill_destinations(const std::map<ServerId, const control::Bid*>& bids, ServerId self_id,
                                               bool is_running) {
  const auto [own, peers] = compute_bundle_shares(bids, self_id);
  if (own.bundle_count <= own.share) return {};
  std::vector<ServerId> destination_ids;
  for (const BundleShare& peer : peers) {
    const double min_deficit = is_running ? std::max(min_running_deficit_share * peer.share, 1.0)
                                          : std::max<double>(min_start_deficit_share * peer.share, min_refill_deficit);
    if (peer.share - peer.bundle_count >= min_deficit) destination_ids.push_back(peer.server_id);
  }
  return destination_ids;
}

std::vector<ServerId> list_return_destinations(const std::map<ServerId, const control::Bid*>& bids, ServerId self_id,
                                               std::span<const ServerId> cell_ids) {
  const auto [own, peers] = compute_bundle_shares(bids, self_id);
  if (own.bundle_count < (1 - max_return_imbalance_share) * own.share) return {};
  std::vector<ServerId> destination_ids;
  for (const BundleShare& peer : peers) {
    if (peer.bundle_count <= (1 + max_return_imbalance_share) * peer.share &&
        std::ranges::count(cell_ids, peer.server_id) > 0) {
      destination_ids.push_back(peer.server_id);
    }
  }
  return destination_ids;
}

}  // namespace stackbond
