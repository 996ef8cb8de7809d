#include <fmt/format.h>

#include "lab/deployment/address_plan.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

using testing::HasSubstr;

class TrafficTest : public LabTest {
 protected:
  // The packets have 1,500 bytes, more than the channels' MTU, and may not be fragmented.
  static void expect_full_size_ping(const std::string& namespace_name, const std::string& destination) {
    const char* payload_size = destination.find(':') == std::string::npos ? "1472" : "1452";
    EXPECT_THAT(
        run_in_namespace(namespace_name, {"ping", "-c5", "-i0.05", "-W5", "-Mdo", "-s", payload_size, destination}),
        HasSubstr(" 5 received, 0% packet loss"));
  }

  // Returns the number of bytes that the receiver of a 2 s iperf3 run got.
  [[nodiscard]] uint64_t run_iperf(bool is_downstream) const {
    const std::unique_ptr<Process> server = start_iperf_server();
    std::vector<std::string> arguments{"iperf3", "-c", core_ipv4_address, "-t2", "--json"};
    if (is_downstream) arguments.emplace_back("-R");
    return nlohmann::json::parse(run_in_namespace(get_site_namespace(), arguments))
        .at("/end/sum_received/bytes"_json_pointer);
  }

  void expect_relayed_channels(size_t owner_index) const {
    const nlohmann::json bundle = show_bundle();
    for (const nlohmann::json& channel : bundle.at("channels")) {
      EXPECT_EQ(channel.at("state"), "up") << channel;
      if (channel.at("server") == fmt::format("server-{}", owner_index)) continue;
      EXPECT_EQ(channel.at("return_path"), "relayed") << channel;
    }
  }
};

TEST_F(TrafficTest, CarriesIpv4AndIpv6BothWaysOverChannelsOnDifferentServers) {
  start_lab({.server_count = 6, .channels = {"a", "a", "b", "b", "c", "d", "e", "f"}});
  expect_full_size_ping(get_site_namespace(), core_ipv4_address);
  expect_full_size_ping(get_site_namespace(), core_ipv6_address);
  expect_full_size_ping(get_core_namespace(), get_site_address());
  expect_full_size_ping(get_core_namespace(), read_topology().at("sites").at(0).at("ipv6_address"));
  EXPECT_GT(run_iperf(true), 100'000);
  EXPECT_GT(run_iperf(false), 100'000);

  std::multiset<size_t> servers;
  ASSERT_TRUE(wait_until([&] { return (servers = list_entry_servers()).size() == 8; }));
  // All eight flows hash to one server once in 280,000 runs.
  EXPECT_NE(*servers.begin(), *servers.rbegin());
}

TEST_F(TrafficTest, EachGatewayCarriesTheSitesOfItsPoolThroughSeveralWorkers) {
  start_lab({.server_keys = "gateways = 2\nworkers = 2\nfabric_mtu = 1500", .site_count = 4});
  EXPECT_EQ(get_site_address(0), "100.64.0.2");
  EXPECT_EQ(get_site_address(1), "100.96.0.2");
  for (size_t index = 0; index < 4; ++index) expect_full_size_ping(get_site_namespace(index), core_ipv4_address);
}

TEST_F(TrafficTest, DnsNameUsesRelayedReturn) {
  start_lab({.server_count = 4, .server_keys = "publication = 'dns'", .channels = {"a", "b", "c", "d", "e", "f"}});
  expect_full_size_ping(get_core_namespace(), get_site_address());
  expect_relayed_channels(get_owner_index());
}

TEST_F(TrafficTest, BrokenDirectReturnFallsBackToRelay) {
  start_lab({});
  const size_t owner_index = get_owner_index();
  const uint32_t epoch = show_bundle().at("epoch");
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  apply_faults(
      {fmt::format("kind = 'server_partition', servers = [{}], peers = 'sites', direction = 'outbound'", owner_index)});
  ASSERT_TRUE(connection.wait_for_delivery());
  ASSERT_TRUE(wait_until([&] {
    const std::multiset<size_t> servers = list_entry_servers();
    return servers.size() == 4 && !servers.contains(owner_index);
  }));
  expect_relayed_channels(owner_index);
  EXPECT_EQ(show_bundle().at("epoch"), epoch);
  expect_complete_delivery(upstream);
  expect_complete_delivery(connection, 15s);
}

}  // namespace
}  // namespace stackbond::lab
