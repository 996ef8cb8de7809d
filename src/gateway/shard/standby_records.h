#pragma once

// The records between the gateway that holds a shard and the other gateways, in the encoding of a trunk. The other
// gateway connects, and starts with an Offer, a ForwardingStart, a PositionReport or a PositionRequest.

#include "base/timing.h"
#include "gateway/shard/role_placement.h"
#include "wire/witness.h"

namespace stackbond::standby {

inline constexpr Duration heartbeat_interval = timing::heartbeat_interval;
// One heartbeat carries this many bundles at most, which takes about a millisecond.
inline constexpr size_t max_replication_batch_size = 2048;
// Each heartbeat postpones a takeover, also one whose answer cannot reach a holder that receives nothing.
inline constexpr int max_unanswered_heartbeat_count = 4;
// After so much silence, the holder removes its standby from the record and the standby prepares a takeover.
inline constexpr Duration response_timeout = max_unanswered_heartbeat_count * heartbeat_interval;
// The holder may write to the core until this long after it asked for the grants of its lease. The second term is for
// the commit that lets the ledger replace failed witnesses.
inline constexpr Duration lease_duration = response_timeout + timing::progress_timeout;
// The holder closes a connection that has been silent for this long.
inline constexpr Duration link_timeout = 2 * lease_duration;
// A packet that has passed the deadline filter reaches the core within this time.
inline constexpr Duration core_port_delay = 30ms;
// From a voter's last grant until a successor may write. It allows a difference of 4% between two clock rates.
inline constexpr Duration takeover_delay = lease_duration + lease_duration / 25 + core_port_delay;
// The latest abort that leaves time for a takeover and for the owners' claims.
inline constexpr Duration handover_commit_timeout = timing::resume_limit - 2 * takeover_delay;

static_assert(takeover_delay + timing::progress_timeout < timing::stall_timeout,
              "a takeover must restore the service before a stall moves bundles");

// These two convert between a local time, which is distant_past if unknown, and its age in microseconds.
inline std::optional<uint64_t> encode_age(TimePoint time, TimePoint now) {
  return time == distant_past ? std::nullopt : std::optional<uint64_t>((now - time).count());
}

inline TimePoint decode_age(std::optional<uint64_t> age, TimePoint now) {
  return age ? now - Duration(*age) : distant_past;
}

// Asks to be the standby.
struct Offer {
  ShardId shard_id{};
  GatewayId gateway_id{};
  Incarnation tenure{};
  GatewayHealth health;
  // The sender's clock in microseconds.
  AppendedField<uint64_t> standby_time;
  STACKBOND_FIELDS(shard_id, gateway_id, tenure, health, standby_time);
};

// The answer to a Heartbeat: the standby has not begun a takeover.
struct Grant {
  // That of the answered Heartbeat.
  uint64_t send_time = 0;
  // The latest revision of the shard's record that the standby has read before a successful request to the ledger.
  // A planned handover waits for it.
  uint64_t record_revision = 0;
  bool has_complete_replica = false;
  GatewayHealth health;
  // As in an Offer.
  AppendedField<uint64_t> standby_time;
  STACKBOND_FIELDS(send_time, record_revision, has_complete_replica, health, standby_time);
};

// The records of peer_records.h follow.
struct ForwardingStart {
  ShardId shard_id{};
  GatewayId gateway_id{};
  // The receiver's.
  Incarnation tenure{};
  STACKBOND_FIELDS(shard_id, gateway_id, tenure);
};

struct FinalPosition {
  BundleId bundle_id{};
  SessionId session_id{};
  SequenceNumber position = 0;
  STACKBOND_FIELDS(bundle_id, session_id, position);
};

// The upstream positions at the end of `tenure`, from its replaced holder. The successor answers with an empty message.
struct PositionReport {
  ShardId shard_id{};
  Incarnation tenure{};
  std::vector<FinalPosition> positions;
  bool is_last = false;
  STACKBOND_FIELDS(shard_id, tenure, positions, is_last);
};

// From the first holder in a restored ledger, once the lease of `tenure` has ended. The holder of that tenure may not
// have reached that ledger yet. It closes the connection, and sends its PositionReport to `successor_address`.
struct PositionRequest {
  ShardId shard_id{};
  Incarnation tenure{};
  SocketAddress successor_address;
  STACKBOND_FIELDS(shard_id, tenure, successor_address);
};

// The receiver closes the connection.
struct Refusal {
  STACKBOND_FIELDS();
};

struct Heartbeat {
  // The holder's clock in microseconds.
  uint64_t send_time = 0;
  // Every bundle has been sent on this connection.
  bool is_replica_complete = false;
  // The holder is not draining and has no ledger quorum, so it cannot remove a standby that ends.
  bool is_standby_required = false;
  // Of ShardState::accounted_time.
  std::optional<uint64_t> accounted_age;
  // Of the latest Grant, in microseconds. It stands for the heartbeat's delay if `min_standby_time` is missing.
  uint64_t round_trip = 0;
  // A lower bound of the send time on the standby's clock, which holds for any delay in either direction.
  AppendedField<std::optional<uint64_t>> min_standby_time;
  STACKBOND_FIELDS(send_time, is_replica_complete, is_standby_required, accounted_age, round_trip, min_standby_time);
};

struct BundleState {
  BundleId bundle_id{};
  Epoch epoch{};
  Incarnation incarnation{};
  uint32_t min_claim_index = 0;
  trunk::Token trunk_token{};
  bool is_released = false;
  SubscriberAddresses addresses;
  // Separated by spaces.
  ByteView routed_prefixes;
  UpstreamPosition position;
  // An encoded Account.
  ByteView account;
  STACKBOND_FIELDS(bundle_id, epoch, incarnation, min_claim_index, trunk_token, is_released, addresses, routed_prefixes,
                   position, account);
};

// The holder writes nothing more to the core, and the replica is exact.
struct Handover {
  // The trunks that were suspended with no record in flight.
  std::vector<trunk::Token> trunk_tokens;
  // The bundles whose downstream packets stay held until their next claim.
  std::vector<BundleId> held_bundle_ids;
  std::optional<uint64_t> accounted_age;
  // For how many microseconds the core has sent the holder nothing, if its path is down.
  uint64_t core_silence_duration = 0;
  // As in a Heartbeat.
  AppendedField<std::optional<uint64_t>> min_standby_time;
  STACKBOND_FIELDS(trunk_tokens, held_bundle_ids, accounted_age, core_silence_duration, min_standby_time);
};

// After a Handover: the successor's commit, for a previous holder that cannot read the ledger. That closes the
// connection.
struct HandoverCommitted {
  uint64_t revision = 0;
  // A ledger::ShardRecord.
  ByteView record;
  STACKBOND_FIELDS(revision, record);
};

// After a Handover: the successor will never serve the tenure that it has proposed, so the holder may resume its own.
// The holder closes the connection.
struct HandoverAborted {
  STACKBOND_FIELDS();
};

using StandbyRecords =
    RecordList<Offer, Grant, ForwardingStart, HandoverCommitted, HandoverAborted, PositionReport, PositionRequest>;
using HolderRecords = RecordList<Refusal, Heartbeat, BundleState, Handover>;

}  // namespace stackbond::standby
