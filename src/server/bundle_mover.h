#pragma once

#include <deque>
#include <map>

#include "group/bid_book.h"
#include "server/ownership.h"

namespace stackbond {

// The planned moves of this server's bundles: all of them while it is draining, and its share of a rebalance. For each,
// the worker flushes the bundle, and this server then awards it to a bidder, which commits and claims it like an
// orphan. The award only proposes, so a move that races with a failure is as safe as two auctions for one bundle.
class BundleMover {
 public:
  BundleMover(ControlContext& context, const Directory& directory, Messenger& messenger, Ownership& ownership,
              uint16_t worker_count, Ownership::CommandSink post_command)
      : context_(context),
        directory_(directory),
        messenger_(messenger),
        ownership_(ownership),
        worker_count_(worker_count),
        post_command_(std::move(post_command)),
        bid_book_(context, directory, messenger) {}

  void handle_directory_change(Incarnation own_incarnation);
  void handle_bid(ServerId sender, const control::Bid& bid) { bid_book_.handle_bid(sender, bid); }
  void handle_award_response(ServerId sender, const control::AwardResponse& response);
  void handle_event(BundleFlushed event);
  TimePoint poll(bool is_draining);

 private:
  enum class State { flushing, unassigned, awarded, accepted };

  struct Move {
    State state = State::flushing;
    Epoch epoch{};
    GatewayId gateway_id{};
    // The destination of a rebalance. A drain has none and takes the best bidder.
    ServerId required_id{};
    ServerId winner_id{};
    Incarnation winner_incarnation{};
    std::vector<ServerId> excluded_ids;
    Bytes handover;
    int award_count = 0;
    TimePoint next_award_time;
    // The move is cancelled at this time.
    TimePoint deadline;
  };

  struct Transfer {
    ServerId destination_id{};
    uint32_t remaining_count = 0;
  };

  TimePoint start_moves(bool is_draining);
  void resign_if_cut_off();
  void start_move(BundleId bundle_id, ServerId required_id);
  // Returns false if the move must be cancelled.
  bool advance_move(BundleId bundle_id, Move& move);
  bool select_winner(Move& move);
  void send_award(BundleId bundle_id, Move& move);
  void cancel_move(BundleId bundle_id);

  ControlContext& context_;
  const Directory& directory_;
  Messenger& messenger_;
  Ownership& ownership_;
  uint16_t worker_count_;
  Ownership::CommandSink post_command_;
  BidBook bid_book_;
  std::map<BundleId, Move> moves_;
  std::deque<Transfer> transfers_;
  Revision rebalance_revision_ = 0;
  // The bundles take turns in identifier order.
  BundleId last_candidate_id_{};
  TimePoint next_start_time_ = distant_past;
  // Since when no server that takes channels has answered a bid request.
  TimePoint cut_off_time_ = no_deadline;
};

}  // namespace stackbond
