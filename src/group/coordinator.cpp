#include "group/coordinator.h"

#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

// The second-ranked coordinator auctions an orphan when the first-ranked one has placed none for this long.
constexpr Duration second_rank_delay = 8 * timing::heartbeat_interval;
// With this many auctions the ledger has a backlog, in which the commits of any one coordinator may be last.
constexpr size_t min_backlog_auction_count = 256;
// A stall that has ended is no longer reported.
constexpr Duration stall_report_lifetime = 2 * timing::stall_report_interval;
// In one window of the MoveLimiter, the whole group moves the bundles of at most this many full servers.
constexpr size_t max_stalled_server_count = 4;
// Covers the uneven spread of few bundles over the coordinators.
constexpr size_t min_stalled_bundle_limit = 64;

}  // namespace

void Coordinator::handle_request(const SiteRequest& request) {
  Entry& entry = get_entry(request.header.bundle_id);
  if (entry.auction.get_state() == AuctionState::accepted)
    return callbacks_.forward_request(entry.auction.get_winner_id(), request);
  entry.waiting.add_request(request);
  if (get_remaining_deferral(request.header.bundle_id) <= 0s) entry.auction.end_delay();
  schedule_auction(request.header.bundle_id, entry);
}

void Coordinator::handle_site_stall(const SiteRequest& request) {
  get_stall(request.header.bundle_id).site_expiry_time = context_.now + stall_report_lifetime;
  handle_request(request);
}

void Coordinator::handle_owner_stall(ServerId sender, const control::BundleEpoch& report) {
  const BundleId bundle_id{report.bundle_id()};
  const VersionedRecord* versioned = cache_.find_record(bundle_id);
  if (versioned == nullptr) return;
  if (ServerId(versioned->record.owner_id()) != sender) {
    if (versioned->record.epoch() > report.epoch()) send_replacement_notice(sender, bundle_id, Epoch{report.epoch()});
  } else if (versioned->record.epoch() == report.epoch()) {
    get_stall(bundle_id).owner_expiry_time = context_.now + stall_report_lifetime;
    schedule_auction(bundle_id, get_entry(bundle_id));
  }
}

void Coordinator::handle_record_change(BundleId bundle_id, const VersionedRecord& versioned) {
  const ledger::BundleRecord& record = versioned.record;
  const auto found = entries_.find(bundle_id);
  if (found != entries_.end() && found->second.stall) {
    std::optional<Stall>& stall = found->second.stall;
    if (Epoch{record.epoch()} != stall->epoch || ServerId(record.owner_id()) != stall->owner_id) {
      if (record.is_stall_move() && ServerId(record.owner_id()) != stall->owner_id)
        send_replacement_notice(stall->owner_id, bundle_id, stall->epoch);
      stall.reset();
    }
  }
  if (directory_.has_active_owner(record)) {
    if (found == entries_.end() || found->second.stall) return;
    Auction& auction = found->second.auction;
    auction.handle_commit(ServerId(record.owner_id()));
    const ServerId first_id = cache_.get_coordinators(bundle_id)[0];
    if (auction.get_state() == AuctionState::delayed && first_id != context_.self_id)
      placement_times_[first_id] = last_orphan_time_ = context_.now;
    forward_waiting_requests(found->second, ServerId(record.owner_id()));
    finish_auction(bundle_id);
  } else if (directory_.is_orphan(record)) {
    const bool is_new = found == entries_.end();
    Entry& entry = get_entry(bundle_id);
    if (cache_.get_coordinators(bundle_id)[0] == context_.self_id) {
      entry.auction.end_delay();
    } else if (is_new) {
      entry.auction.delay_bidding(second_rank_delay);
      last_orphan_time_ = context_.now;
    }
    schedule_auction(bundle_id, entry);
  }
}

void Coordinator::handle_directory_change() {
  environment_.bid_book.expire_old_bids();
  for (auto& [bundle_id, entry] : entries_) {
    entry.auction.handle_directory_change();
    schedule_auction(bundle_id, entry);
  }
  cache_.visit_records(
      [this](BundleId bundle_id, const VersionedRecord& versioned) { handle_record_change(bundle_id, versioned); });
}

void Coordinator::handle_award_response(ServerId sender, const control::AwardResponse& response) {
  const auto found = entries_.find(BundleId{response.bundle_id()});
  if (found == entries_.end()) return;
  auto& [bundle_id, entry] = *found;
  entry.auction.handle_award_response(sender, response.is_accepted());
  if (entry.auction.get_state() == AuctionState::accepted) {
    for (const SiteRequest& request : entry.waiting.take_requests()) {
      if (request.award_winner_id != sender) callbacks_.forward_request(entry.auction.get_winner_id(), request);
    }
  }
  schedule_auction(bundle_id, entry);
}

TimePoint Coordinator::poll() {
  environment_.auction_count = entries_.size();
  while (const auto timer = timers_.pop_expired(context_.now)) {
    const auto found = entries_.find(timer->second);
    if (found == entries_.end() || found->second.auction.get_deadline() != timer->first) continue;
    Auction& auction = found->second.auction;
    const Duration deferral = auction.get_state() == AuctionState::delayed ? get_remaining_deferral(found->first) : 0s;
    deferral > 0s ? auction.delay_bidding(deferral) : auction.handle_timeout();
    schedule_auction(found->first, found->second);
  }
  BidBook& bid_book = environment_.bid_book;
  if (!bidding_ids_.empty() && bid_book.ensure_fresh_bids({})) {
    for (const BundleId bundle_id : std::exchange(bidding_ids_, {})) run_auction(bundle_id, entries_.at(bundle_id));
  }
  return std::min(timers_.get_next_deadline(), bidding_ids_.empty() ? no_deadline : bid_book.get_round_deadline());
}

Duration Coordinator::get_remaining_deferral(BundleId bundle_id) const {
  if (entries_.size() >= min_backlog_auction_count) return last_orphan_time_ + second_rank_delay - context_.now;
  const auto entry = placement_times_.find(cache_.get_coordinators(bundle_id)[0]);
  return entry == placement_times_.end() ? 0s : entry->second + second_rank_delay - context_.now;
}

Coordinator::Entry& Coordinator::get_entry(BundleId bundle_id) {
  return entries_.try_emplace(bundle_id, environment_, bundle_id).first->second;
}

Coordinator::Stall& Coordinator::get_stall(BundleId bundle_id) {
  const ledger::BundleRecord& record = cache_.find_record(bundle_id)->record;
  std::optional<Stall>& stall = get_entry(bundle_id).stall;
  if (!stall) stall = {Epoch{record.epoch()}, ServerId(record.owner_id())};
  return *stall;
}

void Coordinator::schedule_auction(BundleId bundle_id, Entry& entry) {
  if (entry.auction.get_state() == AuctionState::bidding) bidding_ids_.insert(bundle_id);
  const TimePoint deadline = entry.auction.get_deadline();
  if (deadline == entry.queued_deadline) return;
  entry.queued_deadline = no_deadline;
  timers_.schedule(bundle_id, deadline, entry.queued_deadline);
}

void Coordinator::run_auction(BundleId bundle_id, Entry& entry) {
  const VersionedRecord* versioned = cache_.find_record(bundle_id);
  const auto criteria = versioned != nullptr ? make_criteria(entry, versioned->record) : std::nullopt;
  if (!criteria) return finish_auction(bundle_id);
  if (criteria->kind == AuctionKind::stall && environment_.bid_book.ensure_fresh_bids(*criteria)) {
    if (const auto reason = check_stall(bundle_id, *entry.stall, criteria->shard_id)) {
      for (const SiteRequest& request : entry.waiting.take_requests())
        callbacks_.refuse_request(request, context_.has_quorum() ? *reason : RefusalReason::no_quorum);
      return finish_auction(bundle_id);
    }
  }
  if (const auto reason = entry.auction.select_winner(*criteria)) {
    for (const SiteRequest& request : entry.waiting.take_requests()) {
      // The site repeats a join request, and the ingress server reports the timeout.
      if (!request.is_join() || *reason != RefusalReason::timeout) callbacks_.refuse_request(request, *reason);
    }
    if (criteria->kind == AuctionKind::join || criteria->kind == AuctionKind::resumption)
      return finish_auction(bundle_id);
  } else if (entry.auction.get_state() == AuctionState::reserved) {
    send_award(bundle_id, entry, *versioned, criteria->kind);
  }
  schedule_auction(bundle_id, entry);
}

std::optional<AuctionCriteria> Coordinator::make_criteria(const Entry& entry,
                                                          const ledger::BundleRecord& record) const {
  if (is_disabled(record)) return std::nullopt;
  const std::vector<SiteRequest>& requests = entry.waiting.get_requests();
  AuctionCriteria criteria{.shard_id = ShardId(record.gateway_id())};
  for (const SiteRequest& request : requests) criteria.ingress_ids.push_back(request.get_ingress_id());
  const bool is_orphan = directory_.is_orphan(record);
  const bool is_stalled =
      entry.stall && context_.now < std::max(entry.stall->site_expiry_time, entry.stall->owner_expiry_time);
  if (is_stalled && (!is_orphan || !context_.has_quorum())) {
    criteria.kind = AuctionKind::stall;
    criteria.owner_id = entry.stall->owner_id;
  } else if (is_orphan) {
    criteria.kind = AuctionKind::orphan;
  } else if (directory_.has_active_owner(record) || std::ranges::none_of(requests, &SiteRequest::is_join)) {
    return std::nullopt;
  } else if (std::ranges::any_of(requests, &SiteRequest::is_resumption)) {
    criteria.kind = AuctionKind::resumption;
  }
  criteria.requires_cell_bids = criteria.kind != AuctionKind::stall;
  return criteria;
}

std::optional<RefusalReason> Coordinator::check_stall(BundleId bundle_id, const Stall& stall, ShardId shard_id) {
  // A site cannot tell its owner's failure from overload or from its gateway's failure. The owner can, and reports a
  // stalled trunk itself.
  const control::Bid* bid = environment_.bid_book.find_bid(stall.owner_id);
  if (context_.now >= stall.owner_expiry_time && bid != nullptr) {
    if (bid->is_overloaded()) return RefusalReason::timeout;
    if (std::ranges::count(bid->unsteady_shard_ids(), to_underlying(shard_id)) > 0) return RefusalReason::no_gateway;
  }
  const Member* owner = directory_.find_member(stall.owner_id);
  const size_t max_bundles = owner != nullptr ? owner->record.max_bundles() : 0;
  const size_t share = max_stalled_server_count * max_bundles / std::max<size_t>(directory_.get_active_ids().size(), 1);
  if (move_limiter_.try_admit_move(bundle_id, stall.epoch, std::max(share, min_stalled_bundle_limit), context_.now))
    return std::nullopt;
  return RefusalReason::timeout;
}

void Coordinator::send_award(BundleId bundle_id, Entry& entry, const VersionedRecord& versioned, AuctionKind kind) {
  control::Award& award = entry.auction.send_award(versioned);
  award.set_previous_owner_revision(directory_.get_member_revision(ServerId(versioned.record.owner_id())));
  award.set_is_resumption(kind == AuctionKind::resumption);
  award.set_is_stall(kind == AuctionKind::stall);
  if (SiteRequest* join = entry.waiting.find_join()) {
    *award.mutable_request() = join->message;
    join->award_winner_id = entry.auction.get_winner_id();
  }
  context_.epoch_log.record_auction(bundle_id, Epoch{versioned.record.epoch() + 1},
                                    environment_.bid_book.get_ranking());
}

void Coordinator::send_replacement_notice(ServerId owner_id, BundleId bundle_id, Epoch epoch) {
  control::BundleEpoch notice;
  notice.set_bundle_id(to_underlying(bundle_id));
  notice.set_epoch(to_underlying(epoch));
  *environment_.messenger.add_message(owner_id).mutable_owner_replaced() = notice;
  *environment_.messenger.add_relayed_message(owner_id).mutable_owner_replaced() = notice;
}

void Coordinator::forward_waiting_requests(Entry& entry, ServerId owner_id) const {
  for (const SiteRequest& request : entry.waiting.take_requests()) callbacks_.forward_request(owner_id, request);
}

void Coordinator::finish_auction(BundleId bundle_id) {
  entries_.erase(bundle_id);
  bidding_ids_.erase(bundle_id);
}

}  // namespace stackbond
