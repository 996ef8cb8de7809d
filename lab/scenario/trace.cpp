#include "lab/scenario/trace.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

namespace stackbond::lab {

namespace {

// One day. Bounds the memory of a rate trace.
constexpr double max_milliseconds = 86'400'000;

std::vector<double> read_milliseconds(const ConfigValue& path) {
  const std::string name = path.to_path();
  std::ifstream file(name);
  if (!file) path.throw_error(fmt::format("cannot read {}", name));
  std::vector<double> values;
  for (std::string line; std::getline(file, line);) {
    double value = 0;
    const bool is_valid = absl::SimpleAtod(line, &value) && value >= 0 && value <= max_milliseconds;
    if (!is_valid) {
      path.throw_error(fmt::format("{}:{}: expected a number from 0 to {}", name, values.size() + 1, max_milliseconds));
    }
    values.push_back(value);
  }
  if (values.empty()) path.throw_error(fmt::format("{} is empty", name));
  return values;
}

}  // namespace

std::vector<float> load_rate_trace(const ConfigValue& path) {
  constexpr float mbps_per_opportunity = 1500 * 8 / 1e3;
  const std::vector<double> times = read_milliseconds(path);
  // As in Mahimahi, the last time is the period, so it coincides with time 0 of the next repetition.
  std::vector<float> rates(std::max<size_t>(1, static_cast<size_t>(std::ranges::max(times))));
  for (const double time : times) rates[static_cast<size_t>(time) % rates.size()] += mbps_per_opportunity;
  return rates;
}

std::vector<float> load_delay_trace(const ConfigValue& path) {
  const std::vector<double> delays = read_milliseconds(path);
  return {delays.begin(), delays.end()};
}

}  // namespace stackbond::lab
