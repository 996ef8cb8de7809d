#pragma once

#include <linux/bpf.h>

#include <cstdint>
#include <span>
#include <vector>

namespace stackbond::lab {

struct RewrittenProgram {
  std::vector<bpf_insn> instructions;
  // The new index of each original instruction.
  std::vector<uint32_t> indexes;
};

// Inserts a division by `divisor` after each call that reads CLOCK_MONOTONIC, and corrects all jumps and calls.
RewrittenProgram divide_bpf_clock(std::span<const bpf_insn> instructions, int32_t divisor);

}  // namespace stackbond::lab
