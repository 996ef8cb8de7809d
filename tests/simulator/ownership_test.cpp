#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// Server 0 owns the bundles of all three sites until a fault.
class OwnershipTest : public testing::Test {
 protected:
  OwnershipTest() { prefer_first_server(plan); }

  Report expect_takeover() {
    Simulation simulation(plan);
    simulation.run_until(900ms);
    EXPECT_EQ(simulation.get_group().count_bundles()[0], 3);
    Report report = finish_and_expect_pass(simulation);
    EXPECT_EQ(report["sites"]["owner_changes"], 3);
    EXPECT_EQ(report["sites"]["sessions"], 3);
    EXPECT_EQ(report["delivery_ratio"]["up"], 1.0);
    return report;
  }

  SimulationPlan plan = make_test_plan(5, 3, 5s);
};

TEST_F(OwnershipTest, CrashLosesNothingUpstream) {
  add_fault(plan, FaultKind::server_crash, 1s, std::nullopt, {0});
  EXPECT_EQ(expect_takeover()["eviction_count"], 1);
}

TEST_F(OwnershipTest, PausedOwnerIsReplaced) {
  add_fault(plan, FaultKind::server_pause, 1s, 2s, {0});
  EXPECT_EQ(expect_takeover()["server_counters"]["own_evictions"], 1);
}

TEST_F(OwnershipTest, RestartFasterThanDetectionOrphansTheBundles) {
  add_fault(plan, FaultKind::server_crash, 1s, 20ms, {0});
  EXPECT_EQ(expect_takeover()["eviction_count"], 0);
}

TEST_F(OwnershipTest, StalledWorkerIsEvicted) {
  plan.disturbances = {{DisturbanceKind::thread_pause, 1s, 2s, get_server_host(0), {}, 1}};
  EXPECT_EQ(expect_takeover()["eviction_count"], 1);
}

TEST_F(OwnershipTest, OwnerCutOffFromTheGatewayIsReplaced) {
  add_partition(plan, 1s, std::nullopt, {0}, PartitionPeers::core);
  const Report report = expect_takeover();
  EXPECT_EQ(report["server_counters"]["stall_moves"], 3);
  EXPECT_EQ(report["eviction_count"], 0);
}

TEST_F(OwnershipTest, OwnerCutOffFromTheSitesRelaysThroughItsPeers) {
  add_partition(plan, 1s, std::nullopt, {0}, PartitionPeers::sites);
  plan.recovery_deadline = 4s;
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["sessions"], 3);
}

TEST_F(OwnershipTest, GatewayRestartKeepsOwnersAndSessions) {
  add_fault(plan, FaultKind::gateway_crash, 1s, 500ms);
  plan.recovery_deadline = 3s;
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["sites"]["owner_changes"], 0);
  EXPECT_EQ(report["sites"]["sessions"], 3);
}

TEST_F(OwnershipTest, IdleBundleIsReleasedAndItsSessionResumes) {
  plan.scenario.duration = 14s;
  plan.configure_server = [](ServerOptions& options) { options.idle_timeout = 6s; };
  add_blackhole(plan, 1s, 9s);
  plan.recovery_deadline = 13s;
  Simulation simulation(plan);

  simulation.run_until(9s);
  EXPECT_THAT(simulation.get_group().count_bundles(), testing::Each(0));
  const Report report = finish_and_expect_pass(simulation);

  EXPECT_EQ(report["server_counters"]["bundles_released"], 3);
  EXPECT_EQ(report["sites"]["sessions"], 3);
}

TEST_F(OwnershipTest, ReplayedJoinsNeverDisplaceALiveSession) {
  plan.scenario.duration = 8s;
  add_fault(plan, FaultKind::site_power_loss, 1s, 100ms);
  plan.disturbances = {{DisturbanceKind::replay, 2s, 6s}};
  plan.recovery_deadline = 2s;
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["sites"]["sessions"], 6);
  EXPECT_EQ(report["server_counters"]["sessions_replaced"], 3);
  EXPECT_GT(report["server_dropped_datagrams"]["replayed"], 0);
}

TEST_F(OwnershipTest, RemovedSubscriberIsFencedAndRefused) {
  plan.scenario.duration = 6s;
  Simulation simulation(plan);
  std::optional<Duration> last_delivery;
  simulation.set_event_observer([&](const Event& event) {
    if (event.site_index == 0 && std::holds_alternative<PacketDelivered>(event.data)) last_delivery = event.time;
  });
  simulation.run_until(1s);
  ledger::BundleRecord record = simulation.get_group().read_bundle_record(0);
  record.set_is_removed(true);
  record.set_epoch(record.epoch() + 1);
  record.clear_owner_id();
  record.clear_owner_incarnation();
  simulation.get_group().write_bundle_record(0, record);

  const Report report = simulation.finish();

  EXPECT_LT(last_delivery.value(), 1100ms);
  EXPECT_EQ(report["sites"]["connected"], 2);
  EXPECT_GT(report["refusals"]["removed_subscriber"], 0);
}

}  // namespace
}  // namespace stackbond::lab
