// Measures the rate, the delay and the CPU time of one real gateway process with its standby. It needs root, and a
// machine that runs nothing else.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "bench/gateway/load.h"
#include "lab/run/cpu_sets.h"

namespace stackbond::lab {
namespace {

constexpr Duration warmup_duration = 2s;

struct Sample {
  double seconds = 0;
  double process_seconds = 0;
  // The kernel receives a packet on the CPU that sent it. So the gateway's receive interrupts run on the CPUs of the
  // load, and those of the core and the owners inside the gateway's process.
  double interrupt_seconds = 0;
  double peer_seconds = 0;
  double flood_packets = 0;
  double down_offers = 0;
  double down_packets = 0;
  double down_gigabits = 0;
  double up_offers = 0;
  double up_packets = 0;
  double up_gigabits = 0;
};

Sample take_sample(const Deployment& deployment, const GatewayLoad& load, const CpuSets& cpus) {
  return {to_seconds(read_monotonic_clock().time_since_epoch()),
          deployment.get_cpu_seconds().gateways,
          read_cpu_set_seconds(cpus.generator).interrupts,
          read_cpu_set_seconds(cpus.deployment).interrupts,
          static_cast<double>(load.flood_packet_count),
          static_cast<double>(load.down.offered_count),
          static_cast<double>(load.down.packet_count),
          static_cast<double>(load.down.byte_count) * 8e-9,
          static_cast<double>(load.up.offered_count),
          static_cast<double>(load.up.packet_count),
          static_cast<double>(load.up.byte_count) * 8e-9};
}

// Returns the 99th percentile in milliseconds, and starts a new histogram.
double take_delay(TrafficCounts& counts) {
  const std::scoped_lock lock(counts.mutex);
  return to_milliseconds(std::exchange(counts.delays, {}).get_percentile(99));
}

void print_result(const Sample& first, const Sample& last, GatewayLoad& load) {
  const auto get_rate = [&](double Sample::*field) {
    return (last.*field - first.*field) / (last.seconds - first.seconds);
  };
  fmt::print(
      "down {:.2f} Gbit/s ({:.1f}% of offered, p99 {:.1f} ms), up {:.2f} Gbit/s ({:.1f}%, p99 {:.1f} ms), flood {:.2f} "
      "Mpps\n",
      get_rate(&Sample::down_gigabits), 100 * get_rate(&Sample::down_packets) / get_rate(&Sample::down_offers),
      take_delay(load.down), get_rate(&Sample::up_gigabits),
      100 * get_rate(&Sample::up_packets) / get_rate(&Sample::up_offers), take_delay(load.up),
      get_rate(&Sample::flood_packets) * 1e-6);
  const double core_count = get_rate(&Sample::process_seconds) + get_rate(&Sample::interrupt_seconds);
  const double gigabit_rate = get_rate(&Sample::down_gigabits) + get_rate(&Sample::up_gigabits);
  fmt::print(
      "cores: processes {:.2f}, receive interrupts {:.2f}; Gbit/s per core: {:.2f}, or {:.2f} without the peers' "
      "interrupts\n",
      get_rate(&Sample::process_seconds), get_rate(&Sample::interrupt_seconds), gigabit_rate / core_count,
      gigabit_rate / (core_count - get_rate(&Sample::peer_seconds)));
}

void print_drop_counters(const Deployment& deployment) {
  const management::Response response = deployment.query_gateway(0);
  for (const auto& [name, value] : response.gateway().counters()) {
    if (value > 0 && (name.ends_with("dropped_packets") || name.starts_with("unknown")))
      fmt::print("{}: {}\n", name, value);
  }
}

void run_benchmark(const DeploymentOptions& deployment_options, const GatewayLoadOptions& options, Duration duration) {
  const CpuList usable_cpus = list_usable_cpus();
  // Two more for the ledger, the standby and the router.
  const size_t deployment_cpu_count = deployment_options.servers.gateway_thread_count + 2;
  if (usable_cpus.size() <= deployment_cpu_count)
    throw std::runtime_error(fmt::format("it needs more than {} CPUs", deployment_cpu_count));
  const CpuSets cpus = split_cpus(usable_cpus, usable_cpus.size() - deployment_cpu_count);
  set_thread_cpus(cpus.deployment);
  const Deployment deployment(deployment_options);
  set_thread_cpus(cpus.generator);
  GatewayLoad load(deployment, options);
  std::vector<std::jthread> threads;
  const auto start_threads = [&](uint32_t count, auto run_thread) {
    for (uint32_t index = 0; index < count; ++index) {
      threads.emplace_back([&load, run_thread, index](const std::stop_token& token) {
        try {
          (load.*run_thread)(token, index);
        } catch (const std::runtime_error& error) {
          fmt::print(stderr, "{}\n", error.what());
          std::_Exit(1);
        }
      });
    }
  };
  start_threads(options.owner_thread_count, &GatewayLoad::run_owners);
  start_threads(options.core_thread_count, &GatewayLoad::run_core);
  if (options.flood == FloodKind::subscriber || options.flood == FloodKind::unassigned) {
    start_threads(options.flood_thread_count, &GatewayLoad::run_flood);
  }
  fmt::print(stderr, "gateway process: {}\n", deployment.get_process_id(get_gateway_host(0)));
  std::this_thread::sleep_for(warmup_duration);
  if (!load.is_claimed()) throw std::runtime_error("the gateway has not accepted every claim");
  take_delay(load.down);
  take_delay(load.up);
  const Sample first = take_sample(deployment, load, cpus);
  std::this_thread::sleep_for(duration);
  print_result(first, take_sample(deployment, load, cpus), load);
  print_drop_counters(deployment);
}

int run_program(int argument_count, char** arguments) {
  DeploymentOptions deployment{
      .servers = {.count = 1, .max_bundles = 1, .fabric_mtu = 1500, .gateway_count = 2, .shard_count = 32},
      .core_port = CorePortKind::ip};
  GatewayLoadOptions options;
  int duration_s = 5;
  const std::map<std::string, CorePortKind> ports{
      {"ip", CorePortKind::ip}, {"tun", CorePortKind::tun}, {"geneve", CorePortKind::geneve}};
  const std::map<std::string, FloodKind> floods{{"none", FloodKind::none},
                                                {"subscriber", FloodKind::subscriber},
                                                {"unassigned", FloodKind::unassigned},
                                                {"upstream", FloodKind::upstream}};
  CLI::App application("Measures one gateway under the busy-hour packet mix, without servers and sites.");
  application.add_option("--port", deployment.core_port, "The core port; ip by default")
      ->transform(CLI::CheckedTransformer(ports));
  application.add_option("--flood", options.flood, "Add a flood of 64-byte packets")
      ->transform(CLI::CheckedTransformer(floods));
  application.option_defaults()->always_capture_default();
  application.add_option("--threads", deployment.servers.gateway_thread_count, "Of the gateway")
      ->check(CLI::Range(1, 16));
  application.add_option("--down-gbps", options.down_gbps, "The offered rate")->check(CLI::PositiveNumber);
  application.add_option("--up-ratio", options.up_packets_per_down_packet, "Upstream packets per downstream packet");
  application.add_option("--bundles", options.bundle_count)->check(CLI::Range(1000, 400'000));
  application.add_option("--trunks", options.trunk_count)->check(CLI::Range(1, 1000));
  application.add_option("--core-threads", options.core_thread_count)->check(CLI::Range(1, 64));
  application.add_option("--owner-threads", options.owner_thread_count)->check(CLI::Range(1, 64));
  application.add_option("--flood-pps", options.flood_packet_rate)->check(CLI::PositiveNumber);
  application.add_option("--flood-threads", options.flood_thread_count)->check(CLI::Range(1, 64));
  application.add_option("--fabric-mtu", deployment.servers.fabric_mtu);
  application.add_option("--seconds", duration_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  run_benchmark(deployment, options, duration_s * 1s);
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
