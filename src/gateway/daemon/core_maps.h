#pragma once

// The memory that core_port.bpf.c shares with the gateway. This header is both C and C++.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, readability-identifier-naming)

enum {
  max_core_thread_count = 64,
  // The number of slots is a power of two. Slot 0 is not a bundle's: it stands for the pools' unassigned addresses.
  max_core_slot_count = 1 << 22,
  max_core_reserved_count = 1 << 16,
  core_probe_port = 4707,
  // The buffers of a larger batch leave the L1 cache, and software interrupts wait for it.
  max_batch_frame_count = 16,
  max_frame_packet_size = 1500,
  reserved_filter_bit_count = 4096,
  max_cpu_ring_packet_size = 1536,
  cpu_ring_alignment = 64,
  // The bytes of packets that a core_cpu_ring holds for each of its records.
  cpu_ring_bytes_per_record = 256,
};

static const __u64 core_probe_marker = 0x9d536270726f6265;

// The upper 64 bits of an IPv6 address, or 32 one bits and an IPv4 address, which no unicast IPv6 address starts with.
struct __attribute__((packed)) prefix_key {
  __u32 length;
  __be64 address;
};

// One bundle. It fills a cache line, because different CPUs receive for its neighbours.
struct __attribute__((aligned(64))) core_slot {
  // The policer admits a packet unless this time is too far ahead, and then advances it by packet_interval_ns.
  __u64 next_time_ns;
  // The bundle has used its fair share until this time.
  __u64 share_time_ns;
  // The interval of its packets at the fair share of its owner, or 0 without a limit.
  __u64 share_interval_ns;
  // The overflow count in the upper half, and the flood count in the lower. The thread reads and clears it.
  __u64 drop_counts;
  __u32 packet_interval_ns;
  __u32 thread_index;
  // 0 in a free slot.
  __u32 bundle_id;
  // 0, or the bundle's IPv4 address if this is the slot of that address. A lookup then costs one cache miss, not three.
  __u32 ipv4_address;
  // The gateway's next process reads the sum of these two and `bundle_id`, so a change of this structure needs another
  // name in the descriptor store. The first has every packet for a ring. The second has those since then that were
  // sent to the segmentation device, which ends with the process.
  __u64 arrived_count;
  __u64 redirected_count;
};

// Neighbouring addresses get neighbouring slots. `address` is in host byte order.
static inline __attribute__((always_inline)) __u32 get_address_slot_index(__u32 address, __u32 slot_count) {
  const __u32 block_hash = (address >> 10) * 0x9e3779b1U;
  return (address + (__u32)((__u64)block_hash * slot_count >> 32)) & (slot_count - 1);
}

// Returns the bit of a reserved address in `reserved_filter`. The arguments are its halves in host byte order.
static inline __attribute__((always_inline)) __u64 get_reserved_filter_index(__u64 upper_half, __u64 lower_half) {
  return (upper_half ^ lower_half) * 0x9e3779b97f4a7c15 >> 52;
}

// A Geneve datagram's transmit time is its deadline divided by this. It is thus in the past, and no qdisc waits for it.
// The lowest bits are replaced by those of core_thread::write_generation, which shortens the deadline by up to 0.2 ms.
enum { transmit_time_divisor = 2, write_generation_mask = 0xffff };

struct core_thread {
  // The first cache line is for upstream packets, which the thread's own CPU handles.
  // CLOCK_MONOTONIC.
  __u64 deadline_ns;
  // The packets that the deadline filter has judged by `deadline_ns`. Concurrent increments may be lost.
  __u64 filtered_count;
  // The filter drops the Geneve datagrams with a deadline that were written with another value.
  __u64 write_generation;
  // The packets that the filter has dropped, for either reason.
  __u64 expired_count;
  // Unless it is 0, the filter sends this many of the thread's frames in place of the next packet, which is a copy of
  // the first. It can stop early, and sets the next two: how many it has sent, and a bit for each that was refused.
  __u64 frame_count;
  __u64 sent_frame_count;
  __u64 refused_frames;
  __u64 upstream_padding;

  // The latest tick of the coarse clock at which the ring had a short backlog.
  __u64 short_backlog_time_ns;
  // The interval of each bundle's packets at the fair share of this thread, or 0 without a limit.
  __u32 share_interval_ns;
  // A bundle that has not used its share may send the packets of this time at once.
  __u32 share_burst_ns;
  // Polices the probes of other gateways, like core_slot::next_time_ns.
  __u64 next_probe_time_ns;
  // Geneve datagrams that are malformed or come from another address. Only thread 0 has any.
  __u64 rejected_count;
  __u64 has_drops;
  // Not 0 while the thread reads its rings without a wake-up. Only then do packets take the CPUs' rings.
  __u64 is_polling;
  // One bit for each slot whose counts may not be 0.
  __u64 dropping_slots[max_core_slot_count / 64 + 2];
};

// An upstream packet of a batch. The last two fields are the end of its Ethernet frame.
struct __attribute__((aligned(64))) core_frame {
  __u16 packet_size;
  __be16 ether_type;
  __u8 packet[max_frame_packet_size];
};

// Precedes each IP packet in a thread's shared ring. One with the size 0 only wakes the thread.
struct ring_record {
  __u32 bundle_id;
  __u16 size;
  // Above 0 if the packet stands for several with this much TCP or UDP payload each.
  __u16 segment_size : 13;
  // Above 0: the value that the packet's ECN field must get.
  __u16 ecn : 2;
  // CLOCK_MONOTONIC.
  __u64 arrival_time_ns;
};

// The packets that one CPU has received for one thread, which needs no lock. The header is followed by a ring of
// ring_record, a ring of their packets, and max_cpu_ring_packet_size bytes so that no packet wraps.
struct __attribute__((aligned(64))) core_cpu_ring {
  // Sums of get_cpu_ring_increment().
  __u64 write_position;
  __u64 read_position;
};

// A position counts bytes in its upper half, and records in its lower half.
static inline __attribute__((always_inline)) __u64 get_cpu_ring_increment(__u64 packet_size) {
  return ((packet_size + cpu_ring_alignment - 1) & ~(__u64)(cpu_ring_alignment - 1)) << 32 | 1;
}

// Returns the offset of the packet at `position` in a core_cpu_ring for `ring_size` bytes of packets.
static inline __attribute__((always_inline)) __u64 get_cpu_ring_packet_offset(__u64 ring_size, __u64 position) {
  return sizeof(struct core_cpu_ring) + ring_size / cpu_ring_bytes_per_record * sizeof(struct ring_record) +
         (position >> 32 & (ring_size - cpu_ring_alignment));
}

// NOLINTEND(modernize-avoid-c-arrays, readability-identifier-naming)
