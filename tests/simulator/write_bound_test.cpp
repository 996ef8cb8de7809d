// After a takeover, the site sends again the upstream packets that the replaced holder has not written.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// Server 0 is the owner and gateway 0 the holder of the only bundle.
SimulationPlan make_upload_plan(bool is_geostationary = false) {
  SimulationPlan plan = is_geostationary ? make_satellite_plan(1, 14s) : make_test_plan(3, 1, 14s);
  prefer_first_server(plan);
  return plan;
}

uint64_t count_missing_upstream_packets(const SimulationPlan& plan) {
  const Report up = run_and_expect_pass(plan)["traffic"]["up"];
  return up["offered_packets"].get<uint64_t>() - up["delivered_packets"].get<uint64_t>();
}

TEST(WriteBoundTest, PauseOfOwnerAndHolderLosesNoUpstreamPacket) {
  for (const bool is_geostationary : {false, true}) {
    for (const Duration duration : {550ms, 800ms, 1300ms}) {
      SCOPED_TRACE(testing::Message() << duration / 1ms << " ms, is_geostationary=" << is_geostationary);
      SimulationPlan plan = make_upload_plan(is_geostationary);
      add_fault(plan, FaultKind::server_pause, 4s, duration, {0});
      add_fault(plan, FaultKind::gateway_pause, 4s, duration);
      EXPECT_EQ(count_missing_upstream_packets(plan), 0);
    }
  }
}

// The successor cannot tell this pause from a crash after a write, so it must skip the packets that the site has sent
// to the paused owner, and count them. The checker reports duplicates.
TEST(WriteBoundTest, LongPauseOfOwnerAndHolder) {
  SimulationPlan plan = make_upload_plan();
  add_fault(plan, FaultKind::server_pause, 4s, 2s, {0});
  add_fault(plan, FaultKind::gateway_pause, 4s, 2s);
  const Report report = run_and_expect_pass(plan);
  const Report& up = report["traffic"]["up"];
  const uint64_t missing_count = up["offered_packets"].get<uint64_t>() - up["delivered_packets"].get<uint64_t>();
  EXPECT_THAT(missing_count,
              testing::AllOf(testing::Gt(0), testing::Le(600ms / plan.scenario.traffic.interactive_interval)));
  EXPECT_GE(report["unconfirmed_packets"], missing_count);
}

// The site still retains the packets that were written in the last round trip, and the checker reports duplicates.
TEST(WriteBoundTest, CrashOfOwnerAndHolderSkipsOnlyThePacketsFromBeforeTheNextTerm) {
  for (const bool has_second_owner_crash : {false, true}) {
    SCOPED_TRACE(has_second_owner_crash);
    SimulationPlan plan = make_upload_plan();
    plan.scenario.servers.count = 5;
    plan.scenario.servers.seed_bids = {"9000", "8000"};
    add_fault(plan, FaultKind::server_crash, 4s, 6s, {0});
    add_fault(plan, FaultKind::gateway_crash, 4s, 6s);
    if (has_second_owner_crash) add_fault(plan, FaultKind::server_crash, 5300ms, 4s, {1});
    EXPECT_THAT(count_missing_upstream_packets(plan),
                testing::AllOf(testing::Gt(0), testing::Le(600ms / plan.scenario.traffic.interactive_interval)));
  }
}

// The next owner is cut off before the restarted holder has heard the site's position from it. Only the site can then
// tell the packets of that term from those that the holder's earlier process may have written.
TEST(WriteBoundTest, ResendsThePacketsOfATermThatNeverReachedTheNewHolder) {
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
  EXPECT_THAT(missing_ids, testing::IsEmpty());
  EXPECT_EQ(report["violations"]["duplicate"], 0);
  EXPECT_GE(up["unconfirmed_packets"], up["offered_packets"].get<uint64_t>() - up["delivered_packets"].get<uint64_t>());
}

}  // namespace
}  // namespace stackbond::lab
