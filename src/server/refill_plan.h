#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/ids.h"
#include "wire/control.pb.h"

namespace stackbond {

// No refill starts for a smaller deficit, so a server with no more bundles than this gives none away.
inline constexpr uint32_t min_refill_deficit = 8;

// Returns the servers to which `self_id` should give a bundle, the emptiest first. They have its seed, and own less
// than their share of the bundles while it owns more. A refill starts only for a large deficit, and `is_running` lets
// it continue to a small one. The result is empty while any bidder is overloaded.
std::vector<ServerId> list_refill_destinations(const std::map<ServerId, const control::Bid*>& bids, ServerId self_id,
                                               bool is_running);

// Returns the servers of `cell_ids` to which `self_id` may return a bundle of their cell, the emptiest first. Both ends
// stay so near their shares that no refill undoes the move.
std::vector<ServerId> list_return_destinations(const std::map<ServerId, const control::Bid*>& bids, ServerId self_id,
                                               std::span<const ServerId> cell_ids);

}  // namespace stackbond
