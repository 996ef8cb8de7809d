#include "provisioning/default_rates.h"

#include <fmt/core.h>

#include <cmath>

#include "base/config_file.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {

DefaultRates read_default_rates(const ConfigValue& table) {
  const auto read_rate = [&](const char* key) {
    const std::optional<ConfigValue> value = table.find(key);
    return value ? static_cast<uint32_t>(std::lround(value->to_number(min_rate_mbps, max_rate_mbps) * 1000)) : 0;
  };
  return {read_rate("default_down_mbps"), read_rate("default_up_mbps")};
}

std::string format_default_rates(const DefaultRates& rates) {
  const auto format_rate = [](const char* key, uint32_t rate_kbps) {
    return rate_kbps != 0 ? fmt::format("{} = {}\n", key, rate_kbps / 1000.0) : "";
  };
  return format_rate("default_down_mbps", rates.down_rate_kbps) + format_rate("default_up_mbps", rates.up_rate_kbps);
}

}  // namespace stackbond
