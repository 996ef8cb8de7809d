#pragma once

#include "group/bid_book.h"
#include "group/queue_progress.h"
#include "group/versioned_record.h"

namespace stackbond {

// What the auctions of one auctioneer share.
struct AuctionEnvironment {
  ControlContext& context;
  const Directory& directory;
  Messenger& messenger;
  BidBook bid_book{context, directory, messenger};
  // Of each winner's answers to awards, and of its commits.
  std::map<ServerId, QueueProgress> answer_progress;
  std::map<ServerId, QueueProgress> commit_progress;
  // The auctioneer's open auctions.
  size_t auction_count = 0;
};

//   delayed   It waits for a retry, or for another auctioneer.
//   bidding   It needs a winner.
//   reserved  It has a winner, and the award is due.
//   awarded   The winner has not answered the award.
//   accepted  The winner is committing.
STACKBOND_NAMED_ENUM(AuctionState, delayed, bidding, reserved, awarded, accepted);

// Finds the next owner of one bundle, for any AuctionKind. It only proposes: the winner's commit decides, so two
// auctions for one bundle cost a retry and never yield two owners. Its auctioneer destroys it when the bundle's record
// changes.
class Auction {
 public:
  // An unanswered award is sent `max_award_count` times before the next bidder gets it.
  Auction(AuctionEnvironment& environment, BundleId bundle_id, int max_award_count = 1)
      : environment_(environment), bundle_id_(bundle_id), max_award_count_(max_award_count) {}

  [[nodiscard]] AuctionState get_state() const { return state_; }
  // Returns when handle_timeout() is due.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  // Requires a state from `reserved` on.
  [[nodiscard]] ServerId get_winner_id() const { return winner_id_; }

  void delay_bidding(Duration delay) { set_state(AuctionState::delayed, delay); }
  // Has no effect unless the state is `delayed`.
  void end_delay();
  // Requires `bidding`, which it leaves once the bids are fresh. Without a winner it returns the reason, and retries
  // after a delay.
  std::optional<RefusalReason> select_winner(const AuctionCriteria& criteria);
  // Requires `reserved`. Returns the award for the caller to complete.
  control::Award& send_award(const VersionedRecord& versioned);

  void handle_award_response(ServerId sender, bool is_accepted);
  void handle_commit(ServerId owner_id);
  void handle_directory_change();
  void handle_timeout();

 private:
  void set_state(AuctionState state, std::optional<Duration> timeout = std::nullopt);
  // Both are for the states `awarded` and `accepted`.
  void await_winner(AuctionState state);
  [[nodiscard]] TimePoint find_winner_deadline() const;
  std::variant<ServerId, RefusalReason> find_winner(const AuctionCriteria& criteria);

  AuctionEnvironment& environment_;
  BundleId bundle_id_;
  int max_award_count_;
  AuctionState state_ = AuctionState::bidding;
  TimePoint deadline_ = no_deadline;
  ServerId winner_id_{};
  Incarnation winner_incarnation_{};
  int award_count_ = 0;
  // When the state became `awarded` or `accepted`.
  TimePoint request_time_;
  // The servers that have declined since the latest attempt that found no winner.
  std::vector<ServerId> declined_ids_;
  int failure_count_ = 0;
};

}  // namespace stackbond
