#include "lab/time_dilation/bpf_clock.h"

#include <gmock/gmock.h>

namespace stackbond::lab {
namespace {

TEST(DivideBpfClock, KeepsTheTargetOfEveryJumpCallAndCallback) {
  const std::vector<bpf_insn> instructions{{.code = BPF_JMP | BPF_JEQ, .off = 4},
                                           {.code = BPF_JMP | BPF_CALL, .src_reg = BPF_PSEUDO_CALL, .imm = 5},
                                           {.code = BPF_LD | BPF_DW, .src_reg = BPF_PSEUDO_FUNC, .imm = 4},
                                           {},
                                           {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_ktime_get_ns},
                                           {.code = BPF_JMP32 | BPF_JGT, .off = -2},
                                           {.code = BPF_JMP | BPF_EXIT},
                                           {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_map_lookup_elem},
                                           {.code = BPF_JMP | BPF_EXIT}};
  const RewrittenProgram program = divide_bpf_clock(instructions, 12);
  ASSERT_THAT(program.indexes, testing::ElementsAre(0, 1, 2, 3, 4, 6, 7, 8, 9));
  EXPECT_EQ(program.instructions[0].off, 5);
  // The distance of the subprogram equals the number of the clock's helper.
  EXPECT_EQ(program.instructions[1].imm, 6);
  EXPECT_EQ(program.instructions[2].imm, 5);
  EXPECT_EQ(program.instructions[5].code, BPF_ALU64 | BPF_DIV);
  EXPECT_EQ(program.instructions[5].imm, 12);
  EXPECT_EQ(program.instructions[6].off, -3);
  EXPECT_EQ(program.instructions[8].imm, BPF_FUNC_map_lookup_elem);
}

}  // namespace
}  // namespace stackbond::lab
