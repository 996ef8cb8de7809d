#pragma once

#include <atomic>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "net/bpf/bpf_calls.h"

namespace stackbond {

// Reads one thread's BPF ring buffer without a system call. libbpf's reader releases each record before it shows the
// next, so it allows no batches.
class RingReader {
 public:
  // Throws std::system_error.
  RingReader(int ring_descriptor, uint32_t ring_size);

  // Calls `handle_record(const Record&, ByteView packet)` for the next records, each with `Record::size` bytes. They
  // are valid until release_batch(), which must precede the next call. Returns true if it has left some in the ring.
  template <typename Record, typename Handler>
  bool read_batch(const Handler& handle_record) {
    // Each load of the producers' position misses the cache and delays them.
    if (position_ + 2 * batch_size >= end_position_) load_end_position();
    // The next batch loads while the caller handles this one.
    const ByteView unloaded = take_unloaded_bytes(2 * batch_size);
    prefetch_memory(unloaded.data(), unloaded.size());
    for (const uint64_t batch_end_position = position_ + batch_size; has_record() && position_ < batch_end_position;) {
      if (!is_record_complete()) return false;
      const auto& record = get_record<Record>();
      handle_record(record, ByteView(reinterpret_cast<const uint8_t*>(&record + 1), record.size));
      skip_record();
    }
    return has_record();
  }

  // The next functions see only the records that were reserved before this call.
  void load_end_position() { end_position_ = get_position(producer_pages_).load(std::memory_order_acquire); }

  // Returns those of the next `size` bytes that no earlier call has returned, for the caller to prefetch.
  ByteView take_unloaded_bytes(size_t size) {
    const uint64_t start_position = std::max(prefetch_position_, position_);
    prefetch_position_ = std::max(start_position, std::min(end_position_, position_ + size));
    return {get_data(start_position), prefetch_position_ - start_position};
  }

  [[nodiscard]] bool has_record() const { return position_ < end_position_; }
  // Requires has_record().
  [[nodiscard]] bool is_record_complete() const { return (load_record_size() & busy_bit) == 0; }
  // These two require is_record_complete().
  template <typename Record>
  [[nodiscard]] const Record& get_record() const {
    return *reinterpret_cast<const Record*>(get_data(position_) + header_size);
  }
  void skip_record() { position_ += (header_size + load_record_size() + 7) & ~7U; }

  [[nodiscard]] size_t get_backlog_size() const {
    return get_position(producer_pages_).load(std::memory_order_relaxed) - position_;
  }

  void release_batch() { get_position(consumer_page_).store(position_); }
  // Keeps the batch's last bytes until the next release, so the ring stays readable. The kernel then raises no
  // interrupt for the next record, which would cost as much as several packets.
  void release_batch_and_keep_polling() { get_position(consumer_page_).store(position_ - header_size); }

 private:
  // BPF_RINGBUF_BUSY_BIT and BPF_RINGBUF_HDR_SZ.
  static constexpr uint32_t busy_bit = 1U << 31;
  static constexpr uint32_t header_size = 8;
  static constexpr size_t batch_size = size_t{32} << 10;

  static std::atomic<uint64_t>& get_position(const MappedMemory& page) {
    return *static_cast<std::atomic<uint64_t>*>(page.get());
  }
  [[nodiscard]] uint32_t load_record_size() const {
    return reinterpret_cast<const std::atomic<uint32_t>*>(get_data(position_))->load(std::memory_order_acquire);
  }
  [[nodiscard]] const uint8_t* get_data(uint64_t position) const {
    return static_cast<const uint8_t*>(producer_pages_.get()) + page_size_ + (position & (ring_size_ - 1));
  }

  size_t page_size_;
  uint32_t ring_size_;
  MappedMemory consumer_page_;
  // The producer's position, and then the ring twice, so that no record wraps.
  MappedMemory producer_pages_;
  uint64_t position_ = 0;
  uint64_t end_position_ = 0;
  uint64_t prefetch_position_ = 0;
};

}  // namespace stackbond
