#pragma once

#include <functional>
#include <optional>

#include "group/directory.h"

namespace stackbond {

// The hold-down protects the members' bundles from a server that keeps failing. It ends if no member works.
enum class RegistrationPermit : uint8_t { none, after_hold_down, at_once };

// This server's own member record: it registers, notices its eviction, and registers again after a hold-down.
class Membership {
 public:
  // `record` describes this server; its incarnation is ignored.
  Membership(ControlContext& context, const Directory& directory, ledger::MemberRecord record,
             std::function<void()> handle_eviction);

  TimePoint poll(RegistrationPermit permit);
  // Ends the membership for good. The peers then need no failure detection.
  void leave_group();
  // Reports a revision of the own member record, from any source. One above the registration ends the membership.
  void observe_own_revision(Revision revision);

  [[nodiscard]] bool is_member() const { return revision_.has_value(); }
  // False for a short time after registration, in which the monitors evict a member that they cannot reach.
  [[nodiscard]] bool is_established() const;
  // Returns whether this process has been evicted, and its present membership is not yet stable.
  [[nodiscard]] bool was_recently_evicted() const;
  // Returns the incarnation that is registered or being registered, or 0.
  [[nodiscard]] Incarnation get_incarnation() const;
  // Requires is_member(). A transaction with this condition fails once the server is evicted.
  [[nodiscard]] Transaction::Condition make_condition() const;

 private:
  void commit_registration();

  ControlContext& context_;
  const Directory& directory_;
  ledger::MemberRecord record_;
  std::function<void()> handle_eviction_;
  std::optional<Revision> revision_;
  Revision highest_observed_revision_ = 0;
  bool is_registering_ = false;
  bool is_leaving_ = false;
  TimePoint registration_time_ = distant_past;
  TimePoint hold_down_deadline_ = distant_past;
  Duration hold_down_{};
};

}  // namespace stackbond
