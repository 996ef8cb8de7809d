#include "server/managed_site.h"

#include "ledger/quota_counts.h"
#include "server/bundle_description.h"
#include "wire/channel_report.h"

namespace stackbond {
namespace {

// An agent that is heard for this long in a term without a status sends none.
constexpr Duration first_status_timeout = 10s;

}  // namespace

void ManagedSite::start_term(TimePoint now) {
  is_status_current_ = false;
  sent_profile_id_.reset();
  has_sent_settings_ = false;
  speed_run_.reset();
  term_start_time_ = now;
  observer_.start_term(now);
}

void ManagedSite::set_assignment(SiteAssignment assignment) {
  has_sent_settings_ = has_sent_settings_ && assignment == assignment_;
  assignment_ = std::move(assignment);
}

void ManagedSite::handle_status(OwnerLink& link, TimePoint now) {
  std::optional<SiteStatus> status = parse_site_status(link.get_peer_document());
  if (!status) return;
  const auto get_names = [](const ChannelDetails& channel) { return std::tie(channel.kind, channel.carrier); };
  if (!is_status_current_ || !std::ranges::equal(status->channels, status_->channels, {}, get_names, get_names))
    observer_.handle_details_changed();
  status_ = std::move(status);
  is_status_current_ = true;
  status_time_ = now;
  link.set_rationed_channels(status_->rationing.channels);
  link.set_rationed_rate(status_->rationing.bytes_per_second);
}

bool ManagedSite::send_settings(OwnerLink& link, const ProfileTable* profiles) {
  if (!is_status_current_ || profiles == nullptr) return false;
  const auto entry = profiles->find(assignment_.profile_name);
  const bool is_profile_known = entry != profiles->end() || assignment_.profile_name.empty();
  const ProfileId id = entry == profiles->end() ? ProfileId{} : entry->second.id;
  const auto is_below_saved_count = [this](const QuotaStatus& quota) {
    const QuotaCount* const saved = find_count_of_period(assignment_.saved_counts, quota.count);
    return saved != nullptr && quota.count.used_bytes < saved->used_bytes;
  };
  const bool lacks_settings = std::ranges::any_of(status_->quotas, is_below_saved_count) ||
                              status_->delegated_prefix != assignment_.delegated_prefix ||
                              (speed_run_ && !has_speed_report());
  const bool lacks_profile = is_profile_known && sent_profile_id_.value_or(status_->profile.profile_id) != id;
  if (!lacks_profile && (!lacks_settings || has_sent_settings_)) return false;
  SiteSettings settings{std::nullopt, assignment_.saved_counts, assignment_.delegated_prefix};
  if (speed_run_) settings.speed_step = speed_run_->get_step();
  // These settings replace any that are in transfer. Without a profile, the next status shows which one the agent has.
  sent_profile_id_.reset();
  if (lacks_profile || (is_profile_known && status_->profile.profile_id != id)) {
    settings.profile = entry == profiles->end() ? SiteProfile() : entry->second.profile;
    sent_profile_id_ = id;
  }
  has_sent_settings_ = true;
  link.send_document(encode_document(settings));
  return true;
}

std::vector<QuotaCount> ManagedSite::take_unsaved_counts(const OwnerLink& link, TimePoint now) {
  if (!is_status_current_) return {};
  const bool is_silent = now - link.get_last_receive_time() > max_site_silence;
  std::vector<QuotaCount> counts;
  bool is_due = false;
  bool has_alert = false;
  for (const QuotaStatus& quota : status_->quotas) {
    const QuotaCount* const saved = find_count_of_period(assignment_.saved_counts, counts.emplace_back(quota.count));
    // A silent site may have lost its power, and will report nothing further.
    is_due = is_due || is_worth_saving(saved, quota.count) || (is_silent && quota.count.used_bytes > saved->used_bytes);
    has_alert = has_alert || find_new_alert_percent(saved, quota.count) != 0;
  }
  const bool is_allowed =
      (is_due && save_budget_.try_acquire_token(now)) || (has_alert && alert_budget_.try_acquire_token(now));
  return is_allowed ? counts : std::vector<QuotaCount>();
}

void ManagedSite::start_speed_step(const SpeedStep& step, TimePoint now) {
  const bool is_running = speed_run_ && now < speed_run_->get_expiry_time() && !find_speed_result(now);
  if (is_running || !is_status_current_ || !SpeedRun::is_valid_step(step)) return;
  speed_run_ = std::make_unique<SpeedRun>(step, now);
  has_sent_settings_ = false;
}

bool ManagedSite::has_speed_report() const {
  return speed_run_ && status_->speed_report.step_id == speed_run_->get_step().id;
}

std::optional<uint32_t> ManagedSite::find_speed_result(TimePoint now) const {
  if (speed_run_ && speed_run_->get_step().is_upstream) return speed_run_->compute_result(now);
  return has_speed_report() ? status_->speed_report.rate_kbps : std::nullopt;
}

TimePoint ManagedSite::poll_speed_step(const OwnerLink& link, const ChannelHeader& header, LinkListener& output,
                                       TimePoint now) {
  if (!speed_run_ || speed_run_->get_step().is_upstream || now >= speed_run_->get_expiry_time()) return no_deadline;
  if (!has_speed_report()) return speed_run_->get_expiry_time();
  const size_t size = link.get_channel_status(speed_run_->get_step().channel).max_datagram_size;
  return speed_run_->send_datagrams(header, size, output, now);
}

bool ManagedSite::try_count_speed_datagram(const OwnerLink& link, ByteView datagram, TimePoint now) {
  return speed_run_ && speed_run_->get_step().is_upstream &&
         speed_run_->try_count_datagram(datagram,
                                        link.get_channel_status(speed_run_->get_step().channel).received_bytes, now);
}

void ManagedSite::describe(const OwnerLink& link, TimePoint now, management::OwnedBundle& bundle) const {
  bundle.set_agent_version(to_printable_text(link.get_agent_version()));
  management::Site& description = *bundle.mutable_site();
  description.set_is_restricted(assignment_.is_restricted);
  if (speed_run_) description.set_speed_step_id(speed_run_->get_step().id);
  if (const std::optional<uint32_t> rate_kbps = find_speed_result(now)) description.set_speed_kbps(*rate_kbps);
  description.set_is_silent(now - link.get_last_receive_time() > max_site_silence);
  if (!is_status_current_) {
    const bool omits_version = !link.get_channel_report().empty() && link.get_agent_version().empty();
    description.set_is_unmanaged(omits_version ||
                                 link.get_last_receive_time() - term_start_time_ > first_status_timeout);
  }
  if (!status_ || description.is_unmanaged()) return;
  SiteStatus status = *status_;
  status.uptime.seconds += static_cast<uint32_t>((now - status_time_) / 1s);
  description.set_status(to_byte_string(encode_document(status)));
}

}  // namespace stackbond
