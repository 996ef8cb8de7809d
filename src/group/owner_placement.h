#pragma once

// Which server should own a bundle. Auctions, separation moves and `stackbondctl rebalance` share these pure functions.

#include <compare>
#include <map>
#include <optional>
#include <string>

#include "base/address.h"
#include "base/counters.h"
#include "base/ids.h"
#include "ledger/cells.h"
#include "ledger/records.pb.h"

namespace stackbond {

// Where a server or a gateway runs.
struct Location {
  std::string host;
  std::optional<IpAddress> address;
  std::string zone;
};

Location get_location(const ledger::MemberRecord& record);
Location get_location(const ledger::GatewayRecord& record);
// Equal addresses also count, because a configuration file may name the host of only one of the two processes.
bool is_same_host(const Location& first, const Location& second);

// The location of a missing role is empty, and shares no host.
struct ShardLocations {
  Location holder;
  Location standby;
  ShardPosition position;
};

std::map<ShardId, ShardLocations> locate_shards(const std::map<ShardId, ledger::ShardRecord>& shards,
                                                const std::map<GatewayId, ledger::GatewayRecord>& gateways);
// Returns empty locations for an unknown shard.
const ShardLocations& find_shard_locations(const std::map<ShardId, ShardLocations>& shards, ShardId shard_id);

// How far an owner is from the gateways of its bundle, in ascending order of preference. The owner and the holder have
// the only two exact copies of the bundle's upstream position and byte counts. The standby is the next holder.
STACKBOND_NAMED_ENUM(Separation, holder_host, standby_host, other_host);

Separation get_separation(const Location& owner, const ShardLocations& shard);

struct OwnerCandidate {
  const Location& location;
  uint32_t seed = 0;
  // The free share of its scarcest resource.
  double headroom = 0;
  bool is_demoted = false;
  // It is short of CPU time or of buffers.
  bool is_busy = false;
  // The bundle is stalled, and its site is known to reach this server.
  bool is_proven = false;
  // From get_cell_distance(), or the maximum for a server that already has more than its share of the bundles.
  uint32_t cell_distance = 0;
};

// The highest rank wins. The fields are in descending order of weight.
struct OwnerRank {
  bool is_undemoted = false;
  bool is_proven = false;
  uint32_t seed = 0;
  bool avoids_holder = false;
  // With three hosts only one server avoids both gateways, so the standby's host must take over when that is busy.
  bool has_spare_resources = false;
  // The downstream bytes then cross no link between zones.
  bool shares_holder_zone = false;
  bool avoids_standby = false;
  // What a cell cannot take goes to its neighbours, which adds the fewest trunks.
  int64_t cell_proximity = 0;
  double headroom = 0;

  friend auto operator<=>(const OwnerRank&, const OwnerRank&) = default;
};

OwnerRank rank_owner(const OwnerCandidate& candidate, const ShardLocations& shard);

}  // namespace stackbond
