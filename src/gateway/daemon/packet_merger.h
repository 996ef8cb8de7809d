#pragma once

#include <vector>

#include "gateway/daemon/core_programs.h"
#include "net/bpf/ring_reader.h"

namespace stackbond {

// Reads one thread's downstream packets from its shared ring and from the CPUs' rings, in the order of their arrival
// times (journal/cpu_rings.md). A packet never passes one that was in any ring before it arrived, so a flow keeps its
// order when it moves to another CPU or finds a CPU's ring full.
class PacketMerger {
 public:
  struct Entry {
    ring_record record;
    const uint8_t* data = nullptr;
  };

  struct Batch {
    std::vector<Entry> entries;
    // What should load while the previous batch is handled. Each has about the size of a packet.
    std::vector<ByteView> prefetch_ranges;
  };

  // `programs` must outlive this object. Throws std::system_error.
  PacketMerger(const CorePrograms& programs, size_t thread_index, uint32_t ring_size);

  // Decides by the backlog whether the kernel may use the CPUs' rings, which raise no wake-up.
  void start_reading();
  // Replaces `batch` by the next packets, or by none. They are valid until finish_reading().
  void read_batch(Batch& batch);
  // Frees the packets that were read. Returns true if a packet can arrive or wait without a wake-up. The shared ring's
  // descriptor then stays readable, which the kernel may not have reported to epoll.
  bool finish_reading();

  [[nodiscard]] size_t get_backlog_size() const;

 private:
  struct CpuRing {
    core_cpu_ring* header = nullptr;
    uint64_t position = 0;
    uint64_t end_position = 0;
  };

  struct Head {
    uint64_t arrival_time_ns = 0;
    CpuRing* ring = nullptr;
  };

  [[nodiscard]] const ring_record& get_record(const CpuRing& ring, uint64_t position) const;
  // Selects the packets that the next batches may have.
  void take_snapshot();
  // Returns the arrival time of the shared ring's next record: 0 if it is incomplete, and the maximum without one.
  [[nodiscard]] uint64_t read_shared_time() const;
  // Returns the size of the packets that it has appended.
  size_t merge_packets(Batch& batch);

  core_thread& thread_;
  RingReader shared_ring_;
  uint32_t cpu_ring_size_;
  std::vector<CpuRing> cpu_rings_;
  // One for each of cpu_rings_ with packets in the snapshot.
  std::vector<Head> heads_;
  // The earliest arrival time among the packets that the snapshot has missed.
  uint64_t end_time_ns_ = 0;
  // The bytes that were read from the snapshot.
  size_t snapshot_read_size_ = 0;
  bool is_polling_ = false;
};

}  // namespace stackbond
