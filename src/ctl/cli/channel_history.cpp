#include "ctl/cli/channel_history.h"

#include <fmt/core.h>

#include <cmath>

#include "ctl/history.h"
#include "monitoring/channel_metrics.h"

namespace stackbond::ctl {
namespace {

struct HistoryQuantity {
  const char* key;
  const char* title;
  // {0} selects the subscriber and one step. {1} reaches one scrape further back, because a rate needs two samples.
  // Each owner has series of its own.
  const char* expression;
};

constexpr std::array history_quantities{
    HistoryQuantity{"up_percent", "time up, %", "100 * avg by (channel) (avg_over_time(stackbond_channel_up{0}))"},
    HistoryQuantity{"rate_mbps", "capacity, Mbit/s",
                    "8e-6 * avg by (channel) (avg_over_time(stackbond_channel_capacity_bytes_per_second{0}))"},
    HistoryQuantity{"down_mbps", "down, Mbit/s",
                    "8e-6 * sum by (channel) (rate(stackbond_channel_down_bytes_total{1}))"},
    HistoryQuantity{"up_mbps", "up, Mbit/s", "8e-6 * sum by (channel) (rate(stackbond_channel_up_bytes_total{1}))"},
    HistoryQuantity{"rtt_ms", "round trip, ms",
                    "1e3 * avg by (channel) (avg_over_time(stackbond_channel_rtt_seconds{0}))"},
    HistoryQuantity{"loss_percent", "loss, %",
                    "clamp_max(100 * sum by (channel) (rate(stackbond_channel_lost_datagrams_total{1})) / "
                    "sum by (channel) (rate(stackbond_channel_down_datagrams_total{1})), 100)"}};

absl::Time parse_history_time(std::string_view name, const std::string& text, absl::Time now) {
  try {
    const WallTime time = parse_wall_time(text, to_wall_time(absl::ToUnixMicros(now)));
    return std::min(absl::FromUnixMicros(to_stored_time(time)), now);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(fmt::format("{}: {}", name, error.what()));
  }
}

// The scale runs from 0 to at least 1, so that keepalives do not look like load. A dot is a step without data.
std::string format_sparkline(const Json& values) {
  static constexpr std::array bars{"_", "▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  std::vector<double> numbers;
  std::copy_if(values.begin(), values.end(), std::back_inserter(numbers), std::mem_fn(&Json::is_number));
  if (numbers.empty()) return "no data";
  const auto [minimum, maximum] = std::ranges::minmax(numbers);
  std::string text;
  for (const Json& value : values) {
    const double share = value > 0 ? value.get<double>() / std::max(maximum, 1.0) : 0;
    text += value.is_null() ? "·" : bars.at(std::lround(share * (bars.size() - 1)));
  }
  return fmt::format("{}  {:.1f} to {:.1f}", text, minimum, maximum);
}

}  // namespace

TimeGrid make_time_grid(const std::string& from, const std::string& to, int max_count, absl::Time now) {
  const absl::Time end = parse_history_time("to", to, now);
  const absl::Duration length = absl::Floor(end - parse_history_time("from", from, now), absl::Seconds(1));
  if (length <= absl::ZeroDuration()) throw std::invalid_argument("from: expected a time in the past and before `to`");
  const absl::Duration step = absl::Ceil(length / max_count, absl::FromChrono(channel_scrape_interval));
  return {absl::FromUnixSeconds(absl::ToUnixSeconds(end)), step, static_cast<int>(absl::Ceil(length, step) / step)};
}

Json read_channel_history(const PrometheusClient& prometheus, BundleId bundle_id, const TimeGrid& grid) {
  const auto make_selector = [bundle_id](absl::Duration window) {
    return fmt::format(R"({{subscriber_id="{}"}}[{}s])", to_underlying(bundle_id), absl::ToInt64Seconds(window));
  };
  const std::string step_selector = make_selector(grid.step);
  const std::string rate_selector = make_selector(grid.step + absl::FromChrono(channel_scrape_interval));
  std::array<Json, max_channel_count> channels;
  for (const HistoryQuantity& quantity : history_quantities) {
    const auto series = prometheus.query_range(
        fmt::format(fmt::runtime(quantity.expression), step_selector, rate_selector), grid, "channel");
    for (size_t index = 0; index < channels.size(); ++index) {
      const auto entry = series.find(std::to_string(index));
      channels[index]["index"] = index;
      for (const std::optional<double> value : entry != series.end() ? entry->second : TimeSeries(grid.count)) {
        channels[index][quantity.key].push_back(value ? Json(*value) : Json());
      }
    }
  }
  Json history{{"step_s", absl::ToInt64Seconds(grid.step)}, {"times", Json::array()}, {"channels", Json::array()}};
  for (int index = 0; index < grid.count; ++index)
    history["times"].push_back(absl::ToUnixSeconds(grid.get_time(index)));
  std::ranges::copy_if(channels, std::back_inserter(history["channels"]), [](const Json& channel) {
    return std::any_of(channel["up_percent"].begin(), channel["up_percent"].end(), std::mem_fn(&Json::is_number));
  });
  return history;
}

std::string format_channel_history(const Json& history, const Json& channels) {
  const int64_t step_s = history["step_s"];
  const auto format_time = [](int64_t seconds) {
    return absl::FormatTime(absl::RFC3339_sec, absl::FromUnixSeconds(seconds), absl::LocalTimeZone());
  };
  std::string text = fmt::format("  history from {} to {}, {} min per column\n",
                                 format_time(history["times"].front().get<int64_t>() - step_s),
                                 format_time(history["times"].back()), step_s / 60);
  if (history["channels"].empty()) text += "  no data: the bundle had no owner, or Prometheus did not scrape it\n";
  for (const Json& channel : history["channels"]) {
    text += "  channel " + format_value(channel["index"]);
    for (const Json& current : channels) {
      if (current["index"] == channel["index"] && !current["interface"].is_null())
        text += fmt::format(" ({})", format_value(current["interface"]));
    }
    text += '\n';
    for (const HistoryQuantity& quantity : history_quantities) {
      text += fmt::format("    {:<17} {}\n", quantity.title, format_sparkline(channel[quantity.key]));
    }
  }
  return text;
}

}  // namespace stackbond::ctl
