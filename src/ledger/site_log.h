#pragma once

// A site's channels and outages in the ledger. The bundle's record has the present state and the latest outages, and
// its owner moves the earlier ones into chunks. See journal/site_overview.md.

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "ledger/history_records.h"
#include "wire/channel_report.h"

namespace stackbond {

inline constexpr std::chrono::days outage_retention{30};
// Followed by "ID/TIME". Each holds an OutageChunk.
inline constexpr std::string_view outage_prefix = "/stackbond/v1/history/outages/";

struct ChannelObservation {
  std::string interface;
  // Nothing while it is not known whether a new failure lasts.
  std::optional<ChannelFailure> failure;
  Duration failure_age{};
  // Nothing if the agent has sent no SiteStatus.
  std::optional<std::string> kind;
  std::optional<std::string> carrier;

  friend bool operator==(const ChannelObservation&, const ChannelObservation&) = default;
};

// What an owner sees of a site at one time.
struct SiteObservation {
  // Set if the site is silent.
  std::optional<Duration> silence;
  // In the order of their indexes. Empty if they are not known.
  std::vector<ChannelObservation> channels;
};

// What an owner has not committed yet.
struct SiteLogUpdate {
  ledger::SiteLog log;
  ledger::OutageChunk chunk;
};

// A channel that the operator or its data cap has turned off has no outage.
inline bool is_outage(ChannelFailure failure) {
  return failure != ChannelFailure::none && failure != ChannelFailure::disabled &&
         failure != ChannelFailure::over_quota;
}

inline uint32_t to_log_time(WallTime time) { return static_cast<uint32_t>(time.time_since_epoch() / 1s); }
inline WallTime from_log_time(uint32_t log_time) { return WallTime(std::chrono::seconds(log_time)); }
inline uint32_t get_end_time(const ledger::SiteOutage& outage) { return outage.start_time() + outage.duration_s(); }

// Begins and ends outages. A site has at most 17 entries in 8 hours; beyond that, the closest ones are merged.
void apply_observation(const SiteObservation& observation, WallTime now, SiteLogUpdate& update);

// Keeps one of equal entries, and none that a merged entry of its channel includes. A restore can revive both kinds.
void erase_covered_outages(std::vector<ledger::SiteOutage>& outages);

std::string make_outage_prefix(BundleId bundle_id);
// `chunk` must not be empty. Its key follows from its content.
Transaction::Write make_chunk_write(BundleId bundle_id, const ledger::OutageChunk& chunk);

}  // namespace stackbond
