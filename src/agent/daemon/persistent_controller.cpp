#include "agent/daemon/persistent_controller.h"

#include "agent/daemon/controller_files.h"

namespace stackbond {

PersistentController::PersistentController(const AgentConfig& local_config, TimePoint now)
    : public_key_(local_config.options.keys.public_key),
      profile_file_(
          open_record_file<ProfileRecord>(local_config.state_path.string() + ".profile",
                                          std::bind_front(parse_profile_record, local_config.options.bundle_id),
                                          std::bind_front(format_profile_record, local_config.options.bundle_id))),
      quota_file_(open_record_file<QuotaFileContent>(
          local_config.state_path.string() + ".quota",
          [&](const ConfigFile& file) {
            return QuotaFileContent{parse_quota_records(local_config.options.bundle_id, public_key_, file)};
          },
          [bundle_id = local_config.options.bundle_id](const QuotaFileContent& content) {
            return format_quota_records(bundle_id, content.public_key, content.records);
          })),
      controller_(local_config, profile_file_.get_record(), quota_file_.get_record().records, now) {}

PersistentController::~PersistentController() {
  quota_file_.poll(make_quota_file_content(/*is_exact=*/true), distant_past);
}

PersistentController::QuotaFileContent PersistentController::make_quota_file_content(bool is_exact) const {
  QuotaFileContent content{controller_.list_quota_records(is_exact)};
  if (!content.records.empty()) content.public_key = public_key_;
  return content;
}

TimePoint PersistentController::poll(Agent& agent, SiteHost& host, TimePoint now) {
  const TimePoint previous_deadline = std::exchange(controller_deadline_, controller_.poll(agent, host, now));
  const ProfileTracker& profiles = controller_.get_profiles();
  if (controller_deadline_ != previous_deadline || now >= file_deadline_ || profiles.get_result() != logged_result_) {
    log_changes();
    file_deadline_ = std::min(profile_file_.poll(profiles.get_record(), now),
                              quota_file_.poll(make_quota_file_content(/*is_exact=*/false), now));
  }
  return std::min(controller_deadline_, file_deadline_);
}

void PersistentController::log_changes() {
  const ProfileResult& result = controller_.get_profiles().get_result();
  const SiteProfile& profile = controller_.get_profiles().get_profile();
  if (std::exchange(logged_result_, result) != result) {
    if (!result.error.empty()) spdlog::warn("the group's profile is {}: {}", get_name(result.state), result.error);
    spdlog::info("the profile in effect is {}: version={} state={}", profile.name.empty() ? "none" : profile.name,
                 profile.version, result.state == ProfileState::pending ? "pending" : "applied");
  }
  for (const UplinkConfig& uplink : controller_.get_config().uplinks) {
    const std::optional<QuotaStatus> quota = controller_.find_quota_status(uplink);
    if (!quota || std::exchange(logged_quota_states_[uplink.interface], quota->state) == quota->state) continue;
    spdlog::info("the data cap of {} is in the state {}: used_bytes={} quota_bytes={}", uplink.interface,
                 get_name(quota->state), quota->count.used_bytes, quota->count.quota_bytes);
  }
}

}  // namespace stackbond
