// A worker with hundreds of active bundles lengthens their batches. journal/batch_level.md has the design.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

constexpr size_t busy_site_count = 340;

// One worker owns all bundles. Each has 300 small packets per second in each direction, and every twentieth has a call.
SimulationPlan make_dense_plan(size_t site_count, Duration duration) {
  SimulationPlan plan = make_test_plan(3, site_count, duration);
  // A call is recognized by its first dozen packets.
  plan.scenario.warmup = 600ms;
  plan.scenario.servers.max_bundles = 1000;
  plan.scenario.servers.worker_count = 1;
  prefer_first_server(plan);
  TrafficModel& traffic = plan.scenario.traffic;
  traffic.interactive_sites_percent = 5;
  for (const Direction direction : both_directions) {
    traffic.packet_mix[direction] = {{100, 100}};
    traffic.rate_mbps[direction] = 0.24 * static_cast<double>(site_count);
  }
  return plan;
}

double get_datagrams_per_packet(const Report& report, const char* counter_name, const char* direction_name) {
  return report["server_counters"][counter_name].get<double>() /
         report["traffic"][direction_name]["delivered_packets"].get<double>();
}

TEST(BatchLevel, ABusyWorkerHasFewerDatagramsInBothDirectionsAndTheSameCallDelay) {
  const Report idle = run_and_expect_pass(make_dense_plan(60, 1600ms));
  const Report busy = run_and_expect_pass(make_dense_plan(busy_site_count, 1600ms));
  for (const auto& [counter_name, direction_name] :
       {std::pair("datagrams_sent_direct", "down"), std::pair("site_datagrams_received", "up")}) {
    EXPECT_LT(get_datagrams_per_packet(busy, counter_name, direction_name),
              0.8 * get_datagrams_per_packet(idle, counter_name, direction_name))
        << direction_name;
  }
  EXPECT_LE(busy["interactive_delay_ms"]["p90"].get<double>(), idle["interactive_delay_ms"]["p90"].get<double>() + 1);
}

TEST(BatchLevel, EveryPromiseHoldsWhenABusyOwnerCrashes) {
  SimulationPlan plan = make_dense_plan(busy_site_count, 1700ms);
  add_fault(plan, FaultKind::server_crash, 1s, std::nullopt, {0});
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["sites"]["owner_changes"], busy_site_count);
  EXPECT_EQ(report["traffic"]["up"]["lost_packets"], 0);
}

}  // namespace
}  // namespace stackbond::lab
