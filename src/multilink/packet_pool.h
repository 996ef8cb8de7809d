#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "multilink/packet.h"

namespace stackbond {

// The packet memory that the links of one thread share. It must outlive them. Blocks are allocated on first use and
// then recycled; used and recycled blocks together never exceed `max_bytes`.
class PacketPool {
 public:
  explicit PacketPool(size_t max_bytes) : max_bytes_(max_bytes) {}
  PacketPool(const PacketPool&) = delete;
  PacketPool& operator=(const PacketPool&) = delete;
  ~PacketPool();

  [[nodiscard]] size_t get_used_bytes() const { return used_bytes_; }
  [[nodiscard]] size_t get_peak_bytes() const { return peak_bytes_; }
  [[nodiscard]] size_t get_max_bytes() const { return max_bytes_; }

  // Returns the pool memory that a packet of `packet_size` bytes occupies.
  static size_t get_block_size(size_t packet_size) { return sizeof(Packet) + capacities[get_size_class(packet_size)]; }

 private:
  friend class PoolAccount;
  static constexpr std::array<uint16_t, 3> capacities{200, 640, max_packet_size};

  static size_t get_size_class(size_t packet_size) {
    return packet_size <= capacities[0] ? 0 : packet_size <= capacities[1] ? 1 : 2;
  }
  // Requires that the block fits into max_bytes_ - used_bytes_.
  Packet* allocate(size_t packet_size);
  void release(Packet* packet, size_t packet_size);
  void free_recycled_blocks(size_t max_allocated_bytes);

  size_t max_bytes_;
  size_t used_bytes_ = 0;
  size_t peak_bytes_ = 0;
  size_t allocated_bytes_ = 0;
  size_t account_count_ = 0;
  // Apart from the blocks, which are no longer in the cache when they are released.
  std::array<std::vector<void*>, capacities.size()> free_lists_;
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
  // Frees `packet`, which was allocated for `packet_size` bytes, without loading it. Does nothing if it is null.
  void release(PacketPtr packet, size_t packet_size);
  // Returns the size to which the account could grow if no other account changed.
  [[nodiscard]] size_t get_limit() const;
  [[nodiscard]] bool exceeds_guarantee() const { return used_bytes_ > 0 && used_bytes_ > get_guarantee(); }

 private:
  [[nodiscard]] size_t get_guarantee() const;

  PacketPool& pool_;
  size_t used_bytes_ = 0;
};

}  // namespace stackbond
