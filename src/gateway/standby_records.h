#pragma once

// The records between the gateway that holds a shard and its standby, in the encoding of a trunk. The standby connects.

#include "base/time.h"
#include "wire/trunk.h"

namespace stackbond::standby {

// The holder may write to the core until this long after it sent a Heartbeat that the standby has answered.
inline constexpr Duration lease_duration = 500ms;
inline constexpr Duration heartbeat_interval = 50ms;
// Each heartbeat postpones a takeover, also one whose answer cannot reach a holder that receives nothing.
inline constexpr int max_unanswered_heartbeat_count = 4;

// The standby's first record.
struct Offer {
  GatewayId shard_id{};
  GatewayId gateway_id{};
  Incarnation tenure{};
  STACKBOND_FIELDS(shard_id, gateway_id, tenure);
};

// The standby promises not to take the shard for lease_duration.
struct Grant {
  // That of the answered Heartbeat.
  uint64_t send_time = 0;
  // The latest revision of the shard's record that the standby has read.
  uint64_t record_revision = 0;
  bool has_complete_replica = false;
  bool has_quorum = false;
  bool is_hearing_servers = false;
  bool is_draining = false;
  STACKBOND_FIELDS(send_time, record_revision, has_complete_replica, has_quorum, is_hearing_servers, is_draining);
};

// After a Handover: the core has started to send the shard's packets to the standby.
struct RouteChanged {
  STACKBOND_FIELDS();
};

// From the holder that a takeover has replaced: how many downstream packets of the bundle the shard had read in all
// when the core's route left that holder.
struct DeposedCount {
  BundleId bundle_id{};
  uint64_t packet_count = 0;
  STACKBOND_FIELDS(bundle_id, packet_count);
};

// Precedes the DeposedCount records.
struct DeposedReport {
  Incarnation tenure{};
  uint64_t unattributed_count = 0;
  STACKBOND_FIELDS(tenure, unattributed_count);
};

struct Refusal {
  STACKBOND_FIELDS();
};

struct Heartbeat {
  // The holder's clock in microseconds.
  uint64_t send_time = 0;
  // Every bundle has been sent on this connection.
  bool is_replica_complete = false;
  uint64_t unattributed_count = 0;
  // The holder is not draining and has no ledger quorum, so it cannot remove a standby that ends.
  bool is_standby_required = false;
  STACKBOND_FIELDS(send_time, is_replica_complete, unattributed_count, is_standby_required);
};

struct BundleState {
  BundleId bundle_id{};
  Epoch epoch{};
  Incarnation incarnation{};
  uint32_t min_claim_index = 0;
  trunk::Token trunk_token{};
  bool is_released = false;
  // The packets in its BundleQueue.
  uint64_t held_count = 0;
  SubscriberAddresses addresses;
  // Separated by spaces.
  ByteView routed_prefixes;
  uint64_t sequence_error_count = 0;
  BundleAccount account;
  STACKBOND_FIELDS(bundle_id, epoch, incarnation, min_claim_index, trunk_token, is_released, held_count, addresses,
                   routed_prefixes, sequence_error_count, account);
};

// The holder writes nothing more to the core, and the replica is exact.
struct Handover {
  // The trunks that were suspended with no record in flight.
  std::vector<trunk::Token> trunk_tokens;
  // The bundles whose downstream packets stay held until their next claim.
  std::vector<BundleId> held_bundle_ids;
  uint64_t unattributed_count = 0;
  STACKBOND_FIELDS(trunk_tokens, held_bundle_ids, unattributed_count);
};

// After a Handover: a downstream packet that reached the previous holder.
struct ForwardedPacket {
  BundleId bundle_id{};
  ByteView packet;
  STACKBOND_FIELDS(bundle_id, packet);
};

struct ForwardingFinished {
  // What the previous holder's kernel has dropped since the Handover.
  uint64_t unattributed_count = 0;
  STACKBOND_FIELDS(unattributed_count);
};

using StandbyRecords = trunk::RecordList<Offer, Grant, RouteChanged, DeposedReport, DeposedCount>;
using HolderRecords = trunk::RecordList<Refusal, Heartbeat, BundleState, Handover, ForwardedPacket, ForwardingFinished>;

}  // namespace stackbond::standby
