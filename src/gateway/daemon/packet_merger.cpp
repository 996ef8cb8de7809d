#include "gateway/daemon/packet_merger.h"

#include <ctime>

namespace stackbond {
namespace {

// Two batches stay in the L1 cache.
constexpr size_t read_batch_size = size_t{8} << 10;
constexpr size_t prefetch_range_size = 1024;
// Of one iteration. The next one will hardly find the rings empty.
constexpr size_t min_busy_backlog_size = size_t{8} << 10;
// Outlasts another CPU's copy of the largest record.
constexpr int max_incomplete_load_count = 50'000;

// A kernel that counts only timer ticks would give consecutive packets the same time.
bool has_precise_clock() {
  timespec resolution{};
  clock_getres(CLOCK_MONOTONIC, &resolution);
  return resolution.tv_nsec == 1;
}

uint64_t load_write_position(core_cpu_ring& ring) { return std::atomic_ref(ring.write_position).load(); }

}  // namespace

PacketMerger::PacketMerger(const CorePrograms& programs, size_t thread_index, uint32_t ring_size)
    : thread_(programs.get_thread(thread_index)),
      shared_ring_(programs.get_ring_descriptor(thread_index), ring_size),
      cpu_ring_size_(programs.get_cpu_ring_size()) {
  const size_t cpu_count = has_precise_clock() ? programs.get_cpu_count() : 0;
  while (cpu_rings_.size() < cpu_count) cpu_rings_.push_back({&programs.get_cpu_ring(cpu_rings_.size(), thread_index)});
  heads_.reserve(cpu_count);
}

size_t PacketMerger::get_backlog_size() const {
  size_t size = shared_ring_.get_backlog_size();
  for (const CpuRing& ring : cpu_rings_) size += (load_write_position(*ring.header) - ring.position) >> 32;
  return size;
}

void PacketMerger::start_reading() {
  const bool is_busy = get_backlog_size() >= min_busy_backlog_size;
  // The kernel adds a packet and then loads the flag, so either the next snapshot has it or the kernel wakes the
  // thread.
  if (std::exchange(is_polling_, is_busy) != is_busy && !cpu_rings_.empty())
    std::atomic_ref(thread_.is_polling).store(is_busy ? 1 : 0);
  end_time_ns_ = 0;
  snapshot_read_size_ = read_batch_size;
}

const ring_record& PacketMerger::get_record(const CpuRing& ring, uint64_t position) const {
  const size_t record_count = cpu_ring_size_ / cpu_ring_bytes_per_record;
  return reinterpret_cast<const ring_record*>(ring.header + 1)[position & (record_count - 1)];
}

// The first pass can miss a packet and see a later one in another ring. The second pass then sees the former.
void PacketMerger::take_snapshot() {
  for (CpuRing& ring : cpu_rings_) {
    ring.end_position = load_write_position(*ring.header);
    if (ring.position != ring.end_position) prefetch_memory(&get_record(ring, ring.position), 2 * cache_line_size);
  }
  shared_ring_.load_end_position();
  const ByteView first_bytes = shared_ring_.take_unloaded_bytes(read_batch_size);
  prefetch_memory(first_bytes.data(), first_bytes.size());
  heads_.clear();
  end_time_ns_ = UINT64_MAX;
  snapshot_read_size_ = 0;
  for (CpuRing& ring : cpu_rings_) {
    if (load_write_position(*ring.header) != ring.end_position)
      end_time_ns_ = std::min<uint64_t>(end_time_ns_, get_record(ring, ring.end_position).arrival_time_ns);
    if (ring.position != ring.end_position) heads_.push_back({get_record(ring, ring.position).arrival_time_ns, &ring});
  }
}

// The times in the shared ring do not rise, but each precedes the completion of every later record.
uint64_t PacketMerger::read_shared_time() const {
  if (!shared_ring_.has_record()) return UINT64_MAX;
  for (int count = 0; !shared_ring_.is_record_complete(); ++count) {
    if (heads_.empty() || count == max_incomplete_load_count) return 0;
  }
  return std::max<uint64_t>(shared_ring_.get_record<ring_record>().arrival_time_ns, 1);
}

size_t PacketMerger::merge_packets(Batch& batch) {
  size_t size = 0;
  for (uint64_t shared_time_ns = read_shared_time(); size < read_batch_size && shared_time_ns != 0;) {
    uint64_t time_ns = shared_time_ns;
    Head* first = nullptr;
    for (Head& head : heads_) {
      first = head.arrival_time_ns < time_ns ? &head : first;
      time_ns = std::min(time_ns, head.arrival_time_ns);
    }
    if (time_ns >= end_time_ns_) break;
    if (first == nullptr) {
      const auto& record = shared_ring_.get_record<ring_record>();
      if (record.size > 0) batch.entries.push_back({record, reinterpret_cast<const uint8_t*>(&record + 1)});
      size += record.size > 0 ? get_cpu_ring_increment(record.size) >> 32 : 0;
      shared_ring_.skip_record();
      shared_time_ns = read_shared_time();
      continue;
    }
    CpuRing& ring = *first->ring;
    const ring_record& record = get_record(ring, ring.position);
    const uint8_t* const data =
        reinterpret_cast<const uint8_t*>(ring.header) + get_cpu_ring_packet_offset(cpu_ring_size_, ring.position);
    batch.entries.push_back({record, data});
    batch.prefetch_ranges.emplace_back(data, record.size);
    const uint64_t increment = get_cpu_ring_increment(record.size);
    size += increment >> 32;
    ring.position += increment;
    if (ring.position != ring.end_position) {
      first->arrival_time_ns = get_record(ring, ring.position).arrival_time_ns;
      prefetch_line(&get_record(ring, ring.position + 2 * cache_line_size / sizeof(ring_record)));
    } else {
      *first = heads_.back();
      heads_.pop_back();
    }
  }
  return size;
}

void PacketMerger::read_batch(Batch& batch) {
  batch.entries.clear();
  batch.prefetch_ranges.clear();
  if (end_time_ns_ != 0) snapshot_read_size_ += merge_packets(batch);
  // Each snapshot delays the receiving CPUs, so a small one is the last.
  if (batch.entries.empty() && snapshot_read_size_ >= read_batch_size) {
    take_snapshot();
    snapshot_read_size_ = merge_packets(batch);
  }
  // Each record of the shared ring is found through the previous one, so they load one batch earlier.
  for (ByteView bytes = shared_ring_.take_unloaded_bytes(read_batch_size); !bytes.empty();) {
    batch.prefetch_ranges.push_back(bytes.first(std::min(bytes.size(), prefetch_range_size)));
    bytes = bytes.subspan(batch.prefetch_ranges.back().size());
  }
}

bool PacketMerger::finish_reading() {
  for (CpuRing& ring : cpu_rings_) {
    const std::atomic_ref read_position(ring.header->read_position);
    if (read_position.load(std::memory_order_relaxed) != ring.position)
      read_position.store(ring.position, std::memory_order_release);
  }
  const bool is_kept_readable = is_polling_ || !heads_.empty() || end_time_ns_ != UINT64_MAX;
  is_kept_readable ? shared_ring_.release_batch_and_keep_polling() : shared_ring_.release_batch();
  return is_kept_readable;
}

}  // namespace stackbond
