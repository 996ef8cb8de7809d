#include "ledger/site_log.h"

#include <fmt/core.h>

#include <algorithm>

namespace stackbond {
namespace {

using OutageList = google::protobuf::RepeatedPtrField<ledger::SiteOutage>;

// Together these limit a site to three chunks a day.
constexpr int max_logged_outage_count = 16;
constexpr uint32_t min_chunk_span_s = std::chrono::hours(8) / 1s;

// Only an agent that keeps renaming its channels leaves no two entries of one channel.
void merge_closest_outages(OutageList& outages) {
  std::optional<std::tuple<int64_t, int, int>> closest;
  for (int later = 1; later < outages.size(); ++later) {
    int earlier = later - 1;
    while (earlier >= 0 && outages[earlier].interface() != outages[later].interface()) --earlier;
    if (earlier < 0) continue;
    const std::tuple pair(int64_t{outages[later].start_time()} - get_end_time(outages[earlier]), earlier, later);
    closest = std::min(closest.value_or(pair), pair);
  }
  if (!closest) return outages.DeleteSubrange(0, 1);
  const auto [gap_s, earlier, later] = *closest;
  const ledger::SiteOutage& first = outages[earlier];
  ledger::SiteOutage& merged = outages[later];
  const uint32_t end_time = std::max(get_end_time(first), get_end_time(merged));
  merged.set_start_time(std::min(first.start_time(), merged.start_time()));
  merged.set_duration_s(end_time - merged.start_time());
  merged.set_failure(first.failure());
  merged.set_merged_count(first.merged_count() + merged.merged_count() + 1);
  merged.set_working_s(first.working_s() + merged.working_s() + static_cast<uint32_t>(std::max<int64_t>(gap_s, 0)));
  outages.DeleteSubrange(earlier, 1);
}

void add_ended_outage(const ledger::ChannelRecord& channel, uint32_t end_time, SiteLogUpdate& update) {
  OutageList& outages = *update.log.mutable_outages();
  while (!outages.empty() && from_log_time(get_end_time(outages[0])) < from_log_time(end_time) - outage_retention)
    outages.DeleteSubrange(0, 1);
  ledger::SiteOutage& outage = *outages.Add();
  outage.set_interface(channel.interface());
  // The owner that has seen the start may have had a later clock.
  outage.set_start_time(std::min(channel.outage_start_time(), end_time));
  outage.set_duration_s(end_time - outage.start_time());
  outage.set_failure(channel.failure());
  if (outages.size() <= max_logged_outage_count) return;
  if (update.chunk.outages().empty() && end_time >= get_end_time(outages[0]) + min_chunk_span_s) {
    update.chunk.mutable_outages()->Swap(&outages);
  } else {
    merge_closest_outages(outages);
  }
}

void end_channel_outage(ledger::ChannelRecord& channel, uint32_t end_time, SiteLogUpdate& update) {
  if (channel.outage_start_time() != 0) add_ended_outage(channel, end_time, update);
  channel.clear_outage_start_time();
}

void apply_channel_observation(const ChannelObservation& observed, WallTime now, ledger::ChannelRecord& channel,
                               SiteLogUpdate& update) {
  if (channel.interface() != observed.interface) {
    end_channel_outage(channel, to_log_time(now), update);
    channel.Clear();
    channel.set_interface(observed.interface);
  }
  if (observed.kind) channel.set_kind(*observed.kind);
  if (observed.carrier) channel.set_carrier(*observed.carrier);
  if (!observed.failure) return;
  if (!is_outage(*observed.failure)) end_channel_outage(channel, to_log_time(now), update);
  // An outage keeps its first cause.
  if (channel.outage_start_time() != 0) return;
  channel.set_failure(to_underlying(*observed.failure));
  if (is_outage(*observed.failure)) channel.set_outage_start_time(to_log_time(now - observed.failure_age));
}

}  // namespace

void apply_observation(const SiteObservation& observation, WallTime now, SiteLogUpdate& update) {
  ledger::SiteLog& log = update.log;
  if (observation.silence) {
    if (log.offline_time() == 0) log.set_offline_time(to_log_time(now - *observation.silence));
    return;
  }
  ledger::ChannelRecord whole_site;
  whole_site.set_outage_start_time(log.offline_time());
  end_channel_outage(whole_site, to_log_time(now), update);
  log.clear_offline_time();
  if (observation.channels.empty()) return;
  const auto channel_count = static_cast<int>(observation.channels.size());
  for (; log.channels_size() > channel_count; log.mutable_channels()->RemoveLast())
    end_channel_outage(*log.mutable_channels()->rbegin(), to_log_time(now), update);
  for (int index = 0; index < channel_count; ++index) {
    ledger::ChannelRecord& channel = index < log.channels_size() ? *log.mutable_channels(index) : *log.add_channels();
    apply_channel_observation(observation.channels[index], now, channel, update);
  }
}

void erase_covered_outages(std::vector<ledger::SiteOutage>& outages) {
  std::ranges::stable_sort(outages, {}, [](const ledger::SiteOutage& outage) {
    return std::tuple(std::string_view(outage.interface()), outage.start_time(), ~outage.duration_s());
  });
  std::vector<ledger::SiteOutage> kept;
  for (ledger::SiteOutage& outage : outages) {
    const bool is_covered = !kept.empty() && kept.back().interface() == outage.interface() &&
                            (kept.back().start_time() == outage.start_time() ||
                             (kept.back().merged_count() > 0 && get_end_time(outage) <= get_end_time(kept.back())));
    if (!is_covered) kept.push_back(std::move(outage));
  }
  outages = std::move(kept);
}

std::string make_outage_prefix(BundleId bundle_id) {
  return fmt::format("{}{}/", outage_prefix, to_underlying(bundle_id));
}

Transaction::Write make_chunk_write(BundleId bundle_id, const ledger::OutageChunk& chunk) {
  return {fmt::format("{}{:08x}", make_outage_prefix(bundle_id), get_end_time(*chunk.outages().rbegin())),
          chunk.SerializeAsString()};
}

}  // namespace stackbond
