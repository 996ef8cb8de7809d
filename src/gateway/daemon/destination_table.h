#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "gateway/daemon/core_interface.h"
#include "gateway/daemon/core_programs.h"

namespace stackbond {

// Converts a rate of FairShare for the kernel.
inline uint32_t get_share_interval_ns(uint32_t packet_rate) {
  return packet_rate == 0 ? 0 : 1'000'000'000 / packet_rate;
}

// Maintains the kernel's table from addresses to bundles, threads and rate limits. Thread-safe. The functions with a
// `thread_index` are those of CoreInterface, and only that thread calls them.
class DestinationTable {
 public:
  DestinationTable(const CorePrograms& programs, size_t thread_count);

  // The kernel drops what is in a pool and belongs to no bundle.
  void add_pool(const IpPrefix& prefix);
  void remove_pool(const IpPrefix& prefix);

  void add_destination(size_t thread_index, const IpPrefix& prefix, BundleId bundle_id);
  void remove_destination(size_t thread_index, const IpPrefix& prefix, BundleId bundle_id);
  void set_packet_rate_limit(size_t thread_index, BundleId bundle_id, uint32_t packet_rate);
  void set_owner_share(size_t thread_index, BundleId bundle_id, uint32_t packet_rate);
  // For drops of the thread itself.
  void add_drops(size_t thread_index, const CoreDrops& drops);
  void take_drops(size_t thread_index, const std::function<void(const CoreDrops&)>& handle_drops);

 private:
  using Key = std::pair<IpAddress, uint8_t>;

  struct BundleEntry {
    uint32_t slot_index = 0;
    // Includes those that another bundle has taken over.
    std::vector<IpPrefix> prefixes;
  };

  struct ThreadState {
    absl::flat_hash_map<BundleId, BundleEntry> bundles;
    absl::flat_hash_map<BundleId, CoreDrops> pending_drops;
    // Of the bundles that have lost their slot.
    absl::flat_hash_map<BundleId, uint64_t> arrived_counts;
  };

  // Returns 0 if all slots are in use.
  [[nodiscard]] uint32_t find_free_slot(const IpAddress& address) const;
  void set_slot_address(uint32_t slot_index, const IpPrefix& prefix, bool is_assigned) const;
  void collect_drops(size_t thread_index, uint32_t slot_index);

  const CorePrograms& programs_;
  std::vector<ThreadState> threads_;
  // Guards the remaining members and the assignment of slots.
  std::mutex mutex_;
  absl::flat_hash_map<Key, uint32_t> slot_indexes_;
  uint32_t used_slot_count_ = 1;
};

}  // namespace stackbond
