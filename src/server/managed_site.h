#pragma once

#include "base/token_bucket.h"
#include "multilink/owner_link.h"
#include "multilink/speed_run.h"
#include "server/site_observer.h"
#include "server/worker_messages.h"

namespace stackbond {

// The owner's end of a site's management. The agent starts each term with a status, and is sent its settings if that
// shows that it lacks them. An agent of an earlier release is thus sent nothing.
class ManagedSite {
 public:
  explicit ManagedSite(SiteAssignment assignment) : assignment_(std::move(assignment)) {}

  void inherit_budgets(const ManagedSite& predecessor) {
    save_budget_ = predecessor.save_budget_;
    alert_budget_ = predecessor.alert_budget_;
  }
  void start_term(TimePoint now);
  // Call send_settings() after it.
  void set_assignment(SiteAssignment assignment);
  // Reads the link's new document. Call send_settings() after it.
  void handle_status(OwnerLink& link, TimePoint now);
  // Returns false, and sends nothing, if the agent has the settings or `profiles` is null. The agent keeps its profile
  // if `profiles` lacks the assigned one.
  bool send_settings(OwnerLink& link, const ProfileTable* profiles);

  // Returns the reported counts if the ledger should have them now, or else an empty list. See is_worth_saving().
  std::vector<QuotaCount> take_unsaved_counts(const OwnerLink& link, TimePoint now);
  // See SiteObserver.
  std::optional<SiteObservation> observe_site(const OwnerLink& link, Duration max_silence, TimePoint now) {
    return observer_.observe_site(link, is_status_current_ ? &*status_ : nullptr, max_silence, now);
  }

  // Does nothing while another step runs. Call send_settings() after it.
  void start_speed_step(const SpeedStep& step, TimePoint now);
  // Returns no_deadline once no step needs it. `header` is that of the term.
  TimePoint poll_speed_step(const OwnerLink& link, const ChannelHeader& header, LinkListener& output, TimePoint now);
  // Returns whether the datagram, which the link has rejected, belongs to an upstream step.
  bool try_count_speed_datagram(const OwnerLink& link, ByteView datagram, TimePoint now);

  // Sets the fields `site` and `agent_version`.
  void describe(const OwnerLink& link, TimePoint now, management::OwnedBundle& bundle) const;

 private:
  [[nodiscard]] bool has_speed_report() const;
  [[nodiscard]] std::optional<uint32_t> find_speed_result(TimePoint now) const;

  SiteObserver observer_;
  SiteAssignment assignment_;
  // That of an earlier term is still shown, or each change of keys would make the profile pending for a round trip.
  std::optional<SiteStatus> status_;
  // The following are of the current term.
  bool is_status_current_ = false;
  std::optional<ProfileId> sent_profile_id_;
  // The latest settings had the present `assignment_` and `speed_run_`.
  bool has_sent_settings_ = false;
  std::unique_ptr<SpeedRun> speed_run_;
  TimePoint term_start_time_;
  TimePoint status_time_;
  // These bound the commits that a site can cause. The second is for counts that reach an alert's threshold.
  TokenBucket save_budget_{300s, 8};
  TokenBucket alert_budget_{900s, 4};
};

}  // namespace stackbond
