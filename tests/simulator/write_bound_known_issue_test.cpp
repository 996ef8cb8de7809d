#include <set>

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// The next owner is cut off before the restarted holder has heard the site's position from it. No survivor that the
// holder reaches can then tell the packets of that term from those that its earlier process may have written.
TEST(WriteBoundKnownIssueTest, SkipsThePacketsOfATermThatNeverReachedTheNewHolder) {
  SimulationPlan plan = make_test_plan(3, 1, 8s);
  plan.scenario.servers.gateway_count = 1;
  prefer_first_server(plan);
  add_fault(plan, FaultKind::gateway_crash, 2s, 100ms);
  add_fault(plan, FaultKind::server_crash, 2s, std::nullopt, {0});
  std::optional<Event> next_term;
  {
    Simulation simulation(plan);
    simulation.run_until(2s);
    simulation.set_event_observer([&](const Event& event) {
      if (!next_term && std::holds_alternative<TermStarted>(event.data)) next_term = event;
    });
    simulation.run_until(5s);
  }
  const size_t owner_index = to_underlying(std::get<TermStarted>(next_term.value().data).owner) - 1;
  add_partition(plan, next_term->time, std::nullopt, {owner_index}, PartitionPeers::core, FaultDirection::outbound);

  Simulation simulation(plan);
  simulation.run_until(next_term->time);
  std::set<uint32_t> missing_ids;
  simulation.set_event_observer([&](const Event& event) {
    if (const auto* numbered = std::get_if<PacketNumbered>(&event.data)) missing_ids.insert(numbered->packet_id);
    const auto* delivery = std::get_if<PacketDelivered>(&event.data);
    if (delivery != nullptr && delivery->direction == Direction::up) missing_ids.erase(delivery->packet.id);
  });
  const Report report = simulation.finish();
  const Report& up = report["traffic"]["up"];
  EXPECT_GT(missing_ids.size(), 0) << "If it is fixed, expect 0 and remove its documented row.";
  EXPECT_EQ(report["violations"]["duplicate"], 0);
  EXPECT_GE(up["unconfirmed_packets"], up["offered_packets"].get<uint64_t>() - up["delivered_packets"].get<uint64_t>());
}

}  // namespace
}  // namespace stackbond::lab
