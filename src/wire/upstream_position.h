#pragma once

#include <optional>
#include <vector>

#include "wire/codec.h"

namespace stackbond {

// How far a session's upstream packets are settled. No packet below the position may reach the core again. The gateway
// keeps the authoritative one, and copies it to its standby with some delay. The owner keeps an exact copy by applying
// the same operations.
class UpstreamPosition {
 public:
  void start_session(SessionId session_id);
  // Marks this as a delayed copy of a failed gateway's. The position is unknown until an owner's copy or the next
  // record_undelivered() sets it.
  void start_recovery();
  // For a session that the failed gateway may have served.
  void start_recovered_session(SessionId session_id);
  // `owner_copy` is from an earlier term of the claimed epoch. Only a recovery uses it.
  void start_term(SessionId session_id, const std::optional<UpstreamPosition>& owner_copy);

  // Every packet from the position up to `end` reached the core.
  void record_delivered(SequenceNumber end) { position_ = end; }
  // Every packet from the position up to `range` reached the core, and those in `range` may not have.
  void record_undelivered(SequenceRange range);
  // In an owner's copy: the gateway has not answered for the packets up to `end`.
  void record_unanswered(SequenceNumber end);
  // Lowers the position to `bound`, if the packets in between are the unanswered end of an owner's copy.
  void rewind_position(SequenceNumber bound);
  // The agent has seen the acknowledgement of every packet below `end`.
  void release_ranges(SequenceNumber end);

  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  [[nodiscard]] std::optional<SequenceNumber> get_position() const {
    return has_position_ ? std::optional(position_) : std::nullopt;
  }
  // Returns true from the start of a recovery until the next term.
  [[nodiscard]] bool is_recovering() const { return is_recovering_; }
  // Returns the undelivered ranges that the agent may not have seen.
  [[nodiscard]] const std::vector<SequenceRange>& get_undelivered_ranges() const { return undelivered_ranges_; }

  STACKBOND_FIELDS(position_, has_position_, is_recovering_, session_id_, unanswered_, undelivered_ranges_);

 private:
  SequenceNumber position_ = 0;
  bool has_position_ = false;
  bool is_recovering_ = false;
  SessionId session_id_{};
  SequenceRange unanswered_;
  std::vector<SequenceRange> undelivered_ranges_;
};

}  // namespace stackbond
