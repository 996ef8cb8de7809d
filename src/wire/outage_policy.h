#pragma once

#include <cstdint>

namespace stackbond {

// What the operator lets a site do while it has no service.
struct OutagePolicy {
  // Longer than a failover, so that one changes no connection's address.
  static constexpr uint32_t min_fallback_delay_s = 5;
  static constexpr uint32_t max_fallback_delay_s = 86'400;

  // After this long the site's traffic leaves through an uplink. 0 means never.
  uint32_t fallback_delay_s = 0;

  friend bool operator==(const OutagePolicy&, const OutagePolicy&) = default;
};

}  // namespace stackbond
