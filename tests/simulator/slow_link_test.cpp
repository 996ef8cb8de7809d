// Shards change their holders while the links between the gateways are far slower than supported. Sites may then stall,
// but their packets must keep their order and be counted.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

SimulationPlan make_slow_link_plan(Duration round_trip, Duration slow_duration) {
  SimulationPlan plan = make_test_plan(3, 6, 3s + slow_duration + 2s);
  plan.scenario.servers.gateway_count = 3;
  plan.scenario.servers.shard_count = 1;
  plan.scenario.servers.zones = {.count = 3, .round_trip = 30ms};
  add_fault(plan, FaultKind::zone_reroute, 3s, slow_duration).zone_round_trip = round_trip;
  return plan;
}

// `add_faults` gets the index of the shard's holder.
void expect_only_delays(const SimulationPlan& plan, const std::function<void(SimulationPlan&, size_t)>& add_faults) {
  Simulation start(plan);
  start.run_until(2s);
  SimulationPlan faulty_plan = plan;
  add_faults(faulty_plan, read_first_shard(start).holder_id() - 1);
  const Report report = Simulation(faulty_plan).finish();
  for (const auto& [kind, count] : report["violations"].items()) {
    if (kind == "resume_time" || count.is_null()) continue;
    EXPECT_EQ(count, 0) << kind << '\n' << format_summary(report);
  }
}

// The parameter is the round trip in milliseconds.
class SlowLinkTest : public testing::TestWithParam<int> {};

TEST_P(SlowLinkTest, OutageOfALostRouteBeginsBeforeItsFirstPacket) {
  expect_only_delays(make_slow_link_plan(GetParam() * 1ms, 3s), [](SimulationPlan& plan, size_t holder_index) {
    add_fault(plan, FaultKind::gateway_route_loss, 4s, 1500ms).gateway_index = holder_index;
  });
}

// The commit applies after the abort. The successor then replaces a holder that has delivered later packets than those
// which it has kept from the handover.
TEST_P(SlowLinkTest, TakeoverAfterAnAbortedHandoverKeepsTheOrder) {
  for (const Duration ledger_outage : {2000ms, 2200ms, 2400ms}) {
    expect_only_delays(make_slow_link_plan(GetParam() * 1ms, 5s), [&](SimulationPlan& plan, size_t holder_index) {
      add_fault(plan, FaultKind::gateway_route_loss, 3500ms, 1300ms).gateway_index = holder_index;
      add_fault(plan, FaultKind::ledger_stop, 3750ms, ledger_outage);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, SlowLinkTest, testing::Values(90, 120, 160));

}  // namespace
}  // namespace stackbond::lab
