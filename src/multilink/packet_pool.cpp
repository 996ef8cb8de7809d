#include "multilink/packet_pool.h"

#include <new>

#include "base/prefetch.h"

namespace stackbond {
namespace {

// One part in this many of the pool is not shared. Three quarters of it make up the accounts' guarantees, and the rest
// is available only to allocate_from_reserve().
constexpr size_t reserve_divisor = 8;
constexpr size_t max_account_bytes = size_t{64} << 20;

}  // namespace

PacketPool::~PacketPool() { free_recycled_blocks(0); }

Packet* PacketPool::allocate(size_t packet_size) {
  const size_t size_class = get_size_class(packet_size);
  const size_t block_size = get_block_size(packet_size);
  std::vector<void*>& free_list = free_lists_[size_class];
  void* block = nullptr;
  if (!free_list.empty()) {
    block = free_list.back();
    free_list.pop_back();
    // A recycled block was last used a round trip ago, and the next packet will overwrite it.
    if (!free_list.empty()) prefetch_memory(free_list.back(), block_size);
  } else {
    free_recycled_blocks(max_bytes_ - block_size);
    block = ::operator new(block_size);
    allocated_bytes_ += block_size;
  }
  used_bytes_ += block_size;
  peak_bytes_ = std::max(peak_bytes_, used_bytes_);
  return new (block) Packet{.capacity = capacities[size_class]};
}

void PacketPool::release(Packet* packet, size_t packet_size) {
  used_bytes_ -= get_block_size(packet_size);
  free_lists_[get_size_class(packet_size)].push_back(packet);
}

void PacketPool::free_recycled_blocks(size_t max_allocated_bytes) {
  for (size_t size_class = 0; size_class < capacities.size(); ++size_class) {
    std::vector<void*>& free_list = free_lists_[size_class];
    for (; allocated_bytes_ > max_allocated_bytes && !free_list.empty(); free_list.pop_back()) {
      ::operator delete(free_list.back());
      allocated_bytes_ -= get_block_size(capacities[size_class]);
    }
  }
}

PacketPtr PoolAccount::allocate(size_t packet_size) {
  if (used_bytes_ + PacketPool::get_block_size(packet_size) > get_limit()) return nullptr;
  return allocate_from_reserve(packet_size);
}

PacketPtr PoolAccount::allocate_from_reserve(size_t packet_size) {
  const size_t block_size = PacketPool::get_block_size(packet_size);
  if (pool_.used_bytes_ + block_size > pool_.max_bytes_) return nullptr;
  PacketPtr packet(pool_.allocate(packet_size));
  packet->account = this;
  used_bytes_ += block_size;
  return packet;
}

size_t PoolAccount::get_limit() const {
  const size_t shared_bytes = pool_.max_bytes_ - pool_.max_bytes_ / reserve_divisor;
  const size_t other_bytes = pool_.used_bytes_ - used_bytes_;
  const size_t limit = (shared_bytes - std::min(shared_bytes, other_bytes)) / 2;
  if (limit >= max_account_bytes) return max_account_bytes;
  return std::min(std::max(limit, get_guarantee()), max_account_bytes);
}

size_t PoolAccount::get_guarantee() const { return pool_.max_bytes_ / reserve_divisor * 3 / 4 / pool_.account_count_; }

void PoolAccount::release(PacketPtr packet, size_t packet_size) {
  if (!packet) return;
  used_bytes_ -= PacketPool::get_block_size(packet_size);
  pool_.release(packet.release(), packet_size);
}

}  // namespace stackbond
