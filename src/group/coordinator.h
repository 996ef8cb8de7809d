#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/timer_queue.h"
#include "group/auction.h"
#include "group/move_limiter.h"
#include "group/partition_cache.h"
#include "group/site_request.h"

namespace stackbond {

// Runs an Auction for each bundle of this server's partitions that needs an owner: for a join, an orphan or a stall.
class Coordinator {
 public:
  struct Callbacks {
    std::function<void(ServerId owner_id, const SiteRequest&)> forward_request;
    std::function<void(const SiteRequest&, RefusalReason)> refuse_request;
  };

  Coordinator(ControlContext& context, const Directory& directory, const PartitionCache& cache, Messenger& messenger,
              Callbacks callbacks)
      : context_(context),
        directory_(directory),
        cache_(cache),
        callbacks_(std::move(callbacks)),
        environment_{context, directory, messenger} {}

  // `request` is an authentic join request of a bundle without an owner, or any request of an orphan.
  void handle_request(const SiteRequest& request);
  // `request` is an authentic stall report that proves a stall in the current epoch.
  void handle_site_stall(const SiteRequest& request);
  void handle_owner_stall(ServerId sender, const control::BundleEpoch& report);
  void handle_record_change(BundleId bundle_id, const VersionedRecord& versioned);
  void handle_directory_change();
  void handle_bid(ServerId sender, const control::Bid& bid) { environment_.bid_book.handle_bid(sender, bid); }
  void handle_award_response(ServerId sender, const control::AwardResponse& response);
  TimePoint poll();

 private:
  struct Stall {
    Epoch epoch{};
    ServerId owner_id{};
    // Until when the latest report of each kind counts.
    TimePoint site_expiry_time = distant_past;
    TimePoint owner_expiry_time = distant_past;
  };

  struct Entry {
    Entry(AuctionEnvironment& environment, BundleId bundle_id) : auction(environment, bundle_id) {}

    Auction auction;
    WaitingRequests waiting;
    std::optional<Stall> stall;
    // The auction's deadline as it is in timers_.
    TimePoint queued_deadline = no_deadline;
  };

  // Returns how long the orphan is still left to a first-ranked coordinator that is placing others.
  [[nodiscard]] Duration get_remaining_deferral(BundleId bundle_id) const;
  Entry& get_entry(BundleId bundle_id);
  Stall& get_stall(BundleId bundle_id);
  // Call it after each change of the entry's auction.
  void schedule_auction(BundleId bundle_id, Entry& entry);
  void run_auction(BundleId bundle_id, Entry& entry);
  // Returns nothing if the bundle needs no auction.
  [[nodiscard]] std::optional<AuctionCriteria> make_criteria(const Entry& entry,
                                                             const ledger::BundleRecord& record) const;
  // Returns why the stalled bundle must not move now. Requires fresh bids.
  std::optional<RefusalReason> check_stall(BundleId bundle_id, const Stall& stall, ShardId shard_id);
  void send_award(BundleId bundle_id, Entry& entry, const VersionedRecord& versioned, AuctionKind kind);
  void send_replacement_notice(ServerId owner_id, BundleId bundle_id, Epoch epoch);
  void forward_waiting_requests(Entry& entry, ServerId owner_id) const;
  void finish_auction(BundleId bundle_id);

  ControlContext& context_;
  const Directory& directory_;
  const PartitionCache& cache_;
  Callbacks callbacks_;
  AuctionEnvironment environment_;
  MoveLimiter move_limiter_;
  std::map<BundleId, Entry> entries_;
  // The auctions in the state `bidding`.
  std::set<BundleId> bidding_ids_;
  TimerQueue<BundleId> timers_;
  // By other first-ranked coordinator: when an orphan that was left to it last got an owner.
  std::map<ServerId, TimePoint> placement_times_;
  // When an orphan was last left to any of them, or got an owner.
  TimePoint last_orphan_time_ = distant_past;
};

}  // namespace stackbond
