#include "group/auction.h"

namespace stackbond {
namespace {

constexpr Duration award_timeout = timing::heartbeat_interval;
// All coordinators award a failure's orphans at the same time, so a winner gets about as many awards as one of them has
// auctions. It may read them all before it answers the first, and an award to another winner would cost a commit.
constexpr size_t auctions_per_award_timeout = 200;
constexpr size_t max_award_timeout_count = 6;
// Each retry has new bids.
constexpr Duration auction_retry_delay = BidBook::bid_lifetime;
// A drained server wins only after this many attempts have found no other winner.
constexpr int min_fallback_failure_count = 3;

}  // namespace

void Auction::end_delay() {
  if (state_ == AuctionState::delayed) set_state(AuctionState::bidding);
}

std::optional<RefusalReason> Auction::select_winner(const AuctionCriteria& criteria) {
  BidBook& bid_book = environment_.bid_book;
  if (!bid_book.ensure_fresh_bids(criteria)) return std::nullopt;
  const auto outcome = find_winner(criteria);
  if (const auto* winner_id = std::get_if<ServerId>(&outcome)) {
    winner_id_ = *winner_id;
    winner_incarnation_ = Incarnation{bid_book.find_bid(*winner_id)->incarnation()};
    award_count_ = 0;
    set_state(AuctionState::reserved);
    return std::nullopt;
  }
  const RefusalReason reason = std::get<RefusalReason>(outcome);
  if (reason != RefusalReason::no_quorum && bid_book.expire_old_bids()) return select_winner(criteria);
  declined_ids_.clear();
  failure_count_ = std::min(failure_count_ + 1, min_fallback_failure_count);
  delay_bidding(auction_retry_delay);
  return reason;
}

std::variant<ServerId, RefusalReason> Auction::find_winner(const AuctionCriteria& criteria) {
  // Without a quorum this server's records may be stale. A stall does not depend on them, and its winner commits.
  const bool has_quorum = environment_.context.has_quorum();
  if (!has_quorum && criteria.kind != AuctionKind::stall) return RefusalReason::no_quorum;
  BidBook& bid_book = environment_.bid_book;
  const auto outcome = bid_book.select_winner(criteria, declined_ids_, /*is_fallback=*/false);
  if (std::holds_alternative<ServerId>(outcome)) return outcome;
  const bool lacks_service = criteria.kind == AuctionKind::orphan || criteria.kind == AuctionKind::stall;
  // The auction of a resumption ends with its first failure.
  const bool may_fall_back = criteria.kind == AuctionKind::resumption
                                 ? std::get<RefusalReason>(outcome) == RefusalReason::server_full
                                 : lacks_service && failure_count_ == min_fallback_failure_count;
  // A candidate that is silent here may win at the other coordinator.
  if (may_fall_back && !bid_book.has_silent_candidate(criteria.owner_id)) {
    const auto fallback_outcome = bid_book.select_winner(criteria, declined_ids_, /*is_fallback=*/true);
    if (std::holds_alternative<ServerId>(fallback_outcome)) return fallback_outcome;
  }
  return has_quorum ? outcome : RefusalReason::no_quorum;
}

control::Award& Auction::send_award(const VersionedRecord& versioned) {
  ++award_count_;
  await_winner(AuctionState::awarded);
  control::Award& award = *environment_.messenger.add_message(winner_id_).mutable_award();
  award.set_bundle_id(to_underlying(bundle_id_));
  award.set_record(versioned.record.SerializeAsString());
  award.set_revision(versioned.revision);
  award.set_incarnation(to_underlying(winner_incarnation_));
  award.set_max_new_bundles(environment_.bid_book.get_admission_limit(winner_id_));
  return award;
}

// A winner that has accepted declines later if its commit fails.
void Auction::handle_award_response(ServerId sender, bool is_accepted) {
  if (state_ < AuctionState::reserved || award_count_ == 0 || sender != winner_id_) return;
  if (state_ == AuctionState::awarded)
    environment_.answer_progress[sender].record_completion(request_time_, environment_.context.now);
  if (is_accepted) return await_winner(AuctionState::accepted);
  declined_ids_.push_back(sender);
  environment_.bid_book.expire_old_bids();
  set_state(AuctionState::bidding);
}

void Auction::handle_commit(ServerId owner_id) {
  if (state_ == AuctionState::accepted && owner_id == winner_id_)
    environment_.commit_progress[owner_id].record_completion(request_time_, environment_.context.now);
}

void Auction::handle_directory_change() {
  if (state_ >= AuctionState::reserved && !environment_.directory.is_active(winner_id_, winner_incarnation_))
    set_state(AuctionState::bidding);
}

void Auction::await_winner(AuctionState state) {
  state_ = state;
  request_time_ = environment_.context.now;
  deadline_ = find_winner_deadline();
}

TimePoint Auction::find_winner_deadline() const {
  if (state_ == AuctionState::accepted)
    return environment_.commit_progress[winner_id_].get_wait_start(request_time_) + timing::commit_timeout;
  const auto timeout_count =
      static_cast<int>(std::min(1 + environment_.auction_count / auctions_per_award_timeout, max_award_timeout_count));
  return environment_.answer_progress[winner_id_].get_wait_start(request_time_) + timeout_count * award_timeout +
         environment_.context.group_round_trip;
}

void Auction::handle_timeout() {
  if (state_ >= AuctionState::awarded) {
    deadline_ = find_winner_deadline();
    if (environment_.context.now < deadline_) return;
  }
  if (state_ == AuctionState::awarded) {
    if (award_count_ < max_award_count_) return set_state(AuctionState::reserved);
    environment_.bid_book.discard_bid(winner_id_);
  }
  set_state(AuctionState::bidding);
}

void Auction::set_state(AuctionState state, std::optional<Duration> timeout) {
  state_ = state;
  deadline_ = timeout ? environment_.context.now + *timeout : no_deadline;
}

}  // namespace stackbond
