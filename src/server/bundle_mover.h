#pragma once

#include <deque>
#include <map>

#include "group/auction.h"
#include "server/drain_controller.h"
#include "server/health_monitor.h"
#include "server/ownership.h"
#include "server/trunk_monitor.h"

namespace stackbond {

// The planned moves of this server's bundles. For each, the worker flushes the bundle, and this server then awards it
// to a bidder, which commits and claims it like an orphan. The award only proposes, so a move that races with a failure
// is as safe as two auctions for one bundle.
class BundleMover {
 public:
  struct Components {
    const ServerOptions& options;
    ControlContext& context;
    const Directory& directory;
    Messenger& messenger;
    Ownership& ownership;
    const HealthMonitor& health;
    const TrunkMonitor& trunks;
  };

  BundleMover(const Components& components, CommandSink post_command);

  void handle_directory_change(Incarnation own_incarnation);
  void handle_bid(ServerId sender, const control::Bid& bid) { environment_.bid_book.handle_bid(sender, bid); }
  void handle_award_response(ServerId sender, const control::AwardResponse& response);
  void handle_event(BundleFlushed event);
  TimePoint poll(bool is_draining);
  // Asks for the peers' bids, and returns what the latest ones show.
  DrainOutlook assess_drain();
  void fill_status(management::ServerStatus& status) const;

 private:
  // In descending order of priority:
  //   drain       All bundles move.
  //   rebalance   The first of transfers_ is served.
  //   separation  The bundles move whose holder runs on this host.
  // While none of them has work, a refill moves bundles slowly to the servers that own less than their share, or
  // else back into their cells.
  enum class Purpose { drain, rebalance, separation };

  struct Move {
    // Its winner stays reserved during the flush, so a bundle without a bidder is not disturbed.
    Auction auction;
    AuctionCriteria criteria;
    Epoch epoch{};
    // Set when the worker has flushed the bundle.
    std::optional<Bytes> handover;
    // The move is cancelled at this time.
    TimePoint deadline;
  };

  struct Transfer {
    ServerId destination_id{};
    uint32_t remaining_count = 0;
  };

  struct Candidate {
    BundleId bundle_id{};
    ShardId shard_id{};
  };

  struct LocalShard {
    // No separation starts earlier.
    TimePoint due_time;
    // The latest auction for one of its bundles had no winner.
    bool lacks_winner = false;
  };

  struct Refill {
    ServerId destination_id{};
    ShardId shard_id{};
  };

  void update_local_shards();
  TimePoint start_moves(bool is_draining);
  TimePoint start_refill_move();
  [[nodiscard]] std::map<ServerId, const control::Bid*> collect_bids() const;
  // Both return the best moves first.
  [[nodiscard]] std::vector<Refill> plan_refills(const std::set<ShardId>& shard_ids);
  [[nodiscard]] std::vector<Refill> plan_returns(std::span<const ShardId> stray_ids);
  [[nodiscard]] bool try_start_refill_move(const Refill& refill);
  [[nodiscard]] bool is_refill_candidate(BundleId bundle_id, const BundleLifecycle& bundle) const;
  [[nodiscard]] int64_t measure_cell_distance(ServerId server_id, ShardId shard_id) const;
  void list_candidates();
  [[nodiscard]] bool is_separation_due(const BundleLifecycle& bundle) const;
  [[nodiscard]] bool is_held_after_stall(const BundleLifecycle& bundle) const;
  [[nodiscard]] AuctionCriteria make_criteria() const;
  bool try_start_move(Candidate candidate, AuctionCriteria criteria);
  void start_move(const BundleLifecycle& bundle, BundleId bundle_id, Auction auction, AuctionCriteria criteria);
  // Returns false if the move must be cancelled.
  bool advance_move(const BundleLifecycle& bundle, Move& move);
  void cancel_move(BundleId bundle_id);

  const ServerOptions& options_;
  ControlContext& context_;
  const Directory& directory_;
  Ownership& ownership_;
  const HealthMonitor& health_;
  const TrunkMonitor& trunks_;
  CommandSink post_command_;
  AuctionEnvironment environment_;
  std::map<BundleId, Move> moves_;
  std::deque<Transfer> transfers_;
  Revision rebalance_revision_ = 0;
  // The shards whose holders run on this host.
  std::map<ShardId, LocalShard> local_shards_;
  Purpose purpose_ = Purpose::separation;
  // The bundles that are left of one pass for purpose_.
  std::deque<Candidate> candidates_;
  TimePoint next_start_time_ = distant_past;
  // When the next pass for separations may begin, and how far the latest cancelled move has postponed it.
  TimePoint next_separation_time_ = distant_past;
  Duration separation_backoff_{};
  // The consecutive checks at which a peer has had too few bundles.
  int deficit_count_ = 0;
  // The same for a cell that has had room for a bundle of this server.
  int return_count_ = 0;
  // Selects the shard whose cell is asked for bids.
  size_t stray_index_ = 0;
  TimePoint next_refill_time_ = distant_past;
};

}  // namespace stackbond
