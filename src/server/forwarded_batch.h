#pragma once

#include <vector>

#include "server/site_transport.h"
#include "wire/channel_header.h"

namespace stackbond {

// Holds copies of the site datagrams for a worker's own bundles. They arrive one or two at a time from each ingress
// server, and handling them together lets the cache misses of their bundles overlap.
class ForwardedBatch {
 public:
  struct Entry {
    ServerId ingress_id;
    ChannelHeader header;
    TunnelRecord record;
  };

  // The entries and the state of their bundles fit into the L2 cache.
  static constexpr size_t max_entry_count = 64;

  ForwardedBatch() : storage_(storage_size) { entries_.reserve(max_entry_count); }

  [[nodiscard]] bool is_full() const {
    return entries_.size() == max_entry_count || used_size_ + max_channel_datagram_size > storage_size;
  }

  // Requires !is_full(), and a datagram of at most max_channel_datagram_size.
  void add_entry(Entry entry) {
    const MutableByteView copy = MutableByteView(storage_).subspan(used_size_, entry.record.datagram.size());
    copy_bytes(std::exchange(entry.record.datagram, copy), copy);
    used_size_ += copy.size();
    entries_.push_back(entry);
  }

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }

  void clear() {
    entries_.clear();
    used_size_ = 0;
  }

 private:
  static constexpr size_t storage_size = size_t{32} << 10;

  std::vector<Entry> entries_;
  Bytes storage_;
  size_t used_size_ = 0;
};

}  // namespace stackbond
