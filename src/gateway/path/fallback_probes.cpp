#include "gateway/path/fallback_probes.h"

#include <algorithm>

namespace stackbond {

std::optional<PathProbe> FallbackProbes::select_next_target() {
  if (addresses_.empty()) return std::nullopt;
  auto entry = addresses_.find(next_shard_id_);
  if (entry == addresses_.end() || next_block_index_ >= entry->second.size()) {
    entry = addresses_.upper_bound(next_shard_id_);
    if (entry == addresses_.end()) entry = addresses_.begin();
    next_shard_id_ = entry->first;
    next_block_index_ = 0;
  }
  return PathProbe{.address = entry->second[next_block_index_++], .shard_id = to_underlying(entry->first)};
}

bool FallbackProbes::handle_return(const PathProbe& probe) {
  const auto entry = addresses_.find(static_cast<ShardId>(probe.shard_id));
  if (entry == addresses_.end()) return false;
  const auto address = std::ranges::find(entry->second, probe.address);
  if (address == entry->second.end()) return false;
  returned_block_index_ = address - entry->second.begin();
  return true;
}

}  // namespace stackbond
