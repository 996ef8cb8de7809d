#include "provisioning/speed_search.h"

#include <algorithm>

#include "multilink/speed_run.h"

namespace stackbond {
namespace {

constexpr double min_step_rate_kbps = 600;
// Neither sort of step leaves a queue of over 0.6 s, which the subscriber's packets share.
constexpr double ramp_factor = 3;
constexpr Duration ramp_step_duration = 300ms;
constexpr double final_factor = 1.4;
constexpr Duration final_step_duration = 1500ms;
// A line with more random loss than this seems full at the first step. The final steps then find that it is not.
constexpr double max_unsaturated_loss = 0.25;
constexpr double max_saturated_growth = 1.08;
constexpr int max_final_step_count = 6;

}  // namespace

LineRate search_line_rate(uint32_t estimate_kbps, uint64_t max_bytes, const StepRunner& run_step) {
  LineRate result{.is_lower_bound = true};
  const auto get_remaining_kilobits = [&] { return static_cast<double>(max_bytes - result.sent_bytes) / 125; };
  const auto limit_rate = [&](double rate_kbps) {
    return std::min<double>(
        {rate_kbps, SpeedRun::max_rate_kbps, get_remaining_kilobits() / to_seconds(ramp_step_duration)});
  };
  const auto measure_rate = [&](double rate_kbps, Duration duration) {
    duration = std::chrono::floor<std::chrono::milliseconds>(
        std::min<std::chrono::duration<double>>(duration, get_remaining_kilobits() / rate_kbps * 1s));
    result.sent_bytes += static_cast<uint64_t>(125 * rate_kbps * to_seconds(duration));
    result.rate_kbps = run_step(static_cast<uint32_t>(rate_kbps), duration);
  };
  double previous_kbps = 0;
  for (double rate_kbps = limit_rate(std::max(estimate_kbps / 2.0, min_step_rate_kbps));
       result.is_lower_bound && rate_kbps >= 1 && rate_kbps > final_factor * previous_kbps;
       previous_kbps = std::exchange(rate_kbps, limit_rate(ramp_factor * rate_kbps))) {
    measure_rate(rate_kbps, ramp_step_duration);
    result.is_lower_bound = result.rate_kbps >= (1 - max_unsaturated_loss) * rate_kbps;
  }
  for (int count = 0; count < max_final_step_count; ++count) {
    // On a very slow line, a short step has too few arrivals for a result.
    const double rate_kbps =
        final_factor * (result.rate_kbps != 0 ? result.rate_kbps : min_step_rate_kbps / ramp_factor);
    if (limit_rate(rate_kbps) < rate_kbps) break;
    const uint32_t earlier_kbps = result.rate_kbps;
    measure_rate(rate_kbps, final_step_duration);
    result.is_lower_bound = result.rate_kbps > max_saturated_growth * earlier_kbps;
    if (!result.is_lower_bound) break;
  }
  return result;
}

}  // namespace stackbond
