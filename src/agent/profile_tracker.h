#pragma once

#include "agent/site_config.h"

namespace stackbond {

// A profile that gives no service for this long is rolled back, unless none of its changes can be the cause.
inline constexpr Duration profile_trial_timeout = 60s;

// What an agent must remember of its profiles through a reboot. A reboot ends a trial, and the group then offers that
// profile again.
struct ProfileRecord {
  // The latest one that has given service.
  SiteProfile proven_profile;
  // Set if the profile that the group has sent last was rolled back.
  std::optional<ProfileResult> rollback;

  friend bool operator==(const ProfileRecord&, const ProfileRecord&) = default;
};

// Decides which profile is in effect. A new one is on trial until it has given service. It does no I/O.
class ProfileTracker {
 public:
  ProfileTracker(AgentConfig local_config, const ProfileRecord& record);

  // The group assigns `profile`. Returns whether that is news, which may change the results below.
  bool handle_profile(const SiteProfile& profile, TimePoint now);
  // Call it during a trial. `has_service` means that the owner has confirmed a datagram that was sent during the trial.
  // Returns whether the trial has ended.
  bool poll_trial(bool has_service, ChannelMask working_channels, TimePoint now);

  // Returns no_deadline unless a profile is on trial.
  [[nodiscard]] TimePoint get_trial_deadline() const { return trial_ ? trial_->deadline : no_deadline; }
  [[nodiscard]] const SiteProfile& get_profile() const { return trial_ ? trial_->profile : record_.proven_profile; }
  [[nodiscard]] const AgentConfig& get_config() const { return trial_ ? trial_->settings.config : proven_config_; }
  [[nodiscard]] const ProfileResult& get_result() const { return result_; }
  [[nodiscard]] const ProfileRecord& get_record() const { return record_; }

 private:
  struct Trial {
    SiteProfile profile;
    ProfiledConfig settings;
    TimePoint deadline;
  };

  // Sets `result_` to pending or failed.
  std::optional<ProfiledConfig> try_apply_profile(const SiteProfile& profile);

  AgentConfig local_config_;
  ProfileRecord record_;
  AgentConfig proven_config_ = local_config_;
  std::optional<Trial> trial_;
  ProfileResult result_;
};

}  // namespace stackbond
