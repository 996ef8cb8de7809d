#include <gtest/gtest.h>

#include "gateway/path/path_monitor.h"
#include "tests/support/buffered_io.h"

namespace stackbond {
namespace {

// A thread with three routers, which all return the probes for its standby address.
class RouterSelectionTest : public testing::Test {
 protected:
  RouterSelectionTest() {
    core_port.router_count = 3;
    path = std::make_unique<PathMonitor>(core_port, random);
    path->set_address(IpAddress::from_ipv4(1), shard_id);
    exchange_probes(1s);
  }

  void exchange_probes(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 5ms) {
      path->poll(now);
      path->probe_route(shard_id, route_address, now);
      for (const Bytes& probe : std::exchange(core_port.probes, {})) path->handle_packet(probe);
    }
  }

  void expect_wait_for_late_router(uint32_t router_index) {
    const IpAddress holder_address = IpAddress::from_ipv4(2);
    core_port.foreign_routes = {{router_index, holder_address}};
    route_address = holder_address;
    path->set_address(holder_address, shard_id);
    exchange_probes(1s);
    EXPECT_FALSE(path->has_route_converged(shard_id));
    core_port.foreign_routes.clear();
    exchange_probes(50ms);
    EXPECT_TRUE(path->has_route_converged(shard_id));
  }

  static constexpr ShardId shard_id{1};
  BufferedCorePort core_port;
  SeededRandom random{3};
  std::unique_ptr<PathMonitor> path;
  std::optional<IpAddress> route_address;
  TimePoint now{1s};
};

TEST_F(RouterSelectionTest, HandoverWaitsForALateRouterThatReturnsNoLinkProbe) { expect_wait_for_late_router(1); }

TEST_F(RouterSelectionTest, HandoverWaitsForALateBackupRouter) {
  core_port.backup_router_index = 1;
  expect_wait_for_late_router(1);
}

TEST_F(RouterSelectionTest, WritesPauseAndThenLeaveARouterWithoutADefaultRoute) {
  core_port.sessionless_router_index = 0;
  const uint64_t probe_number = path->request_probe(no_deadline);
  exchange_probes(10ms);
  EXPECT_EQ(path->get_verdict(probe_number), PathMonitor::Verdict::confirmed);
  exchange_probes(100ms);
  EXPECT_FALSE(path->is_usable());
  EXPECT_EQ(path->get_path_index(), 0);
  exchange_probes(220ms);
  EXPECT_TRUE(path->is_usable());
  EXPECT_NE(path->get_path_index() % core_port.router_count, 0);
  EXPECT_FALSE(path->has_failed());
  EXPECT_TRUE(path->get_link_gaps().empty());
}

TEST_F(RouterSelectionTest, WritesUseARouterWithoutADefaultRouteIfNoOtherWorks) {
  core_port.sessionless_router_index = 2;
  core_port.failed_router_indexes = {0, 1};
  exchange_probes(400ms);
  for (int step = 0; step < 40; ++step) {
    ASSERT_TRUE(path->is_usable());
    ASSERT_EQ(path->get_path_index() % core_port.router_count, 2);
    exchange_probes(PathMonitor::probe_interval);
  }
}

}  // namespace
}  // namespace stackbond
