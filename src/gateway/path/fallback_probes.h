#pragma once

#include <map>
#include <optional>
#include <vector>

#include "wire/path_probe.h"

namespace stackbond {

// The probe addresses of all pool blocks of one thread's shards. The routers may have no route for some pools, so the
// PathMonitor tries these in turn while its probes do not return.
class FallbackProbes {
 public:
  // `find_address` returns the probe address for a block index, or nothing after the shard's last one.
  void update_addresses(ShardId shard_id, const auto& find_address) {
    if (!find_address(0)) {
      addresses_.erase(shard_id);
      return;
    }
    std::vector<IpAddress>& addresses = addresses_[shard_id];
    addresses.clear();
    while (const std::optional<IpAddress> address = find_address(addresses.size())) addresses.push_back(*address);
  }

  // Returns the address and the shard of each block in round-robin order.
  std::optional<PathProbe> select_next_target();
  // Returns false unless `probe` has one of the addresses.
  bool handle_return(const PathProbe& probe);
  // Returns the block index of the latest such probe, or 0 if a shard of `block_count` blocks lacks it.
  [[nodiscard]] size_t get_block_index(size_t block_count) const {
    return returned_block_index_ < block_count ? returned_block_index_ : 0;
  }

 private:
  // No vector is empty.
  std::map<ShardId, std::vector<IpAddress>> addresses_;
  ShardId next_shard_id_{};
  size_t next_block_index_ = 0;
  size_t returned_block_index_ = 0;
};

}  // namespace stackbond
