#include "lab/deployment/core_router.h"

#include <gmock/gmock.h>

#include "lab/deployment/process.h"
#include "tests/net/private_network.h"

namespace stackbond::lab {
namespace {

// Gateway 0 announces the block as its holder, and gateway 1 as its standby.
class CoreRouterTest : public testing::Test {
 protected:
  CoreRouterTest() {
    change_routes(1, {"route add 100.64.0.0/16 dev eth0 table 148", "route add 100.64.255.255/32 dev eth0 table 148"});
    change_routes(0, {"route add 100.64.0.0/16 dev eth0 table 147"});
  }

  void change_routes(size_t gateway_index, const std::vector<std::string>& commands) const {
    fabric_.get_namespace(get_gateway_host(gateway_index)).run_ip_commands(commands);
  }

  // Both the generator's table and the core's kernel must follow.
  bool wait_for_route(const std::string& address, size_t gateway_index) {
    EventLoop loop;
    return run_until(loop, [&] {
      const std::string route = run_command({"ip", "route", "get", address}, &fabric_.get_namespace(core_host)).output;
      return router_.get_routes().get_table()->find_gateway(parse_address(address + ":1").address) == gateway_index &&
             route.find("via " + get_gateway_host(gateway_index).get_address().to_string() + " ") != std::string::npos;
    });
  }

  const DeploymentOptions options_{.servers = {.count = 1, .gateway_count = 2}, .core_port = CorePortKind::ip};
  Fabric fabric_{options_};
  CoreRouter router_{options_, fabric_};
};

TEST_F(CoreRouterTest, PrefersTheHolderAndTheLongestPrefix) {
  EXPECT_TRUE(wait_for_route("100.64.0.2", 0));
  EXPECT_TRUE(wait_for_route("100.64.255.255", 1));
  change_routes(1, {"route delete 100.64.255.255/32 table 148"});
  EXPECT_TRUE(wait_for_route("100.64.255.255", 0));
  change_routes(0, {"link set eth0 down"});
  EXPECT_TRUE(wait_for_route("100.64.0.2", 1));
}

TEST_F(CoreRouterTest, UsesTheStandbyWithoutTheHoldersLinkOrSession) {
  ASSERT_TRUE(wait_for_route("100.64.0.2", 0));
  const TimePoint start_time = read_monotonic_clock();
  router_.apply_fault_effects({.blocked_pairs = {{get_gateway_host(0), core_host}}});
  EXPECT_TRUE(wait_for_route("100.64.0.2", 1));
  EXPECT_GE(read_monotonic_clock() - start_time, CoreRouter::bfd_timeout);
  router_.apply_fault_effects({});
  EXPECT_TRUE(wait_for_route("100.64.0.2", 0));
  router_.apply_fault_effects({.unannounced_gateway_indexes = {0}});
  EXPECT_TRUE(wait_for_route("100.64.0.2", 1));
}

}  // namespace
}  // namespace stackbond::lab
