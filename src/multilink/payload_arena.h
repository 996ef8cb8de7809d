#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"

namespace stackbond {

// Memory into which a thread receives packets, and in which they stay until the peer has them. It consists of chunks
// with reference counts. A chunk is filled in order, and is reused once none of its packets is needed.
class PayloadArena {
 public:
  enum class ChunkId : uint16_t { none = UINT16_MAX };
  static constexpr size_t chunk_size = size_t{128} << 10;

  explicit PayloadArena(size_t max_bytes)
      : max_chunk_count_(std::min<size_t>(max_bytes / chunk_size, static_cast<size_t>(ChunkId::none))) {}

  // The buffer is valid until the next call, and after that for as long as its chunk has a reference. It is empty if
  // `size` exceeds chunk_size, or if all chunks have references.
  MutableByteView allocate_buffer(size_t size);

  // Returns ChunkId::none, and adds no reference, unless `address` is in the chunk of the latest buffer.
  ChunkId add_reference(const uint8_t* address) {
    if (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(current_data_) >= used_size_)
      return ChunkId::none;
    ++reference_counts_[static_cast<size_t>(current_id_)];
    return current_id_;
  }

  void release_reference(ChunkId id) {
    if (--reference_counts_[static_cast<size_t>(id)] == 0) free_ids_.push_back(id);
  }

  [[nodiscard]] size_t get_allocated_bytes() const { return chunks_.size() * chunk_size; }

 private:
  using Chunk = std::array<uint8_t, chunk_size>;

  void replace_chunk();

  // The arena itself has one reference to the current chunk.
  uint8_t* current_data_ = nullptr;
  size_t used_size_ = 0;
  ChunkId current_id_ = ChunkId::none;
  std::vector<uint32_t> reference_counts_;
  std::vector<ChunkId> free_ids_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  size_t max_chunk_count_;
};

}  // namespace stackbond
