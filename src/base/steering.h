#pragma once

#include <cstdint>

namespace stackbond {

// Selectors below 2 to this power are not mixed.
inline constexpr uint32_t steering_block_bit_count = 6;
// 2^32 divided by the golden ratio.
inline constexpr uint32_t steering_multiplier = 0x9e37'79b9;

// Returns the index that `selector` is steered to, of at most 65,536. Subscribers are dealt out to the shards in turn,
// so the identifiers of a cell's bundles can all have the same remainder. Each block of selectors is therefore rotated.
constexpr uint32_t get_steered_index(uint32_t selector, uint32_t count) {
  const uint32_t fraction = (selector >> steering_block_bit_count) * steering_multiplier >> 16;
  return (selector + (fraction * count >> 16)) % count;
}

}  // namespace stackbond
