#pragma once

// For BPF programs, after bpf_helpers.h.

enum { max_record_size = 0xffff };

// Each call gives the verifier a new value. That of Linux 6.1 derives wrong bounds from a long series of comparisons.
static __always_inline __u64 copy_record_size(__u64 size) {
  barrier_var(size);
  return size & max_record_size;
}

// Returns the first of a series of sizes that holds `size` bytes: steps of 128 bytes up to the MTU, then eight steps
// for each doubling. The verifier needs a constant for a reservation, and finds one on each path.
static __always_inline __u64 select_capacity(__u64 size) {
#pragma unroll
  for (__u64 index = 0; index < 55; ++index) {
    __u64 capacity = index < 12 ? 104 + 128 * index : (9 + index % 8) << (6 + index / 8);
    if (copy_record_size(size) > capacity) continue;
    barrier_var(capacity);
    return capacity;
  }
  return max_record_size + 1;
}

// Reserves a record, and copies `size` bytes of `packet` behind its first `header_size` bytes. The caller fills those
// and submits the record. Returns null if `size` is 0 or the ring has no room.
static __always_inline void* reserve_packet_record(void* ring, __u64 header_size, struct __sk_buff* packet,
                                                   __u32 offset, __u64 size) {
  const __u64 capacity = select_capacity(size);
  // The verifier must see that the size is not 0.
  __u64 last_index = copy_record_size(size) - 1;
  barrier_var(last_index);
  if (last_index >= capacity) return 0;
  char* record = bpf_ringbuf_reserve(ring, header_size + capacity, 0);
  if (!record) return 0;
  bpf_skb_load_bytes(packet, offset, record + header_size, last_index + 1);
  return record;
}
