#pragma once

#include <boost/container/static_vector.hpp>
#include <deque>
#include <optional>

#include "base/counters.h"
#include "base/ids.h"
#include "base/time.h"
#include "group/owner_placement.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

namespace management {
class BundleCensus;
class Response;
}  // namespace management

// Why a bundle's owner or epoch changed. docs/troubleshooting.md describes each.
STACKBOND_NAMED_ENUM(EpochReason, join, new_session, owner_failure, resignation, reassignment, planned_move, idle,
                     subscriber_change, suspension, removal, stall);

// Returns nothing if neither the epoch nor the owner differs. `has_previous_owner_failed` is false for an owner that is
// still a member or has shut down in order.
std::optional<EpochReason> classify_epoch_change(const ledger::BundleRecord& previous,
                                                 const ledger::BundleRecord& current, bool has_previous_owner_failed);

// The best bids of one auction.
struct BidRanking {
  struct Bid {
    OwnerRank rank;
    ServerId server_id{};

    friend auto operator<=>(const Bid&, const Bid&) = default;
  };

  void add_bid(const Bid& bid);

  // Best first.
  boost::container::static_vector<Bid, 4> bids;
  uint16_t eligible_count = 0;
};

// The recent epochs of the bundles that this server coordinates, for stackbondctl. It is derived from the records that
// a coordinator watches anyway, so it adds nothing to a commit or an auction (journal/observability.md).
class EpochLog {
 public:
  // Of changes, and of auctions. The oldest are discarded.
  static constexpr size_t max_entry_count = 32768;
  static constexpr size_t max_changes_per_query = 16;

  struct Change {
    BundleId bundle_id{};
    Epoch epoch{};
    ServerId owner_id{};
    ServerId previous_owner_id{};
    EpochReason reason{};
    TimePoint time;
    Revision revision = 0;
  };

  // Both coordinators record a change, and only the first-ranked one counts it.
  void record_change(const Change& change, bool is_counted);
  // `epoch` is the one that the winner will commit.
  void record_auction(BundleId bundle_id, Epoch epoch, const BidRanking& ranking);

  // Adds the bundle's latest changes to `response`, newest first.
  void describe_changes(BundleId bundle_id, TimePoint now, management::Response& response) const;
  [[nodiscard]] const Counters<EpochReason>& get_counters() const { return counters_; }

 private:
  struct Auction {
    BundleId bundle_id{};
    Epoch epoch{};
    BidRanking ranking;
  };

  std::deque<Change> changes_;
  std::deque<Auction> auctions_;
  Counters<EpochReason> counters_;
};

}  // namespace stackbond
