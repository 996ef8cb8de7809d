#pragma once

// The memory that datagram_ring.bpf.c shares with DatagramRing. This header is both C and C++.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, readability-identifier-naming)

// A tick is 131 microseconds, and 16 bits of ticks cover 8.6 s.
enum { arrival_tick_shift = 17 };

// A datagram's key is the big-endian 32-bit value at urgent_key_offset, modulo urgent_key_count. The unit of its end
// time is about a second.
enum { urgent_key_offset = 4, urgent_key_count = 1 << 18, urgent_time_shift = 30 };

// Precedes the payload of one UDP datagram or one GRO batch.
struct datagram_record {
  // An IPv4 address has its IPv4-mapped form.
  __be32 source_address[4];
  __be16 source_port;
  __u16 size;
  // 0 for a single datagram.
  __u16 segment_size;
  // The low bits of CLOCK_MONOTONIC in nanoseconds, shifted right by arrival_tick_shift.
  __u16 arrival_tick;
};

// NOLINTEND(modernize-avoid-c-arrays, readability-identifier-naming)
