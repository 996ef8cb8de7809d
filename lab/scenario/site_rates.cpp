#include "lab/scenario/site_rates.h"

#include <algorithm>
#include <numeric>

namespace stackbond::lab {
namespace {

// The scenario format's fixed allowance for encapsulation.
constexpr double overhead_bytes = 80;

}  // namespace

double compute_site_cap(const TrafficModel& traffic, Direction direction, double channel_rate, bool is_interactive) {
  double mean_size = 0;
  for (const auto& [size, percent] : traffic.packet_mix[direction])
    mean_size += static_cast<double>(size) * percent / 100;
  const double interactive_bits = (static_cast<double>(traffic.interactive_packet_size) + overhead_bytes) * 8;
  const double interactive_rate = is_interactive ? interactive_bits / to_seconds(traffic.interactive_interval) : 0;
  return (traffic.site_cap_percent / 100 * channel_rate - interactive_rate) * mean_size / (mean_size + overhead_bytes);
}

std::vector<double> distribute_rate(double total, std::span<const double> weights, std::span<const double> caps) {
  // As k grows, sites reach their caps in this order.
  std::vector<size_t> order(weights.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return caps[index] / weights[index]; });

  // Summed from the end, because subtracting from one total would cancel the small weights of a steep skew.
  std::vector<double> remaining_weights(order.size() + 1);
  for (size_t position = order.size(); position > 0; --position) {
    remaining_weights[position - 1] = remaining_weights[position] + weights[order[position - 1]];
  }

  std::vector<double> rates(weights.size());
  for (size_t position = 0; position < order.size(); ++position) {
    const size_t index = order[position];
    rates[index] = std::min(caps[index], total * (weights[index] / remaining_weights[position]));
    total -= rates[index];
  }
  return rates;
}

BurstPlan plan_bursts(const TrafficModel& traffic, double mean_rate, double cap) {
  if (mean_rate <= 0) return {};
  const double on_seconds = to_seconds(traffic.burst_on);
  const double peak_rate = std::min(cap, mean_rate * (1 + to_seconds(traffic.burst_off) / on_seconds));
  return {mean_rate, peak_rate, std::chrono::round<Duration>(traffic.burst_on * (peak_rate / mean_rate - 1))};
}

}  // namespace stackbond::lab
