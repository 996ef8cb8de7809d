#pragma once

#include "base/token_bucket.h"
#include "multilink/owner_link.h"
#include "server/worker_messages.h"

namespace stackbond {

// The owner's end of a site's management. The agent starts each term with a status, and is sent its settings if that
// shows that it lacks them. An agent of an earlier release is thus sent nothing.
class ManagedSite {
 public:
  explicit ManagedSite(SiteAssignment assignment) : assignment_(std::move(assignment)) {}

  void start_term(TimePoint now);
  // Call send_settings() after it.
  void set_assignment(SiteAssignment assignment);
  // Reads the link's new document. Call send_settings() after it.
  void handle_status(OwnerLink& link, TimePoint now);
  // Returns false, and sends nothing, if the agent has the settings, or if `profiles` is null or lacks the assigned
  // profile.
  bool send_settings(OwnerLink& link, const ProfileTable* profiles);

  // Returns the reported counts if the ledger should have them now, or else an empty list. See is_worth_saving().
  std::vector<QuotaCount> take_unsaved_counts(const OwnerLink& link, TimePoint now);
  // Sets the fields `site` and `agent_version`.
  void describe(const OwnerLink& link, TimePoint now, management::OwnedBundle& bundle) const;

 private:
  SiteAssignment assignment_;
  // That of an earlier term is still shown, or each change of keys would make the profile pending for a round trip.
  std::optional<SiteStatus> status_;
  // The following are of the current term.
  bool is_status_current_ = false;
  std::optional<ProfileId> sent_profile_id_;
  bool has_sent_counts_ = false;
  TimePoint term_start_time_;
  TimePoint status_time_;
  // These bound the commits that a site can cause. The second is for counts that reach an alert's threshold.
  TokenBucket save_budget_{300s, 8};
  TokenBucket alert_budget_{900s, 4};
};

}  // namespace stackbond
