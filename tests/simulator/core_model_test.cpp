// The routers of the simulator.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

using testing::Optional;

RankedRoute make_route(std::string_view prefix, uint32_t takeover_number) {
  return {IpPrefix::parse(prefix).value(), takeover_number};
}

std::optional<size_t> find_gateway(const RouteTable& table, std::string_view address) {
  const auto next_hop = table.find_next_hop(IpAddress::parse(address).value());
  return next_hop ? std::optional(next_hop->gateway_index) : std::nullopt;
}

TEST(RouteTableTest, MatchesTheLongestPrefixOfItsFamily) {
  RouteTable table(0, RouteFamily::ipv4);
  table.set_routes({0}, {.preferred = {make_route("100.64.0.0/11", 1), make_route("2001:db8::/32", 1)}});
  table.set_routes({1}, {.backup = {make_route("100.64.0.7/32", 1)}});
  EXPECT_THAT(find_gateway(table, "100.95.255.255"), Optional(0));
  EXPECT_THAT(find_gateway(table, "100.64.0.7"), Optional(1));
  EXPECT_EQ(find_gateway(table, "100.96.0.0"), std::nullopt);
  EXPECT_EQ(find_gateway(table, "2001:db8::1"), std::nullopt);
}

TEST(RouteTableTest, PrefersTheHoldersRouteThenTheHigherTakeoverNumberThenTheOldest) {
  RouteTable table(0, RouteFamily::ipv6);
  const auto find_best = [&] { return find_gateway(table, "2001:db8::1"); };
  table.set_routes({2}, {.backup = {make_route("2001:db8::/32", 9)}});
  table.set_routes({1}, {.preferred = {make_route("2001:db8::/32", 5)}});
  table.set_routes({0}, {.preferred = {make_route("2001:db8::/32", 5)}});
  EXPECT_THAT(find_best(), Optional(1));
  table.set_routes({0}, {.preferred = {make_route("2001:db8::/32", 6)}});
  EXPECT_THAT(find_best(), Optional(0));
  table.set_routes({0}, {});
  table.set_routes({1}, {});
  EXPECT_THAT(find_best(), Optional(2));
}

class CoreModelTest : public testing::Test {
 protected:
  CoreModelTest() {
    plan_.router_count = 2;
    plan_.scenario.traffic.has_ipv6 = true;
  }

  // Returns the gateway of site 0 at each router, in IPv4 and then in IPv6.
  static std::string list_gateways(Simulation& simulation, Duration time) {
    simulation.run_until(time);
    const ledger::BundleRecord record = simulation.get_group().read_bundle_record(0);
    const SubscriberAddresses addresses{record.ipv4_address(), record.ipv6_prefix()};
    std::string text;
    for (const IpAddress& address : {IpAddress::from_ipv4(addresses.ipv4_address), addresses.get_ipv6_address()}) {
      for (const size_t router_index : {0, 1}) {
        const std::optional<size_t> index = simulation.get_group().core.find_gateway(router_index, address);
        text += index ? std::to_string(*index) : "-";
      }
    }
    return text;
  }

  // Returns the number of downstream packets that were lost in the core.
  [[nodiscard]] size_t count_core_drops() const {
    Simulation simulation(plan_);
    size_t count = 0;
    simulation.set_event_observer([&](const Event& event) {
      if (const auto* routed = std::get_if<PacketRouted>(&event.data)) count += routed->has_arrived == 0 ? 1 : 0;
    });
    simulation.run_until(2s);
    return count;
  }

  SimulationPlan plan_ = make_test_plan(3, 16, 4s);
};

TEST_F(CoreModelTest, CarriesBothFamiliesThroughBothRouters) {
  plan_.is_lossless = true;
  plan_.scenario.traffic.rate_mbps = {1, 1};
  run_and_expect_pass(plan_);
}

TEST_F(CoreModelTest, LateRouterKeepsItsRoutesOfOneFamily) {
  add_fault(plan_, FaultKind::gateway_crash, 1s, std::nullopt);
  plan_.disturbances.push_back({.kind = DisturbanceKind::route_delay,
                                .duration = 10s,
                                .core_scope = {.router_index = 1, .family = RouteFamily::ipv6},
                                .route_delay = 2s});
  Simulation simulation(plan_);
  EXPECT_EQ(list_gateways(simulation, 1100ms), "0000");
  EXPECT_EQ(list_gateways(simulation, 3100ms), "1110");
  EXPECT_EQ(list_gateways(simulation, 3300ms), "1111");
}

TEST_F(CoreModelTest, RouterWithoutALinkUsesTheOtherRoutersAfterTheSessionTimeout) {
  plan_.disturbances.push_back({.kind = DisturbanceKind::core_link_failure,
                                .start = 1s,
                                .duration = 10s,
                                .host = get_gateway_host(0),
                                .core_scope = {.router_index = 1}});
  // A site gets 10 packets in that time, and about a quarter of the sites use the link.
  EXPECT_THAT(count_core_drops(), testing::AllOf(testing::Ge(10), testing::Le(80)));
}

TEST_F(CoreModelTest, BlackholeDropsOnlyItsFamilyAndHashBucket) {
  plan_.disturbances.push_back({DisturbanceKind::core_blackhole, 1s, 20ms, get_gateway_host(0)});
  plan_.disturbances.push_back({DisturbanceKind::core_blackhole, 1s, 20ms, get_gateway_host(1)});
  const auto count_drops = [&](const CoreScope& scope) {
    for (Disturbance& disturbance : plan_.disturbances) disturbance.core_scope = scope;
    return count_core_drops();
  };
  EXPECT_EQ(count_drops({}), 16);
  EXPECT_EQ(count_drops({.family = RouteFamily::ipv6}), 8);
  EXPECT_EQ(count_drops({.direction = FaultDirection::outbound}), 0);
  const size_t first_bucket_count = count_drops({.bucket_count = 2});
  EXPECT_THAT(first_bucket_count, testing::AllOf(testing::Gt(0), testing::Lt(16)));
  EXPECT_EQ(count_drops({.bucket_index = 1, .bucket_count = 2}), 16 - first_bucket_count);
}

}  // namespace
}  // namespace stackbond::lab
