#pragma once

#include <map>
#include <set>
#include <span>
#include <variant>

#include "base/timing.h"
#include "group/messenger.h"

namespace stackbond {

// Returns how many bundles a server may own before it declines those that are not orphans. The rest of `max_bundles` is
// its share of the orphans of `lost_count` servers that fail together.
uint32_t get_max_new_bundles(uint32_t max_bundles, size_t bidder_count, size_t lost_count = 1);

//   join          The bundle has no owner and no connected site. It may not use the reserve for orphans.
//   resumption    It was released as idle, and its site continues the session.
//   orphan        Its owner was evicted or has restarted.
//   stall         Its owner is a member, and its packets make no progress.
//   planned_move  Its owner is the auctioneer, in a drain or a rebalance.
//   separation    Its owner is the auctioneer, and runs on the host of its holder.
STACKBOND_NAMED_ENUM(AuctionKind, join, resumption, orphan, stall, planned_move, separation);

struct AuctionCriteria {
  AuctionKind kind{};
  ShardId shard_id{};
  // The ingress server of each channel that has sent a request.
  std::vector<ServerId> ingress_ids;
  // The owner in a stall or a planned move. It cannot win.
  ServerId owner_id{};
  // If set, no other server can win.
  ServerId required_id{};
  // No server of a lower seed can win.
  uint32_t min_seed = 0;
  // A round that only samples the members must also ask a few that have trunks for the shard.
  bool requires_cell_bids = false;

  [[nodiscard]] bool is_planned() const { return kind == AuctionKind::planned_move || kind == AuctionKind::separation; }
};

// Collects bids in rounds and selects winners. A bid describes the server and not a bundle, so one round serves every
// auction during its lifetime.
class BidBook {
 public:
  static constexpr Duration round_timeout = timing::heartbeat_interval;
  // Only bids of up to this age justify a refusal or a planned move.
  static constexpr Duration bid_lifetime = 2 * round_timeout;
  // Other auctions use bids for this long. In a dial storm, rounds would otherwise be a third of all control datagrams.
  static constexpr Duration long_bid_lifetime = 4 * bid_lifetime;
  // A larger group is sampled: half of a round are the highest seeds, and half are random members.
  static constexpr size_t max_round_size = 32;

  BidBook(ControlContext& context, const Directory& directory, Messenger& messenger)
      : context_(context), directory_(directory), messenger_(messenger) {}

  // Returns whether a recent round has closed and has asked the servers that `criteria` names. Otherwise asks for the
  // missing bids.
  bool ensure_fresh_bids(const AuctionCriteria& criteria);
  // If the bids are older than bid_lifetime, makes the next ensure_fresh_bids() wait for new ones and returns true.
  bool expire_old_bids();
  // Returns when the wait for the missing bids ends.
  [[nodiscard]] TimePoint get_round_deadline() const { return round_deadline_; }
  void handle_bid(ServerId sender, const control::Bid& bid);
  // Forgets the bid of a server that did not answer an award.
  void discard_bid(ServerId server_id);

  // Returns the best bidder and charges the award to its bid, or returns why there is none. With `is_fallback`, only
  // drained servers can win.
  std::variant<ServerId, RefusalReason> select_winner(const AuctionCriteria& criteria,
                                                      std::span<const ServerId> declined_ids, bool is_fallback);
  // Returns the bundle count up to which a bidder may take new bundles without using the group's reserve.
  uint32_t get_admission_limit(ServerId server_id);
  // Returns the best bids of the latest select_winner().
  [[nodiscard]] const BidRanking& get_ranking() const { return ranking_; }
  [[nodiscard]] const control::Bid* find_bid(ServerId server_id) const;
  // Returns whether an active member that is neither drained nor `ignored_id` has missed its latest round.
  [[nodiscard]] bool has_silent_candidate(ServerId ignored_id) const;

 private:
  struct Entry {
    control::Bid bid;
    uint32_t award_count = 0;
    // Otherwise all auctioneers may have asked this server, and not only a sample's share of them.
    bool is_sampled = true;
  };

  struct RingLoad {
    double bundle_count = 0;
    double capacity = 0;
  };

  void open_round();
  void request_bid(ServerId server_id);
  void close_round();
  [[nodiscard]] std::vector<ServerId> sample_members() const;
  [[nodiscard]] std::vector<ServerId> list_cell_bidders(ShardId shard_id) const;
  [[nodiscard]] double count_auctioneers(bool is_planned) const;
  // Returns the sums of the bids, by ServerPosition::ring_index.
  [[nodiscard]] std::vector<RingLoad> sum_ring_loads(const AuctionCriteria& criteria) const;
  [[nodiscard]] bool exceeds_share(const Entry& entry, const RingLoad& ring, const AuctionCriteria& criteria) const;
  [[nodiscard]] double compute_headroom(const Entry& entry, uint32_t max_bundles, bool is_planned) const;

  ControlContext& context_;
  const Directory& directory_;
  Messenger& messenger_;
  uint64_t round_ = 0;
  // The round that closed at close_time_. Asking further members in it does not make its bids younger.
  std::optional<uint64_t> closed_round_;
  TimePoint close_time_ = distant_past;
  TimePoint round_deadline_ = no_deadline;
  std::set<ServerId> sampled_ids_;
  std::set<ServerId> asked_ids_;
  std::set<ServerId> awaited_ids_;
  // Members that missed a round. Later rounds ask them but do not wait for them.
  std::set<ServerId> silent_ids_;
  std::map<ServerId, Entry> bids_;
  // Derived from `bids_` on demand.
  std::map<ServerId, uint32_t> admission_limits_;
  BidRanking ranking_;
};

}  // namespace stackbond
