#include "server/bundle_mover.h"

#include <spdlog/spdlog.h>

namespace stackbond {
namespace {

// At most 500 moves start per second and worker. Each new term makes a site probe all of its channels, and one server
// may receive all of the bundles.
constexpr Duration tick_interval = 10ms;
constexpr size_t max_start_count_per_tick = 5;
constexpr size_t max_move_count = 512;
// Longer than a worker waits for the site.
constexpr Duration flush_report_timeout = 2500ms;
// A rebalance has no other bidder, so a lost award is repeated.
constexpr int max_award_count = 3;
// A cancelled move has stalled its bundle in vain, so the next ones wait.
constexpr Duration retry_delay = timing::commit_timeout;

}  // namespace

void BundleMover::handle_directory_change(Incarnation own_incarnation) {
  for (auto& [bundle_id, move] : moves_) move.auction.handle_directory_change();
  const Rebalance& rebalance = directory_.get_rebalance();
  if (std::exchange(rebalance_revision_, rebalance.revision) == rebalance.revision) return;
  transfers_.clear();
  for (const ledger::RebalanceRecord::Transfer& transfer : rebalance.record.transfers()) {
    if (ServerId(transfer.source_id()) == context_.self_id &&
        Incarnation{transfer.source_incarnation()} == own_incarnation && transfer.bundle_count() > 0) {
      transfers_.push_back({ServerId(transfer.destination_id()), transfer.bundle_count()});
    }
  }
}

void BundleMover::handle_award_response(ServerId sender, const control::AwardResponse& response) {
  const auto entry = moves_.find(BundleId{response.bundle_id()});
  if (entry != moves_.end()) entry->second.auction.handle_award_response(sender, response.is_accepted());
}

void BundleMover::handle_event(BundleFlushed event) {
  const auto entry = moves_.find(event.bundle_id);
  if (entry == moves_.end() || entry->second.epoch != event.epoch) return;
  entry->second.handover = std::move(event.handover);
  // It bounds the stall if the ledger loses its quorum during the move.
  entry->second.deadline = context_.now + timing::commit_timeout;
}

TimePoint BundleMover::poll(bool is_draining) {
  for (auto entry = moves_.begin(); entry != moves_.end();) {
    auto& [bundle_id, move] = *entry;
    const BundleLifecycle* bundle = ownership_.find_bundle(bundle_id);
    if (bundle != nullptr && advance_move(*bundle, move)) {
      ++entry;
      continue;
    }
    if (bundle != nullptr) cancel_move(bundle_id);
    entry = moves_.erase(entry);
  }
  const TimePoint deadline = start_moves(is_draining);
  return moves_.empty() ? deadline : context_.now + tick_interval;
}

TimePoint BundleMover::start_moves(bool is_draining) {
  if (is_draining || ownership_.get_bundle_count() == 0) transfers_.clear();
  if (ownership_.get_bundle_count() == 0 || (!is_draining && transfers_.empty())) return no_deadline;
  if (context_.now < next_start_time_) return next_start_time_;
  const AuctionCriteria criteria{.kind = AuctionKind::planned_move,
                                 .owner_id = context_.self_id,
                                 .required_id = is_draining ? no_server : transfers_.front().destination_id};
  if (!environment_.bid_book.ensure_fresh_bids(criteria)) return environment_.bid_book.get_round_deadline();
  for (size_t count = 0; count < max_start_count_per_tick * worker_count_ && moves_.size() < max_move_count; ++count) {
    last_candidate_id_ = ownership_.get_next_bundle_id(last_candidate_id_);
    if (try_start_move(last_candidate_id_, criteria) && !is_draining && --transfers_.front().remaining_count == 0) {
      transfers_.pop_front();
      break;
    }
  }
  // A destination that takes nothing must not block the others.
  if (moves_.empty() && !transfers_.empty()) std::rotate(transfers_.begin(), transfers_.begin() + 1, transfers_.end());
  return next_start_time_ = context_.now + tick_interval;
}

bool BundleMover::try_start_move(BundleId bundle_id, AuctionCriteria criteria) {
  const BundleLifecycle& bundle = *ownership_.find_bundle(bundle_id);
  if (moves_.contains(bundle_id) || !bundle.is_settled()) return false;
  criteria.shard_id = ShardId(bundle.get_record().record.gateway_id());
  Auction auction(environment_, bundle_id, max_award_count);
  auction.select_winner(criteria);
  if (auction.get_state() != AuctionState::reserved) return false;
  moves_.emplace(bundle_id, Move{std::move(auction), std::move(criteria), bundle.get_installed_epoch(), std::nullopt,
                                 context_.now + flush_report_timeout});
  post_command_(bundle_id, MoveBundle{bundle_id});
  return true;
}

bool BundleMover::advance_move(const BundleLifecycle& bundle, Move& move) {
  // A later epoch means that the site has started a new session.
  if (context_.now >= move.deadline || bundle.get_installed_epoch() != move.epoch) return false;
  Auction& auction = move.auction;
  if (context_.now >= auction.get_deadline()) auction.handle_timeout();
  if (auction.get_state() == AuctionState::bidding && auction.select_winner(move.criteria)) return false;
  if (auction.get_state() == AuctionState::reserved && move.handover && bundle.is_settled())
    auction.send_award(bundle.get_record()).set_handover(to_byte_string(*move.handover));
  return true;
}

void BundleMover::cancel_move(BundleId bundle_id) {
  ++context_.counters[ControlCounter::moves_cancelled];
  spdlog::debug("cancelled a planned move: bundle_id={}", to_underlying(bundle_id));
  ownership_.cancel_move(bundle_id);
  next_start_time_ = context_.now + retry_delay;
}

}  // namespace stackbond
