#pragma once

// Finds the rate of one direction of a line from steps at constant rates. See journal/site_overview.md.

#include <cstdint>
#include <functional>

#include "base/time.h"

namespace stackbond {

struct LineRate {
  uint32_t rate_kbps = 0;
  // No step has filled the line, because of the limit on the bytes or on the rate.
  bool is_lower_bound = false;
  uint64_t sent_bytes = 0;
};

// Sends at `rate_kbps` for `duration`, and returns the rate that has arrived.
using StepRunner = std::function<uint32_t(uint32_t rate_kbps, Duration duration)>;

// `estimate_kbps` is 0 if nothing is known of the line.
LineRate search_line_rate(uint32_t estimate_kbps, uint64_t max_bytes, const StepRunner& run_step);

}  // namespace stackbond
