#include "agent/daemon/agent_status.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace stackbond {
namespace {

using Json = nlohmann::ordered_json;

// Rises when a key is removed or changes its meaning.
constexpr int json_format_version = 1;

// Longer than a join takes on the slowest channel.
constexpr Duration max_joining_time = 3s;

std::string get_uplink_name(const UplinkConfig& config) {
  return config.source_address && config.interface.empty() ? config.source_address->to_string() : config.interface;
}

void update_failure(const Uplink& uplink, const ChannelStatus& status, std::optional<RefusalReason> refusal,
                    TimePoint now, UplinkFailure& failure) {
  if (!uplink.is_available()) {
    failure = uplink.get_failure();
  } else if (status.state == ChannelState::up) {
    failure = {};
  } else if (refusal) {
    failure = {ChannelFailure::refused, fmt::format("the server refuses it: {}", get_name(*refusal))};
  } else if (status.state == ChannelState::down ||
             (status.state == ChannelState::joining && now - status.last_receive_time > max_joining_time)) {
    failure = {ChannelFailure::no_answer, "no server answers"};
  }
}

Json to_nullable_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json describe_profile(const ProfileTracker& profiles) {
  const SiteProfile& profile = profiles.get_profile();
  return {{"name", to_nullable_text(profile.name)},
          {"version", profile.name.empty() ? Json() : Json(profile.version)},
          {"last_result", get_name(profiles.get_result().state)},
          {"error", to_nullable_text(profiles.get_result().error)}};
}

Json describe_quota(const std::optional<QuotaStatus>& quota) {
  if (!quota) return nullptr;
  return {{"state", get_name(quota->state)},
          {"used_bytes", quota->count.used_bytes},
          {"quota_bytes", quota->count.quota_bytes}};
}

Json describe_channel(size_t index, const UplinkConfig& config, const Uplink& uplink, const ChannelStatus& status,
                      const UplinkFailure& failure, TimePoint now) {
  constexpr Duration max_loss_age = 10s;
  return {{"index", index},
          {"uplink", get_uplink_name(config)},
          {"kind", to_nullable_text(config.kind)},
          {"carrier", to_nullable_text(config.carrier)},
          {"state", uplink.is_available() ? get_name(status.state) : "unavailable"},
          {"transport", get_name(uplink.get_transport())},
          {"error", failure.kind == ChannelFailure::none ? Json() : Json(failure.message)},
          {"rtt_ms", to_milliseconds(status.rtt)},
          {"rate_mbps", static_cast<double>(status.rate_bits_per_second) / 1e6},
          {"loss_percent", status.loss_time > now - max_loss_age ? Json(100 * status.loss_fraction) : Json()},
          {"max_datagram_size", status.max_datagram_size},
          {"sent_bytes", status.sent_bytes},
          {"received_bytes", status.received_bytes}};
}

}  // namespace

Bytes assess_channels(const AgentConfig& config, const Agent& agent, const std::deque<Uplink>& uplinks, TimePoint now,
                      SessionStatus& session) {
  std::vector<ReportedChannel> channels;
  for (size_t index = 0; index < config.uplinks.size(); ++index) {
    UplinkFailure& failure = session.channel_failures.at(index);
    update_failure(uplinks[index], agent.get_channel_status(static_cast<ChannelIndex>(index)),
                   session.channel_refusals.at(index), now, failure);
    channels.push_back({get_uplink_name(config.uplinks[index]), failure.kind});
  }
  return encode_channel_report(channels);
}

std::string format_agent_status(const SiteController& controller, const Agent& agent, const SessionStatus& session,
                                const std::deque<Uplink>& uplinks) {
  const AgentConfig& config = controller.get_config();
  Json channels = Json::array();
  ptrdiff_t up_count = 0;
  for (size_t index = 0; index < config.uplinks.size(); ++index) {
    const ChannelStatus status = agent.get_channel_status(static_cast<ChannelIndex>(index));
    up_count += status.state == ChannelState::up;
    channels.push_back(describe_channel(index, config.uplinks[index], uplinks[index], status,
                                        session.channel_failures.at(index), read_monotonic_clock()));
    channels.back()["quota"] = describe_quota(controller.find_quota_status(config.uplinks[index]));
  }
  Json addresses = Json::array();
  for (const IpPrefix& address : session.addresses) addresses.push_back(address.to_string());
  const std::optional<Term> term = agent.get_term();
  const uint32_t fallback_delay_s =
      session.outage_record.is_refused ? 0 : session.outage_record.policy.fallback_delay_s;
  const Json status{
      {"format_version", json_format_version},
      {"device", config.device},
      {"subscriber_id", to_underlying(config.options.bundle_id)},
      {"state", up_count == 0                                                                 ? "dialing"
                : up_count < std::ranges::count_if(config.uplinks, &UplinkConfig::is_enabled) ? "degraded"
                                                                                              : "connected"},
      {"server", config.server.to_string()},
      {"owner_id", term ? Json(to_underlying(session.owner_id)) : Json()},
      {"epoch", term ? Json(to_underlying(term->epoch)) : Json()},
      {"profile", describe_profile(controller.get_profiles())},
      {"addresses", addresses},
      {"lan_route", get_name(session.lan_route)},
      {"fallback_after_s", fallback_delay_s == 0 ? Json() : Json(fallback_delay_s)},
      {"refusal", session.refusal ? Json(get_name(*session.refusal)) : Json()},
      {"delivered_packets", session.delivered_packet_count},
      {"lost_packets", session.lost_packet_count},
      {"channels", channels}};
  return status.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace stackbond
