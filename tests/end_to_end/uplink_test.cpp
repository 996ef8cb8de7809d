// Failures of a site's uplinks that users of other bonding software have reported.

#include <fmt/format.h>

#include <fstream>
#include <regex>

#include "lab/deployment/address_plan.h"
#include "lab/deployment/network_namespace.h"
#include "net/files.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

class UplinkTest : public LabTest {
 protected:
  [[nodiscard]] nlohmann::json show_channel(size_t index) const { return show_bundle().at("channels").at(index); }

  [[nodiscard]] std::filesystem::path get_agent_proc_directory() const {
    return fmt::format("/proc/{}", read_topology().at("sites").at(0).at("pid").get<int>());
  }

  [[nodiscard]] int64_t count_agent_descriptors() const {
    return std::distance(std::filesystem::directory_iterator(get_agent_proc_directory() / "fd"), {});
  }

  [[nodiscard]] int64_t get_agent_resident_bytes() const {
    const std::string fields = read_whole_file(get_agent_proc_directory() / "statm");
    return std::stoll(fields.substr(fields.find(' '))) * getpagesize();
  }

  // Counts the events for channel 0 and `site_address` in the logs of all servers.
  [[nodiscard]] int64_t count_logged_moves(const std::string& site_address) const {
    const std::regex pattern("channel moved: bundle_id=[0-9]+ channel=0 site_address=" + site_address + " ");
    std::string logs;
    for (size_t index = 0; index < read_topology().at("servers").size(); ++index)
      logs += read_whole_file(directory / fmt::format("server-{}.log", index));
    return std::distance(std::sregex_iterator(logs.begin(), logs.end(), pattern), {});
  }

  [[nodiscard]] double measure_median_rtt_ms() const {
    const std::string output = run_in_namespace(get_site_namespace(), {"ping", "-c100", "-i0.02", core_ipv4_address});
    const std::regex pattern("time=([0-9.]+)");
    std::vector<double> times;
    for (std::sregex_iterator match(output.begin(), output.end(), pattern); match != std::sregex_iterator(); ++match) {
      times.push_back(std::stod(match->str(1)));
    }
    EXPECT_EQ(times.size(), 100);
    std::ranges::sort(times);
    return times.at(times.size() / 2);
  }

  // Connects the site to server 0 with IPv6 and an MTU of 1,280. Each of the two uses the link after its restart.
  void add_ipv6_uplink() const {
    const std::string server_namespace = read_topology().at("servers").at(0).at("namespace");
    run_checked_command({"ip", "-n", get_site_namespace(), "-batch", "-"}, nullptr,
                        fmt::format("link add wan2 mtu 1280 type veth peer name site0 mtu 1280 netns {}\n"
                                    "address add fd01::2/64 dev wan2 nodad\nlink set wan2 up\n",
                                    server_namespace));
    run_checked_command({"ip", "-n", server_namespace, "-batch", "-"}, nullptr,
                        "address add fd01::1/64 dev site0 nodad\nlink set site0 up\n");
    const std::string server_config = read_whole_file(directory / "server-0.toml");
    write_text_file(
        directory / "server-0.toml",
        std::regex_replace(server_config, std::regex(R"(published_addresses = \[)"), R"($&"[fd01::1]:4700", )"));
    std::ofstream(directory / "hosts", std::ios::app) << "fd01::1 stackbond.test\n";
    std::ofstream(directory / "site-0.toml", std::ios::app) << "[[channels]]\ninterface = 'wan2'\n";
  }

  // Removes wan0 from the site and returns it with a new index and address. Deleting it would end its emulation.
  static void recreate_interface(const std::string& site_namespace, const NetworkNamespace& spare_namespace,
                                 int round) {
    run_in_namespace(site_namespace, {"ip", "link", "set", "wan0", "netns", spare_namespace.get_path()});
    spare_namespace.run_ip_commands({fmt::format("link set wan0 netns {} index {}", site_namespace, 100 + round)});
    run_checked_command({"ip", "-n", site_namespace, "-batch", "-"}, nullptr,
                        fmt::format("link set wan0 up\naddress add 192.168.0.{}/24 dev wan0\n"
                                    "route add default dev wan0 metric 100\n",
                                    3 + round % 250));
  }
};

TEST_F(UplinkTest, ChannelLeavesAPortThatIsDiscardedForever) {
  start_lab({.channels = {"a", "b"}});
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  const std::string old_address = show_channel(0).at("site_address");
  const SocketAddress source = SocketAddress::parse(old_address).value_or(SocketAddress{});
  run_in_namespace(read_topology().at("router").at("namespace"),
                   {"nft", fmt::format("table ip test {{ chain discard {{ type filter hook forward priority 0; "
                                       "ip saddr {} udp sport {} drop; }}; }}",
                                       source.address.to_string(), source.port)});
  EXPECT_TRUE(wait_until(
      [&] {
        const nlohmann::json channel = show_channel(0);
        return channel.at("site_address") != old_address && channel.at("state") == "up";
      },
      3s));
  expect_complete_delivery(upstream);
}

TEST_F(UplinkTest, NatRebindingKeepsTheEpochAndTheChannels) {
  start_lab({.server_count = 6, .channels = {"rebinding", "rebinding"}});
  const uint32_t epoch = show_bundle().at("epoch");
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  std::set<std::string> addresses;
  EXPECT_TRUE(wait_until([&] {
    addresses.insert(show_channel(0).at("site_address"));
    return addresses.size() == 5;
  }));
  const std::string last_address = show_channel(0).at("site_address");
  EXPECT_TRUE(wait_until([&] { return count_logged_moves(last_address) == 1; }));
  for (const std::string& address : addresses) EXPECT_LE(count_logged_moves(address), 1) << address;
  expect_complete_delivery(connection, 1s);
  EXPECT_EQ(show_bundle().at("epoch"), epoch);
  EXPECT_EQ(show_bundle().at("channels").size(), 2);
}

TEST_F(UplinkTest, RecreatedInterfaceRejoinsWithoutLeaks) {
  start_lab({.channels = {"a", "b"}});
  apply_faults({make_blackhole("b", 0)});
  const NetworkNamespace spare_namespace;
  const std::string site_namespace = get_site_namespace();
  const int64_t descriptor_count = count_agent_descriptors();
  int64_t resident_bytes = 0;
  for (int round = 0; round < 300; ++round) {
    recreate_interface(site_namespace, spare_namespace, round);
    ASSERT_TRUE(can_ping_core()) << "round " << round;
    if (round == 50) resident_bytes = get_agent_resident_bytes();
  }
  // The black-holed channel keeps changing its port, and holds the old ones open briefly. It also has one
  // socket that tries TCP, and one for its latest ping.
  EXPECT_TRUE(wait_until([&] { return count_agent_descriptors() <= descriptor_count + 2; }));
  EXPECT_LT(get_agent_resident_bytes() - resident_bytes, 1 << 20);
  EXPECT_EQ(show_bundle().at("channels").size(), 2);
}

TEST_F(UplinkTest, AnySingleChannelSufficesAtStartup) {
  const std::vector<std::string> profiles{"a", "b", "c", "d"};
  start_lab({.channels = profiles});
  for (size_t index = 0; index < profiles.size(); ++index) {
    std::vector<std::string> faults{
        "kind = 'site_power_loss', sites_percent = 100, duration_s = 0.1, redial_window_s = 0"};
    for (const std::string& profile : profiles) {
      if (profile != profiles[index]) faults.push_back(make_blackhole(profile, 1.1));
    }
    std::filesystem::resize_file(directory / "site-0.log", 0);
    apply_faults(faults);
    EXPECT_TRUE(has_logged("site-0", fmt::format("channel {} has joined", index)));
    EXPECT_TRUE(wait_until([&] { return list_entry_servers().size() == profiles.size(); }));
  }
}

TEST_F(UplinkTest, ModemsThatLeaseTheSameAddressWorkUnderStrictReversePathFiltering) {
  start_lab({.channels = {"a", "b", "c"}});
  run_in_namespace(get_site_namespace(), {"sysctl", "net.ipv4.conf.all.rp_filter=1"});
  for (int index = 0; index < 3; ++index) {
    run_checked_command({"ip", "-n", get_site_namespace(), "-batch", "-"}, nullptr,
                        fmt::format("address flush dev wan{0}\naddress add 192.168.8.100/24 dev wan{0}\n"
                                    "route add default via 192.168.8.1 dev wan{0} metric 10{0}\n",
                                    index));
  }
  const uint32_t epoch = show_bundle().at("epoch");
  restart_sites();
  ASSERT_TRUE(wait_until([&] { return show_bundle().at("epoch") > epoch && list_entry_servers().size() == 3; }));
  // The last channel works alone, also after the kernel has removed the routes of another one.
  apply_faults({make_blackhole("a", 0), make_blackhole("b", 0)});
  EXPECT_TRUE(wait_until([&] { return can_ping_core(); }));
  run_in_namespace(get_site_namespace(), {"ip", "link", "set", "wan1", "down"});
  EXPECT_TRUE(wait_until([&] { return show_channel(1).at("failure") == "no_carrier" && can_ping_core(); }));
}

TEST_F(UplinkTest, OwnerListsEveryChannelOfAnIdleSiteWithTheCauseOfItsFailure) {
  // Channel 0 must measure as faster than channel 1, also if scheduling delays add to its round trips.
  start_lab({.channels = {"a", "f", "c"}});
  const auto wait_for_channels = [&](const std::string& expected) {
    std::string text;
    wait_until([&] {
      text.clear();
      const nlohmann::json bundle = show_bundle();
      for (const nlohmann::json& channel : bundle.at("channels")) {
        text += fmt::format("{} {} {}; ", channel.at("interface").dump(), channel.at("state").dump(),
                            channel.at("failure").dump());
      }
      std::erase(text, '"');
      return text == expected;
    });
    EXPECT_EQ(text, expected);
  };
  wait_for_channels("wan0 up null; wan1 up null; wan2 up null; ");
  // The keepalives use the fastest channel, so the agent notices this failure at once.
  apply_faults({make_blackhole("a", 0)});
  run_in_namespace(get_site_namespace(), {"ip", "address", "flush", "dev", "wan2"});
  const std::string expected = "wan0 down no_answer; wan1 up null; wan2 down no_address; ";
  wait_for_channels(expected);

  const size_t owner_index = get_owner_index();
  std::ignore = run_ctl({"drain", fmt::format("server-{}", owner_index)});
  wait_for_channels(expected);

  std::ofstream(directory / "site-0.toml", std::ios::app) << "[[channels]]\ninterface = 'wwan9'\n";
  restart_sites();
  wait_for_channels(expected + "wwan9 down no_interface; ");
  EXPECT_THAT(show_bundle().at("diagnosis").dump(),
              testing::HasSubstr("channel 3 (wwan9) is down: the router has no such interface"));

  apply_faults({make_blackhole("f", 0)});
  wait_for_channels("wan0 down site_silent; wan1 down site_silent; wan2 down site_silent; wwan9 down site_silent; ");
}

TEST_F(UplinkTest, FailingSocketDoesNotDelayTheOthers) {
  start_lab({.channels = {"a", "b"}});
  const double normal_rtt_ms = measure_median_rtt_ms();
  // Every send on this interface now returns an error.
  run_in_namespace(get_site_namespace(),
                   {"nft", "table ip test { chain fail { type filter hook output priority 0; oifname wan1 drop; }; }"});
  // Each measurement lasts 2 s.
  for (int round = 0; round < 5; ++round) EXPECT_LT(measure_median_rtt_ms(), normal_rtt_ms + 5) << "round " << round;
}

TEST_F(UplinkTest, Ipv6UplinkJoinsBesideIpv4AndCarriesFullSizePackets) {
  start_lab({.server_keys = "publication = 'dns'", .channels = {"a", "b"}});
  add_ipv6_uplink();
  apply_faults({"kind = 'server_crash', servers = [0], duration_s = 0.1"});
  restart_sites();
  ASSERT_TRUE(wait_until([&] { return has_logged("site-0", "channel 2 has joined"); }));
  ASSERT_TRUE(wait_until([&] { return can_ping_core() && list_entry_servers().size() == 3; }));
  EXPECT_THAT(show_channel(2).at("site_address").get<std::string>(), testing::StartsWith("[fd01::2]:"));

  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  apply_faults({make_blackhole("a", 0), make_blackhole("b", 0)});
  EXPECT_TRUE(connection.wait_for_delivery());
  EXPECT_THAT(run_in_namespace(get_site_namespace(), {"ping", "-c20", "-i0.05", "-Mdo", "-s1472", core_ipv4_address}),
              testing::HasSubstr(" 20 received"));
  expect_complete_delivery(connection);
}

TEST_F(UplinkTest, SiteRejoinsWithAnyWallClock) {
  start_lab({.channels = {"a", "b"}});
  const std::string address = get_site_address();
  apply_faults({"kind = 'site_power_loss', sites_percent = 100, redial_window_s = 0"});
  ASSERT_TRUE(wait_until([&] { return !can_ping_core(); }));
  // Each clock is behind the one of the previous session.
  for (const char* const clock : {"+1d", "-1d", "@1970-01-02 00:00:00"}) {
    const std::string preload = run_checked_command({"faketime", "-m", "-f", clock, "sh", "-c", "printf $LD_PRELOAD"});
    const Process agent(
        {.arguments = {"ip", "netns", "exec", get_site_namespace(), "env", "LD_PRELOAD=" + preload,
                       fmt::format("FAKETIME={}", clock), "FAKETIME_DONT_FAKE_MONOTONIC=1",
                       STACKBOND_PROGRAM_DIRECTORY "/stackbond-agent", "--config", directory / "site-0.toml"},
         .output_path = directory / "site-0.log"});
    EXPECT_TRUE(wait_until([&] { return can_ping_core(); })) << clock;
    EXPECT_THAT(run_in_namespace(get_site_namespace(), {"ip", "address", "show", "bond0"}),
                testing::HasSubstr("inet " + address + "/"));
  }
  EXPECT_TRUE(has_logged("site-0", "1970-01-02"));
}

}  // namespace
}  // namespace stackbond::lab
