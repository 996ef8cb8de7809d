#pragma once

#include "gateway/shard/shard_state.h"

namespace stackbond {

// The lease of one tenure of this gateway, and the choice of its voters.
class HolderLease {
 public:
  HolderLease(ShardState& shard, Incarnation tenure) : shard_(shard), tenure_(tenure) {}

  // Call it after any change of the votes or of the record.
  void update();
  // Returns the voters that the record should have instead of its present ones, if a commit is due.
  std::optional<Voters> plan_voters();

  // Returns until when this gateway may write to the core.
  [[nodiscard]] TimePoint get_deadline() const;
  // Returns whether the record has the voters that this holder would select.
  [[nodiscard]] bool has_selected_voters() const;

 private:
  // Of the known record, and of the proposed one or again the known one.
  struct Grants {
    TimePoint witness_time = distant_past;
    ledger::LeaseFallback fallback = ledger::FALLBACK_NONE;
  };

  [[nodiscard]] Grants collect_grants(const ledger::ShardRecord& record) const;
  [[nodiscard]] TimePoint get_deadline(const Grants& grants) const;

  ShardState& shard_;
  Incarnation tenure_;
  std::array<Grants, 2> grants_;
  // What `grants_` was computed from: the votes, the record and a proposal.
  std::tuple<uint64_t, Revision, bool> inputs_;
  // A server reports that an operator has replaced a holder which needs no votes.
  bool is_superseded_ = false;
  Voters selected_voters_;
  TimePoint selection_time_ = distant_past;
};

}  // namespace stackbond
