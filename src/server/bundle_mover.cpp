#include "server/bundle_mover.h"

#include <spdlog/spdlog.h>

#include "server/demotion.h"
#include "server/refill_plan.h"

namespace stackbond {
namespace {

// At most 500 moves start per second and worker, or 100 separations per second. Each new term makes a site probe all of
// its channels, and one server may receive all of the bundles.
constexpr Duration tick_interval = 10ms;
constexpr size_t max_start_count_per_tick = 5;
constexpr size_t max_move_count = 512;
// Longer than a worker waits for the site.
constexpr Duration flush_report_timeout = 2500ms;
// A rebalance has no other bidder, so a lost award is repeated.
constexpr int max_award_count = 3;
// A cancelled move has stalled its bundle in vain, so the next ones wait.
constexpr Duration retry_delay = timing::commit_timeout;
constexpr Duration max_separation_backoff = 64 * retry_delay;
// From a shard's arrival, in which its owners resume and a failed host's orphans are committed, and from an auction
// without a winner.
constexpr Duration separation_delay = timing::stall_timeout;
constexpr Duration separation_pass_interval = separation_delay / 4;
// A deficit must last for a whole interval, so that a dial storm or a rolling restart starts no refill. Each server
// then gives away eight bundles per second, which refills half of a group with 40,000 sites in under five minutes.
constexpr Duration refill_check_interval = timing::resume_limit;
constexpr int refill_check_count = 2;
constexpr Duration refill_move_interval = 125ms;

}  // namespace

BundleMover::BundleMover(const Components& components, CommandSink post_command)
    : options_(components.options),
      context_(components.context),
      directory_(components.directory),
      ownership_(components.ownership),
      health_(components.health),
      trunks_(components.trunks),
      post_command_(std::move(post_command)),
      environment_{components.context, components.directory, components.messenger} {}

void BundleMover::handle_directory_change(Incarnation own_incarnation) {
  for (auto& [bundle_id, move] : moves_) move.auction.handle_directory_change();
  update_local_shards();
  const Rebalance& rebalance = directory_.get_rebalance();
  if (std::exchange(rebalance_revision_, rebalance.revision) == rebalance.revision) return;
  transfers_.clear();
  candidates_.clear();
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
    if (bundle != nullptr) {
      cancel_move(bundle_id);
    } else {
      separation_backoff_ = {};
    }
    entry = moves_.erase(entry);
  }
  TimePoint deadline = start_moves(is_draining);
  if (purpose_ == Purpose::separation && candidates_.empty()) deadline = std::min(deadline, start_refill_move());
  return moves_.empty() ? deadline : context_.now + tick_interval;
}

DrainOutlook BundleMover::assess_drain() {
  const bool has_bids = environment_.bid_book.ensure_fresh_bids({.kind = AuctionKind::planned_move});
  if (!has_bids || !context_.has_quorum()) return {};
  DrainOutlook outlook{.has_free_slot = !moves_.empty(), .has_running_peer = false, .has_holder = false};
  for (const ServerId server_id : directory_.get_active_ids()) {
    if (server_id == context_.self_id) continue;
    const control::Bid* const bid = environment_.bid_book.find_bid(server_id);
    // Only a server that could own bundles lists shards. One that is shutting down also offers no slot.
    const bool has_shards = bid != nullptr && !bid->shard_ids().empty();
    // One that has drained itself returns when it finds no other peer.
    const bool is_slow = bid != nullptr && bid->max_fallback_bundles() > 0 && !directory_.is_drained(server_id);
    outlook.has_free_slot |= bid == nullptr || is_slow || bid->bundle_count() < bid->max_bundles();
    outlook.has_running_peer |= bid == nullptr || bid->max_bundles() > 0 || has_shards;
    outlook.has_holder |= has_shards;
  }
  return outlook;
}

void BundleMover::fill_status(management::ServerStatus& status) const {
  bool has_pending_separation = false;
  for (const auto& [bundle_id, bundle] : ownership_.get_bundles()) {
    ++(*status.mutable_bundle_counts_by_shard())[to_underlying(bundle.get_shard_id())];
    const auto shard = local_shards_.find(bundle.get_shard_id());
    if (shard == local_shards_.end()) continue;
    status.set_colocated_bundle_count(status.colocated_bundle_count() + 1);
    has_pending_separation = has_pending_separation || (!shard->second.lacks_winner && !is_held_after_stall(bundle));
  }
  status.set_is_moving_bundles(has_pending_separation || !moves_.empty());
}

void BundleMover::update_local_shards() {
  const auto previous_shards = std::exchange(local_shards_, {});
  const Member* self = directory_.find_member(context_.self_id);
  if (self == nullptr) return;
  for (const auto& [shard_id, address] : directory_.get_shard_addresses()) {
    if (get_separation(self->location, directory_.get_shard_locations(shard_id)) != Separation::holder_host) continue;
    const auto previous = previous_shards.find(shard_id);
    local_shards_[shard_id] =
        previous != previous_shards.end() ? previous->second : LocalShard{context_.now + separation_delay};
  }
}

TimePoint BundleMover::start_moves(bool is_draining) {
  if (is_draining || ownership_.get_bundle_count() == 0) transfers_.clear();
  const Purpose purpose = is_draining ? Purpose::drain : transfers_.empty() ? Purpose::separation : Purpose::rebalance;
  if (std::exchange(purpose_, purpose) != purpose) candidates_.clear();
  if (ownership_.get_bundle_count() == 0 || (purpose == Purpose::separation && local_shards_.empty()))
    return no_deadline;
  if (context_.now < next_start_time_) return next_start_time_;
  if (candidates_.empty() && purpose == Purpose::separation) {
    if (context_.now < next_separation_time_) return next_separation_time_;
    next_separation_time_ = context_.now + separation_pass_interval;
  }
  if (candidates_.empty()) list_candidates();
  if (candidates_.empty() && purpose == Purpose::separation) return next_separation_time_;
  const AuctionCriteria criteria = make_criteria();
  if (!environment_.bid_book.ensure_fresh_bids(criteria)) return environment_.bid_book.get_round_deadline();
  const size_t max_count = purpose == Purpose::separation ? 1 : max_start_count_per_tick * options_.worker_count;
  for (size_t count = 0; count < max_count && moves_.size() < max_move_count && !candidates_.empty(); ++count) {
    const Candidate candidate = candidates_.front();
    candidates_.pop_front();
    if (try_start_move(candidate, criteria) && purpose == Purpose::rebalance &&
        --transfers_.front().remaining_count == 0) {
      transfers_.pop_front();
      candidates_.clear();
    }
  }
  // A destination that takes nothing must not block the others.
  if (moves_.empty() && candidates_.empty() && !transfers_.empty())
    std::rotate(transfers_.begin(), transfers_.begin() + 1, transfers_.end());
  return next_start_time_ = context_.now + tick_interval;
}

TimePoint BundleMover::start_refill_move() {
  if (ownership_.get_bundle_count() <= min_refill_deficit || !context_.has_quorum()) {
    next_refill_time_ = context_.now + refill_check_interval;
    return no_deadline;
  }
  if (context_.now < next_refill_time_) return next_refill_time_;
  BidBook& bid_book = environment_.bid_book;
  // A sample may lack this server.
  AuctionCriteria criteria{.kind = AuctionKind::separation, .owner_id = context_.self_id};
  if (!bid_book.ensure_fresh_bids(criteria)) return bid_book.get_round_deadline();
  std::set<ShardId> shard_ids;
  for (const auto& [bundle_id, bundle] : ownership_.get_bundles()) {
    if (is_refill_candidate(bundle_id, bundle)) shard_ids.insert(bundle.get_shard_id());
  }
  std::erase_if(shard_ids, [this](ShardId shard_id) { return !trunks_.is_steady(shard_id); });
  std::vector<ShardId> stray_ids;
  std::ranges::copy_if(shard_ids, std::back_inserter(stray_ids), [this](ShardId shard_id) {
    return !std::ranges::binary_search(directory_.get_cell_ids(shard_id), context_.self_id);
  });
  criteria.requires_cell_bids = !stray_ids.empty();
  if (!stray_ids.empty()) criteria.shard_id = stray_ids[stray_index_ % stray_ids.size()];
  if (!bid_book.ensure_fresh_bids(criteria)) return bid_book.get_round_deadline();
  const auto try_start = std::bind_front(&BundleMover::try_start_refill_move, this);
  const bool has_started = std::ranges::any_of(plan_refills(shard_ids), try_start) ||
                           std::ranges::any_of(plan_returns(stray_ids), try_start);
  if (!has_started && return_count_ != 1) ++stray_index_;
  return next_refill_time_ = context_.now + (has_started ? refill_move_interval : refill_check_interval);
}

std::map<ServerId, const control::Bid*> BundleMover::collect_bids() const {
  std::map<ServerId, const control::Bid*> bids;
  for (const ServerId server_id : directory_.get_active_ids()) {
    if (const control::Bid* bid = environment_.bid_book.find_bid(server_id)) bids[server_id] = bid;
  }
  return bids;
}

std::vector<BundleMover::Refill> BundleMover::plan_refills(const std::set<ShardId>& shard_ids) {
  const std::vector<ServerId> destination_ids =
      list_refill_destinations(collect_bids(), context_.self_id, /*is_running=*/deficit_count_ >= refill_check_count);
  deficit_count_ = destination_ids.empty() ? 0 : std::min(deficit_count_ + 1, refill_check_count);
  if (deficit_count_ < refill_check_count) return {};
  std::vector<Refill> refills;
  for (const ServerId destination_id : destination_ids) {
    for (const ShardId shard_id : shard_ids) refills.push_back({destination_id, shard_id});
  }
  std::ranges::stable_sort(refills, {}, [this](const Refill& refill) {
    return measure_cell_distance(refill.destination_id, refill.shard_id) -
           measure_cell_distance(context_.self_id, refill.shard_id);
  });
  return refills;
}

std::vector<BundleMover::Refill> BundleMover::plan_returns(std::span<const ShardId> stray_ids) {
  std::vector<Refill> returns;
  const std::map<ServerId, const control::Bid*> all_bids = collect_bids();
  for (const ShardId shard_id : stray_ids) {
    // Each zone has the load of its own gateways.
    std::map<ServerId, const control::Bid*> bids = all_bids;
    std::erase_if(bids, [&](const auto& entry) {
      const std::string& zone = directory_.find_member(entry.first)->location.zone;
      return zone != options_.zone && zone != directory_.get_shard_locations(shard_id).holder.zone;
    });
    for (const ServerId server_id : list_return_destinations(bids, context_.self_id, directory_.get_cell_ids(shard_id)))
      returns.push_back({server_id, shard_id});
  }
  return_count_ = returns.empty() ? 0 : std::min(return_count_ + 1, refill_check_count);
  if (return_count_ < refill_check_count) returns.clear();
  return returns;
}

// The destination must suit the bundle's gateways as well as this server does, or the next auction would differ.
bool BundleMover::try_start_refill_move(const Refill& refill) {
  const auto rank_server = [&](ServerId server_id) {
    return rank_owner({.location = directory_.find_member(server_id)->location},
                      directory_.get_shard_locations(refill.shard_id));
  };
  if (rank_server(refill.destination_id) < rank_server(context_.self_id)) return false;
  const auto& bundles = ownership_.get_bundles();
  const auto entry = std::ranges::find_if(bundles, [&](const auto& other) {
    return other.second.get_shard_id() == refill.shard_id && is_refill_candidate(other.first, other.second);
  });
  AuctionCriteria criteria{.kind = AuctionKind::separation,
                           .shard_id = refill.shard_id,
                           .owner_id = context_.self_id,
                           .required_id = refill.destination_id};
  Auction auction(environment_, entry->first, max_award_count);
  auction.select_winner(criteria);
  if (auction.get_state() != AuctionState::reserved) return false;
  start_move(entry->second, entry->first, std::move(auction), std::move(criteria));
  return true;
}

bool BundleMover::is_refill_candidate(BundleId bundle_id, const BundleLifecycle& bundle) const {
  return bundle.is_settled() && !moves_.contains(bundle_id) && !is_held_after_stall(bundle);
}

int64_t BundleMover::measure_cell_distance(ServerId server_id, ShardId shard_id) const {
  return get_cell_distance(directory_.find_member(server_id)->position,
                           directory_.get_shard_locations(shard_id).position);
}

void BundleMover::list_candidates() {
  for (const auto& [bundle_id, bundle] : ownership_.get_bundles()) {
    if (!moves_.contains(bundle_id) && (purpose_ != Purpose::separation || is_separation_due(bundle)))
      candidates_.push_back({bundle_id, bundle.get_shard_id()});
  }
  if (purpose_ != Purpose::rebalance) return;
  const Member* destination = directory_.find_member(transfers_.front().destination_id);
  if (destination == nullptr) return candidates_.clear();
  // plan_rebalance() relies on this order, apart from the cells.
  std::ranges::stable_sort(candidates_, {}, [&](const Candidate& candidate) {
    const Separation separation =
        get_separation(destination->location, directory_.get_shard_locations(candidate.shard_id));
    return std::tuple(-static_cast<int>(separation),
                      measure_cell_distance(transfers_.front().destination_id, candidate.shard_id), candidate.shard_id);
  });
}

// Under overload a move only adds load.
bool BundleMover::is_separation_due(const BundleLifecycle& bundle) const {
  const auto shard = local_shards_.find(bundle.get_shard_id());
  return shard != local_shards_.end() && context_.now >= shard->second.due_time && trunks_.is_steady(shard->first) &&
         !health_.is_overloaded(context_.now) && !is_held_after_stall(bundle);
}

// This server may be the only one at which the bundle makes progress.
bool BundleMover::is_held_after_stall(const BundleLifecycle& bundle) const {
  return bundle.get_record().record.is_stall_move() &&
         context_.now - bundle.get_award_time() < Demotion::max_demotion_time;
}

AuctionCriteria BundleMover::make_criteria() const {
  AuctionCriteria criteria{.kind = AuctionKind::planned_move, .owner_id = context_.self_id};
  if (purpose_ == Purpose::rebalance) criteria.required_id = transfers_.front().destination_id;
  if (purpose_ == Purpose::separation) {
    criteria.kind = AuctionKind::separation;
    criteria.min_seed = options_.seed_bid.get_value().value_or(0);
  }
  return criteria;
}

bool BundleMover::try_start_move(Candidate candidate, AuctionCriteria criteria) {
  const BundleLifecycle* bundle = ownership_.find_bundle(candidate.bundle_id);
  if (bundle == nullptr || !bundle->is_settled()) return false;
  if (purpose_ == Purpose::separation && !is_separation_due(*bundle)) return false;
  criteria.shard_id = bundle->get_shard_id();
  Auction auction(environment_, candidate.bundle_id, max_award_count);
  const bool lacks_winner = auction.select_winner(criteria).has_value();
  if (purpose_ == Purpose::separation) {
    local_shards_.at(criteria.shard_id) = {context_.now + (lacks_winner ? separation_delay : Duration{}), lacks_winner};
  }
  // The same bids give the same result for the shard's other bundles.
  if (lacks_winner) std::erase_if(candidates_, [&](Candidate other) { return other.shard_id == criteria.shard_id; });
  if (auction.get_state() != AuctionState::reserved) return false;
  start_move(*bundle, candidate.bundle_id, std::move(auction), std::move(criteria));
  return true;
}

void BundleMover::start_move(const BundleLifecycle& bundle, BundleId bundle_id, Auction auction,
                             AuctionCriteria criteria) {
  moves_.emplace(bundle_id, Move{std::move(auction), std::move(criteria), bundle.get_installed_epoch(), std::nullopt,
                                 context_.now + flush_report_timeout});
  post_command_(bundle_id, MoveBundle{bundle_id});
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
  deficit_count_ = return_count_ = 0;
  next_refill_time_ = context_.now + refill_check_interval;
  if (purpose_ != Purpose::separation) return;
  candidates_.clear();
  // The moves of one pass fail together, and count once.
  if (next_separation_time_ > context_.now + separation_pass_interval) return;
  separation_backoff_ = std::clamp(2 * separation_backoff_, 2 * retry_delay, max_separation_backoff);
  next_separation_time_ = context_.now + separation_backoff_;
}

}  // namespace stackbond
