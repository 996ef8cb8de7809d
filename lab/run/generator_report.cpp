#include "lab/run/generator_report.h"

#include <fmt/format.h>

namespace stackbond::lab {
namespace {

// A run is invalid if a thread was later than the first limit for over 5% of the time, or ever later than the second,
// which is half of the shortest promised time. Lag never shortens a measured time, so a lag below these limits can turn
// a pass into a failure but not the reverse.
constexpr Duration max_sustained_lag = 20ms;
constexpr double sustained_lag_percentile = 95;
constexpr Duration max_lag = 500ms;
// Beyond this share, the generator's own losses would distort the loss rates of the channels.
constexpr double max_lost_datagram_share = 1e-4;

void add_shard_figures(std::span<const ShardStatistics> shards, Report& report) {
  ShardStatistics total;
  Duration sustained_lag{};
  for (const ShardStatistics& shard : shards) {
    total.lag += shard.lag;
    total.sent_datagram_count += shard.sent_datagram_count;
    total.received_datagram_count += shard.received_datagram_count;
    total.lost_datagram_count += shard.lost_datagram_count;
    total.cpu_seconds += shard.cpu_seconds;
    sustained_lag = std::max(sustained_lag, shard.lag.get_percentile(sustained_lag_percentile));
  }
  Report lag = summarize_histogram(total.lag);
  lag.erase("count");
  report["generator"] = {{"threads", shards.size()},
                         {"cpu_seconds", total.cpu_seconds},
                         {"lag_ms", lag},
                         {"sent_datagrams", total.sent_datagram_count},
                         {"received_datagrams", total.received_datagram_count},
                         {"lost_datagrams", total.lost_datagram_count}};

  Report& reasons = report["invalid_reasons"];
  if (sustained_lag > max_sustained_lag || total.lag.get_max() > max_lag) {
    reasons.push_back(
        fmt::format("the generator fell behind its schedule: p{} {:.0f} ms (limit {}), max {:.0f} ms (limit {})",
                    sustained_lag_percentile, to_milliseconds(sustained_lag), to_milliseconds(max_sustained_lag),
                    to_milliseconds(total.lag.get_max()), to_milliseconds(max_lag)));
  }
  const uint64_t datagram_count = total.sent_datagram_count + total.received_datagram_count;
  if (static_cast<double>(total.lost_datagram_count) > max_lost_datagram_share * static_cast<double>(datagram_count)) {
    reasons.push_back(
        fmt::format("the sites' sockets lost {} of {} datagrams", total.lost_datagram_count, datagram_count));
  }
}

}  // namespace

void add_generator_figures(std::span<const ShardStatistics> shards, std::span<const CoreStatistics> cores,
                           std::span<const std::optional<uint64_t>> received_counts, Report& report) {
  add_shard_figures(shards, report);
  Report& reasons = report["invalid_reasons"];
  uint64_t malformed_count = 0;
  for (size_t index = 0; index < cores.size(); ++index) {
    if (const uint64_t count = cores[index].dropped_datagram_count; count > 0) {
      reasons.push_back(fmt::format("a socket of the core dropped {} upstream datagrams", count));
    }
    const uint64_t sent_count = cores[index].sent_packet_count;
    if (const uint64_t received_count = received_counts[index].value_or(sent_count); received_count < sent_count) {
      reasons.push_back(fmt::format("the kernel dropped {} of the core's {} packets before gateway-{} read them",
                                    sent_count - received_count, sent_count, index));
    }
    malformed_count += cores[index].malformed_datagram_count;
  }
  if (malformed_count > 0) {
    report["failures"].push_back(
        fmt::format("the core received {} datagrams that belong to no bundle", malformed_count));
  }
}

}  // namespace stackbond::lab
