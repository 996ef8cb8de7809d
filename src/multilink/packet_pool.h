#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "multilink/packet.h"

namespace stackbond {

// The packet memory that the links of one thread share. It must outlive them. Blocks are allocated on first use and
// then recycled; used and recycled blocks together never exceed `max_bytes`. A packet in the arena counts
// like a block of its size. The arena's chunks, which also hold released packets, take at most half as much again.
class PacketPool {
 public:
  explicit PacketPool(size_t max_bytes) : max_bytes_(max_bytes), arena_(max_bytes / 2) {}
  PacketPool(const PacketPool&) = delete;
  PacketPool& operator=(const PacketPool&) = delete;
  ~PacketPool();

  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] size_t get_peak_bytes() const { return peak_bytes_; }
  [[nodiscard]] size_t get_max_bytes() const { return max_bytes_; }
  [[nodiscard]] PayloadArena& get_arena() { return arena_; }

  // Returns the pool memory that a packet of `packet_size` bytes occupies.
  static size_t get_block_size(size_t packet_size) { return header_size + capacities[get_size_class(packet_size)]; }

 private:
  friend class PoolAccount;
  friend struct PacketDeleter;
  // Both ends of a link compute the receive window with these sizes, so they are wire format.
  static constexpr size_t header_size = 48;
  static_assert(sizeof(Packet) <= header_size);
  static constexpr std::array<uint16_t, 3> capacities{200, 640, max_packet_size};

  static size_t get_size_class(size_t packet_size) {
    return static_cast<size_t>(packet_size > capacities[0]) + static_cast<size_t>(packet_size > capacities[1]);
  }
  // These two leave used_bytes_ to the caller. The block must fit into max_bytes_ - used_bytes_.
  void* allocate_block(size_t packet_size);
  void release_block(void* block, size_t packet_size) { free_lists_[get_size_class(packet_size)].push_back(block); }
  void free_recycled_blocks(size_t max_allocated_bytes);

  size_t max_bytes_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
  size_t allocated_bytes_ = 0;
  size_t account_count_ = 0;
  // Apart from the blocks, which are no longer in the cache when they are released.
  std::array<std::vector<void*>, capacities.size()> free_lists_;
  PayloadArena arena_;
};

// One consumer's share of a pool. Every account is guaranteed an equal part of a reserve. Beyond that it
// may grow only while it is smaller than the pool's free memory, so N greedy accounts get 1 / (N + 1) of the pool each
// and leave as much for all others. It must outlive its packets.
class PoolAccount {
 public:
  explicit PoolAccount(PacketPool& pool) : pool_(pool) { ++pool_.account_count_; }
  PoolAccount(const PoolAccount&) = delete;
  PoolAccount& operator=(const PoolAccount&) = delete;
  ~PoolAccount() { --pool_.account_count_; }

  // Returns an empty packet with a capacity of at least `packet_size`, or null if that would exceed get_limit().
  PacketPtr allocate(size_t packet_size);
  // Ignores get_limit() and may use the part of the pool that allocate() leaves free.
  PacketPtr allocate_from_reserve(size_t packet_size);
  // Returns a descriptor without data if `packet` would exceed get_limit(). A packet in the arena's latest buffer stays
  // there, unless `needs_copy` is set.
  PacketDescriptor store_packet(ByteView packet, bool needs_copy);
  void release_packet(const PacketDescriptor& packet);
  // Returns the size to which the account could grow if no other account changed.
  [[nodiscard]] size_t get_limit() const;
  [[nodiscard]] bool exceeds_guarantee() const { return used_bytes_ > 0 && used_bytes_ > get_guarantee(); }

 private:
  friend struct PacketDeleter;

  [[nodiscard]] size_t get_guarantee() const;
  void add_block(size_t block_size);
  void remove_block(size_t block_size);

  PacketPool& pool_;
  size_t used_bytes_ = 0;
};

}  // namespace stackbond
