#pragma once

#include <optional>
#include <vector>

#include "wire/codec.h"
#include "wire/reasons.h"

namespace stackbond {

struct PacketCounts {
  uint64_t delivered = 0;
  uint64_t queue_dropped = 0;
  Counters<LossReason> undelivered;
  STACKBOND_FIELDS(delivered, queue_dropped, undelivered);
};

// A bundle's upstream position and its counters. The gateway keeps the authoritative account. The owner keeps a copy
// by applying the same operations, and hands it to a gateway that has restarted.
class BundleAccount {
 public:
  // Closes the previous session: its downstream packets of unknown fate become `unconfirmed`. Without `has_position`,
  // the next record_undelivered() sets the position.
  void start_session(SessionId session_id, bool has_position);
  void start_term();
  // Adopts an owner's copy, and keeps the packets counted here while the bundle had no owner.
  void restore(const BundleAccount& copy);

  // Every upstream packet from the position up to `end` reached the core.
  void record_delivered(SequenceNumber end);
  // Every upstream packet from the position up to `range` reached the core, and those in `range` did not.
  void record_undelivered(SequenceRange range, LossReason reason);

  void record_handed_to_owner() { ++handed_count_; }
  void record_returned_by_owner() { --handed_count_; }
  void record_no_owner() { ++closed_down_.undelivered[LossReason::no_owner]; }
  void record_trunk_overflow() { ++closed_down_.queue_dropped; }
  // `queue_dropped_count` is the owner's total for the current term, and `report` is from the current term.
  void apply_checkpoint(uint64_t queue_dropped_count, const std::optional<SiteReport>& report);

  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  // Returns the upstream sequence number below which every packet is settled.
  [[nodiscard]] std::optional<SequenceNumber> get_position() const { return position_; }
  // Returns the undelivered upstream ranges that the agent may not have seen.
  [[nodiscard]] const std::vector<SequenceRange>& get_undelivered_ranges() const { return undelivered_ranges_; }
  [[nodiscard]] PacketCounts get_upstream_counts() const;
  [[nodiscard]] PacketCounts get_downstream_counts() const;
  // Returns the number of downstream packets that an owner has and that are not yet delivered, lost or dropped.
  [[nodiscard]] uint64_t get_pending_count() const;

 private:
  SessionId session_id_{};
  std::optional<SequenceNumber> position_;
  std::vector<SequenceRange> undelivered_ranges_;
  // Totals over all sessions, without the values that `report_` and the downstream fields below still hold.
  PacketCounts closed_up_;
  PacketCounts closed_down_;

  // Downstream, in the current session.
  uint64_t handed_count_ = 0;
  uint64_t handed_before_term_ = 0;
  uint64_t dropped_before_term_ = 0;
  uint64_t dropped_in_term_ = 0;
  uint64_t owner_failure_count_ = 0;
  SiteReport report_;

 public:
  STACKBOND_FIELDS(session_id_, position_, undelivered_ranges_, closed_up_, closed_down_, handed_count_,
                   handed_before_term_, dropped_before_term_, dropped_in_term_, owner_failure_count_, report_);
};

}  // namespace stackbond
