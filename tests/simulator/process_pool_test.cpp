#include "lab/simulator/process_pool.h"

#include <gmock/gmock.h>

#include <atomic>
#include <map>

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

TEST(ProcessPoolTest, ClassifiesTheResultOfEachTask) {
  const auto run_task = [](uint64_t index) {
    Verdict verdict;
    if (index >= 1) verdict.violations[ViolationKind::join_time] = 2;
    if (index == 2) verdict.violations[ViolationKind::duplicate] = 1;
    if (index == 3) throw std::runtime_error("planted exception");
    for (std::atomic<bool> is_looping = index == 4; is_looping;) continue;
    return verdict;
  };
  std::map<uint64_t, std::pair<std::string, std::optional<FailureClass>>> results;
  run_in_processes(5, {.job_count = 2, .cpu_time = 1s}, run_task, [&](uint64_t index, const Verdict& verdict) {
    results[index] = {format_verdict(verdict), verdict.get_failure_class()};
  });

  using testing::Pair;
  EXPECT_THAT(results[0], Pair("", std::nullopt));
  EXPECT_THAT(results[1], Pair("join_time=2", FailureClass::time_limit));
  EXPECT_THAT(results[2], Pair("duplicate=1 join_time=2", FailureClass::safety));
  EXPECT_THAT(results[3], Pair("crash=1", FailureClass::safety));
  EXPECT_THAT(results[4], Pair("no_progress=1", FailureClass::safety));
}

TEST(VerdictTest, ToleratesOnlyABoundedMiss) {
  Verdict verdict{.longest_miss = max_tolerated_miss};
  verdict.violations[ViolationKind::resume_time] = 1;
  EXPECT_EQ(verdict.get_failure_class(), FailureClass::time_limit);
  verdict.longest_miss += 1ms;
  EXPECT_EQ(verdict.get_failure_class(), FailureClass::safety);
}

TEST(VerdictTest, DoesNotTolerateASiteThatNeverRecovers) {
  SimulationPlan plan = make_test_plan(3, 1, 4s);
  plan.recovery_deadline = 2s;
  add_blackhole(plan, 1s, 60s);
  const Verdict verdict = make_verdict(Simulation(plan).finish());
  EXPECT_EQ(verdict.failures[SimulationFailure::no_recovery], 2);
  EXPECT_EQ(verdict.get_failure_class(), FailureClass::safety);
}

}  // namespace
}  // namespace stackbond::lab
