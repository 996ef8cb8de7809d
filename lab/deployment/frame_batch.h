#pragma once

// The memory that frame_injector.bpf.c shares with FrameInjector. This header is both C and C++.

#include <linux/types.h>

// NOLINTBEGIN(modernize-avoid-c-arrays, readability-identifier-naming)

// The count is the budget of a NAPI poll.
enum { max_injected_frame_count = 64, max_injected_frame_size = 1528 };

struct injected_frame {
  __u64 size;
  __u8 bytes[max_injected_frame_size];
};

// NOLINTEND(modernize-avoid-c-arrays, readability-identifier-naming)
