#include "agent/profile_tracker.h"

#include <fmt/core.h>

#include "base/utf8.h"

namespace stackbond {
namespace {

// Returns whether the two differ in a setting that decides whether the site reaches the group.
bool differs_in_connectivity(const AgentConfig& left, const AgentConfig& right) {
  const auto get_connectivity = [](const UplinkConfig& uplink) {
    const QuotaConfig hard_quota = uplink.quota.action == OverQuotaAction::off ? uplink.quota : QuotaConfig();
    return std::tuple(uplink.interface, uplink.gateway, uplink.closure, hard_quota);
  };
  return left.routes != right.routes || left.lan_interface != right.lan_interface ||
         !std::ranges::equal(left.uplinks, right.uplinks, {}, get_connectivity, get_connectivity);
}

}  // namespace

// An edit of agent.toml, or another release, may have made the stored profile invalid.
ProfileTracker::ProfileTracker(AgentConfig local_config, const ProfileRecord& record)
    : local_config_(std::move(local_config)) {
  if (std::optional<ProfiledConfig> settings = try_apply_profile(record.proven_profile)) {
    record_.proven_profile = record.proven_profile;
    proven_config_ = std::move(settings->config);
    result_.state = ProfileState::applied;
  }
  record_.rollback = record.rollback;
  if (record.rollback) result_ = *record.rollback;
}

std::optional<ProfiledConfig> ProfileTracker::try_apply_profile(const SiteProfile& profile) {
  result_ = {profile.compute_id(), ProfileState::pending};
  if (profile.name.empty()) return ProfiledConfig{local_config_};
  try {
    return apply_profile(local_config_, profile.name, profile.text);
  } catch (const ConfigError& error) {
    result_.state = ProfileState::failed;
    result_.error = to_printable_utf8(error.what(), max_profile_error_size);
    return std::nullopt;
  }
}

bool ProfileTracker::handle_profile(const SiteProfile& profile, TimePoint now) {
  const ProfileId id = profile.compute_id();
  if (id == result_.profile_id) return false;
  trial_.reset();
  record_.rollback.reset();
  if (profile == record_.proven_profile) {
    result_ = {id, ProfileState::applied};
  } else if (std::optional<ProfiledConfig> settings = try_apply_profile(profile)) {
    trial_ = {profile, *std::move(settings), now + profile_trial_timeout};
  }
  return true;
}

bool ProfileTracker::poll_trial(bool has_service, ChannelMask working_channels, TimePoint now) {
  // Such a profile was written for other routers unless one of its channels works.
  const bool is_suitable =
      !trial_->settings.has_only_added_channels || working_channels >> local_config_.uplinks.size() != 0;
  if (has_service && is_suitable) {
    record_.proven_profile = std::move(trial_->profile);
    proven_config_ = std::move(trial_->settings.config);
    result_.state = ProfileState::applied;
  } else if (now < trial_->deadline) {
    return false;
  } else if (!has_service && !differs_in_connectivity(proven_config_, trial_->settings.config)) {
    // The outage has another cause, so a rollback would only leave the site with outdated settings.
    trial_->deadline = now + profile_trial_timeout;
    return false;
  } else {
    result_.state = ProfileState::rolled_back;
    result_.error = fmt::format("{} for {} s", has_service ? "none of its channels worked" : "the site had no service",
                                to_seconds(profile_trial_timeout));
    record_.rollback = result_;
  }
  trial_.reset();
  return true;
}

}  // namespace stackbond
