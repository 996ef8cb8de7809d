#include "lab/time_dilation/bpf_clock.h"

namespace stackbond::lab {
namespace {

constexpr uint8_t call_code = BPF_JMP | BPF_CALL;

bool is_clock_call(const bpf_insn& instruction) {
  return instruction.code == call_code && instruction.src_reg == 0 &&
         (instruction.imm == BPF_FUNC_ktime_get_ns || instruction.imm == BPF_FUNC_ktime_get_coarse_ns);
}

// True for the call of a subprogram, and for the address of a callback.
bool has_target_in_immediate(const bpf_insn& instruction) {
  return (instruction.code == call_code && instruction.src_reg == BPF_PSEUDO_CALL) ||
         (instruction.code == (BPF_LD | BPF_DW) && instruction.src_reg == BPF_PSEUDO_FUNC);
}

bool has_target_in_offset(const bpf_insn& instruction) {
  const int instruction_class = BPF_CLASS(instruction.code);
  const int operation = BPF_OP(instruction.code);
  return (instruction_class == BPF_JMP || instruction_class == BPF_JMP32) && operation != BPF_CALL &&
         operation != BPF_EXIT;
}

}  // namespace

RewrittenProgram divide_bpf_clock(std::span<const bpf_insn> instructions, int32_t divisor) {
  RewrittenProgram program;
  for (const bpf_insn& instruction : instructions) {
    program.indexes.push_back(static_cast<uint32_t>(program.instructions.size()));
    program.instructions.push_back(instruction);
    if (is_clock_call(instruction)) program.instructions.push_back({.code = BPF_ALU64 | BPF_DIV, .imm = divisor});
  }
  for (int64_t index = 0; index < std::ssize(instructions); ++index) {
    // A distance counts from the next instruction.
    const auto convert_distance = [&](int32_t distance) {
      return static_cast<int32_t>(program.indexes.at(index + 1 + distance) - program.indexes[index] - 1);
    };
    bpf_insn& instruction = program.instructions[program.indexes[index]];
    if (has_target_in_immediate(instruction)) instruction.imm = convert_distance(instruction.imm);
    if (has_target_in_offset(instruction)) instruction.off = static_cast<int16_t>(convert_distance(instruction.off));
  }
  return program;
}

}  // namespace stackbond::lab
