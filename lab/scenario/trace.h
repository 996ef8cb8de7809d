#pragma once

// Recorded link behaviour. A trace repeats after its last sample.

#include <vector>

#include "base/config_file.h"
#include "base/time.h"

namespace stackbond::lab {

inline constexpr Duration rate_sample_interval = 1ms;
inline constexpr Duration delay_sample_interval = 10ms;

// `path` names a file in Mahimahi's format: each line is the time in ms of one opportunity to deliver 1,500 bytes.
// Returns one rate in Mbit/s per rate_sample_interval. Throws ConfigError.
std::vector<float> load_rate_trace(const ConfigValue& path);

// `path` names a file with one one-way delay in ms per line and per delay_sample_interval. Throws ConfigError.
std::vector<float> load_delay_trace(const ConfigValue& path);

}  // namespace stackbond::lab
