#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <numbers>
#include <numeric>

namespace stackbond {

// Returns which of `address_count` sorted addresses an attempt dials. Any `address_count` consecutive attempts dial all
// of them. Servers with adjacent addresses tend to fail together, so each step crosses the golden section of the list.
inline size_t select_address_index(uint64_t attempt_index, size_t address_count) {
  auto stride = static_cast<size_t>(std::ceil(static_cast<double>(address_count) * (2 - std::numbers::phi)));
  while (std::gcd(stride, address_count) != 1) ++stride;
  return attempt_index % address_count * stride % address_count;
}

}  // namespace stackbond
