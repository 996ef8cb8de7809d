#include "operations/channel_history.h"

#include <fmt/core.h>

#include <cmath>

#include "monitoring/channel_metrics.h"
#include "provisioning/history.h"

namespace stackbond::ctl {
namespace {

// Builds the PromQL expressions for one subscriber and step. Each owner has series of its own. Two owners' samples can
// be two scrape intervals apart, and a rate needs two samples of one owner.
class HistoryQuery {
 public:
  HistoryQuery(BundleId bundle_id, absl::Duration step) : bundle_id_(bundle_id), step_(step) {}

  [[nodiscard]] std::string make_mean(std::string_view name) const {
    const auto make_window_mean = [&](absl::Duration window) {
      return fmt::format("avg by (channel) (avg_over_time({}))", make_selector(name, window));
    };
    return fmt::format("({} or ({} unless {}))", make_window_mean(step_), make_window_mean(step_ + interval),
                       make_presence(step_));
  }

  // The mean of the rates between consecutive samples. The previous owner's last rate stands in until the next has one.
  // The final term covers the samples since the latest whole interval.
  [[nodiscard]] std::string make_rate(std::string_view name) const {
    return fmt::format(
        "(avg_over_time((sum by (channel) (irate({})) or avg by (channel) (irate({})) and {})[{}s:{}s]) or sum by "
        "(channel) (rate({})))",
        make_selector(name, 2 * interval), make_selector(name, 4 * interval), make_presence(2 * interval),
        absl::ToInt64Seconds(step_), absl::ToInt64Seconds(interval), make_selector(name, step_ + interval));
  }

 private:
  static constexpr absl::Duration interval = absl::Seconds(channel_scrape_interval / 1s);

  [[nodiscard]] std::string make_selector(std::string_view name, absl::Duration window) const {
    return fmt::format(R"(stackbond_channel_{}{{subscriber_id="{}"}}[{}s])", name, to_underlying(bundle_id_),
                       absl::ToInt64Seconds(window));
  }

  [[nodiscard]] std::string make_presence(absl::Duration window) const {
    return fmt::format("count by (channel) (count_over_time({}))", make_selector("up", window));
  }

  BundleId bundle_id_;
  absl::Duration step_;
};

// In datagrams per second. An idle channel sends fewer, and nothing measures their loss.
constexpr int min_loss_datagram_rate = 10;

struct HistoryQuantity {
  const char* key;
  const char* title;
  std::string (*make_expression)(const HistoryQuery&);
};

constexpr std::array history_quantities{
    HistoryQuantity{"up_percent", "time up, %",
                    [](const HistoryQuery& query) { return "100 * " + query.make_mean("up"); }},
    HistoryQuantity{"rate_mbps", "capacity, Mbit/s",
                    [](const HistoryQuery& query) { return "8e-6 * " + query.make_mean("capacity_bytes_per_second"); }},
    HistoryQuantity{"down_mbps", "down, Mbit/s",
                    [](const HistoryQuery& query) { return "8e-6 * " + query.make_rate("down_bytes_total"); }},
    HistoryQuantity{"up_mbps", "up, Mbit/s",
                    [](const HistoryQuery& query) { return "8e-6 * " + query.make_rate("up_bytes_total"); }},
    HistoryQuantity{"rtt_ms", "round trip, ms",
                    [](const HistoryQuery& query) { return "1e3 * " + query.make_mean("rtt_seconds"); }},
    HistoryQuantity{"loss_percent", "loss, %", [](const HistoryQuery& query) {
                      return fmt::format("clamp_max(100 * {} / ({} >= {}), 100)",
                                         query.make_rate("lost_datagrams_total"),
                                         query.make_rate("down_datagrams_total"), min_loss_datagram_rate);
                    }}};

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
  const HistoryQuery query(bundle_id, grid.step);
  std::array<Json, max_channel_count> channels;
  for (const HistoryQuantity& quantity : history_quantities) {
    const auto series = prometheus.query_range(quantity.make_expression(query), grid, "channel");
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
