#include "group/epoch_log.h"

#include <algorithm>

#include "wire/management.pb.h"

namespace stackbond {
namespace {

template <typename Entry>
void append_entry(std::deque<Entry>& entries, const Entry& entry) {
  if (entries.size() == EpochLog::max_entry_count) entries.pop_front();
  entries.push_back(entry);
}

void describe_ranking(const BidRanking& ranking, management::EpochChange& output) {
  output.set_eligible_bid_count(ranking.eligible_count);
  for (const BidRanking::Bid& bid : ranking.bids) {
    management::AuctionBid& described = *output.add_bids();
    described.set_server_id(to_underlying(bid.server_id));
    described.set_seed(bid.rank.seed);
    described.set_headroom(static_cast<float>(bid.rank.headroom));
  }
}

}  // namespace

std::optional<EpochReason> classify_epoch_change(const ledger::BundleRecord& previous,
                                                 const ledger::BundleRecord& current, bool has_previous_owner_failed) {
  const bool has_same_owner = previous.owner_incarnation() == current.owner_incarnation();
  if (has_same_owner && previous.epoch() == current.epoch()) return std::nullopt;
  if (current.is_removed()) return EpochReason::removal;
  if (current.is_suspended()) return EpochReason::suspension;
  if (current.owner_id() == 0) {
    if (previous.epoch() != current.epoch()) return EpochReason::subscriber_change;
    return current.is_resigned() ? EpochReason::resignation : EpochReason::idle;
  }
  if (current.is_stall_move() && !has_same_owner) return EpochReason::stall;
  if (previous.owner_id() == 0) return previous.is_resigned() ? EpochReason::reassignment : EpochReason::join;
  if (!has_same_owner) return has_previous_owner_failed ? EpochReason::owner_failure : EpochReason::planned_move;
  return previous.session().id() != current.session().id() ? EpochReason::new_session : EpochReason::subscriber_change;
}

void BidRanking::add_bid(const Bid& bid) {
  ++eligible_count;
  if (bids.size() == bids.capacity()) {
    if (bid < bids.back()) return;
    bids.pop_back();
  }
  bids.insert(std::ranges::upper_bound(bids, bid, std::greater()), bid);
}

void EpochLog::record_change(const Change& change, bool is_counted) {
  append_entry(changes_, change);
  if (is_counted) ++counters_[change.reason];
}

void EpochLog::record_auction(BundleId bundle_id, Epoch epoch, const BidRanking& ranking) {
  append_entry(auctions_, {bundle_id, epoch, ranking});
}

void EpochLog::describe_changes(BundleId bundle_id, TimePoint now, management::Response& response) const {
  std::vector<const Auction*> auctions;
  for (const Auction& auction : auctions_) {
    if (auction.bundle_id == bundle_id) auctions.push_back(&auction);
  }
  size_t count = 0;
  for (auto change = changes_.rbegin(); change != changes_.rend() && count < max_changes_per_query; ++change) {
    if (change->bundle_id != bundle_id) continue;
    ++count;
    management::EpochChange& output = *response.add_epoch_changes();
    output.set_epoch(to_underlying(change->epoch));
    output.set_owner_id(to_underlying(change->owner_id));
    output.set_previous_owner_id(to_underlying(change->previous_owner_id));
    output.set_reason(std::string(get_name(change->reason)));
    output.set_age_ms(static_cast<uint64_t>((now - change->time) / 1ms));
    output.set_revision(change->revision);
    // The latest auction for the epoch in which the owner bid. Earlier ones ended in a declined award.
    const auto auction = std::find_if(auctions.rbegin(), auctions.rend(), [&](const Auction* candidate) {
      return candidate->epoch == change->epoch &&
             std::ranges::count(candidate->ranking.bids, change->owner_id, &BidRanking::Bid::server_id) > 0;
    });
    if (auction != auctions.rend()) describe_ranking((*auction)->ranking, output);
  }
}

}  // namespace stackbond
