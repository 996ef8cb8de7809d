#include <set>

#include "tests/planted_defects/defect.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

void crash_owner(SimulationPlan& plan) { add_fault(plan, FaultKind::server_crash, 1s, std::nullopt, {0}); }

void crash_gateway(SimulationPlan& plan) { add_fault(plan, FaultKind::gateway_crash, 1s, std::nullopt); }

// Server 2 owns no bundle.
void crash_gateway_and_server(SimulationPlan& plan) {
  add_fault(plan, FaultKind::gateway_crash, 1s, std::nullopt);
  add_fault(plan, FaultKind::server_crash, 1s, std::nullopt, {2});
}

// The old owner's trunk delivers its backlog after the takeover.
void delay_trunk(SimulationPlan& plan) {
  add_partition(plan, 1s, 1200ms, {0}, PartitionPeers::core, FaultDirection::outbound);
}

// The gateway writes packets whose confirmations never arrive.
void block_confirmations(SimulationPlan& plan) {
  add_partition(plan, 1s, std::nullopt, {0}, PartitionPeers::core, FaultDirection::inbound);
}

// Repairs arrive after later packets.
void add_loss(SimulationPlan& plan) { plan.scenario.profiles[dsl_profile].loss_percent = 5; }

// No datagram holds a packet of 1,500 bytes.
void add_large_packets(SimulationPlan& plan) { plan.scenario.traffic.rate_mbps = {0.5, 0.5}; }

void spread_bundles(SimulationPlan& plan) { plan.scenario.servers.max_bundles = 2; }

void drop_first_requests(SimulationPlan& plan) { add_blackhole(plan, {}, 150ms); }

void fill_group(SimulationPlan& plan) {
  spread_bundles(plan);
  add_site_group(plan, 1, 1s);
}

struct DefectCase {
  ViolationKind expected_violation{};
  Defect defect{};
  void (*configure_plan)(SimulationPlan&) = nullptr;

  friend std::ostream& operator<<(std::ostream& stream, const DefectCase& value) {
    return stream << get_name(value.defect);
  }
};

constexpr std::array<DefectCase, enumerator_count<ViolationKind>> defect_cases{{
    {ViolationKind::single_owner, Defect::epoch_not_raised, crash_owner},
    {ViolationKind::epoch_order, Defect::no_fence, delay_trunk},
    {ViolationKind::sequence_order, Defect::delivery_on_arrival, add_loss},
    {ViolationKind::duplicate, Defect::position_reset_by_claim, block_confirmations},
    {ViolationKind::corrupt_payload, Defect::wrong_fragment_offset, add_large_packets},
    {ViolationKind::early_skip, Defect::skip_on_full_buffer, add_loss},
    {ViolationKind::uncounted_loss, Defect::owner_failure_not_counted, crash_owner},
    {ViolationKind::overcounted_loss, Defect::delivered_counted_as_lost, crash_owner},
    {ViolationKind::acknowledged_lost, Defect::acknowledgement_before_delivery, delay_trunk},
    {ViolationKind::address_reuse, Defect::server_local_addresses, spread_bundles},
    {ViolationKind::join_time, Defect::slow_join_retry, drop_first_requests},
    {ViolationKind::resume_time, Defect::slow_failure_detection, crash_owner},
    {ViolationKind::silent_refusal, Defect::refusal_not_sent, fill_group},
    {ViolationKind::unbilled_bytes, Defect::half_of_bytes_billed, add_loss},
    {ViolationKind::overbilled_bytes, Defect::bytes_billed_twice, add_loss},
    {ViolationKind::falling_usage, Defect::usage_reported_modulo, add_loss},
}};

TEST(PlantedDefectCases, CoverEveryViolationKind) {
  std::set<ViolationKind> kinds;
  for (const DefectCase& defect_case : defect_cases) kinds.insert(defect_case.expected_violation);
  EXPECT_EQ(kinds.size(), enumerator_count<ViolationKind>);
}

class PlantedDefectTest : public testing::TestWithParam<DefectCase> {};

TEST_P(PlantedDefectTest, CausesItsViolation) {
  SimulationPlan plan = make_test_plan(3, 3, 6s);
  prefer_first_server(plan);
  GetParam().configure_plan(plan);
  planted_defect = Defect::none;
  run_and_expect_pass(plan);

  planted_defect = GetParam().defect;
  const Report report = Simulation(plan).finish();

  EXPECT_GT(report["violations"][std::string(get_name(GetParam().expected_violation))], 0) << format_summary(report);
  EXPECT_EQ(get_exit_status(report), 1);
}

INSTANTIATE_TEST_SUITE_P(EveryViolationKind, PlantedDefectTest, testing::ValuesIn(defect_cases));
INSTANTIATE_TEST_SUITE_P(GatewayStallLimits, PlantedDefectTest,
                         testing::Values(DefectCase{ViolationKind::resume_time, Defect::slow_takeover, crash_gateway},
                                         DefectCase{ViolationKind::resume_time, Defect::very_slow_takeover,
                                                    crash_gateway_and_server}));

}  // namespace
}  // namespace stackbond::lab
