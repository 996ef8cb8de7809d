#pragma once

// The two documents with which the group manages a site's router. The owner sends SiteSettings, and the agent sends a
// SiteStatus. Each is a list of records (record_list.h), so a release can add types and fields, and each holds the
// whole state, so only its latest version matters. docs/frames.md lists the fields.

#include <optional>
#include <string>
#include <vector>

#include "wire/codec.h"
#include "wire/frames.h"

namespace stackbond {

inline constexpr size_t max_profile_name_size = 64;
inline constexpr size_t max_profile_size = 4096;
inline constexpr size_t max_carrier_size = 32;
inline constexpr size_t max_profile_error_size = 200;
inline constexpr uint8_t min_delegated_length = 48;

// Identifies one version of one profile. 0 stands for no profile.
enum class ProfileId : uint64_t {};

// An empty name stands for no profile.
struct SiteProfile {
  std::string name;
  uint32_t version = 0;
  // The TOML of apply_profile().
  std::string text;
  STACKBOND_FIELDS(name, version, text);

  [[nodiscard]] ProfileId compute_id() const;
  friend bool operator==(const SiteProfile&, const SiteProfile&) = default;
};

// The bytes of an interface with a data cap, in one period.
struct QuotaCount {
  std::string interface;
  // In days since 1970, UTC.
  uint32_t period_start_day = 0;
  uint64_t used_bytes = 0;
  uint64_t quota_bytes = 0;
  STACKBOND_FIELDS(interface, period_start_day, used_bytes, quota_bytes);

  friend bool operator==(const QuotaCount&, const QuotaCount&) = default;
};

// The subscriber's IPv6 prefix if that is shorter than a /64, or else all 0.
struct DelegatedPrefix {
  // See SubscriberAddresses::ipv6_prefix.
  uint64_t first_subnet = 0;
  uint8_t length = 0;
  STACKBOND_FIELDS(first_subnet, length);

  friend bool operator==(const DelegatedPrefix&, const DelegatedPrefix&) = default;
};

// One end sends datagrams on one channel at a constant rate, and the other measures their arrival. See
// multilink/speed_run.h.
struct SpeedStep {
  // Random, and not 0.
  uint64_t id = 0;
  ChannelIndex channel = 0;
  bool is_upstream = false;
  uint32_t rate_kbps = 0;
  uint16_t duration_ms = 0;
  STACKBOND_FIELDS(id, channel, is_upstream, rate_kbps, duration_ms);

  friend bool operator==(const SpeedStep&, const SpeedStep&) = default;
};

// The agent has the SpeedStep `step_id`. For a downstream one, it adds the result.
struct SpeedReport {
  uint64_t step_id = 0;
  std::optional<uint32_t> rate_kbps;
  STACKBOND_FIELDS(step_id, rate_kbps);

  friend bool operator==(const SpeedReport&, const SpeedReport&) = default;
};

struct SiteSettings {
  // Nothing leaves the agent's profile as it is.
  std::optional<SiteProfile> profile;
  // What the ledger has, for a router that has lost its own counts.
  std::vector<QuotaCount> saved_counts;
  DelegatedPrefix delegated_prefix;
  std::optional<SpeedStep> speed_step;

  friend bool operator==(const SiteSettings&, const SiteSettings&) = default;
};

// pending      In effect, and not yet proved to give service.
// failed       It does not fit the router, and was never in effect.
// rolled_back  It gave no service.
STACKBOND_NAMED_ENUM(ProfileState, applied, pending, failed, rolled_back);

// What has become of the profile that the agent has received last.
struct ProfileResult {
  ProfileId profile_id{};
  ProfileState state = ProfileState::applied;
  std::string error;
  STACKBOND_FIELDS(profile_id, state, error);

  friend bool operator==(const ProfileResult&, const ProfileResult&) = default;
};

// available  Within its share of the quota so far.
// paced      Ahead of that share.
// reserve    Only the reserve for calls is left.
// used_up    The key over_quota applies.
STACKBOND_NAMED_ENUM(QuotaState, available, paced, reserve, used_up);

struct QuotaStatus {
  QuotaCount count;
  QuotaState state = QuotaState::available;
  STACKBOND_FIELDS(count, state);

  friend bool operator==(const QuotaStatus&, const QuotaStatus&) = default;
};

// One for each channel, in the order of their indexes.
struct ChannelDetails {
  std::string kind;
  std::string carrier;
  // 0 until it has been measured.
  uint32_t up_capacity_kbps = 0;
  // In units of 0.1%. Nothing unless enough datagrams were sent recently.
  std::optional<uint16_t> up_loss_permille;
  STACKBOND_FIELDS(kind, carrier, up_capacity_kbps, up_loss_permille);

  friend bool operator==(const ChannelDetails&, const ChannelDetails&) = default;
};

// What the agent asks of the downstream direction; see ChannelPolicy::rationed.
struct Rationing {
  ChannelMask channels = 0;
  uint32_t bytes_per_second = 0;
  STACKBOND_FIELDS(channels, bytes_per_second);

  friend bool operator==(const Rationing&, const Rationing&) = default;
};

struct AgentUptime {
  uint32_t seconds = 0;
  STACKBOND_FIELDS(seconds);

  friend bool operator==(const AgentUptime&, const AgentUptime&) = default;
};

struct SiteStatus {
  AgentUptime uptime;
  ProfileResult profile;
  std::vector<ChannelDetails> channels;
  std::vector<QuotaStatus> quotas;
  Rationing rationing;
  DelegatedPrefix delegated_prefix;
  SpeedReport speed_report;

  friend bool operator==(const SiteStatus&, const SiteStatus&) = default;
};

// With at most max_channel_count elements in each list, and texts within their limits, both fit max_document_size.
Bytes encode_document(const SiteSettings& settings);
Bytes encode_document(const SiteStatus& status);

// Both return nothing for a malformed document. Their lists have at most max_channel_count elements. Each text but that
// of the profile is printable, and is cut to its limit.
std::optional<SiteSettings> parse_site_settings(ByteView document);
std::optional<SiteStatus> parse_site_status(ByteView document);

}  // namespace stackbond
