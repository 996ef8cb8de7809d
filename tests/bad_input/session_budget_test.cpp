#include <gmock/gmock.h>

#include "tests/bad_input/wired_group.h"

namespace stackbond {
namespace {

class SessionBudgetTest : public testing::Test, protected WiredGroup {};

// Flows of small packets count as calls, which may run 250 ms ahead of the plan.
TEST_F(SessionBudgetTest, NewSessionsKeepTheDebtOfTheRatePlan) {
  constexpr int session_count = 12;
  constexpr size_t packet_size = 200;
  constexpr size_t plan_packet_rate = 100;
  for (Server& server : servers_)
    server.worker.handle_command(SetRatePlan{bundle_id, {.down_kbps = plan_packet_rate * packet_size / 125}}, now_);
  const IpAddress site_address = *IpAddress::parse("100.64.0.2");
  for (int session = 0; session < session_count; ++session) {
    start_agent();
    for (int step = 0; step < 50; ++step) {
      for (uint32_t flow = 0; flow < 4; ++flow)
        gateway_.handle_core_packet(make_ip_packet(IpAddress::from_ipv4(0xc6120001 + flow), site_address, packet_size));
      run_for(20ms);
    }
  }
  ASSERT_EQ(session_count_, 1 + session_count);
  EXPECT_THAT(static_cast<double>(downstream_count) / (session_count * plan_packet_rate),
              testing::AllOf(testing::Gt(0.8), testing::Lt(1.05)));
}

}  // namespace
}  // namespace stackbond
