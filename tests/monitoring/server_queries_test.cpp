#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

std::map<std::string, uint64_t> count_epoch_changes(Simulation& simulation) {
  std::map<std::string, uint64_t> counts;
  for (size_t index = 0; index < simulation.get_group().servers.size(); ++index) {
    const auto response = simulation.query_process(get_server_host(index)).value_or(management::Response());
    for (const auto& [reason, count] : response.server().epoch_changes()) {
      if (count > 0 && reason != "join") counts[reason] += count;
    }
  }
  return counts;
}

TEST(ServerQueries, CoordinatorsTellAPlannedMoveFromAFailure) {
  for (const auto& [kind, reason] :
       {std::pair(FaultKind::server_crash, "owner_failure"), {FaultKind::server_drain, "planned_move"}}) {
    SimulationPlan plan = make_test_plan(5, 12, 4s);
    prefer_first_server(plan);
    add_fault(plan, kind, 1s, std::nullopt, {0});
    Simulation simulation(plan);
    simulation.run_until(3s);
    EXPECT_THAT(count_epoch_changes(simulation), testing::ElementsAre(testing::Pair(reason, 12)));
  }
}

TEST(ServerQueries, ChannelRatesFollowTheTrafficAfterAMove) {
  SimulationPlan plan = make_test_plan(3, 1, 7s);
  plan.scenario.servers.seed_bids = {"offload", "60"};
  // The new owner's byte totals then jump to those of the whole session.
  add_fault(plan, FaultKind::server_drain, 4s, std::nullopt, {0});
  Simulation simulation(plan);
  const auto sum_rates = [&simulation](Duration time) {
    simulation.run_until(time);
    const management::Response response = simulation.query_process(get_server_host(1), std::array{size_t{0}}).value();
    PerDirection<uint64_t> rates;
    for (const management::Channel& channel : response.owned_bundles().at(0).channels()) {
      rates.down += channel.sent_bits_per_second();
      rates.up += channel.received_bits_per_second();
    }
    return rates;
  };
  // Each direction has 80 kbit/s of packets, and each packet a datagram header.
  for (Duration time = 4900ms; time < 7s; time += 300ms) {
    const PerDirection<uint64_t> rates = sum_rates(time);
    for (const Direction direction : both_directions) {
      EXPECT_THAT(rates[direction], testing::AllOf(testing::Gt(80'000), testing::Lt(130'000)));
    }
  }
  EXPECT_LT(sum_rates(10s).down, 5'000);
}

}  // namespace
}  // namespace stackbond::lab
