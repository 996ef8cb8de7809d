#include "ctl/maintenance.h"

#include <algorithm>

#include "group/bid_book.h"
#include "group/seed_bid.h"
#include "ledger/keys.h"
#include "ledger/stamp.h"
#include "provisioning/change_fence.h"
#include "provisioning/provisioning_keys.h"

namespace stackbond {
namespace {

struct Share {
  const ServerLoad* server = nullptr;
  uint32_t seed = 0;
  Location location;
  // By shard: the bundles that no transfer takes yet.
  std::map<ShardId, uint32_t> movable_counts;
  int64_t bundle_count = 0;
  uint64_t capacity = 0;
  // The bundles above the server's share, or below it if negative.
  int64_t surplus = 0;
  bool is_rounded_down = false;
};

// Divides up to `bundle_count` bundles among `shares`, and returns how many fit.
uint64_t divide_bundles(std::vector<Share>& shares, uint64_t bundle_count) {
  uint64_t total_capacity = 0;
  uint64_t total_weight = 0;
  for (const Share& share : shares) {
    total_capacity += share.capacity;
    total_weight += share.server->member.max_bundles();
  }
  bundle_count = std::min(bundle_count, total_capacity);
  uint64_t remainder = bundle_count;
  for (Share& share : shares) {
    const uint64_t weighted_count = bundle_count * share.server->member.max_bundles();
    const uint64_t count = std::min(share.capacity, weighted_count / total_weight);
    share.surplus = share.bundle_count - static_cast<int64_t>(count);
    share.is_rounded_down = weighted_count % total_weight != 0;
    remainder -= count;
  }
  // Rounding up where the bundles already are saves moves.
  std::ranges::stable_sort(shares, std::greater(),
                           [](const Share& share) { return std::pair(share.is_rounded_down, share.surplus); });
  for (size_t index = 0; remainder > 0; index = (index + 1) % shares.size()) {
    Share& share = shares[index];
    if (share.bundle_count - share.surplus == static_cast<int64_t>(share.capacity)) continue;
    --share.surplus;
    --remainder;
  }
  return bundle_count;
}

std::vector<Share> compute_shares(const std::vector<ServerLoad>& servers, size_t absent_bidder_count) {
  std::map<uint32_t, std::vector<Share>, std::greater<>> shares_by_seed;
  uint64_t bundle_count = 0;
  size_t bidder_count = absent_bidder_count;
  for (const ServerLoad& server : servers) {
    const auto seed = SeedBid::parse(server.member.seed_bid()).value_or(SeedBid()).get_value();
    if (!seed || server.member.max_bundles() == 0) continue;
    Share& share =
        shares_by_seed[*seed].emplace_back(Share{&server, *seed, get_location(server.member), server.bundle_counts});
    for (const auto& [shard_id, count] : server.bundle_counts) share.bundle_count += count;
    bundle_count += share.bundle_count;
    ++bidder_count;
  }
  std::vector<Share> all_shares;
  for (auto& [seed, shares] : shares_by_seed) {
    for (Share& share : shares) share.capacity = get_max_new_bundles(share.server->member.max_bundles(), bidder_count);
    bundle_count -= divide_bundles(shares, bundle_count);
    all_shares.insert(all_shares.end(), shares.begin(), shares.end());
  }
  return all_shares;
}

bool has_separate_server(const std::vector<Share>& shares, const Share& owner) {
  return std::ranges::any_of(shares, [&](const Share& other) {
    return other.seed >= owner.seed && !is_same_host(other.location, owner.location);
  });
}

// Takes up to `max_count` of the bundles of `source` in the order of its BundleMover, and returns their number.
int64_t take_bundles(Share& source, const Share& destination, int64_t max_count, bool avoids_holder,
                     const std::map<ShardId, ShardLocations>& shards) {
  int64_t taken_count = 0;
  for (const Separation separation : {Separation::other_host, Separation::standby_host, Separation::holder_host}) {
    if (separation == Separation::holder_host && avoids_holder) break;
    for (auto& [shard_id, count] : source.movable_counts) {
      if (get_separation(destination.location, find_shard_locations(shards, shard_id)) != separation) continue;
      const auto shard_count = static_cast<uint32_t>(std::min<int64_t>(count, max_count - taken_count));
      count -= shard_count;
      taken_count += shard_count;
    }
  }
  return taken_count;
}

// `make_change` gets the entry of `key` in each attempt.
void commit_maintenance_change(LedgerClient& client, const std::string& key,
                               const std::function<Transaction(const KeyValue&)>& make_change) {
  while (true) {
    ChangeFence fence(client, maintenance_subject);
    if (fence.commit_change(make_change(client.read_keys({key}).front()))) return;
  }
}

Transaction make_stamped_deletion(const KeyValue& entry) {
  Transaction transaction = make_replacement(entry, std::nullopt);
  transaction.writes.push_back(make_tombstone(entry));
  return transaction;
}

void set_drained(LedgerClient& client, const std::string& key, bool is_drained) {
  if (is_drained) return commit_drain(client, key, [] {});
  commit_maintenance_change(client, key, make_stamped_deletion);
}

}  // namespace

void commit_drain(LedgerClient& client, const std::string& drain_key, const std::function<void()>& check_capacity) {
  commit_maintenance_change(client, std::string(drain_lock_key), [&](const KeyValue& lock) {
    check_capacity();
    Transaction transaction = make_replacement(lock, "");
    transaction.writes.push_back({drain_key, std::string()});
    return transaction;
  });
}

std::set<std::string> list_drain_keys(LedgerClient& client) {
  std::set<std::string> keys;
  for (const std::string_view prefix : {drained_server_prefix, drained_gateway_prefix}) {
    for (const KeyValue& entry : client.read_prefix(std::string(prefix))) keys.insert(entry.key);
  }
  return keys;
}

ledger::RebalanceRecord plan_rebalance(const std::vector<ServerLoad>& servers,
                                       const std::map<ShardId, ShardLocations>& shards, size_t absent_bidder_count) {
  std::vector<Share> shares = compute_shares(servers, absent_bidder_count);
  ledger::RebalanceRecord record;
  for (Share& source : shares) {
    for (Share& destination : shares) {
      const int64_t max_count = std::min(source.surplus, -destination.surplus);
      if (max_count <= 0) continue;
      const int64_t count =
          take_bundles(source, destination, max_count, has_separate_server(shares, destination), shards);
      if (count == 0) continue;
      source.surplus -= count;
      destination.surplus += count;
      ledger::RebalanceRecord::Transfer& transfer = *record.add_transfers();
      transfer.set_source_id(to_underlying(source.server->server_id));
      transfer.set_source_incarnation(source.server->member.incarnation());
      transfer.set_destination_id(to_underlying(destination.server->server_id));
      transfer.set_bundle_count(static_cast<uint32_t>(count));
    }
  }
  return record;
}

void set_server_drained(LedgerClient& client, ServerId server_id, bool is_drained) {
  set_drained(client, make_drain_key(server_id), is_drained);
}

void set_gateway_drained(LedgerClient& client, GatewayId gateway_id, bool is_drained) {
  set_drained(client, make_drain_key(gateway_id), is_drained);
}

void remove_gateway(LedgerClient& client, GatewayId gateway_id) {
  set_gateway_drained(client, gateway_id, false);
  commit_maintenance_change(client, make_gateway_key(gateway_id), [](const KeyValue& entry) {
    return entry.revision != 0 ? make_stamped_deletion(entry) : Transaction();
  });
}

void set_rebalance(LedgerClient& client, const std::optional<ledger::RebalanceRecord>& record) {
  commit_maintenance_change(client, std::string(rebalance_key), [&](const KeyValue& entry) {
    return make_replacement(entry, record ? std::optional(record->SerializeAsString()) : std::nullopt);
  });
}

}  // namespace stackbond
