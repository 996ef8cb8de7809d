#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "gateway/daemon/core_maps.h"
#include "net/bpf/bpf_calls.h"
#include "net/file_descriptor.h"

struct core_port_bpf;

namespace stackbond {

enum class CoreProgram : uint8_t {
  receive_frame,
  receive_tun,
  receive_segment,
  receive_tcp,
  receive_geneve,
  receive_probe,
  deadline,
  deadline_tun
};

// The loaded programs of core_port.bpf.c, and their maps. Each function is thread-safe.
class CorePrograms {
 public:
  static constexpr uint32_t probe_ring_size = 2 << 20;

  // `ring_size` is a power of two of at least 128 KiB. There are slots for at least `max_bundle_count` bundles. Throws
  // std::system_error.
  CorePrograms(size_t thread_count, uint32_t ring_size, uint32_t max_bundle_count, const IpAddress& geneve_peer);

  [[nodiscard]] int get_program_descriptor(CoreProgram program) const;
  [[nodiscard]] int get_ring_descriptor(size_t thread_index) const { return rings_.at(thread_index).get(); }
  [[nodiscard]] int get_probe_ring_descriptor(size_t thread_index) const {
    return rings_.at(rings_.size() / 2 + thread_index).get();
  }
  // A CPU with a higher index uses only the shared rings.
  [[nodiscard]] size_t get_cpu_count() const { return cpu_count_; }
  [[nodiscard]] uint32_t get_cpu_ring_size() const { return cpu_ring_size_; }
  [[nodiscard]] core_cpu_ring& get_cpu_ring(size_t cpu_index, size_t thread_index) const;
  [[nodiscard]] uint64_t get_probe_token(size_t thread_index) const { return first_probe_token_ + thread_index; }
  [[nodiscard]] core_thread& get_thread(size_t index) const { return static_cast<core_thread*>(threads_.get())[index]; }
  [[nodiscard]] std::span<core_frame> get_frames(size_t thread_index) const {
    return {static_cast<core_frame*>(frames_.get()) + thread_index * max_batch_frame_count, max_batch_frame_count};
  }
  [[nodiscard]] int get_slot_descriptor() const;
  [[nodiscard]] uint32_t get_slot_count() const { return slot_count_; }
  [[nodiscard]] core_slot& get_slot(size_t index) const { return static_cast<core_slot*>(slots_.get())[index]; }

  // Subjects what the socket sends to the thread's deadline, which starts in the past. Throws std::system_error.
  void add_writer(int socket_descriptor, size_t thread_index) const;
  void set_deadline(size_t thread_index, TimePoint deadline) const;
  // Returns the SCM_TXTIME that gives a datagram its own `deadline` in addition, or 0 for no_deadline.
  [[nodiscard]] uint64_t encode_transmit_time(size_t thread_index, TimePoint deadline) const;
  // Converts a result of bpf_ktime_get_ns().
  [[nodiscard]] TimePoint decode_kernel_time(uint64_t time_ns) const;

  // `prefix` has at most 64 bits. Returns false if the table is full.
  [[nodiscard]] bool set_slot_index(const IpPrefix& prefix, uint32_t slot_index) const;
  void erase_prefix(const IpPrefix& prefix) const;
  // No pool or bundle captures the packets for a reserved address. Throws std::system_error.
  void set_reserved(const IpAddress& address, bool is_reserved) const;
  // Call it before receive_frame or receive_tun is attached.
  void set_segmentation_interfaces(unsigned plain_index, unsigned tcp_index) const;

 private:
  uint32_t slot_count_;
  size_t cpu_count_;
  uint32_t cpu_ring_size_;
  uint64_t first_probe_token_;
  // What this process's time namespace adds to the kernel's monotonic clock.
  std::chrono::nanoseconds clock_offset_;
  std::vector<FileDescriptor> rings_;
  std::unique_ptr<core_port_bpf, void (*)(core_port_bpf*)> object_;
  MappedMemory threads_;
  MappedMemory slots_;
  MappedMemory frames_;
  MappedMemory cpu_rings_;
};

}  // namespace stackbond
