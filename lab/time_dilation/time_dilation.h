#pragma once

// Slows the clocks of the lab and of every program that it starts, so that one machine has the CPUs of several. The
// daemons have no code for it: a preloaded library changes what the C library and their BPF programs tell them.

namespace stackbond::lab {

// A larger factor would exceed the longest election timeout of etcd.
inline constexpr int max_time_dilation = 100;

// The library reads "FACTOR UNIX_SECONDS" from it. The slowed wall clock is right at that time.
inline constexpr const char* time_dilation_variable = "STACKBOND_LAB_TIME_DILATION";

// Returns the real seconds per second of this process's clocks.
int get_time_dilation();

// Returns if get_time_dilation() is `factor`. Otherwise replaces this process with one that has the same arguments and
// that factor. Throws std::runtime_error.
void require_time_dilation(int factor);

}  // namespace stackbond::lab
