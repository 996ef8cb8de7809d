#include "ledger/keys.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

struct HolderFault {
  const char* name = nullptr;
  FaultKind kind{};
  PartitionPeers peers = PartitionPeers::all;
  double loss_percent = 0;
  Duration stall_limit = 1s;
  // The longest interval in which the core may send to the failed gateway, or 0 if that stays reachable.
  Duration max_outage{};

  friend std::ostream& operator<<(std::ostream& stream, const HolderFault& fault) { return stream << fault.name; }
};

std::vector<ledger::ShardRecord> read_shard_records(Simulation& simulation) {
  std::vector<ledger::ShardRecord> records;
  for (const KeyValue& entry : simulation.get_group().infrastructure.ledger.read_prefix(shard_prefix)) {
    EXPECT_TRUE(records.emplace_back().ParseFromString(entry.value));
  }
  return records;
}

std::multiset<int64_t> count_shards_per_gateway(Simulation& simulation) {
  const std::vector<ledger::ShardRecord> records = read_shard_records(simulation);
  std::multiset<int64_t> counts;
  for (uint32_t id = 1; id <= 4; ++id) counts.insert(std::ranges::count(records, id, &ledger::ShardRecord::holder_id));
  return counts;
}

class ShardSpreadTest : public testing::TestWithParam<HolderFault> {};

TEST_P(ShardSpreadTest, FailedGatewaysShardsSpreadOverTheSurvivorsInTime) {
  SimulationPlan plan = make_test_plan(4, 16, 8s);
  plan.scenario.servers.gateway_count = 4;
  plan.scenario.servers.shard_count = 16;
  plan.scenario.stall_limit = GetParam().stall_limit;
  Fault& fault = add_fault(plan, GetParam().kind, 2s, 5s);
  fault.peers = GetParam().peers;
  fault.filter_scope = FilterScope::gateway;
  fault.drop_rule.loss_percent = GetParam().loss_percent;
  Simulation simulation(plan);
  simulation.run_until(2s);
  EXPECT_EQ(count_shards_per_gateway(simulation), (std::multiset<int64_t>{4, 4, 4, 4}));
  simulation.run_until(2s + GetParam().stall_limit);
  EXPECT_EQ(count_shards_per_gateway(simulation), (std::multiset<int64_t>{0, 5, 5, 6}));

  simulation.run_until(5s);
  int outage_count = 0;
  for (const ledger::ShardRecord& record : read_shard_records(simulation)) {
    for (const ledger::ShardOutage& outage : record.outages()) {
      if (GetParam().max_outage == 0s) continue;
      EXPECT_LE((outage.end_unix_ms() - outage.start_unix_ms()) * 1ms, GetParam().max_outage);
      ++outage_count;
    }
  }
  EXPECT_EQ(outage_count, GetParam().max_outage > 0s ? 4 : 0);
  finish_and_expect_pass(simulation);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, ShardSpreadTest,
    testing::Values(HolderFault{.name = "crash", .kind = FaultKind::gateway_crash, .max_outage = 300ms},
                    HolderFault{.name = "pause", .kind = FaultKind::gateway_pause, .max_outage = 600ms},
                    HolderFault{.name = "partition", .kind = FaultKind::gateway_partition},
                    HolderFault{.name = "route_loss", .kind = FaultKind::gateway_route_loss, .max_outage = 300ms},
                    HolderFault{"core_link", FaultKind::gateway_partition, PartitionPeers::core, 0, 1s, 300ms},
                    HolderFault{"lossy_trunks", FaultKind::fabric_loss, PartitionPeers::servers, 30, 2s}));

}  // namespace
}  // namespace stackbond::lab
