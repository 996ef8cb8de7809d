// Measures one bundle in virtual time. docs/bonding.md explains the experiments.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <fstream>
#include <iterator>

#include "lab/link_pair/bare_channel.h"
#include "lab/link_pair/bbr_flow.h"
#include "lab/link_pair/profiles.h"
#include "lab/link_pair/random_sites.h"
#include "lab/link_pair/scenario_export.h"
#include "lab/link_pair/site_targets.h"
#include "lab/link_pair/unusual_sites.h"

namespace stackbond::lab {
namespace {

// 200 bytes every 20 ms.
constexpr double call_rate_mbps = 0.08;
constexpr size_t call_packet_size = 200;

struct Settings {
  LinkOptions link;
  Transport transport = Transport::tcp;
  bool uses_bbr = false;
  bool has_call = true;
  int warm_up_s = 0;
  int duration_s = 60;
  uint64_t seed = 1;
  int set_count = 50;
  std::string trace_directory = "../shared/data";
  std::string output_directory = ".";
  // Runs only the cases whose name contains this.
  std::string selection;
  // Prints the channels each second.
  bool is_verbose = false;

  [[nodiscard]] bool selects(std::string_view name) const { return name.find(selection) != std::string_view::npos; }
};

struct BulkResult {
  // In the second half of the transfer.
  double goodput_mbps = 0;
  // The time for what the widest channel carries in 2 s.
  double start_seconds = 0;
  Duration call_p50{};
  Duration call_p99{};
};

void check_violations(const LinkPair& pair) {
  if (!pair.get_violations().empty()) throw std::runtime_error(pair.get_violations().front());
}

// Prints each channel's load, estimated rate, round-trip time and lost datagrams. A star marks a slow channel.
void print_channels_each_second(LinkPair& pair, Side sender, std::array<uint64_t, max_channel_count> sent_bytes = {}) {
  fmt::print("{:4.0f} s, {} dropped", to_seconds(pair.get_time().time_since_epoch()),
             pair.get_counters(sender).dropped_count);
  for (ChannelIndex index = 0; index < max_channel_count; ++index) {
    const ChannelStatus status = pair.get_link(sender).get_channel_status(index);
    if (status.sent_bytes == 0) continue;
    fmt::print(" |{}{:5.1f}/{:5.1f} {:3.0f} ms {}", status.is_slow ? '*' : ' ',
               static_cast<double>(status.sent_bytes - std::exchange(sent_bytes[index], status.sent_bytes)) * 8e-6,
               static_cast<double>(status.rate_bits_per_second) * 1e-6, to_milliseconds(status.rtt),
               status.lost_datagrams);
  }
  fmt::print("\n");
  pair.schedule_action(pair.get_time() + 1s, [=, &pair] { print_channels_each_second(pair, sender, sent_bytes); });
}

std::unique_ptr<BulkFlow> start_bulk_flow(FlowNetwork& network, Side sender, const Settings& settings) {
  if (settings.uses_bbr) return std::make_unique<BbrFlow>(network, sender, settings.seed);
  return std::make_unique<CubicFlow>(network, sender, settings.transport);
}

// Measures one bulk flow, and a call in the same direction.
BulkResult measure_bulk(VirtualFlowNetwork& network, Side sender, double widest_mbps, const Settings& settings) {
  constexpr Duration step = 5ms;
  network.run_for(1s);
  std::deque<CubicFlow> warm_up_flows;
  for (int count = 0; count < 16 && settings.warm_up_s > 0; ++count)
    warm_up_flows.emplace_back(network, count % 2 == 0 ? sender : get_peer(sender));
  network.run_for(settings.warm_up_s * 1s);
  for (CubicFlow& flow : warm_up_flows) flow.stop();
  network.run_for(settings.warm_up_s * 1s);
  const UdpFlow call(network, sender, settings.has_call ? call_rate_mbps : 0, {call_packet_size});
  const UdpFlow reverse_call(network, get_peer(sender), settings.has_call ? call_rate_mbps : 0, {call_packet_size});
  network.run_for(1s);
  const auto flow = start_bulk_flow(network, sender, settings);
  const auto get_megabits = [&] { return static_cast<double>(flow->get_delivered_bytes()) * 8e-6; };
  const Duration duration = settings.duration_s * 1s;
  BulkResult result;
  double first_half_megabits = 0;
  for (Duration time = step; time <= duration; time += step) {
    network.run_for(step);
    if (get_megabits() < 2 * widest_mbps) result.start_seconds = to_seconds(time);
    if (time <= duration / 2) first_half_megabits = get_megabits();
  }
  result.goodput_mbps = (get_megabits() - first_half_megabits) / to_seconds(duration / 2);
  if (settings.has_call) std::tie(result.call_p50, result.call_p99) = std::pair(call.get_delay(50), call.get_delay(99));
  return result;
}

// Prints one row, whose figures in parentheses are those of the widest channel without stackbond.
void compare_with_widest_channel(const std::string& name, const std::vector<ChannelModel>& channels, Side sender,
                                 const Settings& settings) {
  const auto get_ceiling = [&](const ChannelModel& channel) { return get_goodput_ceiling({&channel, 1}, sender); };
  const auto widest = std::ranges::max_element(channels, {}, get_ceiling);
  LinkPair pair({.channels = channels, .link = settings.link, .seed = settings.seed});
  if (settings.is_verbose) print_channels_each_second(pair, sender);
  const BulkResult bundle = measure_bulk(pair, sender, get_ceiling(*widest), settings);
  check_violations(pair);
  BareChannel channel(*widest, static_cast<size_t>(widest - channels.begin()), settings.seed);
  const BulkResult alone = measure_bulk(channel, sender, get_ceiling(*widest), settings);
  fmt::print(
      "{:24} {:6.1f} ({:5.1f}) Mbit/s, {:3.0f}% of ceiling, start {:5.2f} ({:5.2f}) s, call p50 {:3.0f} p99 {:4.0f} "
      "({:4.0f}) ms, {} skipped\n",
      name, bundle.goodput_mbps, alone.goodput_mbps, 100 * bundle.goodput_mbps / get_goodput_ceiling(channels, sender),
      bundle.start_seconds, alone.start_seconds, to_milliseconds(bundle.call_p50), to_milliseconds(bundle.call_p99),
      to_milliseconds(alone.call_p99), pair.get_counters(sender).skipped.get_total());
}

// Returns nothing if the file does not exist.
std::vector<int64_t> read_trace(const Settings& settings, std::string_view name) {
  std::ifstream file(fmt::format("{}/{}", settings.trace_directory, name));
  return {std::istream_iterator<int64_t>(file), std::istream_iterator<int64_t>()};
}

void set_capacity_trace(PathOptions& path, std::vector<int64_t> trace) {
  // The mean over the 30 s that measure_bulk() measures.
  const auto count =
      std::ranges::count_if(trace, [](int64_t time_ms) { return time_ms >= 32'000 && time_ms < 62'000; });
  path.rate_mbps = static_cast<double>(count) * 1500 * 8e-6 / 30;
  path.capacity_trace = std::move(trace);
  path.stall_period = {};
}

std::vector<NamedSite> make_named_sites(const Settings& settings) {
  std::vector<ChannelModel> reordering = make_skewed_site();
  for (ChannelModel& channel : reordering) channel.down.reorder_percent = channel.up.reorder_percent = 2;
  std::vector<ChannelModel> jittery = make_skewed_site();
  for (ChannelModel& channel : jittery) channel.down.jitter = channel.up.jitter = 30ms;
  std::vector<NamedSite> sites{{"skewed", make_skewed_site()},
                               {"lossy", make_skewed_site(true)},
                               {"reordering", reordering},
                               {"jittery", jittery},
                               {"typical", make_typical_site()},
                               {"dsl+lte", {make_dsl_channel(), make_lte_channel()}},
                               {"dsl+leo", {make_dsl_channel(), make_leo_channel()}},
                               {"leo+5g", {make_leo_channel(70), make_lte_channel(180, 30)}},
                               {"2 geo", {make_geo_channel(), make_geo_channel()}}};
  if (read_trace(settings, "starlink.trace").empty()) {
    fmt::print("No traces in {}; skipping the trace-driven sites.\n", settings.trace_directory);
    return sites;
  }
  ChannelModel starlink = make_leo_channel();
  set_capacity_trace(starlink.down, read_trace(settings, "starlink.trace"));
  starlink.down.delay_trace = starlink.up.delay_trace = read_trace(settings, "starlink_delay_ms.txt");
  ChannelModel lte = make_lte_channel();
  set_capacity_trace(lte.down, read_trace(settings, "lte_down.trace"));
  set_capacity_trace(lte.up, read_trace(settings, "lte_up.trace"));
  sites.push_back({"starlink+lte traces", {starlink, lte}});
  sites.push_back({"dsl+lte trace", {make_dsl_channel(), lte}});
  sites.push_back({"geo+traces", {starlink, lte, make_geo_channel()}});
  return sites;
}

void compare_sites(const std::vector<NamedSite>& sites, const Settings& settings) {
  for (const auto& [site_name, channels] : sites) {
    for (const Side sender : {Side::owner, Side::agent}) {
      const std::string name = site_name + (sender == Side::owner ? " down" : " up");
      if (settings.selects(name)) compare_with_widest_channel(name, channels, sender, settings);
    }
  }
}

void run_sites(const Settings& settings) { compare_sites(make_named_sites(settings), settings); }

void run_unusual_sites(const Settings& settings) { compare_sites(make_unusual_sites(), settings); }

void export_random_sets(const Settings& settings) {
  for (const auto& [name, description, channels] : draw_sites(settings.seed, settings.set_count)) {
    fmt::print("{}: {}\n", name, description);
    export_scenario(channels, settings.output_directory, name);
  }
}

void run_random_sets(const Settings& settings) {
  for (const auto& [name, description, channels] : draw_sites(settings.seed, settings.set_count))
    compare_sites({{name, channels}}, settings);
}

// Offers on/off traffic in both directions from the moment of the join, and counts what it costs the owner.
void measure_open_loop(const std::string& name, double down_mbps, bool is_continuous, const Settings& settings) {
  LinkPair pair({.channels = make_typical_site(), .link = settings.link, .seed = settings.seed});
  const double up_mbps = std::min(down_mbps / 5, 13.0);
  UdpFlow down(pair, Side::owner, 0, {1500, 1500, 1280, 1500, 64, 1500, 1280, 1500, 1500, 576});
  UdpFlow up(pair, Side::agent, 0, {64, 64, 200, 64, 64, 1500, 64, 64, 64, 1280, 64, 64});
  UdpFlow call(pair, Side::owner, is_continuous ? call_rate_mbps : 0, {call_packet_size});
  if (settings.is_verbose) print_channels_each_second(pair, Side::owner);
  for (int second = 0; second < 40; ++second) {
    down.set_rate(is_continuous || second % 4 == 0 ? down_mbps : 0);
    up.set_rate(is_continuous || second % 4 == 2 ? up_mbps : 0);
    pair.run_for(1s);
  }
  down.set_rate(0);
  up.set_rate(0);
  pair.run_for(2s);
  check_violations(pair);
  const auto packet_count = static_cast<double>(down.get_sent_count() + up.get_sent_count());
  const SideCounters& sent = pair.get_counters(Side::owner);
  fmt::print(
      "{:20} lost {}+{}, delay p99 {:3.0f}+{:3.0f} ms, per packet: {:.2f} datagrams in {:.2f} sends down, {:.2f} up",
      name, down.get_sent_count() - down.get_delivered_count(), up.get_sent_count() - up.get_delivered_count(),
      to_milliseconds(down.get_delay(99)), to_milliseconds(up.get_delay(99)),
      static_cast<double>(sent.datagram_count) / packet_count, static_cast<double>(sent.burst_count) / packet_count,
      static_cast<double>(pair.get_counters(Side::agent).datagram_count) / packet_count);
  if (is_continuous)
    fmt::print(", call p50 {:.0f} p99 {:.0f} ms", to_milliseconds(call.get_delay(50)),
               to_milliseconds(call.get_delay(99)));
  fmt::print("\n");
}

void run_open_loop(const Settings& settings) {
  for (const bool is_continuous : {false, true}) {
    for (const double down_mbps : {1.0, 2.0, 5.0, 20.0, 50.0, 75.0}) {
      const std::string name = fmt::format("{} {} Mbit/s", is_continuous ? "steady" : "on/off", down_mbps);
      if (settings.selects(name)) measure_open_loop(name, down_mbps, is_continuous, settings);
    }
  }
}

// Black-holes each channel in turn, in both directions, under a CUBIC flow.
void run_black_holes(const Settings& settings) {
  for (const Side sender : {Side::owner, Side::agent}) {
    for (ChannelIndex channel = 0; channel < 4; ++channel) {
      LinkPair pair({.channels = make_skewed_site(), .link = settings.link, .seed = settings.seed});
      const CubicFlow flow(pair, sender);
      UdpFlow probe(pair, sender, 0.8, {100});
      pair.run_for(25s + std::chrono::milliseconds(settings.seed * 7));
      probe.reset_statistics();
      for (const Side side : {Side::owner, Side::agent}) pair.get_path(side, channel).options.loss_percent = 100;
      pair.run_for(5s);
      check_violations(pair);
      fmt::print("{:4} channel {}: longest gap {:3.0f} ms, {} skipped\n", sender == Side::owner ? "down" : "up",
                 channel, to_milliseconds(probe.get_max_gap()), pair.get_counters(sender).skipped.get_total());
    }
  }
}

// Prints each result of `judge` on the random sets, and then how many meet each target.
template <auto judge>
void run_targets(const Settings& settings) {
  std::map<std::string, std::pair<int, int>> counts;
  for (const auto& [site_name, description, channels] : draw_sites(settings.seed, settings.set_count)) {
    for (const Side sender : {Side::owner, Side::agent}) {
      const std::string name = site_name + (sender == Side::owner ? " down" : " up");
      if (!settings.selects(name)) continue;
      SiteCase site{.channels = channels, .sender = sender, .seed = settings.seed};
      if (settings.is_verbose) site.observe_pair = [=](LinkPair& pair) { print_channels_each_second(pair, sender); };
      for (const TargetResult& result : judge(site)) {
        fmt::print("{} {} {:.2f} {} ({})\n", name, result.name, result.value, result.is_met ? "met" : "MISSED",
                   description);
        counts[result.name].first += result.is_met ? 1 : 0;
        ++counts[result.name].second;
      }
    }
  }
  for (const auto& [name, count] : counts) fmt::print("{}: {} of {} met\n", name, count.first, count.second);
}

int run_program(int argument_count, char** arguments) {
  const std::map<std::string, void (*)(const Settings&)> experiments{{"sites", run_sites},
                                                                     {"random", run_random_sets},
                                                                     {"export", export_random_sets},
                                                                     {"open-loop", run_open_loop},
                                                                     {"black-hole", run_black_holes},
                                                                     {"unusual", run_unusual_sites},
                                                                     {"calls", run_targets<judge_calls>},
                                                                     {"transfers", run_targets<judge_transfers>},
                                                                     {"metered", run_targets<judge_metered_channel>}};
  Settings settings;
  std::string experiment;
  CLI::App application("Measures one bundle in virtual time.");
  application.add_option("experiment", experiment)->required()->check(CLI::IsMember(experiments));
  application.add_option("--seed", settings.seed);
  application.add_option("--set-count", settings.set_count, "Number of random channel sets");
  application.add_option("--duration-s", settings.duration_s, "Of a bulk transfer")->check(CLI::PositiveNumber);
  application.add_option("--warm-up-s", settings.warm_up_s, "Of earlier transfers, which measure the channels")
      ->check(CLI::NonNegativeNumber);
  application.add_flag("!--without-call", settings.has_call, "Run bulk transfers alone");
  application.add_option("--trace-directory", settings.trace_directory);
  application.add_option("--select", settings.selection, "Run only the cases whose name contains this");
  application.add_flag("--verbose", settings.is_verbose, "Print the channels each second");
  application.add_option("--output-directory", settings.output_directory, "Where `export` writes the random sets");
  application.add_flag("--bbr", settings.uses_bbr, "Model BBR instead of CUBIC in `sites`, `unusual` and `random`");
  application.add_flag_callback(
      "--quic", [&] { settings.transport = Transport::quic; }, "Model QUIC instead of TCP");
  application.add_option_function<int>(
      "--batch-delay-ms", [&](int delay_ms) { settings.link.batch_delay = std::chrono::milliseconds(delay_ms); });
  CLI11_PARSE(application, argument_count, arguments);
  experiments.at(experiment)(settings);
  return 0;
}

}  // namespace
}  // namespace stackbond::lab

int main(int argument_count, char** arguments) {
  try {
    return stackbond::lab::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fputs(error.what(), stderr);
    std::fputc('\n', stderr);
    return 1;
  }
}
