#include "multilink/payload_arena.h"

#include <utility>

#include "base/prefetch.h"

namespace stackbond {

MutableByteView PayloadArena::allocate_buffer(size_t size) {
  if (size > chunk_size) return {};
  if (current_data_ != nullptr && reference_counts_[static_cast<size_t>(current_id_)] == 1) used_size_ = 0;
  if (current_data_ == nullptr || used_size_ + size > chunk_size) replace_chunk();
  if (current_data_ == nullptr) return {};
  const MutableByteView buffer(current_data_ + used_size_, size);
  used_size_ += (size + cache_line_size - 1) / cache_line_size * cache_line_size;
  return buffer;
}

void PayloadArena::replace_chunk() {
  if (std::exchange(current_data_, nullptr) != nullptr) release_reference(current_id_);
  used_size_ = 0;
  if (free_ids_.empty()) {
    if (chunks_.size() == max_chunk_count_) return;
    free_ids_.push_back(static_cast<ChunkId>(chunks_.size()));
    chunks_.push_back(std::make_unique_for_overwrite<Chunk>());
    reference_counts_.push_back(0);
  }
  current_id_ = free_ids_.back();
  free_ids_.pop_back();
  current_data_ = chunks_[static_cast<size_t>(current_id_)]->data();
  reference_counts_[static_cast<size_t>(current_id_)] = 1;
}

}  // namespace stackbond
