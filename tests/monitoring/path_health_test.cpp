#include "operations/path_health.h"

#include <gmock/gmock.h>

namespace stackbond::ctl {
namespace {

using management::PathStatus;

Json make_gateway_row(const char* name, PathStatus::State ipv4_state, PathStatus::State ipv6_state) {
  management::GatewayStatus status;
  for (const PathStatus::State state : {ipv4_state, ipv6_state}) {
    PathStatus& path = *status.add_paths();
    path.set_router("10.0.0.254");
    path.set_is_ipv6(status.paths_size() == 2);
    path.set_state(state);
  }
  return {{"name", name}, {"core_paths", describe_core_paths(status)}, {"shards_without_ipv6", Json::array()}};
}

TEST(PathHealthTest, NamesASilentRouterOnceForAllGatewaysAndFamilies) {
  const Json gateways{make_gateway_row("a", PathStatus::DOWN, PathStatus::DOWN),
                      make_gateway_row("b", PathStatus::DOWN, PathStatus::UNROUTED),
                      make_gateway_row("c", PathStatus::REACHABLE, PathStatus::UNKNOWN),
                      Json{{"name", "d"}, {"core_paths", nullptr}}};
  EXPECT_THAT(
      list_path_problems(gateways),
      testing::ElementsAre(RoutingProblem{"10.0.0.254", "router 10.0.0.254 is off or returns no IPv4 probes to a, b"}));
}

TEST(PathHealthTest, NamesTheShardsAndTheRouterWithoutIpv6) {
  Json gateway = make_gateway_row("a", PathStatus::UP, PathStatus::UNROUTED);
  gateway["shards_without_ipv6"] = {3};
  EXPECT_THAT(
      list_path_problems(Json::array({gateway})),
      testing::ElementsAre(
          RoutingProblem{"a", "IPv6 packets from the core do not reach a for shard 3"},
          RoutingProblem{"10.0.0.254", "router 10.0.0.254 returns no IPv6 probes for the announced addresses of a"}));
}

}  // namespace
}  // namespace stackbond::ctl
