// Failures of several hosts together, and partitions in which both sides reach the ledger.

#include "lab/simulator/random_zone_faults.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

SimulationPlan make_zone_plan(size_t zone_count, size_t site_count, Duration duration) {
  SimulationPlan plan = make_test_plan(3 * zone_count, site_count, duration);
  plan.scenario.servers.gateway_count = 2 * zone_count;
  plan.scenario.servers.shard_count = 8;
  plan.scenario.servers.zones = {.count = zone_count, .round_trip = 30ms, .loss_percent = 0.1};
  plan.scenario.traffic.interactive_interval = 100ms;
  return plan;
}

void separate_hosts(SimulationPlan& plan, Duration start, Duration duration,
                    const std::function<bool(FabricHost)>& is_on_first_side) {
  HostFilter filter{.ports = {get_control_address(0).port, tunnel_port, get_trunk_address(0).port}};
  for (const FabricHost host :
       list_fabric_hosts(plan.scenario.servers.count, plan.scenario.servers.gateway_count.value())) {
    if (host.role <= FabricHost::Role::gateway) (is_on_first_side(host) ? filter.hosts : filter.peers).push_back(host);
  }
  plan.disturbances.push_back(
      {.kind = DisturbanceKind::host_filter, .start = start, .duration = duration, .host_filter = filter});
}

TEST(TwoHostsTest, AnyPairMayCrash) {
  for (size_t first = 0; first < 5; ++first) {
    for (size_t second = first + 1; second < 5; ++second) {
      SimulationPlan plan = make_test_plan(5, 8, 5s);
      plan.scenario.servers.gateway_count = 3;
      plan.scenario.servers.shard_count = 8;
      plan.scenario.servers.has_shared_hosts = true;
      plan.scenario.traffic.interactive_interval = 100ms;
      add_fault(plan, FaultKind::server_crash, 1s, std::nullopt, {first, second});
      for (const size_t index : {first, second}) {
        if (index < 3) add_fault(plan, FaultKind::gateway_crash, 1s, std::nullopt).gateway_index = index;
      }
      EXPECT_LT(run_and_expect_pass(plan)["longest_stall_ms"], 2000) << first << " and " << second;
    }
  }
}

TEST(ZoneTest, StandbyIsInAnotherZoneAndTheOwnerInTheHolders) {
  Simulation simulation(make_zone_plan(3, 24, 2s));
  simulation.run_until(2s);
  const VirtualGroup& group = simulation.get_group();
  for (size_t index = 0; index < 24; ++index) {
    const ledger::BundleRecord bundle = group.read_bundle_record(index);
    const ledger::ShardRecord shard = group.read_shard_record(static_cast<ShardId>(bundle.gateway_id()));
    const std::optional<size_t> zone = group.layout.find_zone(get_gateway_host(shard.holder_id() - 1));
    EXPECT_NE(group.layout.find_zone(get_gateway_host(shard.standby_id() - 1)), zone);
    EXPECT_EQ(group.layout.find_zone(get_server_host(bundle.owner_id() - 1)), zone);
  }
  EXPECT_EQ(finish_and_expect_pass(simulation)["joins"]["refused"], 0);
}

TEST(ZoneTest, AdmittedBundlesFitIntoEitherZone) {
  SimulationPlan plan = make_zone_plan(2, 20, 7s);
  plan.scenario.servers.max_bundles = 4;
  plan.scenario.groups[0].dial_window = 2s;
  add_fault(plan, FaultKind::zone_crash, 3s, std::nullopt);
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["connected"], 12);
}

// The parameter is the number of hosts on the first side, of six.
class BothSidesWithLedgerTest : public testing::TestWithParam<size_t> {};

TEST_P(BothSidesWithLedgerTest, OneSideIsEvictedOnceAndReturnsAfterwards) {
  SimulationPlan plan = make_test_plan(6, 8, 14s);
  plan.scenario.servers.gateway_count = 6;
  plan.scenario.servers.shard_count = 8;
  plan.scenario.traffic.interactive_interval = 100ms;
  separate_hosts(plan, 1s, 10s, [](FabricHost host) { return host.index < GetParam(); });
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(report["eviction_count"], GetParam());
  for (const KeyValue& entry : simulation.get_group().infrastructure.ledger.read_prefix(member_prefix)) {
    ledger::MemberRecord member;
    EXPECT_TRUE(member.ParseFromString(entry.value) && !member.is_evicted()) << entry.key;
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, BothSidesWithLedgerTest, testing::Values(1, 2, 3));

// The parameter is the zone, of two, that could carry no traffic when their link fails. One of them wins a tie.
class ZoneWithoutServiceTest : public testing::TestWithParam<size_t> {
 protected:
  ZoneWithoutServiceTest() {
    const HostLayout layout{6, 4, 2};
    for (const FabricHost host : list_fabric_hosts(6, 4)) {
      if (host.role <= FabricHost::Role::gateway && layout.find_zone(host) == GetParam()) hosts_.push_back(host);
    }
    separate_hosts(plan_, 4s, 8s, [this](FabricHost host) { return std::ranges::count(hosts_, host) > 0; });
  }

  SimulationPlan plan_ = make_zone_plan(2, 12, 11s);
  std::vector<FabricHost> hosts_;
};

TEST_P(ZoneWithoutServiceTest, DrainedOneEvictsNobody) {
  add_host_drains(hosts_, {1s, 12s}, plan_);
  const Report report = run_and_expect_pass(plan_);
  EXPECT_EQ(report["eviction_count"], 3);
  EXPECT_LT(report["longest_stall_ms"], 1000);
}

TEST_P(ZoneWithoutServiceTest, OneWithoutItsUplinkYields) {
  add_uplink_failure(hosts_, {4s, 12s}, plan_);
  EXPECT_LT(run_and_expect_pass(plan_)["longest_stall_ms"], 3000);
}

INSTANTIATE_TEST_SUITE_P(Zones, ZoneWithoutServiceTest, testing::Values(0, 1));

// The ledger keeps its members, and the evicted side finds its challenge unanswered.
TEST(SideArbiterTest, EvictedSideServesWhenTheOtherOneFails) {
  SimulationPlan plan = make_test_plan(5, 8, 12s);
  plan.scenario.servers.gateway_count = 5;
  plan.scenario.servers.shard_count = 8;
  plan.scenario.traffic.interactive_interval = 100ms;
  separate_hosts(plan, 1s, 20s, [](FabricHost host) { return host.index < 2; });
  for (const size_t index : {2, 3, 4}) {
    for (const FabricHost host : {get_server_host(index), get_gateway_host(index)})
      plan.disturbances.push_back({DisturbanceKind::process_kill, 6s, 20s, host});
  }
  run_and_expect_pass(plan);
}

// Two of the four members that are left win the split, and cannot end a lease of six witnesses.
TEST(SideArbiterTest, ThirdOfTheServersLetsTheOthersReturn) {
  for (const size_t first_index : {0, 2}) {
    SimulationPlan plan = make_test_plan(6, 8, 14s);
    plan.scenario.servers.gateway_count = 6;
    plan.scenario.servers.shard_count = 8;
    plan.scenario.traffic.interactive_interval = 100ms;
    for (const size_t index : {4, 5})
      plan.disturbances.push_back({DisturbanceKind::process_kill, 1s, 2500ms, get_server_host(index)});
    separate_hosts(plan, 3s, 20s, [&](FabricHost host) { return host.index / 2 == first_index / 2; });
    EXPECT_LT(Simulation(plan).finish()["longest_stall_ms"], 5000) << first_index;
  }
}

}  // namespace
}  // namespace stackbond::lab
