#include "lab/simulator/plan_file.h"

#include "lab/simulator/plan_reducer.h"
#include "lab/simulator/random_plan.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

TEST(PlanFileTest, KeepsEveryRandomPlan) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const SimulationPlan plan = make_random_plan(seed, static_cast<PlanFamily>(seed % enumerator_count<PlanFamily>));
    const SimulationPlan copy = parse_plan(format_plan(plan));
    ASSERT_EQ(describe_plan(copy), describe_plan(plan));
    if (seed > 6) continue;
    EXPECT_EQ(Simulation(copy).finish(), Simulation(plan).finish()) << seed;
  }
}

TEST(PlanFileTest, NamesAnUnknownKeyOrValue) {
  const auto has_message = [](const char* text) {
    return testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(text));
  };
  EXPECT_THAT([] { parse_plan(R"({"routers": 2})"); }, has_message(R"(unknown key "routers")"));
  EXPECT_THAT([] { parse_plan(R"({"disturbances": [{"kind": "fire"}]})"); }, has_message(R"(unknown value "fire")"));
  EXPECT_THAT([] { parse_plan(R"({"router_count": "2"})"); }, has_message("must be number"));
}

TEST(PlanReducerTest, KeepsOnlyWhatTheFailureNeeds) {
  SimulationPlan original = make_random_plan(7);
  add_fault(original, FaultKind::ledger_stop, 6500ms, 123ms);
  const auto is_cause = [](const Fault& fault) { return fault.duration == 123ms; };
  const SimulationPlan plan = reduce_plan(original, [&](std::span<const SimulationPlan> plans) {
    const bool has_failure = std::ranges::any_of(plans.back().scenario.faults, is_cause);
    return has_failure ? std::optional(plans.size() - 1) : std::nullopt;
  });

  EXPECT_THAT(plan.scenario.faults, testing::ElementsAre(testing::Truly(is_cause)));
  EXPECT_EQ(plan.disturbances.size() + plan.changes.size(), 0);
  EXPECT_EQ(make_run_plan(plan.scenario).sites.size(), 1);
  EXPECT_GT(plan.scenario.seed, original.scenario.seed);
}

}  // namespace
}  // namespace stackbond::lab
