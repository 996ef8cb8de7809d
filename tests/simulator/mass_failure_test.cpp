// A third of the servers fails at once. journal/mass_failover.md has the design.

#include <numeric>

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

constexpr Duration mass_failure_time = 2s;

size_t count_evicted_members(Simulation& simulation) {
  return std::ranges::count_if(simulation.get_group().infrastructure.ledger.read_prefix(member_prefix),
                               [](const KeyValue& entry) {
                                 ledger::MemberRecord member;
                                 return member.ParseFromString(entry.value) && member.is_evicted();
                               });
}

// The parameter is the first of 8 adjacent servers.
class MassFailureTest : public testing::TestWithParam<size_t> {};

// Three noisy survivors make their monitors late. The later delays stand for the work that the first evictions cause.
TEST_P(MassFailureTest, LoadOfTheFirstEvictionsPostponesNoOtherAndEvictsNoSurvivor) {
  SimulationPlan plan = make_test_plan(24, 4, 5s);
  std::vector<size_t> failed_indexes(8);
  std::iota(failed_indexes.begin(), failed_indexes.end(), GetParam());
  add_fault(plan, FaultKind::server_crash, mass_failure_time, std::nullopt, failed_indexes);
  Simulation simulation(plan);
  const auto set_delay = [&](Duration max_delay, size_t first_index, size_t count) {
    FabricModel& fabric = simulation.get_group().infrastructure.fabric;
    for (size_t index = first_index; index < first_index + count; ++index)
      fabric.get_host_state(get_server_host(index % 24)).degradation = Degradation{.max_delay = max_delay};
  };
  Duration time = mass_failure_time + 1ms;
  simulation.run_until(time);
  set_delay(35ms, GetParam() + 8, 3);
  while (count_evicted_members(simulation) == 0 && time < 4s) simulation.run_until(time += 5ms);
  set_delay(80ms, 0, 24);
  simulation.run_until(time + 550ms);
  EXPECT_EQ(count_evicted_members(simulation), 8);
  simulation.run_until(time + 1500ms);
  set_delay(0ms, 0, 24);
  EXPECT_EQ(finish_and_expect_pass(simulation)["eviction_count"], 8);
}

INSTANTIATE_TEST_SUITE_P(Racks, MassFailureTest, testing::Values(0, 4, 8, 12, 16));

}  // namespace
}  // namespace stackbond::lab
