#include "lab/run/sizing.h"

#include <algorithm>
#include <cmath>

#include "lab/deployment/address_plan.h"

namespace stackbond::lab {
namespace {

// In packets per second. Each leaves its thread about a third of idle time (journal/load_generator.md).
constexpr double packet_rate_per_thread = 45'000;
constexpr double packet_rate_per_geneve_gateway = 1'100'000;
// Plain IP packets leave one by one, and the core receives each on the gateway's CPU.
constexpr double packet_rate_per_ip_gateway = 400'000;
// An older CPU needs this many times as many gateways. A run gets them while they take at most an eighth of the CPUs.
constexpr double slow_cpu_factor = 2;
// A large run shares a full machine with the deployment, so its further threads get less idle time.
constexpr double packet_rate_per_further_thread = 400'000;
constexpr double plain_ip_cost_factor = 1.5;
// Busy CPUs share their cores and caches.
constexpr double full_machine_cost_factor = 1.2;
constexpr double packet_rate_per_worker = 180'000;
// An idle bundle's keepalives and their answers are 4. The rest is a reserve for handshakes and the probes of a
// failover.
constexpr double idle_datagram_rate = 12;

// Returns the inner packets per second of both directions.
double estimate_packet_rate(const TrafficModel& traffic, const SitePlan& site) {
  double rate = 0;
  for (const Direction direction : both_directions) {
    double mean_size = 0;
    for (const auto& [size, percent] : traffic.packet_mix[direction])
      mean_size += static_cast<double>(size) * percent / 100;
    rate += site.bursts[direction].mean_rate / 8 / mean_size;
    if (site.is_interactive) rate += 1 / to_seconds(traffic.interactive_interval);
    if (!site.has_bulk_tcp[direction]) continue;
    // Each segment also has an acknowledgement.
    for (const ChannelPlan& channel : site.channels)
      rate += 2 * channel.rate_mbps[direction] * 1e6 / 8 / max_packet_size;
  }
  return rate;
}

size_t divide_load(double load, double capacity, size_t max_count) {
  return static_cast<size_t>(
      std::clamp(std::ceil(load / capacity), 1.0, static_cast<double>(std::max<size_t>(max_count, 1))));
}

// The other gateways must carry the load while one is down, and catch up on what they queued for the takeover.
size_t choose_gateway_count(const Scenario& scenario, double packet_rate, CorePortKind core_port, size_t cpu_count) {
  const auto stops_gateway = [](const Fault& fault) {
    return fault.is_gateway_fault() || fault.is_zone_fault() || fault.restarts_gateways;
  };
  const double capacity =
      core_port == CorePortKind::geneve ? packet_rate_per_geneve_gateway : packet_rate_per_ip_gateway;
  const bool loses_gateway = std::ranges::any_of(scenario.faults, stops_gateway);
  const auto thread_count = static_cast<double>(scenario.servers.gateway_thread_count);
  const double load = (loses_gateway ? 1.5 * packet_rate : packet_rate) / thread_count;
  const size_t count =
      std::max(divide_load(load, capacity, max_gateway_count),
               divide_load(slow_cpu_factor * load, capacity, cpu_count / 8 / scenario.servers.gateway_thread_count));
  return std::min(count + (loses_gateway ? 1 : 0), max_gateway_count);
}

}  // namespace

RunSizing choose_sizing(const RunPlan& plan, CorePortKind core_port, size_t cpu_count, int time_dilation) {
  double packet_rate = 0;
  for (const SitePlan& site : plan.sites) packet_rate += estimate_packet_rate(plan.scenario.traffic, site);
  const double generator_load = packet_rate + idle_datagram_rate * static_cast<double>(plan.sites.size());
  const double further_thread_rate =
      packet_rate_per_further_thread / (core_port == CorePortKind::geneve ? 1 : plain_ip_cost_factor);
  // The generator's threads must keep up in real time, while the deployment is sized as if its clock were real.
  const double real_load = generator_load / time_dilation;
  const size_t dilated_cpu_count = cpu_count * time_dilation;
  const size_t ample_thread_count = large_thread_count + divide_load(real_load, further_thread_rate, cpu_count);
  // At the limit of a machine, the deployment needs nearly as many CPUs as the generator.
  const size_t max_thread_count = std::min(cpu_count * 17 / 32, ample_thread_count);
  const double gateway_load = packet_rate * (max_thread_count < ample_thread_count ? full_machine_cost_factor : 1);
  const ServerSettings& servers = plan.scenario.servers;
  const double server_rate = packet_rate / static_cast<double>(servers.count);
  return {.thread_count = divide_load(real_load, packet_rate_per_thread, std::min(max_thread_count, plan.sites.size())),
          .gateway_count = choose_gateway_count(plan.scenario, gateway_load, core_port, dilated_cpu_count),
          .worker_count = servers.worker_count.value_or(
              divide_load(server_rate, packet_rate_per_worker, dilated_cpu_count / 2 / servers.count)),
          .batch_interval = generator_load > packet_rate_per_thread ? 2ms : 50us,
          .packet_rate = packet_rate};
}

// The groups with the busiest sites go first, and each gives its busiest site to the thread with the least load.
std::vector<uint16_t> assign_sites(const RunPlan& plan, size_t thread_count) {
  std::vector<std::vector<std::pair<double, size_t>>> groups((plan.sites.size() + thread_count - 1) / thread_count);
  for (size_t index = 0; index < plan.sites.size(); ++index) {
    groups[index / thread_count].emplace_back(estimate_packet_rate(plan.scenario.traffic, plan.sites[index]), index);
  }
  for (auto& group : groups) std::ranges::sort(group, std::greater<>());
  std::ranges::sort(groups, std::greater<>());
  std::vector<std::pair<double, uint16_t>> threads;
  while (threads.size() < thread_count) threads.emplace_back(0, threads.size());
  std::vector<uint16_t> thread_indexes(plan.sites.size());
  for (const auto& group : groups) {
    std::ranges::sort(threads);
    for (size_t rank = 0; rank < group.size(); ++rank) {
      threads[rank].first += group[rank].first + idle_datagram_rate;
      thread_indexes[group[rank].second] = threads[rank].second;
    }
  }
  return thread_indexes;
}

}  // namespace stackbond::lab
