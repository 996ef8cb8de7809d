#include "group/admission_limits.h"

#include <algorithm>

namespace stackbond {

std::map<ServerId, uint32_t> compute_admission_limits(const std::map<ServerId, AdmissionLoad>& loads,
                                                      uint64_t group_limit) {
  // A scale is a fixed-point number.
  constexpr int fraction_bit_count = 31;
  const auto get_final_count = [](const AdmissionLoad& load, uint64_t scale) {
    const uint64_t limit = std::min<uint64_t>(load.max_new_bundles, load.max_new_bundles * scale >> fraction_bit_count);
    return std::max<uint64_t>(load.bundle_count, limit);
  };
  const auto sum_final_counts = [&](uint64_t scale) {
    uint64_t sum = 0;
    for (const auto& [server_id, load] : loads) sum += get_final_count(load, scale);
    return sum;
  };
  uint64_t max_scale = 0;
  for (uint64_t bit = uint64_t{1} << fraction_bit_count; bit != 0; bit >>= 1) {
    if (sum_final_counts(max_scale | bit) <= group_limit) max_scale |= bit;
  }
  uint64_t remainder = group_limit - std::min(group_limit, sum_final_counts(max_scale));
  std::map<ServerId, uint32_t> limits;
  for (const auto& [server_id, load] : loads) {
    const uint64_t count = get_final_count(load, max_scale);
    const uint64_t extra_count = std::min(remainder, get_final_count(load, max_scale + 1) - count);
    remainder -= extra_count;
    limits[server_id] = std::min(load.max_new_bundles, static_cast<uint32_t>(count + extra_count));
  }
  return limits;
}

uint64_t find_largest_loss(std::span<const ZoneShare> shares) {
  std::map<std::string_view, uint64_t> zone_sums;
  for (const auto& [zone, share] : shares) zone_sums[zone] += share;
  uint64_t loss = 0;
  for (const auto& [zone, share] : shares)
    loss = std::max(loss, zone.empty() || zone_sums.size() == 1 ? share : zone_sums.at(zone));
  return loss;
}

}  // namespace stackbond
