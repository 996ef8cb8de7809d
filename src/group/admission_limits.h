#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>

#include "base/ids.h"

namespace stackbond {

struct AdmissionLoad {
  uint32_t bundle_count = 0;
  // The server's own limit for new bundles.
  uint32_t max_new_bundles = 0;
};

// Returns each server's limit for new bundles, lowered in proportion until the servers cannot exceed `group_limit`
// together. The result does not change while they fill up, so concurrent auctions agree on it.
std::map<ServerId, uint32_t> compute_admission_limits(const std::map<ServerId, AdmissionLoad>& loads,
                                                      uint64_t group_limit);

// A server's zone, which is empty if none is declared, and its share of any quantity.
using ZoneShare = std::pair<std::string_view, uint64_t>;

// Returns the most that one failure takes away: the sum of a zone, or one server's share. A zone that has every server
// does not count, because nothing could replace it.
uint64_t find_largest_loss(std::span<const ZoneShare> shares);

}  // namespace stackbond
