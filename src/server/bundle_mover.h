#pragma once

#include <deque>
#include <map>

#include "group/auction.h"
#include "server/ownership.h"

namespace stackbond {

// The planned moves of this server's bundles: all of them while it is draining, and its share of a rebalance. For each,
// the worker flushes the bundle, and this server then awards it to a bidder, which commits and claims it like an
// orphan. The award only proposes, so a move that races with a failure is as safe as two auctions for one bundle.
class BundleMover {
 public:
  BundleMover(ControlContext& context, const Directory& directory, Messenger& messenger, Ownership& ownership,
              uint16_t worker_count, CommandSink post_command)
      : context_(context),
        directory_(directory),
        ownership_(ownership),
        worker_count_(worker_count),
        post_command_(std::move(post_command)),
        environment_{context, directory, messenger} {}

  void handle_directory_change(Incarnation own_incarnation);
  void handle_bid(ServerId sender, const control::Bid& bid) { environment_.bid_book.handle_bid(sender, bid); }
  void handle_award_response(ServerId sender, const control::AwardResponse& response);
  void handle_event(BundleFlushed event);
  TimePoint poll(bool is_draining);

 private:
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

  TimePoint start_moves(bool is_draining);
  bool try_start_move(BundleId bundle_id, AuctionCriteria criteria);
  // Returns false if the move must be cancelled.
  bool advance_move(const BundleLifecycle& bundle, Move& move);
  void cancel_move(BundleId bundle_id);

  ControlContext& context_;
  const Directory& directory_;
  Ownership& ownership_;
  uint16_t worker_count_;
  CommandSink post_command_;
  AuctionEnvironment environment_;
  std::map<BundleId, Move> moves_;
  std::deque<Transfer> transfers_;
  Revision rebalance_revision_ = 0;
  // The bundles take turns in identifier order.
  BundleId last_candidate_id_{};
  TimePoint next_start_time_ = distant_past;
};

}  // namespace stackbond
