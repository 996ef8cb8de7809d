#include <fmt/format.h>

#include <csignal>

#include "lab/deployment/address_plan.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

class FailoverTest : public LabTest {
 protected:
  // Runs `fail_owner`, and expects the same address at another owner in a higher epoch.
  void expect_owner_change(const std::function<void(size_t owner_index)>& fail_owner) const {
    const nlohmann::json before = show_bundle();
    fail_owner(get_owner_index());
    ASSERT_TRUE(wait_until([&] { return can_ping_core(); }));
    const nlohmann::json after = show_bundle();
    EXPECT_NE(after.at("owner"), before.at("owner"));
    EXPECT_GT(after.at("epoch"), before.at("epoch"));
    EXPECT_EQ(after.at("address"), before.at("address"));
  }

  // Kills a server that forwards a channel, and waits until `channel_count` channels enter elsewhere.
  void kill_forwarding_server(size_t channel_count) const {
    std::multiset<size_t> forwarders = list_entry_servers();
    forwarders.erase(get_owner_index());
    ASSERT_FALSE(forwarders.empty());
    signal_server(*forwarders.begin(), SIGKILL);
    ASSERT_TRUE(wait_until([&] {
      const std::multiset<size_t> servers = list_entry_servers();
      return servers.size() == channel_count && !servers.contains(*forwarders.begin());
    }));
  }
};

// Without the load most channels are idle.
class LoadFailoverTest : public FailoverTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Load, LoadFailoverTest, testing::Bool());

TEST_P(LoadFailoverTest, ConnectionSurvivesDeadChannelKilledForwarderKilledOwnerAndPausedOwner) {
  start_lab({.server_count = 6, .channels = {"a", "b", "b", "c", "c", "d", "e", "f"}, .rate_mbps = 10});
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  const std::unique_ptr<Process> load_server = start_iperf_server();
  std::optional<Process> load;
  if (GetParam()) {
    load.emplace(ProcessOptions{.arguments = {"ip", "netns", "exec", get_site_namespace(), "iperf3", "-c",
                                              core_ipv4_address, "--bidir", "-t600", "-C", "cubic"},
                                .output_path = directory / "iperf-client.log"});
  }
  const uint32_t first_epoch = show_bundle().at("epoch");

  apply_faults({make_blackhole("a", 0)});
  ASSERT_TRUE(wait_until([&] { return list_entry_servers().size() == 7; }));
  kill_forwarding_server(7);
  ASSERT_TRUE(connection.wait_for_delivery());
  EXPECT_EQ(show_bundle().at("epoch"), first_epoch);

  expect_owner_change([&](size_t owner_index) { signal_server(owner_index, SIGKILL); });
  ASSERT_TRUE(connection.wait_for_delivery());
  expect_owner_change([&](size_t owner_index) {
    signal_server(owner_index, SIGSTOP);
    std::this_thread::sleep_for(5s);
    signal_server(owner_index, SIGCONT);
  });
  ASSERT_TRUE(connection.wait_for_delivery());

  expect_complete_delivery(upstream);
  expect_complete_delivery(connection);
  EXPECT_TRUE(!load || load->is_running());
  EXPECT_EQ(show_bundle().at("up").at("lost_packets"), 0);
}

struct OwnerFault {
  const char* name;
  const char* keys;

  friend std::ostream& operator<<(std::ostream& stream, const OwnerFault& fault) { return stream << fault.name; }
};

class OwnerFaultTest : public FailoverTest, public testing::WithParamInterface<OwnerFault> {};

TEST_P(OwnerFaultTest, BundleMovesWithoutUpstreamLoss) {
  start_lab({.server_count = 5});
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  expect_owner_change([&](size_t /*owner_index*/) {
    apply_faults({fmt::format("servers = 'most_bundles', duration_s = 3, {}", GetParam().keys)});
  });
  expect_complete_delivery(upstream);
}

INSTANTIATE_TEST_SUITE_P(Faults, OwnerFaultTest,
                         testing::Values(OwnerFault{"crash", "kind = 'server_crash'"},
                                         OwnerFault{"cut_off", "kind = 'server_partition', peers = 'all'"},
                                         OwnerFault{
                                             "cannot_send_to_servers",
                                             "kind = 'server_partition', peers = 'servers', direction = 'outbound'"},
                                         OwnerFault{"no_core", "kind = 'server_partition', peers = 'core'"}));

// The faults never end, and leave the owner its heartbeats.
class PartialOwnerFaultTest : public OwnerFaultTest {};

TEST_P(PartialOwnerFaultTest, BundleMovesWithoutUpstreamLoss) {
  start_lab({.server_count = 5});
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  const std::unique_ptr<Process> load_server = start_iperf_server();
  const Process load({.arguments = {"ip", "netns", "exec", get_site_namespace(), "iperf3", "-c", core_ipv4_address,
                                    "--bidir", "-t600", "-b2M"},
                      .output_path = directory / "iperf-client.log"});
  expect_owner_change([&](size_t owner_index) {
    apply_faults({fmt::format("servers = [{}], {}", owner_index, GetParam().keys)});
    EXPECT_TRUE(wait_until([&] { return has_logged("site-0", "owns the bundle in epoch 2"); }));
  });
  expect_complete_delivery(upstream);
}

INSTANTIATE_TEST_SUITE_P(Faults, PartialOwnerFaultTest,
                         testing::Values(OwnerFault{"large_packets_out",
                                                    "kind = 'fabric_mtu_mismatch', direction = 'outbound'"},
                                         OwnerFault{"site_and_tunnel_ports",
                                                    "kind = 'port_block', ports = [4700, 4702], protocol = 'udp'"}));

TEST_F(FailoverTest, BundleMovesWhenTheLedgerLeaderFailsWithTheOwner) {
  start_lab({.server_count = 6});
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  expect_owner_change([&](size_t owner_index) {
    apply_faults({"kind = 'server_crash', servers = 'ledger_leader'",
                  fmt::format("kind = 'server_crash', servers = [{}]", owner_index)});
  });
  expect_complete_delivery(upstream);
}

TEST_F(FailoverTest, LedgerCommitsWhileItsLeadersHostDropsLargePackets) {
  start_lab({});
  apply_faults({"kind = 'fabric_mtu_mismatch', servers = 'ledger_leader', mtu_bytes = 1280, direction = 'outbound'"});
  const std::string output =
      run_in_namespace(read_topology().at("servers").at(0).at("namespace"),
                       {"etcdctl", "--endpoints=10.0.0.1:2379", "put", "/large", std::string(20'000, 'x')});
  EXPECT_EQ(output, "OK\n");
}

TEST_F(FailoverTest, BundleKeepsItsOwnerWithoutTheLedger) {
  start_lab({});
  const uint32_t epoch = show_bundle().at("epoch");
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  apply_faults({"kind = 'ledger_stop', duration_s = 4"});
  expect_complete_delivery(connection);
  EXPECT_EQ(show_bundle().at("epoch"), epoch);
}

TEST_F(FailoverTest, RestartedGatewayRepeatsNothingAndCountsWhatIsMissing) {
  start_lab({});
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  ASSERT_TRUE(upstream.wait_for_delivery());
  apply_faults({"kind = 'gateway_crash', duration_s = 0.5"});
  ASSERT_TRUE(upstream.wait_for_delivery());

  const StreamResult result = upstream.stop();
  expect_complete_delivery(connection, 15s);
  EXPECT_EQ(result.order_error_count, 0);
  const nlohmann::json counters = show_bundle().at("up");
  EXPECT_GE(counters.at("lost_packets").get<uint64_t>() + counters.at("queue_dropped_packets").get<uint64_t>(),
            result.sent_count - result.received_count);
}

}  // namespace
}  // namespace stackbond::lab
