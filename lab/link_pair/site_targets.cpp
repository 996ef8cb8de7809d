#include "lab/link_pair/site_targets.h"

#include <numeric>
#include <stdexcept>

#include "lab/link_pair/bare_channel.h"
#include "lab/link_pair/profiles.h"
#include "lab/link_pair/workloads.h"

namespace stackbond::lab {
namespace {

constexpr Duration max_near_skew = 70ms;
constexpr SenderModel linux_cubic{.cubic_variant = CubicVariant::linux_kernel};
constexpr std::array named_senders{std::pair("cubic", linux_cubic), std::pair("bbr", SenderModel{.uses_bbr = true}),
                                   std::pair("ngtcp2", SenderModel{false, Transport::quic, CubicVariant::ngtcp2}),
                                   std::pair("quic-go", SenderModel{false, Transport::quic, CubicVariant::quic_go}),
                                   std::pair("vpn", SenderModel{.uses_bbr = true, .transport = Transport::ipsec})};

const PathOptions& get_path_options(const SiteCase& site, size_t index) {
  return site.sender == Side::owner ? site.channels[index].down : site.channels[index].up;
}

double get_ceiling(const SiteCase& site, size_t index) {
  return get_goodput_ceiling({&site.channels[index], 1}, site.sender);
}

size_t find_widest_index(const SiteCase& site) {
  size_t widest = 0;
  for (size_t index = 0; index < site.channels.size(); ++index) {
    if (get_ceiling(site, index) > get_ceiling(site, widest)) widest = index;
  }
  return widest;
}

// Returns the unmetered channels within max_near_skew of the fastest of them.
std::vector<size_t> list_near_indexes(const SiteCase& site) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < site.channels.size(); ++index) {
    if (site.channels[index].policy == ChannelPolicy::normal) indexes.push_back(index);
  }
  const auto get_delay = [&](size_t index) { return get_path_options(site, index).delay; };
  std::ranges::sort(indexes, {}, get_delay);
  const Duration max_delay = get_delay(indexes.front()) + max_near_skew;
  std::erase_if(indexes, [&](size_t index) { return get_delay(index) > max_delay; });
  return indexes;
}

double get_near_ceiling(const SiteCase& site) {
  double ceiling = 0;
  for (const size_t index : list_near_indexes(site)) ceiling += get_ceiling(site, index);
  return ceiling;
}

struct BundleRun {
  explicit BundleRun(const SiteCase& site)
      : pair({.channels = site.channels, .seed = site.seed}), workloads(pair, site.seed) {
    site.observe_pair(pair);
    workloads.warm_up();
  }

  void finish() {
    workloads.stop_flows();
    if (!pair.get_violations().empty()) throw std::runtime_error(pair.get_violations().front());
  }

  LinkPair pair;
  Workloads workloads;
};

// Returns the goodput that the channels with `indexes` could have carried in the last `duration`.
double get_past_ceiling(const SiteCase& site, LinkPair& pair, std::span<const size_t> indexes, Duration duration) {
  constexpr Duration step = 100ms;
  double sum = 0;
  for (const size_t index : indexes) {
    const Path& path = pair.get_path(site.sender, static_cast<ChannelIndex>(index));
    for (Duration age = duration; age > 0s; age -= step)
      sum += get_ceiling(site, index) * path.get_rate_mbps(pair.get_time() - age) / path.options.rate_mbps;
  }
  return sum * to_seconds(step) / to_seconds(duration);
}

struct BareRun {
  BareRun(const SiteCase& site, size_t index)
      : channel(site.channels[index], index, site.seed), workloads(channel, site.seed) {
    // The channel then varies as it does after BundleRun's warm-up.
    channel.run_for(7s);
  }

  BareChannel channel;
  Workloads workloads;
};

}  // namespace

std::vector<TargetResult> judge_calls(const SiteCase& site) {
  constexpr Duration duration = 30s;
  std::vector<size_t> indexes = list_near_indexes(site);
  std::erase_if(indexes, [&](size_t index) {
    const PathOptions& path = get_path_options(site, index);
    return path.stall_period > 0s || path.outage_period > 0s || path.delay > 100ms;
  });
  double rate_mbps = 0;
  for (const size_t index : indexes)
    rate_mbps = std::clamp(0.6 * get_path_options(site, index).rate_mbps, rate_mbps, 3.0);
  Duration idle_delay = Duration::max();
  for (const size_t index : indexes) {
    if (0.6 * get_path_options(site, index).rate_mbps < rate_mbps) continue;
    BareRun run(site, index);
    const FrameFlow& call = run.workloads.start_frames(site.sender, rate_mbps, 30, rate_mbps < 1.5 ? 500 : 1178);
    run.channel.run_for(duration);
    idle_delay = std::min(idle_delay, call.get_delay(99));
  }
  std::vector<TargetResult> results;
  if (indexes.empty()) return results;
  for (const auto& [name, model, flow_count, is_call_first] : {std::tuple("call+20cubic", linux_cubic, 20, true),
                                                               {"20cubic+call", linux_cubic, 20, false},
                                                               {"call+bbr", {.uses_bbr = true}, 1, true},
                                                               {"call+cubic", linux_cubic, 1, true}}) {
    BundleRun run(site);
    std::vector<const BulkFlow*> flows;
    const auto start_transfers = [&, model = model, flow_count = flow_count] {
      for (int index = 0; index < flow_count; ++index) {
        flows.push_back(&run.workloads.start_transfer(site.sender, model));
        if (flow_count > 1) run.workloads.start_transfer(get_peer(site.sender), model);
      }
    };
    if (!is_call_first) {
      start_transfers();
      run.pair.run_for(100ms);
    }
    const FrameFlow& call = run.workloads.start_frames(site.sender, rate_mbps, 30, rate_mbps < 1.5 ? 500 : 1178);
    run.workloads.start_frames(get_peer(site.sender), 0.08, 50, 200);
    if (is_call_first) {
      run.pair.run_for(700ms);
      start_transfers();
    }
    run.pair.run_for(duration);
    double mbps = rate_mbps;
    for (const BulkFlow* flow : flows)
      mbps += static_cast<double>(flow->get_delivered_bytes()) * 8e-6 / to_seconds(duration);
    run.finish();
    const double excess_ms = to_milliseconds(call.get_delay(99) - idle_delay);
    const double percent = 100 * mbps / get_ceiling(site, find_widest_index(site));
    results.push_back({std::string(name) + ".late_percent", call.get_late_percent(), call.get_late_percent() < 2});
    results.push_back({std::string(name) + ".p99_excess_ms", excess_ms, excess_ms <= 30});
    results.push_back({std::string(name) + ".percent_of_widest", percent, percent >= 90});
  }
  return results;
}

std::vector<TargetResult> judge_transfers(const SiteCase& site) {
  std::vector<TargetResult> results;
  std::vector<size_t> all_indexes(site.channels.size());
  std::iota(all_indexes.begin(), all_indexes.end(), 0);
  const auto add_percent = [&](const std::string& name, double ratio, double min_percent) {
    results.push_back({name, 100 * ratio, 100 * ratio >= min_percent});
  };
  for (const auto& [sender_name, model] : named_senders) {
    const std::string name = sender_name;
    BundleRun run(site);
    BareRun bare(site, find_widest_index(site));
    const auto measure_objects = [&, model = model](Workloads& workloads) {
      Duration time{};
      for (const size_t size : {50'000, 200'000, 500'000}) {
        time += workloads.measure_object(site.sender, model, size, 5s);
        workloads.stop_flows(2s);
      }
      return to_seconds(time);
    };
    const double page_ratio = measure_objects(run.workloads) / measure_objects(bare.workloads);
    results.push_back({name + ".page_time_ratio", page_ratio, page_ratio <= 1.1});

    bare.workloads.start_transfer(site.sender, model);
    const double bare_mbps = bare.workloads.measure_goodput(20s);
    run.workloads.start_transfer(site.sender, model);
    const double first_mbps = run.workloads.measure_goodput(10s);
    const double near_mbps = get_past_ceiling(site, run.pair, list_near_indexes(site), 10s);
    const double mbps = (first_mbps + run.workloads.measure_goodput(10s)) / 2;
    add_percent(name + ".percent_of_widest", mbps / bare_mbps, 90);
    add_percent(name + ".first_10_s_percent_of_near", first_mbps / near_mbps, 80);
    run.workloads.stop_flows();
    run.workloads.start_transfer(site.sender, model);
    const double start_mbps = run.workloads.measure_goodput(5s);
    const double repeated_mbps = run.workloads.measure_goodput(15s);
    add_percent(name + ".repeated_percent_of_widest", (start_mbps + 3 * repeated_mbps) / 4 / bare_mbps, 90);
    add_percent(name + ".repeated_percent_of_all", repeated_mbps / get_past_ceiling(site, run.pair, all_indexes, 15s),
                85);
    run.finish();
  }
  return results;
}

std::vector<TargetResult> judge_metered_channel(SiteCase site) {
  const size_t metered_index = find_widest_index(site);
  site.channels[metered_index].policy = ChannelPolicy::metered;
  std::vector<TargetResult> results;
  if (get_path_options(site, list_near_indexes(site).front()).delay > 100ms) return results;
  const double unmetered_mbps = get_near_ceiling(site);
  const auto get_sent_bytes = [&](BundleRun& run) {
    const Connection& link = run.pair.get_link(site.sender);
    return static_cast<double>(link.get_channel_status(static_cast<ChannelIndex>(metered_index)).sent_bytes);
  };
  for (const auto& [sender_name, model] : named_senders) {
    const std::string name = sender_name;
    BundleRun run(site);
    for (const auto& [load, interval] : {std::pair(0.45, 4s), {0.7, 2s}, {0.6, 10s}}) {
      const int segment_count = std::max(static_cast<int>(60s / interval), 20);
      const double rate_mbps = std::min(load * unmetered_mbps, 20.0);
      const double start_bytes = get_sent_bytes(run);
      run.workloads.stream_video(site.sender, model, rate_mbps, interval, segment_count);
      const double percent =
          100 * (get_sent_bytes(run) - start_bytes) / (rate_mbps * 125'000 * to_seconds(segment_count * interval));
      results.push_back(
          {name + ".video_" + std::to_string(interval / 1s) + "_s_metered_percent", percent, percent < 2});
      run.workloads.stop_flows(40s);
    }
    run.workloads.start_transfer(site.sender, model);
    run.pair.run_for(10s);
    const double start_bytes = get_sent_bytes(run);
    run.pair.run_for(20s);
    const double percent = 100 * (get_sent_bytes(run) - start_bytes) * 8e-6 / 20 / get_ceiling(site, metered_index);
    results.push_back({name + ".transfer_percent_of_metered", percent, percent >= 50});
    run.finish();
  }
  return results;
}

}  // namespace stackbond::lab
