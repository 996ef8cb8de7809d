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

void* PacketPool::allocate_block(size_t packet_size) {
  std::vector<void*>& free_list = free_lists_[get_size_class(packet_size)];
  if (free_list.empty()) {
    const size_t block_size = get_block_size(packet_size);
    free_recycled_blocks(max_bytes_ - block_size);
    allocated_bytes_ += block_size;
    return ::operator new(block_size);
  }
  void* const block = free_list.back();
  free_list.pop_back();
  // A backlog takes its blocks in a row, and they have left the cache.
  if (free_list.size() > 1) prefetch_memory(free_list[free_list.size() - 2], get_block_size(packet_size));
  return block;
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
  add_block(block_size);
  return PacketPtr(new (pool_.allocate_block(packet_size)) Packet{
      .account = this, .capacity = static_cast<uint16_t>(block_size - PacketPool::header_size)});
}

void PacketDeleter::operator()(Packet* packet) const {
  packet->account->remove_block(PacketPool::get_block_size(packet->capacity));
  packet->account->pool_.release_block(packet, packet->capacity);
}

PacketDescriptor PoolAccount::store_packet(ByteView packet, bool needs_copy) {
  const size_t block_size = PacketPool::get_block_size(packet.size());
  if (used_bytes_ + block_size > get_limit() || pool_.used_bytes_ + block_size > pool_.max_bytes_) return {};
  add_block(block_size);
  const auto size = static_cast<uint16_t>(packet.size());
  const auto chunk_id = needs_copy ? PayloadArena::ChunkId::none : pool_.arena_.add_reference(packet.data());
  // The arena's memory is mutable.
  if (chunk_id != PayloadArena::ChunkId::none) return {const_cast<uint8_t*>(packet.data()), size, chunk_id};
  const PacketDescriptor copy{static_cast<uint8_t*>(pool_.allocate_block(size)), size};
  copy_bytes(packet, copy.get_bytes());
  return copy;
}

void PoolAccount::release_packet(const PacketDescriptor& packet) {
  remove_block(PacketPool::get_block_size(packet.size));
  if (packet.chunk_id == PayloadArena::ChunkId::none) return pool_.release_block(packet.data, packet.size);
  pool_.arena_.release_reference(packet.chunk_id);
}

size_t PoolAccount::get_limit() const {
  const size_t shared_bytes = pool_.max_bytes_ - pool_.max_bytes_ / reserve_divisor;
  const size_t other_bytes = pool_.used_bytes_ - used_bytes_;
  const size_t limit = (shared_bytes - std::min(shared_bytes, other_bytes)) / 2;
  if (limit >= max_account_bytes) return max_account_bytes;
  return std::min(std::max(limit, get_guarantee()), max_account_bytes);
}

size_t PoolAccount::get_guarantee() const { return pool_.max_bytes_ / reserve_divisor * 3 / 4 / pool_.account_count_; }

void PoolAccount::add_block(size_t block_size) {
  used_bytes_ += block_size;
  pool_.used_bytes_ += block_size;
  pool_.peak_bytes_ = std::max(pool_.peak_bytes_, pool_.used_bytes_);
}

void PoolAccount::remove_block(size_t block_size) {
  used_bytes_ -= block_size;
  pool_.used_bytes_ -= block_size;
}

}  // namespace stackbond
