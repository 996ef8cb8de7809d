#pragma once

// Who stands by for a shard and when the shard moves, as pure functions of the shard's record, of the ranking and of
// the health that each gateway reports of itself. Safety does not depend on them.

#include <optional>

#include "gateway/path/path_state.h"
#include "ledger/records.pb.h"
#include "wire/codec.h"

namespace stackbond {

// What one gateway thread knows of itself, from its PathMonitor, its ServiceHealth and its ThreadLoad.
struct GatewayHealth {
  PathQuality path_quality = PathQuality::full;
  PathQuality lasting_path_quality = PathQuality::full;
  PathQuality stable_path_quality{};
  uint32_t working_trunk_count = 0;
  // Their minimum over the last seconds, and their maximum over the time that a Grant takes.
  uint32_t steady_trunk_count = 0;
  uint32_t peak_trunk_count = 0;
  bool has_late_trunk = false;
  bool lacks_trunks = false;
  bool has_quorum = false;
  // Every other client of the ledger has had time to notice the same failure, or the same return.
  bool has_lost_ledger = false;
  bool has_steady_quorum = false;
  bool is_draining = false;
  // The drain is so new that the core still has the standby's routes.
  bool is_drain_new = false;
  bool is_overloaded = false;
  bool is_held_down = false;
  // The last two are of one shard. It has just been removed as the standby because of a fault.
  bool is_suspected = false;
  // For how many microseconds it has been the standby without a stable path.
  uint64_t unstable_path_duration = 0;
  STACKBOND_FIELDS(path_quality, lasting_path_quality, stable_path_quality, working_trunk_count, steady_trunk_count,
                   peak_trunk_count, has_late_trunk, lacks_trunks, has_quorum, has_lost_ledger, has_steady_quorum,
                   is_draining, is_drain_new, is_overloaded, is_held_down, is_suspected, unstable_path_duration);

  [[nodiscard]] bool has_stable_path() const { return stable_path_quality != PathQuality::none; }
};

// The lowest value is the best standby. The second is ShardDirectory::get_standby_rank().
using StandbyOrder = std::pair<ledger::StandbyFitness, size_t>;

// How a gateway rates itself. It offers if that beats the record's standby, or if there is none.
ledger::StandbyFitness rate_standby(const GatewayHealth& health, bool accepts_drained_standby);
// How the holder rates it. A holder that needs a successor waits only briefly for a standby's routes.
ledger::StandbyFitness rate_standby(const GatewayHealth& health, const GatewayHealth& holder);
// Only as the standby does a drained gateway have a route, which shows whether it has the path that the holder lacks.
bool accepts_drained_standby(const GatewayHealth& holder);

// The gateway that is connected to the holder: the standby, or a candidate for a vacancy.
struct PlacementPeer {
  GatewayId id{};
  // As of its latest Grant.
  GatewayHealth health;
  bool has_complete_replica = false;
  // For how long no Grant has been late. Nothing while one is.
  std::optional<Duration> responsive_duration;
  // A Grant has just arrived, however late it was.
  bool has_recent_grant = false;
  // The ranking prefers it to the holder.
  bool outranks_holder = false;
  // No better candidate can be on its way: it is the best standby of the ranking, or has offered after the vacancy
  // began.
  bool is_first_choice = false;
  // It was the standby until a better gateway offered. That one's next offer is later by its rank.
  bool was_outranked = false;
};

struct PlacementInput {
  const ledger::ShardRecord& record;
  // Since the record or the ranking last changed.
  Duration record_age{};
  size_t gateway_count = 0;
  GatewayHealth holder;
  bool has_lease = true;
  // Its path is degraded only by routers that may still follow in time.
  bool awaits_late_routers = false;
  // It drains only because of its own stalls.
  bool is_slow = false;
  // Its shards would add to those that the others still hold for a returning gateway.
  bool awaits_returns = false;
  std::optional<PlacementPeer> peer;
  // Since the standby's latest Grant, and whether some or most of the holder's trunks have worked meanwhile.
  Duration standby_silence{};
  bool has_later_trunk_message = false;
  bool are_most_trunks_working = false;
  // A better standby than the record's has offered.
  bool is_standby_outranked = false;
};

// The first three do not wait for the owners or the ledger.
STACKBOND_NAMED_ENUM(HandoverReason, no_lease_and_no_ledger, core_path_down, trunks_silent_or_late, core_path_degraded,
                     drain, placement);

constexpr bool is_planned(HandoverReason reason) { return reason >= HandoverReason::core_path_degraded; }

// The part of a shard's record that the placement writes.
struct StandbyFields {
  static StandbyFields from_record(const ledger::ShardRecord& record);
  void write_to(ledger::ShardRecord& record) const;

  GatewayId standby_id{};
  ledger::StandbyFitness standby_fitness{};
  GatewayId failed_standby_id{};
  bool accepts_drained_standby = false;
  bool needs_successor = false;

  friend bool operator==(const StandbyFields&, const StandbyFields&) = default;
};

struct Placement {
  // What the record should have.
  StandbyFields standby;
  // The peer cannot fill the vacancy, and its connection should be closed.
  bool rejects_peer = false;
  // The peer should hold the shard.
  std::optional<HandoverReason> handover;
};

Placement decide_placement(const PlacementInput& input);

}  // namespace stackbond
