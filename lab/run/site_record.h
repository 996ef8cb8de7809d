#pragma once

// The memory that site_rings.bpf.c shares with SiteRings. This header is both C and C++.

#include <linux/types.h>

// NOLINTBEGIN(readability-identifier-naming)

// Generator thread I has the port first_site_port + I.
enum { first_site_port = 20000, max_generator_thread_count = 256 };

// Precedes the payload of one datagram or one GSO batch. The fields have the host's byte order.
struct site_record {
  __u32 server_address;
  __u32 channel_address;
  __u16 server_port;
  __u16 size;
  // 0 for a single datagram.
  __u32 segment_size;
};

// NOLINTEND(readability-identifier-naming)
