// A full queue between the zones delays every packet. It drains only if the group's reactions add little traffic.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// The parameter is the round trip in milliseconds.
class CongestedLinkTest : public testing::TestWithParam<int> {};

TEST_P(CongestedLinkTest, ReactionsAddLittleTrafficAndServiceReturns) {
  SimulationPlan plan = make_test_plan(6, 60, 18s);
  plan.scenario.servers.gateway_count = 3;
  plan.scenario.servers.shard_count = 8;
  plan.scenario.servers.zones = {.count = 3, .round_trip = 30ms};
  plan.scenario.groups[0].profile_indexes = {dsl_profile, dsl_profile, cellular_profile, cellular_profile};
  plan.scenario.traffic.interactive_interval = 200ms;
  add_fault(plan, FaultKind::zone_reroute, 5s, 8s).zone_round_trip = GetParam() * 1ms;
  plan.recovery_deadline = 16s;
  Simulation simulation(plan);
  const auto measure_link_bytes = [&](Duration start, Duration end) {
    const FabricModel& fabric = simulation.get_group().infrastructure.fabric;
    simulation.run_until(start);
    const uint64_t start_bytes = fabric.sum_cross_zone_bytes();
    simulation.run_until(end);
    return static_cast<double>(fabric.sum_cross_zone_bytes() - start_bytes) / to_seconds(end - start);
  };
  const double normal_rate = measure_link_bytes(3s, 5s);
  EXPECT_LT(measure_link_bytes(7s, 13s), 1.15 * normal_rate);
  const Report report = simulation.finish();
  // The holders cannot renew their leases at such a round trip, so sites stall until it ends.
  for (const auto& [kind, count] : report["violations"].items()) {
    if (kind == "resume_time" || count.is_null()) continue;
    EXPECT_EQ(count, 0) << kind << '\n' << format_summary(report);
  }
  EXPECT_THAT(report.at("failures"), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, CongestedLinkTest, testing::Values(250, 450, 700));

}  // namespace
}  // namespace stackbond::lab
