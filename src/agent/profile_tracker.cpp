#include "agent/profile_tracker.h"

#include <fmt/core.h>

#include "base/utf8.h"

namespace stackbond {
namespace {

// After the end of an outage, the other channels join within this time of the first one.
constexpr Duration search_settle_delay = 3s;

// Returns the index in `other` of channel `index` of `config`. Both have the `local_count` channels of agent.toml
// first.
std::optional<size_t> find_same_channel(const AgentConfig& config, size_t index, const AgentConfig& other,
                                        size_t local_count) {
  if (index < local_count) return index;
  const auto uplink = std::ranges::find(other.uplinks, config.uplinks[index].interface, &UplinkConfig::interface);
  return uplink == other.uplinks.end() ? std::nullopt : std::optional<size_t>(uplink - other.uplinks.begin());
}

// Returns the enabled channels of `config` that, if they work there, would also work with `other`.
ChannelMask find_shared_channels(const AgentConfig& config, const AgentConfig& other, size_t local_count) {
  ChannelMask channels = 0;
  for (ChannelIndex index = 0; index < config.uplinks.size(); ++index) {
    const UplinkConfig& uplink = config.uplinks[index];
    const std::optional<size_t> other_index = find_same_channel(config, index, other, local_count);
    if (!other_index || !uplink.is_enabled()) continue;
    const UplinkConfig& other_uplink = other.uplinks[*other_index];
    const bool has_own_table = config.has_policy_routing && !uplink.interface.empty();
    if (other_uplink.is_enabled() && uplink.gateway == other_uplink.gateway &&
        uplink.prefers_default_route == other_uplink.prefers_default_route &&
        (other_uplink.quota.action != OverQuotaAction::off || uplink.quota == other_uplink.quota) &&
        (has_own_table || config.routes == other.routes)) {
      channels |= get_channel_bit(index);
    }
  }
  return channels;
}

// Returns whether `config` can give service when `other` does not.
bool has_further_channel(const AgentConfig& config, const AgentConfig& other, size_t local_count) {
  return find_shared_channels(config, other, local_count) != find_shared_channels(config, config, local_count);
}

void enable_quota_queueing(AgentConfig& config) {
  if (std::ranges::any_of(config.uplinks, &UplinkConfig::has_quota))
    config.options.link.queue_discipline = QueueDiscipline::fair;
}

}  // namespace

// An edit of agent.toml, or another release, may have made a stored profile invalid.
ProfileTracker::ProfileTracker(AgentConfig local_config, const ProfileRecord& record, TimePoint now)
    : local_config_(std::move(local_config)) {
  if (std::optional<ProfiledConfig> settings = try_apply_profile(record.proven_profile)) {
    record_.proven_profile = record.proven_profile;
    proven_config_ = std::move(settings->config);
  }
  if (record.received_profile) received_ = try_apply_profile(*record.received_profile);
  if (received_) {
    record_.received_profile = record.received_profile;
    failure_.reset();
  } else if (record.rollback && !record.received_profile) {
    failure_ = record.rollback;
  }
  if (record.rollback) rollback_error_ = record.rollback->error;
  const bool is_pending = received_ && !record.rollback;
  if (is_pending) preference_ = Source::received;
  // A power cycle thus ends the outage of a trial.
  enter_phase(is_pending ? Phase::search : Phase::settled, Source::proven, now);
}

std::optional<ProfiledConfig> ProfileTracker::try_apply_profile(const SiteProfile& profile) {
  if (profile.name.empty()) return ProfiledConfig{local_config_};
  try {
    return apply_profile(local_config_, profile.name, profile.text);
  } catch (const ConfigError& error) {
    failure_ = {profile.compute_id(), ProfileState::failed, to_printable_utf8(error.what(), max_profile_error_size)};
    return std::nullopt;
  }
}

bool ProfileTracker::handle_profile(const SiteProfile& profile, const SiteConnectivity& connectivity, TimePoint now) {
  if (profile.compute_id() == result_.profile_id) return false;
  // At the start of a trial, a channel that the profile has broken may still count as working.
  const bool is_connectivity_current = phase_ != Phase::first_trial || now >= phase_start_time_ + search_settle_delay;
  // `profile` has arrived through the received one, so a rollback must lead there.
  if (received_ && is_connectivity_current && find_working_channels(Source::received, connectivity) != 0 &&
      find_working_channels(Source::proven, connectivity) == 0) {
    prove_received_profile();
  }
  failure_.reset();
  failed_trial_.reset();
  rollback_source_ = source_ == Source::local ? Source::local : Source::proven;
  if (profile == record_.proven_profile) {
    received_.reset();
    record_.received_profile.reset();
  } else if (std::optional<ProfiledConfig> settings = try_apply_profile(profile)) {
    received_ = std::move(settings);
    record_.received_profile = profile;
    preference_ = Source::received;
    enter_phase(Phase::first_trial, Source::received, now);
    return true;
  }
  preference_ = rollback_source_;
  enter_phase(Phase::settled, preference_, now);
  return true;
}

bool ProfileTracker::poll(const SiteConnectivity& connectivity, TimePoint now) {
  // A refusal has passed a channel in both directions. A trial needs the owner's confirmation too.
  silence_start_time_ = std::max(silence_start_time_, connectivity.last_refusal_time);
  const bool is_trial = phase_ == Phase::first_trial || phase_ == Phase::repeated_trial;
  if (connectivity.working_channels != 0 && (connectivity.is_status_confirmed || !is_trial)) silence_start_time_ = now;
  if (is_trial) return poll_trial(connectivity, now);
  if (phase_ == Phase::search) return poll_search(connectivity, now);
  if (now < get_deadline()) return false;
  enter_phase(Phase::search, source_, now);
  return true;
}

bool ProfileTracker::poll_trial(const SiteConnectivity& connectivity, TimePoint now) {
  const bool has_service = connectivity.is_status_confirmed && connectivity.working_channels != 0;
  if (has_service && (source_ != Source::received || is_received_profile_suitable(connectivity))) {
    if (source_ == Source::received) prove_received_profile();
    preference_ = Source::proven;
    enter_phase(Phase::settled, preference_, now);
  } else if (has_service && now >= phase_start_time_ + profile_trial_timeout) {
    rollback_error_ = fmt::format("none of its channels worked for {} s", to_seconds(profile_trial_timeout));
    preference_ = rollback_source_;
    enter_phase(Phase::settled, preference_, now);
  } else if (now < get_deadline()) {
    return false;
  } else if (!has_further_channel(make_config(rollback_source_), config_, local_config_.uplinks.size())) {
    // The outage has another cause, so a rollback would only leave the site with outdated settings.
    enter_phase(Phase::search, source_, now);
  } else {
    rollback_error_ = fmt::format("the site had no service for {} s", to_seconds(get_silence_timeout()));
    failed_trial_ = {phase_, source_, preference_};
    preference_ = std::max(preference_, rollback_source_);
    enter_phase(Phase::search, rollback_source_, now);
  }
  return true;
}

bool ProfileTracker::poll_search(const SiteConnectivity& connectivity, TimePoint now) {
  if (now >= get_deadline()) {
    // The settings of the rollback give no service either, so the trial has shown nothing.
    if (failed_trial_) preference_ = failed_trial_->previous_preference;
    failed_trial_.reset();
    enter_phase(Phase::search, find_next_source(), now);
    return true;
  }
  if (connectivity.working_channels == 0) service_start_time_ = no_deadline;
  if (connectivity.working_channels == 0 || !connectivity.is_status_confirmed) return false;
  service_start_time_ = std::min(service_start_time_, now);
  const std::optional<Source> source = find_working_source(connectivity);
  if (!source || (source != get_first_source() && now < service_start_time_ + search_settle_delay)) return false;
  failed_trial_.reset();
  if (source == Source::received || source > preference_) {
    rollback_source_ = std::max(*source, Source::proven);
    enter_phase(Phase::repeated_trial, std::min(*source, preference_), now);
  } else {
    preference_ = *source;
    enter_phase(Phase::settled, preference_, now);
  }
  return true;
}

void ProfileTracker::prove_received_profile() {
  record_.proven_profile = *std::exchange(record_.received_profile, std::nullopt);
  proven_config_ = std::exchange(received_, std::nullopt)->config;
}

void ProfileTracker::enter_phase(Phase phase, Source source, TimePoint now) {
  phase_ = phase;
  source_ = source;
  phase_start_time_ = silence_start_time_ = now;
  service_start_time_ = no_deadline;
  config_ =
      channel_indexes_.arrange_channels(phase == Phase::search ? make_search_config(source) : make_config(source));
  has_other_settings_ = received_ || find_next_source() != source;
  update_result();
}

void ProfileTracker::update_result() {
  result_ = {record_.received_profile.value_or(record_.proven_profile).compute_id(),
             received_ ? ProfileState::pending : ProfileState::applied};
  if (preference_ != get_first_source()) result_ = {result_.profile_id, ProfileState::rolled_back, rollback_error_};
  if (failure_) result_ = *failure_;
  // After a reboot, the proven profile gets another attempt.
  const bool is_stored = result_.state == ProfileState::rolled_back && (received_ || failure_);
  record_.rollback = is_stored ? std::optional(result_) : std::nullopt;
}

const SiteProfile& ProfileTracker::get_profile() const {
  return source_ == Source::received ? *record_.received_profile : record_.proven_profile;
}

Duration ProfileTracker::get_silence_timeout() const {
  const bool is_applied = phase_ == Phase::settled && !received_;
  return phase_ == Phase::first_trial || is_applied ? profile_trial_timeout : search_step_duration;
}

TimePoint ProfileTracker::get_deadline() const {
  return phase_ == Phase::settled && !has_other_settings_ ? no_deadline : silence_start_time_ + get_silence_timeout();
}

AgentConfig ProfileTracker::make_config(Source source) const {
  if (source == Source::received) return received_->config;
  AgentConfig config = proven_config_;
  const size_t local_count = local_config_.uplinks.size();
  for (size_t index = 0; index < config.uplinks.size(); ++index) {
    UplinkConfig& uplink = config.uplinks[index];
    const auto other_index =
        received_ ? find_same_channel(config, index, received_->config, local_count) : std::nullopt;
    if (other_index) {
      const UplinkConfig& received_uplink = received_->config.uplinks[*other_index];
      // Without a key for it, the received profile has the cap of agent.toml, which the proven one may have replaced.
      if (received_uplink.has_quota() &&
          (index >= local_count || !uplink.has_quota() || received_uplink.quota != local_config_.uplinks[index].quota))
        uplink.quota = received_uplink.quota;
    }
    if (source != Source::local) continue;
    if (index < local_count && local_config_.uplinks[index].gateway) {
      uplink.gateway = local_config_.uplinks[index].gateway;
    } else {
      uplink.prefers_default_route = uplink.gateway.has_value();
    }
  }
  enable_quota_queueing(config);
  return config;
}

AgentConfig ProfileTracker::make_search_config(Source source) const {
  AgentConfig config = make_config(source);
  if (!received_) return config;
  const AgentConfig other = make_config(source == Source::received ? Source::proven : Source::received);
  for (size_t other_index = 0; other_index < other.uplinks.size(); ++other_index) {
    const UplinkConfig& uplink = other.uplinks[other_index];
    const size_t index =
        find_same_channel(other, other_index, config, local_config_.uplinks.size()).value_or(config.uplinks.size());
    if (!uplink.is_enabled() || index == max_channel_count ||
        (!uplink.interface.empty() && uplink.interface == config.lan_interface))
      continue;
    if (index == config.uplinks.size()) {
      config.uplinks.emplace_back();
      config.options.channel_policies.emplace_back();
    } else if (config.uplinks[index].is_enabled()) {
      continue;
    }
    config.uplinks[index] = uplink;
    config.options.channel_policies[index] = other.options.channel_policies[other_index];
  }
  enable_quota_queueing(config);
  return config;
}

// Of the sources with the same channels, only the preferred one takes a step.
ProfileTracker::Source ProfileTracker::find_next_source() const {
  std::vector<Source> sources{preference_};
  for (const Source source : {Source::received, Source::proven, Source::local}) {
    if (source < get_first_source()) continue;
    const AgentConfig config = make_search_config(source);
    const auto differs_from = [&](Source other) {
      return has_further_channel(config, make_search_config(other), local_config_.uplinks.size());
    };
    if (std::ranges::all_of(sources, differs_from)) sources.push_back(source);
  }
  const auto current = std::ranges::find(sources, source_);
  return sources.end() - current > 1 ? *(current + 1) : sources.front();
}

ChannelMask ProfileTracker::find_working_channels(Source source, const SiteConnectivity& connectivity) const {
  return connectivity.working_channels &
         find_shared_channels(config_, make_config(source), local_config_.uplinks.size());
}

// A profile that names only new interfaces was written for other routers if all that it opens fail.
bool ProfileTracker::is_received_profile_suitable(const SiteConnectivity& connectivity) const {
  if (!received_->has_only_added_channels) return true;
  const size_t local_count = local_config_.uplinks.size();
  bool has_failed_channel = false;
  for (size_t received_index = local_count; received_index < received_->config.uplinks.size(); ++received_index) {
    if (find_same_channel(received_->config, received_index, proven_config_, local_count)) return true;
    const std::optional<size_t> index = find_same_channel(received_->config, received_index, config_, local_count);
    const ChannelMask channel = index ? get_channel_bit(static_cast<ChannelIndex>(*index)) : 0;
    if ((connectivity.working_channels & channel) != 0) return true;
    has_failed_channel |=
        received_->config.uplinks[received_index].is_enabled() && (connectivity.capped_channels & channel) == 0;
  }
  return !has_failed_channel || find_working_channels(Source::proven, connectivity) == 0;
}

std::optional<ProfileTracker::Source> ProfileTracker::find_working_source(const SiteConnectivity& connectivity) const {
  std::optional<Source> last_choice;
  for (const Source source : {Source::received, Source::proven, Source::local}) {
    if (source < get_first_source() || find_working_channels(source, connectivity) == 0) continue;
    if (source == Source::received && !is_received_profile_suitable(connectivity)) continue;
    // A channel that works in only one direction would otherwise repeat a failed trial without end.
    if (!failed_trial_ || failed_trial_->phase != Phase::repeated_trial || failed_trial_->source != source)
      return source;
    last_choice = source;
  }
  return last_choice;
}

}  // namespace stackbond
