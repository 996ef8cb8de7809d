#pragma once

#include "group/failure_detector.h"

namespace stackbond {

// Keeps the members on one side of a partition in which both sides reach the ledger. model/shard_sides.pml checks it.
//
// An evicted server that does not reach the members writes a *challenge* to the ledger, which any working member
// deletes. The server registers again only when it reaches the members, or when they have left a challenge unanswered.
// Members that cannot serve leave that of a *qualified* side unanswered, which could carry traffic and has over a third
// of the servers. They answer any other, because two sides that both cannot serve would only evict each other in turn.
class SideArbiter {
 public:
  SideArbiter(ControlContext& context, const Directory& directory, const Membership& membership,
              const FailureDetector& failure_detector, const SocketAddress& control_address);

  // The polls of the FailureDetector are frequent enough for it.
  void poll(bool is_healthy, bool reaches_every_shard);
  [[nodiscard]] RegistrationPermit get_permit() const;

 private:
  [[nodiscard]] bool is_separated() const;
  [[nodiscard]] bool has_open_challenge() const;
  [[nodiscard]] bool are_over_a_third_members() const;
  [[nodiscard]] bool has_accepting_member() const;
  void commit_challenge(std::optional<std::string> value);

  ControlContext& context_;
  const Directory& directory_;
  const Membership& membership_;
  const FailureDetector& failure_detector_;
  SocketAddress control_address_;
  // It is 0 without an open challenge.
  Revision revision_ = 0;
  // When this server saw that revision, or began a commit.
  TimePoint change_time_;
  Revision answered_revision_ = 0;
  bool is_challenger_qualified_ = false;
  bool is_committing_ = false;
};

}  // namespace stackbond
