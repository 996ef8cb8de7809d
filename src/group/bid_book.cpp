#include "group/bid_book.h"

#include <algorithm>
#include <cmath>

#include "group/admission_limits.h"

namespace stackbond {
namespace {

// A channel that needs no forwarding is worth this share of a server's bundle slots.
constexpr double local_channel_bonus = 0.01;
// CPU or buffer utilization limits the headroom only above 75%, or sooner on a nearly empty server.
constexpr double utilization_weight = 4;
constexpr double busy_utilization_percent = 100 - 100 / utilization_weight;
// A server's cells count while it has at most this factor of its share of the bundles, and a few more.
constexpr double max_share_factor = 1.05;
constexpr double share_slack_count = 2;

bool lists_shard(const google::protobuf::RepeatedField<uint32_t>& shard_ids, ShardId shard_id) {
  return std::ranges::count(shard_ids, to_underlying(shard_id)) > 0;
}

// The bidder has no trunk for the shard, and reaches other gateways.
bool lacks_trunk(const control::Bid& bid, ShardId shard_id) {
  return !bid.shard_ids().empty() && !lists_shard(bid.unsteady_shard_ids(), shard_id);
}

// A bundle that has service moves only to a server at which it keeps it.
bool is_excluded(ServerId server_id, const control::Bid& bid, const AuctionCriteria& criteria) {
  if (server_id == criteria.owner_id || bid.seed() < criteria.min_seed) return true;
  if (criteria.required_id != no_server && server_id != criteria.required_id) return true;
  if (criteria.is_planned() && bid.is_demoted()) return true;
  return criteria.kind == AuctionKind::separation && (bid.is_overloaded() || bid.was_recently_evicted() ||
                                                      lists_shard(bid.unsteady_shard_ids(), criteria.shard_id));
}

}  // namespace

uint32_t get_max_new_bundles(uint32_t max_bundles, size_t bidder_count, size_t lost_count) {
  if (bidder_count <= 1) return max_bundles;
  return std::max<uint32_t>(1,
                            static_cast<uint32_t>(uint64_t{max_bundles} * (bidder_count - lost_count) / bidder_count));
}

bool BidBook::ensure_fresh_bids(const AuctionCriteria& criteria) {
  if (context_.now >= round_deadline_) close_round();
  const TimePoint expiry_time = close_time_ + (criteria.is_planned() ? bid_lifetime : long_bid_lifetime);
  if (context_.now >= expiry_time && round_deadline_ == no_deadline) open_round();
  // Bids serve while the next round is open, so that in a storm no join waits for a round.
  bool is_fresh = context_.now < expiry_time + round_timeout;
  const auto ensure_bid = [&](ServerId server_id) {
    if (directory_.find_member(server_id) != nullptr) request_bid(server_id);
    is_fresh = is_fresh && (bids_.contains(server_id) || !awaited_ids_.contains(server_id));
  };
  std::ranges::for_each(criteria.ingress_ids, ensure_bid);
  ensure_bid(criteria.owner_id);
  ensure_bid(criteria.required_id);
  if (criteria.requires_cell_bids && directory_.get_active_ids().size() > max_round_size)
    std::ranges::for_each(list_cell_bidders(criteria.shard_id), ensure_bid);
  return is_fresh;
}

// The monitors stand in for a cell that has failed.
std::vector<ServerId> BidBook::list_cell_bidders(ShardId shard_id) const {
  std::vector<ServerId> server_ids;
  for (const std::vector<ServerId>* ids :
       {&directory_.get_cell_ids(shard_id),
        &directory_.get_monitor_ids(directory_.get_shard_locations(shard_id).position.column_index)}) {
    if (server_ids.size() >= min_cell_size / 2) break;
    for (size_t offset = 0; offset < ids->size() && server_ids.size() < min_cell_size; ++offset)
      server_ids.push_back((*ids)[(round_ + offset) % ids->size()]);
  }
  return server_ids;
}

bool BidBook::expire_old_bids() {
  if (context_.now < close_time_ + bid_lifetime) return false;
  close_time_ = distant_past;
  return true;
}

void BidBook::open_round() {
  round_ = context_.random.generate_uint64() >> 32;
  round_deadline_ = context_.now + round_timeout;
  closed_round_.reset();
  asked_ids_.clear();
  ++context_.counters[ControlCounter::bid_rounds];
  const std::vector<ServerId> sample = sample_members();
  sampled_ids_ = {sample.begin(), sample.end()};
  for (const ServerId server_id : sample) request_bid(server_id);
}

std::vector<ServerId> BidBook::sample_members() const {
  std::vector<ServerId> server_ids = directory_.get_active_ids();
  if (server_ids.size() <= max_round_size) return server_ids;
  const uint64_t salt = context_.random.generate_uint64();
  const auto get_hash = [salt](ServerId server_id) { return mix_bits(salt + to_underlying(server_id)); };
  std::ranges::sort(server_ids, std::greater(), [&](ServerId server_id) {
    return std::pair(directory_.find_member(server_id)->seed, get_hash(server_id));
  });
  std::ranges::sort(server_ids.begin() + max_round_size / 2, server_ids.end(), {}, get_hash);
  server_ids.resize(max_round_size);
  return server_ids;
}

void BidBook::request_bid(ServerId server_id) {
  if (!asked_ids_.insert(server_id).second) return;
  messenger_.add_message(server_id).mutable_bid_request()->set_round(round_);
  if (silent_ids_.contains(server_id)) return;
  awaited_ids_.insert(server_id);
  round_deadline_ = std::min(round_deadline_, context_.now + round_timeout);
}

void BidBook::close_round() {
  silent_ids_.merge(awaited_ids_);
  awaited_ids_.clear();
  admission_limits_.clear();
  std::erase_if(bids_, [this](const auto& entry) { return entry.second.bid.round() != round_; });
  if (std::exchange(closed_round_, round_) != round_) close_time_ = std::min(context_.now, round_deadline_);
  round_deadline_ = no_deadline;
}

void BidBook::handle_bid(ServerId sender, const control::Bid& bid) {
  if (bid.round() != round_) return;
  bids_.insert_or_assign(sender, Entry{.bid = bid,
                                       .is_sampled = sampled_ids_.contains(sender) ||
                                                     directory_.get_active_ids().size() <= max_round_size});
  admission_limits_.clear();
  silent_ids_.erase(sender);
  if (awaited_ids_.erase(sender) > 0 && awaited_ids_.empty()) close_round();
}

void BidBook::discard_bid(ServerId server_id) {
  bids_.erase(server_id);
  silent_ids_.insert(server_id);
}

std::variant<ServerId, RefusalReason> BidBook::select_winner(const AuctionCriteria& criteria,
                                                             std::span<const ServerId> declined_ids, bool is_fallback) {
  // server_full has a long retry delay, so it requires that no bidder has a slot, not even one that cannot bid yet.
  RefusalReason reason = bids_.empty() ? RefusalReason::timeout : RefusalReason::server_full;
  const ShardLocations& shard = directory_.get_shard_locations(criteria.shard_id);
  const std::vector<RingLoad> ring_loads = sum_ring_loads(criteria);
  // A stall is reported only while the shard works for another server.
  const bool is_shard_served =
      criteria.kind == AuctionKind::stall || std::ranges::any_of(bids_, [&](const auto& entry) {
        return lists_shard(entry.second.bid.shard_ids(), criteria.shard_id);
      });
  ranking_ = {};
  for (const auto& [server_id, entry] : bids_) {
    const control::Bid& bid = entry.bid;
    if (is_excluded(server_id, bid, criteria)) continue;
    const uint32_t max_bundles = is_fallback ? bid.max_fallback_bundles() : bid.max_bundles();
    const uint32_t limit = criteria.kind == AuctionKind::join ? get_admission_limit(server_id) : max_bundles;
    if (bid.bundle_count() + entry.award_count >= limit) continue;
    const bool may_reach_shard =
        lists_shard(bid.shard_ids(), criteria.shard_id) || (is_shard_served && lacks_trunk(bid, criteria.shard_id));
    if (!may_reach_shard || !directory_.is_active(server_id, Incarnation{bid.incarnation()})) {
      if (reason == RefusalReason::server_full) reason = RefusalReason::no_gateway;
    } else if (std::ranges::count(declined_ids, server_id) > 0) {
      reason = RefusalReason::timeout;
    } else {
      const auto channel_count = static_cast<double>(std::ranges::count(criteria.ingress_ids, server_id));
      const Member& member = *directory_.find_member(server_id);
      // All coordinators award a server's orphans at the same time.
      const bool is_crowded = (criteria.kind == AuctionKind::orphan && !entry.is_sampled) ||
                              (member.position.has_several_cells() &&
                               exceeds_share(entry, ring_loads[member.position.ring_index], criteria));
      const OwnerRank rank =
          rank_owner({.location = member.location,
                      .seed = bid.seed(),
                      .headroom = compute_headroom(entry, max_bundles, criteria.is_planned()) +
                                  local_channel_bonus * channel_count,
                      .is_demoted = bid.is_demoted(),
                      .is_busy = bid.utilization_percent() > busy_utilization_percent,
                      // The ingress server of a stall report is the only server that the site is known to reach.
                      .is_proven = criteria.kind == AuctionKind::stall && channel_count > 0,
                      .cell_distance = is_crowded ? UINT32_MAX : get_cell_distance(member.position, shard.position)},
                     shard);
      if (rank.avoids_holder || criteria.kind != AuctionKind::separation) ranking_.add_bid({rank, server_id});
    }
  }
  if (ranking_.bids.empty()) return reason;
  const ServerId winner_id = ranking_.bids.front().server_id;
  ++bids_[winner_id].award_count;
  return winner_id;
}

// The bundles must fit into the group without its largest server or zone. An evicted or drained server counts as
// capacity, because its absence is the failure that the reserve is for. A member without a bid is taken to be as full
// as the others.
uint32_t BidBook::get_admission_limit(ServerId server_id) {
  if (!admission_limits_.empty()) return admission_limits_[server_id];
  std::map<ServerId, AdmissionLoad> loads;
  for (const auto& [bidder_id, entry] : bids_)
    loads[bidder_id] = {entry.bid.bundle_count(), entry.bid.max_new_bundles()};
  uint64_t total_capacity = 0;
  std::vector<ZoneShare> capacities;
  uint64_t known_capacity = 0;
  uint64_t known_count = 0;
  for (const auto& [member_id, member] : directory_.get_members()) {
    if (!member.seed) continue;
    const control::Bid* bid = find_bid(member_id);
    // A reload changes the bid, and not the member record.
    uint64_t capacity = bid != nullptr ? std::max(bid->max_bundles(), bid->max_fallback_bundles()) : 0;
    if (capacity == 0) capacity = member.record.max_bundles();
    total_capacity += capacity;
    capacities.emplace_back(member.location.zone, capacity);
    if (bid == nullptr && member.is_active()) continue;
    known_capacity += capacity;
    ++known_count;
  }
  const uint64_t largest_capacity = find_largest_loss(capacities);
  // As in get_max_new_bundles(), a single server has no reserve, and each server admits at least one bundle.
  const uint64_t group_limit = total_capacity == largest_capacity
                                   ? UINT64_MAX
                                   : std::max(known_count, known_capacity - known_capacity * largest_capacity /
                                                                                std::max<uint64_t>(total_capacity, 1));
  admission_limits_ = compute_admission_limits(loads, group_limit);
  return admission_limits_[server_id];
}

// The other coordinators see the same bids, so each own award stands for one by each of them.
double BidBook::count_auctioneers(bool is_planned) const {
  return static_cast<double>(is_planned ? 1 : std::min(directory_.get_active_ids().size(), max_round_size));
}

std::vector<BidBook::RingLoad> BidBook::sum_ring_loads(const AuctionCriteria& criteria) const {
  std::vector<RingLoad> loads;
  for (const auto& [server_id, entry] : bids_) {
    const Member* member = directory_.find_member(server_id);
    if (member == nullptr || !member->position.has_several_cells()) continue;
    if (member->position.ring_index >= loads.size()) loads.resize(member->position.ring_index + 1);
    RingLoad& load = loads[member->position.ring_index];
    // The bundles of a server that cannot take any are about to move to the others.
    load.bundle_count += entry.bid.bundle_count() + entry.award_count * count_auctioneers(criteria.is_planned());
    if (server_id != criteria.owner_id && member->is_active() && !entry.bid.is_demoted())
      load.capacity += entry.bid.max_bundles();
  }
  return loads;
}

bool BidBook::exceeds_share(const Entry& entry, const RingLoad& ring, const AuctionCriteria& criteria) const {
  // Each coordinator's joins reach a cell by chance, so three standard deviations of them stand for no others'.
  const double chance_count =
      criteria.kind == AuctionKind::join ? 3 * std::sqrt(static_cast<double>(entry.award_count) / min_cell_size) : 0;
  const double bundle_count =
      entry.bid.bundle_count() + (entry.award_count - chance_count) * count_auctioneers(criteria.is_planned());
  return (bundle_count - share_slack_count) * ring.capacity >
         max_share_factor * ring.bundle_count * entry.bid.max_bundles();
}

double BidBook::compute_headroom(const Entry& entry, uint32_t max_bundles, bool is_planned) const {
  const double slot_headroom = 1 - static_cast<double>(entry.bid.bundle_count()) / max_bundles;
  const double load_headroom = utilization_weight * (1 - entry.bid.utilization_percent() / 100.0);
  return std::min(slot_headroom, load_headroom) - entry.award_count * count_auctioneers(is_planned) / max_bundles;
}

const control::Bid* BidBook::find_bid(ServerId server_id) const {
  const auto entry = bids_.find(server_id);
  return entry == bids_.end() ? nullptr : &entry->second.bid;
}

bool BidBook::has_silent_candidate(ServerId ignored_id) const {
  return std::ranges::any_of(directory_.get_active_ids(), [&](ServerId server_id) {
    return server_id != ignored_id && silent_ids_.contains(server_id) && !directory_.is_drained(server_id);
  });
}

}  // namespace stackbond
