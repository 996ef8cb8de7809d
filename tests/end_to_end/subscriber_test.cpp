#include <fmt/format.h>

#include <csignal>

#include "gateway/shard/address_quarantine.h"
#include "lab/deployment/address_plan.h"
#include "lab/deployment/fabric.h"
#include "lab/deployment/files.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

using nlohmann::json;

struct ByteCount {
  uint64_t value = 0;
  TimePoint time = read_monotonic_clock();
};

double compute_mbps(const ByteCount& start, const ByteCount& end) {
  return static_cast<double>(end.value - start.value) * 8 / 1e6 / to_seconds(end.time - start.time);
}

class SubscriberTest : public LabTest {
 protected:
  json run_subscriber_command(std::vector<std::string> arguments) const {  // NOLINT(modernize-use-nodiscard)
    arguments.insert(arguments.begin(), "subscriber");
    return run_ctl(arguments).at("subscribers").at(0);
  }

  [[nodiscard]] json read_usage(size_t site_index) const {
    return run_ctl({"subscriber", "usage"}).at("usage").at(site_index);
  }

  [[nodiscard]] ByteCount read_upstream_bytes() const { return {read_usage(1).at("up_bytes")}; }

  static ByteCount read_received_bytes(const std::string& network_namespace, const std::string& device) {
    return {
        std::stoull(run_in_namespace(network_namespace, {"cat", "/sys/class/net/" + device + "/statistics/rx_bytes"}))};
  }

  [[nodiscard]] bool has_address(const std::string& address, size_t site_index = 0) const {
    return run_in_namespace(get_site_namespace(site_index), {"ip", "address"}).find(address + "/32") !=
           std::string::npos;
  }

  [[nodiscard]] static bool can_ping(const std::string& network_namespace, const std::string& address) {
    return run_command({"ip", "netns", "exec", network_namespace, "ping", "-c1", "-W1", address}).exit_status == 0;
  }

  [[nodiscard]] std::unique_ptr<Process> start_in_namespace(const std::string& name, std::vector<std::string> arguments,
                                                            const std::string& log_name) const {
    arguments.insert(arguments.begin(), {"ip", "netns", "exec", name});
    return std::make_unique<Process>(
        ProcessOptions{.arguments = arguments, .output_path = directory / (log_name + ".log")});
  }
};

// Site 0 downloads and site 1 uploads over channels that carry 20 Mbit/s.
TEST_F(SubscriberTest, RatePlanHoldsWithinFivePercentInBothDirections) {
  start_lab({.site_count = 2});
  run_subscriber_command({"set", "site-0", "--down-mbps", "6"});
  run_subscriber_command({"set", "site-1", "--up-mbps", "4"});
  const auto download_server = start_iperf_server();
  const auto upload_server =
      start_in_namespace(get_core_namespace(), {"iperf3", "-s", "-p5202", "--forceflush"}, "upload-server");
  ASSERT_TRUE(wait_until([&] { return has_logged("upload-server", "listening"); }));
  const auto download =
      start_in_namespace(get_site_namespace(0), {"iperf3", "-c", core_ipv4_address, "-t60", "-R"}, "download");
  const auto upload =
      start_in_namespace(get_site_namespace(1), {"iperf3", "-c", core_ipv4_address, "-t60", "-p5202"}, "upload");
  std::this_thread::sleep_for(2s);

  const std::pair start(read_received_bytes(get_site_namespace(0), "bond0"), read_upstream_bytes());
  std::this_thread::sleep_for(8s);
  const std::pair end(read_received_bytes(get_site_namespace(0), "bond0"), read_upstream_bytes());
  const double down_mbps = compute_mbps(start.first, end.first);
  const double up_mbps = compute_mbps(start.second, end.second);
  fmt::print("down {:.3f} of 6 Mbit/s, up {:.3f} of 4 Mbit/s\n", down_mbps, up_mbps);
  EXPECT_NEAR(down_mbps, 6, 0.05 * 6);
  EXPECT_NEAR(up_mbps, 4, 0.05 * 4);
}

TEST_F(SubscriberTest, SuspensionClosesTheBundleWithItsReason) {
  start_lab({});
  run_subscriber_command({"suspend", "site-0"});
  ASSERT_TRUE(wait_until([&] { return has_logged("site-0", "suspended_subscriber"); }));
  EXPECT_FALSE(has_address(get_site_address()));
  EXPECT_EQ(show_bundle().at("owner"), nullptr);
  run_subscriber_command({"resume", "site-0"});
  restart_sites();
  EXPECT_TRUE(wait_until([&] { return has_address(get_site_address()) && can_ping_core(); }));
}

TEST_F(SubscriberTest, RoutedPrefixAndNewKeyApplyWithoutANewEpoch) {
  start_lab({});
  const json epoch = show_bundle().at("epoch");
  NumberedStream stream = start_stream(StreamKind::upstream_udp);
  run_in_namespace(get_site_namespace(), {"ip", "address", "add", "203.0.113.9/32", "dev", "lo"});
  EXPECT_FALSE(can_ping(get_core_namespace(), "203.0.113.9"));
  run_subscriber_command({"set", "site-0", "--routed-prefixes", "203.0.113.0/28"});
  EXPECT_TRUE(wait_until([&] { return can_ping(get_core_namespace(), "203.0.113.9"); }));

  const std::string public_key = run_ctl({"key", "generate", directory / "new.key"}).at("public_key");
  run_subscriber_command({"rotate-key", "site-0", "--public-key", public_key});
  std::filesystem::rename(directory / "new.key", directory / "site-0.key");
  check_system_call(kill(read_topology().at("sites").at(0).at("pid"), SIGHUP), "kill");
  EXPECT_TRUE(wait_until([&] { return run_subscriber_command({"list"}).at("public_key") == public_key; }));
  expect_complete_delivery(stream);
  EXPECT_EQ(show_bundle().at("epoch"), epoch);
}

TEST_F(SubscriberTest, UsageSurvivesAnOwnerCrash) {
  start_lab({});
  // Returns the bytes that were sent in each direction.
  const auto send_pings = [&] {
    run_in_namespace(get_site_namespace(), {"ping", "-c50", "-i0.01", "-s972", "-I", "bond0", core_ipv4_address});
    return uint64_t{50} * 1000;
  };
  const auto has_usage = [&](uint64_t byte_count) {
    const json usage = read_usage(0);
    // The margin is for the kernel's own IPv6 packets, and for the pings that wait for the new owner.
    const auto matches = [&](uint64_t value) { return value >= byte_count && value < byte_count + 5000; };
    return matches(usage.at("down_bytes")) && matches(usage.at("up_bytes"));
  };
  uint64_t byte_count = send_pings();
  EXPECT_TRUE(wait_until([&] { return has_usage(byte_count); })) << read_usage(0);
  signal_server(get_owner_index(), SIGKILL);
  ASSERT_TRUE(wait_until([&] { return can_ping_core(); }));
  byte_count += send_pings();
  EXPECT_TRUE(wait_until([&] { return has_usage(byte_count); })) << read_usage(0);
}

TEST_F(SubscriberTest, PrintedConfigurationConnectsASite) {
  start_lab({.channels = {"a", "b"}});
  const std::string public_key = run_ctl({"key", "public", directory / "identity.key"}).at("public_key");
  const json config =
      run_ctl({"subscriber", "config", "site-0", "--interface", "wan0", "--interface", "wan1", "--private-key-file",
               "site-0.key", "--server", get_published_address().to_string(), "--group-public-key", public_key});
  write_text_file(directory / "site-0.toml", config.at("agent_config").get<std::string>());
  run_subscriber_command({"set", "site-0", "--address", "100.64.0.77"});
  restart_sites();
  EXPECT_TRUE(wait_until([&] { return has_address("100.64.0.77") && can_ping(get_core_namespace(), "100.64.0.77"); }));
}

// It waits out the real quarantine. The owner is cut off from everything but the sites.
TEST_F(SubscriberTest, AddressOfARemovedSubscriberIsReassignedOnlyAfterItsSiteHasGivenItUp) {
  start_lab({.server_count = 5, .server_keys = "gateways = 1\npool_prefix_length = 30", .site_count = 2}, false);
  ASSERT_TRUE(run_subscriber_command({"set", "site-1"}).at("address").is_null());
  ASSERT_TRUE(wait_until([&] { return can_ping_core(0); }));
  const std::string address = get_site_address(0);
  const auto load =
      start_in_namespace(get_site_namespace(0), {"ping", "-i0.005", "-s1000", "-q", core_ipv4_address}, "load");
  const std::string partition = fmt::format("kind = 'server_partition', servers = [{}], peers = ", get_owner_index(0));
  apply_faults({partition + "'servers'", partition + "'core'"});
  run_subscriber_command({"remove", "site-0"});
  const TimePoint removal_time = read_monotonic_clock();
  const auto print_event = [&](const char* event) {
    fmt::print("{:.1f} s: {}\n", to_seconds(read_monotonic_clock() - removal_time), event);
  };
  bool has_old_site_address = true;
  const auto is_reassigned = [&] {
    const bool is_bound = run_subscriber_command({"set", "site-1"}).at("address") == address;
    if (has_old_site_address && !has_address(address, 0)) {
      has_old_site_address = false;
      print_event("the removed site has given up the address");
    }
    EXPECT_FALSE(is_bound && has_old_site_address);
    return is_bound;
  };
  ASSERT_TRUE(wait_until(is_reassigned, quarantine_duration + 30s));
  print_event("the address is reassigned");
  EXPECT_GE(read_monotonic_clock() - removal_time, quarantine_duration - 1s);
  EXPECT_TRUE(wait_until([&] { return has_address(address, 1) && can_ping_core(1); }));
  EXPECT_FALSE(has_address(address, 0));
}

}  // namespace
}  // namespace stackbond::lab
