#pragma once

// The settings of a site. They come from agent.toml, and a profile of the group overrides some of them.

#include <optional>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "base/config_file.h"
#include "wire/channel_report.h"
#include "wire/site_documents.h"

namespace stackbond {

STACKBOND_NAMED_ENUM(OverQuotaAction, calls_only, backup, off);

// A data cap. It counts all bytes of an interface, in both directions.
struct QuotaConfig {
  // 0 means no cap.
  uint64_t quota_bytes = 0;
  // The last part of the quota, which only calls may use.
  uint64_t reserve_bytes = 0;
  // A period starts at 00:00 UTC on this day, or on the last day of a shorter month.
  unsigned reset_day = 1;
  OverQuotaAction action = OverQuotaAction::calls_only;

  friend bool operator==(const QuotaConfig&, const QuotaConfig&) = default;
};

// Where a channel leaves the site. At least one of the first two members is set.
struct UplinkConfig {
  std::string interface;
  std::optional<IpAddress> source_address;
  // Replaces the next hop of the interface's default route.
  std::optional<IpAddress> gateway;
  // For the operator's lists. Both may be empty.
  std::string kind;
  std::string carrier;
  QuotaConfig quota;
  // `disabled` or `over_quota` if the channel must not dial.
  ChannelFailure closure = ChannelFailure::none;
  // `gateway` applies only if the interface has no default route.
  bool prefers_default_route = false;

  [[nodiscard]] bool has_quota() const { return quota.quota_bytes > 0; }
  [[nodiscard]] bool is_enabled() const { return closure == ChannelFailure::none; }
  friend bool operator==(const UplinkConfig&, const UplinkConfig&) = default;
};

struct AgentConfig {
  AgentOptions options;
  std::filesystem::path private_key_path;
  // Holds the OutageRecord. The names of the other state files extend it.
  std::filesystem::path state_path;
  HostAndPort server;
  std::string device = "stackbond0";
  std::vector<IpPrefix> routes;
  // Gets the subscriber's IPv6 prefix. May be empty.
  std::string lan_interface;
  // The length of the parts of a delegated prefix that routers on that interface get. 0 means that they get none.
  uint8_t lan_delegation_length = 60;
  bool has_policy_routing = true;
  // Channel N has the routing table and the rule priority first_routing_table + N. The number after those of all
  // possible channels is that of set_forwarding_blocked().
  uint32_t first_routing_table = 4700;
  // One element per channel.
  std::vector<UplinkConfig> uplinks;
};

// The functions below throw ConfigError. The first two read the keys that both agent.toml and a profile may have, and
// leave a setting whose key is absent. The first omits `channels`.
void read_site_keys(const ConfigValue& root, AgentConfig& config);
void read_channel_keys(const ConfigValue& table, size_t index, AgentConfig& config);
// Appends a channel, with the `interface` of `table` if it has one.
void append_channel(const ConfigValue& table, AgentConfig& config);
void check_channels(const ConfigValue& root, const AgentConfig& config, bool has_all_channels = true);

struct ProfiledConfig {
  AgentConfig config;
  // The profile has channels, and agent.toml has none of them.
  bool has_only_added_channels = false;
};

// Each of the profile's `channels` changes the channels of `local_config` with its interface, or else is appended.
// The text of an error begins with `origin` and the line.
ProfiledConfig apply_profile(const AgentConfig& local_config, const std::string& origin, std::string_view text);

}  // namespace stackbond
