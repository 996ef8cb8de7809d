#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace stackbond {

// Remembers between which addresses a large transfer has run, and expects the next few connections there to be large
// too (journal/handshake_delay.md). It allocates nothing before the first one.
class TransferPredictor {
 public:
  struct Entry {
    uint32_t address_hash = 0;
    // The key of the large flow in its FlowQueue.
    uint32_t flow_key = 0;
    // Each prediction uses one. A download tool opens a few connections at once, and a page opens many.
    uint8_t remaining_count = 3;
    TimePoint expiry_time;
  };

  void add_large_flow(uint32_t address_hash, uint32_t flow_key, TimePoint now) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.address_hash == address_hash; });
    if (entries_.size() == max_entry_count) entries_.erase(entries_.begin());
    entries_.push_back({.address_hash = address_hash, .flow_key = flow_key, .expiry_time = now + lifetime});
  }

  // Returns null if nothing is predicted for `address_hash`.
  Entry* find_entry(uint32_t address_hash) {
    const auto entry = std::ranges::find(entries_, address_hash, &Entry::address_hash);
    return entry == entries_.end() || entry->remaining_count == 0 ? nullptr : &*entry;
  }

  void remove_expired_entries(TimePoint now) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.remaining_count == 0 || entry.expiry_time < now; });
  }

  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  static constexpr size_t max_entry_count = 16;
  static constexpr Duration lifetime = 600s;

  // The oldest is first.
  std::vector<Entry> entries_;
};

}  // namespace stackbond
