#pragma once

#include <optional>
#include <vector>

#include "wire/codec.h"
#include "wire/reasons.h"

namespace stackbond {

struct PacketCounts {
  uint64_t delivered = 0;
  uint64_t delivered_bytes = 0;
  uint64_t queue_dropped = 0;
  Counters<LossReason> undelivered;
  STACKBOND_FIELDS(delivered, delivered_bytes, queue_dropped, undelivered);
};

// What only a gateway sees. The values are ledger format: append only.
//   no_owner       A downstream packet found no owner.
//   queue_dropped  A downstream packet found its queue full, or was too large.
//   unconfirmed    A downstream packet was at a gateway that failed, or on its trunk.
//   failover       The bundle's gateway failed, so downstream packets may have reached no counter.
STACKBOND_NAMED_ENUM(GatewayEvent, no_owner, queue_dropped, unconfirmed, failover);

// A bundle's upstream position and its counters. The gateway keeps the authoritative account, and copies it to its
// standby and the ledger with some delay. The owner keeps an exact copy by applying the same operations.
class BundleAccount {
 public:
  struct State {
    // Downstream, in the current session. It comes first because a gateway changes nothing else for such a packet.
    uint64_t handed_count = 0;
    SessionId session_id{};
    // Without `has_position`, only a lower bound.
    SequenceNumber position = 0;
    bool has_position = false;
    std::vector<SequenceRange> undelivered_ranges;
    // Totals over all sessions, without the values that the fields below still hold.
    PacketCounts closed_up;
    PacketCounts closed_down;
    Counters<GatewayEvent> gateway_counts;
    // From start_recovery() until the next term: the `gateway_counts` of the copy that the recovery began with.
    std::optional<Counters<GatewayEvent>> recovered_counts;

    // Downstream, in the current session.
    uint64_t handed_before_term = 0;
    uint64_t dropped_before_term = 0;
    uint64_t dropped_in_term = 0;
    uint64_t sent_bytes_in_term = 0;
    uint64_t owner_failure_count = 0;
    // Until the site's next report: a failed gateway handed out an unknown number of packets beyond `handed_count`.
    bool is_handed_count_low = false;
    SiteReport report;

    STACKBOND_FIELDS(session_id, position, has_position, undelivered_ranges, closed_up, closed_down, gateway_counts,
                     recovered_counts, handed_count, handed_before_term, dropped_before_term, dropped_in_term,
                     sent_bytes_in_term, owner_failure_count, is_handed_count_low, report);
  };

  BundleAccount() = default;
  explicit BundleAccount(State state) : state_(std::move(state)) {}

  // Closes the previous session: its downstream packets of unknown fate become `unconfirmed`.
  void start_session(SessionId session_id);
  // Marks the account as a delayed copy of a failed gateway's, which held `held_count` downstream packets. The position
  // is unknown until an owner's copy or the next record_undelivered() sets it.
  void start_recovery(uint64_t held_count);
  // Like start_session(), for a session that the failed gateway may have served. It counts no second failover.
  void start_recovered_session(SessionId session_id);
  // `owner_copy` is from an earlier term of the claimed epoch. Only a recovering account uses more than its bytes.
  void start_term(SessionId session_id, const std::optional<BundleAccount>& owner_copy);
  // Takes from the ledger's `checkpoint` what the copy that this account began with did not have.
  void merge_checkpoint(const BundleAccount& checkpoint);

  // Every upstream packet from the position up to `end` reached the core, and `total_bytes` have so far.
  void record_delivered(SequenceNumber end, uint64_t total_bytes);
  // Every upstream packet from the position up to `range` reached the core, and those in `range` did not.
  void record_undelivered(SequenceRange range, LossReason reason);
  // Lowers the position to `bound`, if the packets in between are the `unconfirmed` end of an owner's copy.
  void rewind_position(SequenceNumber bound);

  void record_handed_to_owner() { ++state_.handed_count; }
  void record_returned_by_owner() { --state_.handed_count; }
  // In an owner's copy: returned packets that the gateway has not handed out again.
  void record_unconfirmed_returns(uint64_t count) { state_.closed_down.undelivered[LossReason::unconfirmed] += count; }
  void record_event(GatewayEvent event, uint64_t count = 1) { state_.gateway_counts[event] += count; }
  // Counts downstream packets that an earlier holder had read. An owner's copy or the site may still explain them.
  void record_earlier_packets(uint64_t count);
  // Counts as `unconfirmed` what this account lacks of an earlier holder's encode_upstream_total(). Returns whether it
  // lacked any packet.
  bool merge_upstream_total(uint64_t encoded_total);
  // Counts downstream bytes that the owner of an ended term had sent.
  void record_earlier_bytes(uint64_t byte_count) { state_.closed_down.delivered_bytes += byte_count; }
  // Raises those bytes to the count in `other`, which must be from the same term.
  void merge_earlier_bytes(const BundleAccount& other) {
    uint64_t& byte_count = state_.closed_down.delivered_bytes;
    byte_count = std::max(byte_count, other.state_.closed_down.delivered_bytes);
  }
  // The counts are the owner's totals for the current term, and `report` is from the current term.
  void apply_checkpoint(uint64_t queue_dropped_count, uint64_t sent_bytes, const std::optional<SiteReport>& report);

  [[nodiscard]] const State& get_state() const { return state_; }
  [[nodiscard]] SessionId get_session_id() const { return state_.session_id; }
  [[nodiscard]] bool is_empty() const {
    return get_session_id() == SessionId{} && state_.gateway_counts.get_total() == 0;
  }
  // Returns the upstream sequence number below which every packet is settled.
  [[nodiscard]] std::optional<SequenceNumber> get_position() const {
    return state_.has_position ? std::optional(state_.position) : std::nullopt;
  }
  [[nodiscard]] uint64_t get_upstream_bytes() const { return state_.closed_up.delivered_bytes; }
  [[nodiscard]] uint64_t get_downstream_bytes() const {
    return state_.closed_down.delivered_bytes + state_.sent_bytes_in_term;
  }
  // Returns whether a failed gateway may have handed out packets that the account does not know of yet.
  [[nodiscard]] bool is_incomplete() const { return state_.recovered_counts || state_.is_handed_count_low; }
  // Returns the undelivered upstream ranges that the agent may not have seen.
  [[nodiscard]] const std::vector<SequenceRange>& get_undelivered_ranges() const { return state_.undelivered_ranges; }
  [[nodiscard]] PacketCounts get_upstream_counts() const;
  [[nodiscard]] PacketCounts get_downstream_counts() const;
  // Returns the number of settled upstream packets in the high bits, and a part of the session's identifier below them.
  [[nodiscard]] uint64_t encode_upstream_total() const;
  // Returns the number of downstream packets that an owner has and that are not yet delivered, lost or dropped.
  [[nodiscard]] uint64_t get_pending_count() const;

  STACKBOND_FIELDS(state_);

 private:
  void adopt_owner_copy(const BundleAccount& copy);
  void raise_byte_totals(const BundleAccount& copy);
  // Over all sessions.
  [[nodiscard]] uint64_t count_handed_packets() const;
  void settle_earlier_terms(uint64_t settled_count);
  // Without `gateway_counts`.
  [[nodiscard]] PacketCounts get_handed_counts() const;

  State state_;
};

}  // namespace stackbond
