#pragma once

#include "agent/channel_indexes.h"

namespace stackbond {

// A profile that gives no service for this long is rolled back, unless none of its changes can be the cause.
inline constexpr Duration profile_trial_timeout = 60s;
// A search tries each source for this long. That covers a name lookup, and a channel's move to TCP.
inline constexpr Duration search_step_duration = 10s;

// What an agent must remember of its profiles through a reboot.
struct ProfileRecord {
  // The latest one that has given service.
  SiteProfile proven_profile;
  // Set if the profile that the group has sent last was rolled back.
  std::optional<ProfileResult> rollback;
  // A later valid profile, which is pending or rolled back. Release 0.4.0 did not store it.
  std::optional<SiteProfile> received_profile;

  friend bool operator==(const ProfileRecord&, const ProfileRecord&) = default;
};

// What is known of the channels of ProfileTracker::get_config().
struct SiteConnectivity {
  // The owner has confirmed a status that was sent after the latest change of the configuration.
  bool is_status_confirmed = false;
  ChannelMask working_channels = 0;
  // Closed by their data caps.
  ChannelMask capped_channels = 0;
  // See Agent::get_last_refusal_time().
  TimePoint last_refusal_time = distant_past;
};

// Decides which settings are in effect. It does no I/O. See journal/profile_search.md.
//
// A new profile is on trial until it has given service. A site without service searches: it dials on every channel
// that the received or the proven profile enables, and takes the gateways of these two and of agent.toml in turn. The
// channels that work then show which of them to keep. Neither a rollback nor a search removes a data cap of the
// received profile.
class ProfileTracker {
 public:
  ProfileTracker(AgentConfig local_config, const ProfileRecord& record, TimePoint now);

  // The group assigns `profile`. Both return whether the results below may have changed.
  bool handle_profile(const SiteProfile& profile, const SiteConnectivity& connectivity, TimePoint now);
  bool poll(const SiteConnectivity& connectivity, TimePoint now);

  // Returns no_deadline if there are no other settings to try. poll() is then unnecessary.
  [[nodiscard]] TimePoint get_deadline() const;
  [[nodiscard]] const SiteProfile& get_profile() const;
  [[nodiscard]] const AgentConfig& get_config() const { return config_; }
  [[nodiscard]] const ProfileResult& get_result() const { return result_; }
  [[nodiscard]] const ProfileRecord& get_record() const { return record_; }

 private:
  // In the order of preference. `local` is the proven profile with the gateways of agent.toml.
  enum class Source : uint8_t { received, proven, local };
  // A repeated trial follows a search, so a channel is known to work.
  enum class Phase : uint8_t { settled, first_trial, repeated_trial, search };

  // A trial that has failed, during the first step of the search that follows it.
  struct FailedTrial {
    Phase phase{};
    Source source{};
    Source previous_preference{};
  };

  // Sets `failure_` if it returns nothing.
  std::optional<ProfiledConfig> try_apply_profile(const SiteProfile& profile);
  bool poll_trial(const SiteConnectivity& connectivity, TimePoint now);
  bool poll_search(const SiteConnectivity& connectivity, TimePoint now);
  void prove_received_profile();
  void enter_phase(Phase phase, Source source, TimePoint now);
  void update_result();

  [[nodiscard]] Source get_first_source() const { return received_ ? Source::received : Source::proven; }
  [[nodiscard]] Duration get_silence_timeout() const;
  [[nodiscard]] AgentConfig make_config(Source source) const;
  [[nodiscard]] AgentConfig make_search_config(Source source) const;
  [[nodiscard]] Source find_next_source() const;
  // Returns those of the working channels that `source` has with the settings that are in effect.
  [[nodiscard]] ChannelMask find_working_channels(Source source, const SiteConnectivity& connectivity) const;
  [[nodiscard]] bool is_received_profile_suitable(const SiteConnectivity& connectivity) const;
  [[nodiscard]] std::optional<Source> find_working_source(const SiteConnectivity& connectivity) const;

  AgentConfig local_config_;
  ProfileRecord record_;
  AgentConfig proven_config_ = local_config_;
  // Of `record_.received_profile`.
  std::optional<ProfiledConfig> received_;
  // The result of the group's latest profile if that is invalid, or if release 0.4.0 has rolled it back.
  std::optional<ProfileResult> failure_;
  // The sources before it are rolled back, because of `rollback_error_`.
  Source preference_ = Source::proven;
  std::string rollback_error_;

  Phase phase_ = Phase::settled;
  Source source_ = Source::proven;
  // With which a search starts if the current trial fails.
  Source rollback_source_ = Source::proven;
  std::optional<FailedTrial> failed_trial_;
  TimePoint phase_start_time_;
  // The latest time with a working channel or a refusal, or the start of the phase.
  TimePoint silence_start_time_;
  // Of the current step of a search.
  TimePoint service_start_time_ = no_deadline;

  // These follow from the members above.
  ChannelIndexes channel_indexes_{local_config_.uplinks.size()};
  AgentConfig config_;
  bool has_other_settings_ = false;
  ProfileResult result_;
};

}  // namespace stackbond
