#pragma once

// The memory that frame_sender.bpf.c shares with BpfFrameBatch. This header is both C and C++.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, readability-identifier-naming)

enum { max_batched_frame_count = 32, max_batched_frame_size = 1514 };

struct __attribute__((aligned(64))) batched_frame {
  // That of the kernel's dev_queue_xmit(): a NET_XMIT_* value, or a negative errno value.
  __s32 result;
  __u32 interface_index;
  // 0 ends the batch.
  __u32 size;
  __u8 bytes[max_batched_frame_size];
};

// NOLINTEND(modernize-avoid-c-arrays, readability-identifier-naming)
