#include "lab/link_pair/scenario_export.h"

#include <fmt/os.h>
#include <fmt/ranges.h>
#include "lab/scenario/idle_traffic.h"

namespace stackbond::lab {
namespace {

// A multiple of every stall period, and the length of a measurement, so that the trace's offset changes no mean.
constexpr Duration trace_duration = 30s;

constexpr std::string_view scenario_format = R"(seed = 1
duration_s = 60
warmup_s = 30

[servers]
count = 1
gateways = 1
max_bundles = 20

[groups.site]
count = 1
channels = {}
dial_window_s = 1
bulk_tcp = "down"
{})";

// Writes the departure times of a saturated path in Mahimahi's format, and returns their mean rate in Mbit/s.
double write_trace(const PathOptions& options, uint64_t seed, const std::filesystem::path& file_path) {
  constexpr size_t opportunity_size = 1500;
  Path path({.rate_mbps = options.rate_mbps,
             .delay = {},
             .stall_period = options.stall_period,
             .stall_duration = options.stall_duration,
             .rate_variation_percent = options.rate_variation_percent},
            seed);
  auto file = fmt::output_file(file_path.string());
  size_t opportunity_count = 0;
  for (TimePoint time; time.time_since_epoch() < trace_duration; ++opportunity_count) {
    time = path.transmit(opportunity_size, time).value_or(no_deadline);
    file.print("{}\n", std::min(time.time_since_epoch(), trace_duration) / 1ms);
  }
  return static_cast<double>(opportunity_count * opportunity_size) * 8e-6 / to_seconds(trace_duration);
}

}  // namespace

void export_scenario(std::span<const ChannelModel> channels, const std::filesystem::path& directory,
                     const std::string& name) {
  std::filesystem::create_directories(directory);
  std::vector<std::string> profile_names;
  for (size_t index = 0; index < channels.size(); ++index) profile_names.push_back(fmt::format("channel_{}", index));
  auto file = fmt::output_file((directory / (name + ".toml")).string());
  file.print(scenario_format, profile_names, idle_traffic_table);

  for (size_t index = 0; index < channels.size(); ++index) {
    const ChannelModel& channel = channels[index];
    const PathOptions& path = channel.down;
    file.print(
        "\n[profiles.{}]\ndelay_ms = {}\njitter_ms = {}\nloss_percent = {}\nloss_burst_packets = {}\nqueue_ms = {}\n"
        "mtu_bytes = {}\n",
        profile_names[index], to_milliseconds(path.delay), to_milliseconds(path.jitter), path.loss_percent,
        path.loss_burst_packets, to_milliseconds(path.queue_duration), path.mtu);
    for (const auto& [direction, options] : {std::pair("down", channel.down), std::pair("up", channel.up)}) {
      double rate_mbps = options.rate_mbps;
      if (options.stall_period > Duration::zero() || options.rate_variation_percent > 0) {
        const std::string trace_name = fmt::format("{}-{}.{}", name, index, direction);
        rate_mbps = write_trace(options, static_cast<uint64_t>(options.rate_mbps * 1e6), directory / trace_name);
        file.print("{}_trace = \"{}\"\n", direction, trace_name);
      }
      file.print("{}_mbps = {:.3f}\n", direction, rate_mbps);
    }
  }
}

}  // namespace stackbond::lab
