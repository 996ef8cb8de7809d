#include "agent/site_controller.h"

#include <algorithm>
#include <cmath>

namespace stackbond {
namespace {

// A channel of 100 Mbit/s passes a limit by 1.25 MB in this time.
constexpr Duration meter_interval = 100ms;
// A status that is not urgent waits for this long, and is sent only if it has changed.
constexpr Duration status_interval = 5s;
// A smaller change of a count is not reported, or each report would cause the next one.
constexpr uint64_t reported_count_step = 16 << 10;
constexpr Duration max_reported_loss_age = 10s;
// A former version of the profile comes from an owner whose watch of the ledger lags, or from a restored ledger. The
// first corrects itself within this time.
constexpr Duration former_version_delay = 10s;
// By then NTP has corrected the clock.
constexpr Duration clock_trust_delay = std::chrono::hours(1);
// An earlier time is that of a clock that was never set.
constexpr std::chrono::sys_days min_plausible_date = std::chrono::year(2026) / 1 / 1;
constexpr std::chrono::days meter_retention{32};
// The parts of a paced rate for each direction's packets. Headers and receipts take the rest.
constexpr double downstream_ration_fraction = 0.7;
constexpr double upstream_ration_fraction = 0.2;

void apply_quota_state(QuotaState state, UplinkConfig& uplink, ChannelPolicy& policy) {
  if (state == QuotaState::available) return;
  const OverQuotaAction action = state == QuotaState::used_up ? uplink.quota.action : OverQuotaAction::calls_only;
  policy = action == OverQuotaAction::backup ? ChannelPolicy::backup : ChannelPolicy::rationed;
  if (action == OverQuotaAction::off && uplink.is_enabled()) uplink.closure = ChannelFailure::over_quota;
}

// Keeps two significant digits, so that noise causes few reports.
uint32_t round_reported_value(double value) {
  if (value < 1) return 0;
  const double unit = std::pow(10.0, std::max(std::floor(std::log10(value)) - 1, 0.0));
  return static_cast<uint32_t>(std::min<double>(std::round(value / unit) * unit, UINT32_MAX));
}

}  // namespace

SiteController::SiteController(AgentConfig local_config, const ProfileRecord& profile_record,
                               const QuotaRecords& quota_records, TimePoint now)
    : profiles_(std::move(local_config), profile_record, now), start_time_(now) {
  for (const auto& [interface, record] : quota_records) meters_.try_emplace(interface, record);
}

void SiteController::handle_settings(ByteView document) {
  if (std::optional<SiteSettings> settings = parse_site_settings(document)) received_settings_ = std::move(settings);
}

void SiteController::apply_settings(SiteSettings settings, TimePoint now) {
  saved_counts_ = std::move(settings.saved_counts);
  delegated_prefix_ = settings.delegated_prefix;
  const std::optional<SpeedStep>& step = settings.speed_step;
  if (step && step->id != make_speed_report(now).step_id && SpeedRun::is_valid_step(*step) &&
      step->channel < config_.uplinks.size()) {
    speed_run_.emplace(*step, now);
  }
  if (!settings.profile) return;
  const ProfileRecord& record = profiles_.get_record();
  const SiteProfile& latest = record.received_profile ? *record.received_profile : record.proven_profile;
  const bool is_former = settings.profile->name == latest.name && settings.profile->version < latest.version;
  profile_time_ = is_former ? std::min(profile_time_, now + former_version_delay) : now;
  offered_profile_ = *std::move(settings.profile);
}

TimePoint SiteController::poll(Agent& agent, SiteHost& host, TimePoint now) {
  if (agent.get_term() != reported_term_) profile_time_ = no_deadline;
  if (received_settings_) apply_settings(*std::exchange(received_settings_, std::nullopt), now);
  bool has_change = false;
  if (now >= profile_time_) {
    profile_time_ = no_deadline;
    has_change = profiles_.handle_profile(offered_profile_, get_connectivity(agent), now);
  }
  if (has_change || now >= next_meter_time_) has_change |= update_meters(host, now);
  if (has_change) update_config(agent, host, now);
  const std::optional<Term> term = agent.get_term();
  if (term) service_start_time_ = std::min(service_start_time_, now);
  const bool is_new_term = std::exchange(reported_term_, term) != term;
  if (is_new_term) speed_run_.reset();
  const SpeedReport speed_report = make_speed_report(now);
  const bool is_urgent = is_new_term || has_change || speed_report != reported_status_.speed_report;
  if (is_urgent || now >= next_status_time_) send_status(agent, is_urgent, now);
  if (profiles_.get_deadline() != no_deadline) poll_profiles(agent, host, now);
  const bool is_measuring = speed_run_ && !speed_run_->get_step().is_upstream && !speed_report.rate_kbps;
  return std::min({next_meter_time_, next_status_time_, profile_time_, profiles_.get_deadline(),
                   is_measuring ? speed_run_->get_end_time() : no_deadline});
}

SpeedReport SiteController::make_speed_report(TimePoint now) const {
  if (!speed_run_) return {};
  const SpeedStep& step = speed_run_->get_step();
  return {step.id, step.is_upstream ? std::nullopt : speed_run_->compute_result(now)};
}

TimePoint SiteController::send_speed_datagrams(const Agent& agent, const ChannelHeader& header, LinkListener& output,
                                               TimePoint now) {
  if (!speed_run_ || !speed_run_->get_step().is_upstream || now >= speed_run_->get_expiry_time()) return no_deadline;
  const ChannelStatus channel = agent.get_channel_status(speed_run_->get_step().channel);
  if (channel.state == ChannelState::down) return no_deadline;
  return speed_run_->send_datagrams(header, channel.max_datagram_size, output, now);
}

bool SiteController::try_count_speed_datagram(const Agent& agent, ByteView datagram, TimePoint now) {
  return speed_run_ && !speed_run_->get_step().is_upstream && now < speed_run_->get_expiry_time() &&
         speed_run_->try_count_datagram(datagram,
                                        agent.get_channel_status(speed_run_->get_step().channel).received_bytes, now);
}

// The owner is sent a status after each change and in each term, so its confirmation proves both directions.
SiteConnectivity SiteController::get_connectivity(const Agent& agent) const {
  SiteConnectivity connectivity{.is_status_confirmed = agent.is_status_confirmed(),
                                .last_refusal_time = agent.get_last_refusal_time()};
  for (ChannelIndex index = 0; index < config_.uplinks.size(); ++index) {
    const UplinkConfig& uplink = config_.uplinks[index];
    if (uplink.is_enabled() && agent.get_channel_status(index).is_confirmed)
      connectivity.working_channels |= get_channel_bit(index);
    if (uplink.closure == ChannelFailure::over_quota) connectivity.capped_channels |= get_channel_bit(index);
  }
  return connectivity;
}

void SiteController::poll_profiles(Agent& agent, SiteHost& host, TimePoint now) {
  if (!profiles_.poll(get_connectivity(agent), now)) return;
  update_meters(host, now);
  update_config(agent, host, now);
  send_status(agent, /*is_urgent=*/true, now);
}

bool SiteController::update_meters(SiteHost& host, TimePoint now) {
  const std::vector<UplinkConfig>& uplinks = profiles_.get_config().uplinks;
  next_meter_time_ = no_deadline;
  if (std::ranges::none_of(uplinks, &UplinkConfig::has_quota)) return false;
  next_meter_time_ = now + meter_interval;
  const WallSeconds time = host.read_wall_clock();
  const bool is_clock_trusted = time >= min_plausible_date && now - clock_trust_delay >= service_start_time_;
  bool has_change = false;
  for (auto uplink = uplinks.begin(); uplink != uplinks.end(); ++uplink) {
    const auto is_same_meter = [&](const UplinkConfig& other) {
      return other.has_quota() && other.interface == uplink->interface;
    };
    // Channels that share an interface have the cap of the first one.
    if (std::ranges::find_if(uplinks, is_same_meter) != uplink) continue;
    QuotaMeter& meter = meters_[uplink->interface];
    meter.update_count(uplink->quota, host.read_interface_counter(uplink->interface), time, is_clock_trusted);
    const auto saved_count = std::ranges::find(saved_counts_, uplink->interface, &QuotaCount::interface);
    if (saved_count != saved_counts_.end()) meter.merge_count(uplink->quota, *saved_count);
    const QuotaState previous_state = meter.get_state();
    meter.update_state(uplink->quota);
    has_change |= meter.get_state() != previous_state;
  }
  std::erase_if(meters_, [&](const auto& entry) { return entry.second.get_record().time < time - meter_retention; });
  return has_change;
}

void SiteController::update_config(Agent& agent, SiteHost& host, TimePoint now) {
  AgentConfig config = profiles_.get_config();
  for (size_t index = 0; index < config.uplinks.size(); ++index) {
    if (const std::optional<QuotaStatus> quota = find_quota_status(config.uplinks[index]))
      apply_quota_state(quota->state, config.uplinks[index], config.options.channel_policies[index]);
  }
  config_ = std::move(config);
  agent.set_link_options(config_.options.link, now);
  agent.set_channel_policies(config_.options.channel_policies, now);
  host.apply_config(config_);
}

std::optional<QuotaStatus> SiteController::find_quota_status(const UplinkConfig& uplink) const {
  const std::vector<UplinkConfig>& uplinks = profiles_.get_config().uplinks;
  const auto capped_uplink = std::ranges::find_if(
      uplinks, [&](const UplinkConfig& other) { return other.has_quota() && other.interface == uplink.interface; });
  const auto meter = meters_.find(uplink.interface);
  if (capped_uplink == uplinks.end() || meter == meters_.end()) return std::nullopt;
  return QuotaStatus{meter->second.make_count(*capped_uplink), meter->second.get_state()};
}

std::vector<QuotaStatus> SiteController::list_quota_statuses() const {
  std::vector<QuotaStatus> statuses;
  for (const UplinkConfig& uplink : config_.uplinks) {
    std::optional<QuotaStatus> status = find_quota_status(uplink);
    if (status && std::ranges::count(statuses, *status) == 0) statuses.push_back(*std::move(status));
  }
  return statuses;
}

QuotaRecords SiteController::list_quota_records(bool is_exact) const {
  QuotaRecords records;
  for (const auto& [interface, meter] : meters_)
    records[interface] = is_exact ? meter.get_record() : meter.get_durable_record();
  return records;
}

// The scheduler may put the whole rate on any rationed channel that works, so the lowest one applies.
double SiteController::compute_rationed_rate(const Agent& agent) const {
  std::optional<double> lowest_rate;
  std::optional<double> lowest_working_rate;
  for (ChannelIndex index = 0; index < config_.uplinks.size(); ++index) {
    const UplinkConfig& uplink = config_.uplinks[index];
    if (config_.options.channel_policies[index] != ChannelPolicy::rationed || !uplink.has_quota()) continue;
    const double rate = meters_.at(uplink.interface).compute_paced_rate(uplink.quota);
    lowest_rate = std::min(rate, lowest_rate.value_or(rate));
    if (agent.get_channel_status(index).state == ChannelState::up)
      lowest_working_rate = std::min(rate, lowest_working_rate.value_or(rate));
  }
  return lowest_working_rate.value_or(lowest_rate.value_or(0));
}

SiteStatus SiteController::make_status(const Agent& agent, TimePoint now) const {
  SiteStatus status{.profile = profiles_.get_result(),
                    .quotas = list_quota_statuses(),
                    .delegated_prefix = delegated_prefix_,
                    .speed_report = make_speed_report(now)};
  for (ChannelIndex index = 0; index < config_.uplinks.size(); ++index) {
    const UplinkConfig& uplink = config_.uplinks[index];
    const ChannelStatus channel = agent.get_channel_status(index);
    ChannelDetails& details = status.channels.emplace_back(ChannelDetails{
        uplink.kind, uplink.carrier, round_reported_value(static_cast<double>(channel.rate_bits_per_second) / 1e3)});
    if (channel.loss_time > now - max_reported_loss_age)
      details.up_loss_permille = static_cast<uint16_t>(round_reported_value(1e3 * channel.loss_fraction));
    if (config_.options.channel_policies[index] == ChannelPolicy::rationed)
      status.rationing.channels |= get_channel_bit(index);
  }
  return status;
}

void SiteController::send_status(Agent& agent, bool is_urgent, TimePoint now) {
  next_status_time_ = now + status_interval;
  const double rationed_rate = compute_rationed_rate(agent);
  agent.set_rationed_rate(round_reported_value(upstream_ration_fraction * rationed_rate));
  // On a slow channel, newer versions could keep each one from arriving.
  if (!is_urgent && !agent.is_status_confirmed()) return;
  SiteStatus status = make_status(agent, now);
  status.rationing.bytes_per_second = round_reported_value(downstream_ration_fraction * rationed_rate);
  SiteStatus coarse_status = status;
  for (QuotaStatus& quota : coarse_status.quotas) quota.count.used_bytes /= reported_count_step;
  if (!is_urgent && coarse_status == reported_status_) return;
  reported_status_ = std::move(coarse_status);
  status.uptime.seconds = static_cast<uint32_t>((now - start_time_) / 1s);
  agent.send_status(encode_document(status));
}

}  // namespace stackbond
