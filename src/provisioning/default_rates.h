#pragma once

#include <cstdint>
#include <string>

namespace stackbond {

class ConfigValue;

// The rate plan of a subscriber to which neither the operator nor RADIUS has given one. 0 means no limit.
struct DefaultRates {
  uint32_t down_rate_kbps = 0;
  uint32_t up_rate_kbps = 0;
};

// Reads the optional keys default_down_mbps and default_up_mbps of `table`. Throws ConfigError.
DefaultRates read_default_rates(const ConfigValue& table);
// Returns the TOML lines that read_default_rates() reads.
std::string format_default_rates(const DefaultRates& rates);

}  // namespace stackbond
