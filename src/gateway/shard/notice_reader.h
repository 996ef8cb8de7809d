#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/timing.h"
#include "ledger/scoped_watch.h"
#include "ledger/shard_layout.h"
#include "wire/management.pb.h"

namespace stackbond {

// Follows the notices of one shard, a bounded number per poll. At a standby it only keeps each bundle's latest notice.
// The commit of a tenure also writes a barrier among the notices, and a watch reports changes in order, so a new holder
// knows every earlier epoch once its barrier has arrived.
class NoticeReader {
 public:
  struct Notice {
    BundleId bundle_id{};
    ledger::BundleRecord record;
    Revision revision = 0;
    // Earlier changes of the record may have been missed.
    bool is_snapshot = false;
    // It arrived before start_delivery().
    bool is_stored = false;
  };
  using Handler = std::function<void(const Notice&)>;

  // `blocks` are the shard's, and outlive the reader.
  NoticeReader(Store& store, ShardId shard_id, const std::vector<PoolBlock>& blocks);

  static Transaction::Write make_barrier(ShardId shard_id, Incarnation tenure);

  // Handles at most `budget` notices, and lowers it by their number. Returns true if work is left.
  bool poll(size_t& budget);
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] bool has_barrier(Incarnation tenure) const;

  // From now on poll() passes the stored notices and all later ones to `handle_notice`, each bundle's in order.
  void start_delivery(Handler handle_notice) { handle_notice_ = std::move(handle_notice); }
  // Delivers the stored notice of `bundle_id` at once, if there is one. Requires start_delivery().
  void deliver_stored_notice(BundleId bundle_id);
  [[nodiscard]] bool has_stored_notice() const { return !stored_notices_.empty(); }

  // Appends the bundles' routed prefixes, and their addresses outside the shard's blocks.
  void append_subscriber_routes(bool is_preferred, std::vector<IpPrefix>& prefixes) const;
  // Returns whether those have changed since the previous call.
  bool take_route_change(TimePoint now);
  // Sets the notice and the notice_revision of `cached`, for a restore.
  void export_routed_prefixes(management::CachedRecord& cached) const;

 private:
  struct StoredNotice {
    std::string value;
    Revision revision = 0;
  };

  struct SubscriberRoutes {
    SubscriberAddresses addresses;
    IpPrefix ipv6_prefix;
    std::vector<IpPrefix> routed_prefixes;

    friend bool operator==(const SubscriberRoutes&, const SubscriberRoutes&) = default;
  };

  // A router uses the longest prefix whatever its preference. While a routed prefix is narrowed or widened, the standby
  // therefore announces the longer one later than the holder, and withdraws it earlier.
  struct NestedPrefix {
    IpPrefix prefix;
    // take_route_change() sets it.
    TimePoint expiry_time = no_deadline;
  };

  void add_nested_prefixes(BundleId bundle_id, const std::vector<IpPrefix>& prefixes,
                           const std::vector<IpPrefix>& outer_prefixes);
  void read_updates(size_t& budget);
  void read_entry(KeyValue entry, bool is_snapshot);
  void update_routes(BundleId bundle_id, const ledger::BundleRecord& record);
  [[nodiscard]] bool needs_host_route(uint32_t ipv4_address) const;

  ShardId shard_id_;
  const std::vector<PoolBlock>& blocks_;
  // The unread updates, and the next entry of the first one.
  std::deque<WatchUpdate> updates_;
  size_t entry_index_ = 0;
  bool is_loaded_ = false;
  // The latest barrier, and the latest one whose update has been read to its end.
  std::string read_barrier_;
  std::string passed_barrier_;
  // The same for the highest revision.
  Revision read_revision_ = 0;
  Revision passed_revision_ = 0;
  absl::btree_map<BundleId, StoredNotice> stored_notices_;
  Handler handle_notice_;
  std::map<BundleId, SubscriberRoutes> routes_;
  // The latest notice of each bundle, for a restore.
  absl::btree_map<BundleId, std::string> notice_values_;
  std::multimap<BundleId, NestedPrefix> nested_prefixes_;
  bool has_route_change_ = false;
  ScopedWatch watch_;
};

}  // namespace stackbond
