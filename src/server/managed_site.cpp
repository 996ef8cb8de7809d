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
  has_sent_counts_ = false;
  term_start_time_ = now;
}

void ManagedSite::set_assignment(SiteAssignment assignment) {
  has_sent_counts_ = has_sent_counts_ && assignment.saved_counts == assignment_.saved_counts;
  assignment_ = std::move(assignment);
}

void ManagedSite::handle_status(OwnerLink& link, TimePoint now) {
  std::optional<SiteStatus> status = parse_site_status(link.get_peer_document());
  if (!status) return;
  status_ = std::move(status);
  is_status_current_ = true;
  status_time_ = now;
  link.set_rationed_channels(status_->rationing.channels);
  link.set_rationed_rate(status_->rationing.bytes_per_second);
}

bool ManagedSite::send_settings(OwnerLink& link, const ProfileTable* profiles) {
  if (!is_status_current_ || profiles == nullptr) return false;
  const auto entry = profiles->find(assignment_.profile_name);
  if (entry == profiles->end() && !assignment_.profile_name.empty()) return false;
  const ProfileId id = entry == profiles->end() ? ProfileId{} : entry->second.id;
  const auto is_below_saved_count = [this](const QuotaStatus& quota) {
    const QuotaCount* const saved = find_count_of_period(assignment_.saved_counts, quota.count);
    return saved != nullptr && quota.count.used_bytes < saved->used_bytes;
  };
  const bool lacks_counts = !has_sent_counts_ && std::ranges::any_of(status_->quotas, is_below_saved_count);
  if (sent_profile_id_.value_or(status_->profile.profile_id) == id && !lacks_counts) return false;
  sent_profile_id_ = id;
  has_sent_counts_ = true;
  link.send_document(encode_document(
      SiteSettings{entry == profiles->end() ? SiteProfile() : entry->second.profile, assignment_.saved_counts}));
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

void ManagedSite::describe(const OwnerLink& link, TimePoint now, management::OwnedBundle& bundle) const {
  bundle.set_agent_version(to_printable_text(link.get_agent_version()));
  management::Site& description = *bundle.mutable_site();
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
