#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "ctl/setup/group_files.h"
#include "ctl/setup/thread_counts.h"
#include "gateway/daemon/gateway_config.h"
#include "net/files.h"
#include "server/daemon/server_config.h"
#include "supervisor/daemon/supervisor_config.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class InitTest : public testing::Test {
 protected:
  // Runs `init` on the example plan with `old_text` replaced.
  void run_init(const std::string& old_text = {}, const std::string& new_text = {}) const {
    write_group_files(read_plan({{old_text, new_text}}), directory_.get_path());
  }

  static GroupPlan read_plan(const std::vector<std::pair<std::string, std::string>>& replacements) {
    const std::string plan = read_whole_file(STACKBOND_SOURCE_DIRECTORY "/packaging/examples/group.toml");
    return read_group_plan(ConfigFile("plan.toml", absl::StrReplaceAll(plan, replacements)));
  }

  [[nodiscard]] std::string read_file(const std::string& path) const { return read_whole_file(directory_ / path); }

  [[nodiscard]] ServerConfig read_server(const std::string& host) const {
    return read_server_config(ConfigFile(directory_ / "hosts" / host / "server.toml"));
  }

  [[nodiscard]] CorePortConfig read_core_port(const std::string& host) const {
    return read_gateway_config(ConfigFile(directory_ / "hosts" / host / "gateway.toml")).core_port;
  }

  TemporaryDirectory directory_;
};

TEST_F(InitTest, WritesPrivateFilesThatEveryProgramAccepts) {
  run_init("version = 1", "version = 1\nserver_settings = 'max_bundles = 77'");
  EXPECT_EQ(read_server("core-3").options.max_bundles, 77);
  EXPECT_EQ(read_server("core-3").options.identity.public_key, read_server("core-1").options.identity.public_key);
  EXPECT_EQ(read_gateway_config(ConfigFile(directory_ / "hosts/core-2/gateway.toml")).options.gateway_id, GatewayId{2});
  EXPECT_EQ(supervisor::read_supervisor_config(ConfigFile(directory_ / "hosts/core-2/ledger.toml")).endpoint,
            "10.0.0.2:2379");
  EXPECT_THAT(read_whole_file(directory_ / "hosts/core-2/bird.conf"),
              HasSubstr("local 10.0.0.2 as 64600; neighbor 10.0.0.253 as 64601;"));
  EXPECT_EQ(read_whole_file(directory_ / "hosts/core-2/server.ip"),
            "address replace 192.0.2.1 dev lo\naddress replace 2001:db8::1 dev lo\n");
  EXPECT_FALSE(exists(directory_ / "hosts/core-1/ledger-ca.key"));
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_.get_path())) {
    EXPECT_EQ(entry.status().permissions() & ~std::filesystem::perms::owner_all, std::filesystem::perms::none) << entry;
  }
}

TEST_F(InitTest, ChoosesTheThreadCountsForThePeakWithOneHostMissing) {
  const auto read_counts = [this](const std::string& keys) {
    run_init("version = 1", "version = 1\n" + keys);
    return std::pair<uint32_t, uint32_t>(
        read_server("core-1").options.worker_count,
        read_gateway_config(ConfigFile(directory_ / "hosts/core-1/gateway.toml")).options.thread_count);
  };
  EXPECT_THAT(read_counts("peak_gbps = 0.5"), testing::Pair(1, 1));
  EXPECT_THAT(read_counts("peak_gbps = 19"), testing::Pair(7, 4));
  EXPECT_THAT(read_counts("peak_gbps = 19\nserver_settings = 'workers = 3'\ngateway_settings = '# threads = 9'"),
              testing::Pair(3, 4));
  EXPECT_THAT([&] { read_counts("peak_gbps = 300"); }, ThrowsMessage<ConfigError>(HasSubstr("needs workers = 100")));
}

TEST_F(InitTest, SizesALargeGroupWithoutAPeakLikeThePublishedOne) {
  GroupPlan plan;
  EXPECT_EQ(format_worker_count(plan) + format_gateway_thread_count(plan), "");
  plan.hosts.insert(plan.hosts.end(), 24, {.is_server = true});
  plan.hosts.insert(plan.hosts.end(), 6, {.is_gateway = true});
  EXPECT_EQ(format_worker_count(plan) + format_gateway_thread_count(plan), "workers = 2\nthreads = 5\n");
}

TEST_F(InitTest, WritesTheRadiusFilesOfTheNamedHosts) {
  write_file_atomically(directory_ / "secret", "shared secret\r\n");
  const auto add_radius = [this](const std::string& keys) {
    run_init("version = 1", "version = 1\nradius = { nas_address = '10.0.0.2', secret_file = '" +
                                (directory_ / "secret").string() + "', " + keys + " }");
  };
  add_radius(R"(hosts = ['core-2'], accounting_servers = ['[fd00::4]:1813'], password = 'a"b\')");
  const radius::Config config = radius::read_config(ConfigFile(directory_ / "hosts/core-2/radius.toml"));
  EXPECT_EQ(config.options.secret, "shared secret");
  EXPECT_EQ(config.options.password, R"(a"b\)");
  EXPECT_THAT(config.options.coa_clients, testing::ElementsAre(IpAddress::parse("fd00::4")));
  EXPECT_FALSE(exists(directory_ / "hosts/core-1/radius.secret"));
  EXPECT_THAT([&] { add_radius("hosts = ['core-2']"); }, ThrowsMessage<ConfigError>(HasSubstr("or both")));
  EXPECT_THAT([&] { add_radius("hosts = ['core-9'], accounting_servers = ['10.0.0.4:1813']"); },
              ThrowsMessage<ConfigError>(HasSubstr("expected the name of a host")));
}

TEST_F(InitTest, KeepsTheKeysWhenAHostIsAdded) {
  run_init();
  const ServerConfig first = read_server("core-1");
  const std::string authority = read_whole_file(first.ledger.ca_file);
  run_init("hosts = [", "hosts = [{ id = 9, name = 'new', address = '10.0.0.9', roles = ['server'] },");
  EXPECT_EQ(read_server("new").options.group_key, first.options.group_key);
  EXPECT_EQ(read_server("new").options.identity.public_key, first.options.identity.public_key);
  EXPECT_EQ(read_whole_file(read_server("new").ledger.ca_file), authority);

  std::filesystem::remove_all(directory_ / "secrets");
  EXPECT_THAT([&] { run_init(); }, ThrowsMessage<std::runtime_error>(HasSubstr("new keys would lock out every site")));
}

TEST_F(InitTest, WritesThePlainIpPortUnlessGeneveIsNamed) {
  run_init();
  const IpAddress router = IpAddress::parse("10.0.0.254").value();
  EXPECT_THAT(std::get<IpLinkConfig>(read_core_port("core-1").link).routers,
              testing::ElementsAre(IpAddress::parse("10.0.0.253"), router));
  EXPECT_THAT(read_core_port("core-1").private_prefixes,
              testing::IsSupersetOf({IpPrefix::parse("10.0.0.0/24").value(), IpPrefix::parse("fd00::/64").value()}));

  write_group_files(
      read_plan(
          {{R"("10.0.0.253", )", ""}, {R"("fd00::253", )", ""}, {"hosts = [", "geneve_device = 'eth0'\nhosts = ["}}),
      directory_.get_path());
  const auto geneve = std::get<GeneveLinkConfig>(read_core_port("core-2").link);
  EXPECT_EQ(geneve.local_address.to_string(), "10.0.0.2:6081");
  EXPECT_EQ(geneve.remote_address.address, router);
  EXPECT_THAT(read_whole_file(directory_ / "routers/10.0.0.254/geneve.ip"), HasSubstr("remote 10.0.0.2 "));
}

TEST_F(InitTest, WritesTheTunPortWithoutBgp) {
  const char* plan = R"(version = 1
published_address = "192.0.2.1:4700"
subscriber_prefixes = ["100.64.0.0/16"]
hosts = [{ id = 1, name = "core-1", address = "127.0.0.2", roles = ["ledger", "server", "gateway"] }])";
  write_group_files(read_group_plan(ConfigFile("plan.toml", plan)), directory_.get_path());
  EXPECT_EQ(std::get<TunLinkConfig>(read_core_port("core-1").link).device, "sbcore0");
  EXPECT_EQ(read_server("core-1").bird.socket_path, "");

  EXPECT_THAT(
      [&] {
        read_group_plan(ConfigFile("plan.toml", absl::StrReplaceAll(plan, {{"127.0.0.2", "10.0.0.2"}})));
      },
      ThrowsMessage<ConfigError>(HasSubstr("private_prefixes is missing")));
}

TEST_F(InitTest, UsesAHostsOwnLinksAtBothEnds) {
  run_init("id = 2,",
           "id = 2, links = [{ address = '10.0.0.130', router_address = '10.0.0.131', ipv6_address = 'fd00::130', "
           "router_ipv6_address = 'fd00::131' }, { address = '10.0.0.132', router_address = '10.0.0.133', "
           "ipv6_address = 'fd00::132', router_ipv6_address = 'fd00::133' }],");
  EXPECT_THAT(
      read_file("hosts/core-2/bird.conf"),
      HasSubstr("local 10.0.0.132 as 64600; neighbor 10.0.0.133 as 64601; ipv6 { next hop address fd00::132; }"));
  EXPECT_THAT(read_file("routers/10.0.0.254/bird.conf"),
              AllOf(HasSubstr("local 10.0.0.133 as 64601;\n  neighbor 10.0.0.132 as 64600;"),
                    HasSubstr("next hop address fd00::133;")));
  EXPECT_THAT(
      read_file("routers/10.0.0.254/frr.conf"),
      AllOf(HasSubstr("neighbor 10.0.0.132 update-source 10.0.0.133\n"), HasSubstr("next-hop global fd00::133\n")));
  const Ipv6Link link = read_core_port("core-2").ipv6_links.at(1);
  EXPECT_EQ(link.local_address.to_string() + " " + link.router_address.to_string(), "fd00::132 fd00::133");
}

TEST_F(InitTest, NeedsIpv6AddressesUnlessThePrivateNetworkHasAnIpv6Prefix) {
  std::vector<std::pair<std::string, std::string>> replacements{{"router_ipv6_address", "#"},
                                                                {R"(ipv6_address = "fd00::2",)", ""}};
  const GroupPlan plan = read_plan(replacements);
  EXPECT_EQ(format_missing_ipv6_keys(plan), "bgp.router_ipv6_address, ipv6_address of core-2");
  write_group_files(plan, directory_.get_path());
  EXPECT_THAT(read_file("hosts/core-2/bird.conf"), Not(HasSubstr("next hop address")));
  EXPECT_THAT(read_core_port("core-2").ipv6_links, testing::IsEmpty());

  replacements.emplace_back(R"(["10.0.0.0/24", "fd00::/64"])", "[]");
  EXPECT_THAT([&] { read_plan(replacements); },
              ThrowsMessage<ConfigError>(HasSubstr("add these keys: bgp.router_ipv6_address, ipv6_address of core-2")));

  replacements.insert(replacements.end(), {{R"(, "2001:db8::1")", ""}, {R"(, "2001:db8:100::/40")", ""}});
  EXPECT_EQ(format_missing_ipv6_keys(read_plan(replacements)), "");
}

TEST_F(InitTest, WritesTheTimersAndThePasswordOfThePlan) {
  run_init("[bgp]", "[bgp]\nbfd_interval_ms = 300\nhold_time_s = 6\npassword = 'a+B/9='");
  for (const char* path : {"hosts/core-2/bird.conf", "routers/10.0.0.254/bird.conf"}) {
    EXPECT_THAT(read_file(path),
                AllOf(HasSubstr("interval 300 ms;"), HasSubstr("hold time 6;"), HasSubstr(R"(password "a+B/9=";)")));
  }
  EXPECT_THAT(read_file("routers/10.0.0.254/frr.conf"),
              AllOf(HasSubstr("receive-interval 300\n"), HasSubstr("10.0.0.2 timers 2 6\n"),
                    HasSubstr("10.0.0.2 password a+B/9=\n")));
  EXPECT_EQ(read_server("core-2").bird.bfd_interval_ms, 300);

  run_init("[bgp]", "[bgp]\nbfd_interval_ms = 0");
  for (const char* path : {"hosts/core-2/bird.conf", "routers/10.0.0.254/bird.conf", "routers/10.0.0.254/frr.conf"})
    EXPECT_THAT(read_file(path), Not(HasSubstr("bfd")));
}

TEST_F(InitTest, DisablesDuplicateAddressDetectionWhereBirdRuns) {
  run_init();
  for (const char* subdirectory : {"hosts/core-2", "routers/10.0.0.254"})
    EXPECT_THAT(read_whole_file(directory_ / subdirectory / "sysctl.conf"),
                HasSubstr("\nnet.ipv6.conf.*.accept_dad = 0\n"));
  EXPECT_THAT(read_whole_file(directory_ / "hosts/core-2/sysctl.conf"), HasSubstr("\nnet.ipv4.tcp_min_rtt_wlen = 2\n"));
}

TEST_F(InitTest, RoutersInstallEachOthersDefaultRouteInAdvance) {
  run_init();
  // BGP's preference is 100.
  EXPECT_THAT(read_whole_file(directory_ / "routers/10.0.0.254/bird.conf"),
              AllOf(HasSubstr("metric 2000000000;"), HasSubstr("table forwarding4; preference 50;"),
                    HasSubstr("table forwarding6; preference 50;")));
}

TEST_F(InitTest, HostsUseTheRoutersOfTheirZoneWhichMeetOnTheBackbone) {
  write_group_files(
      read_plan({{"id = 1,", "id = 1, zone = 'a',"},
                 {"id = 2,", "id = 2, zone = 'a',"},
                 {"id = 3,", "id = 3, zone = 'b',"},
                 {"[bgp]",
                  "[bgp]\nrouter_zone = ['a', 'b']\nrouter_backbone_address = ['10.0.0.201', '10.0.0.202']\n"
                  "router_backbone_ipv6_address = ['fd00::201', 'fd00::202']"}}),
      directory_.get_path());
  EXPECT_EQ(read_server("core-3").options.zone, "b");
  EXPECT_THAT(read_whole_file(directory_ / "hosts/core-1/sysctl.conf"), HasSubstr("tcp_congestion_control = bbr\n"));
  EXPECT_EQ(read_gateway_config(ConfigFile(directory_ / "hosts/core-2/gateway.toml")).options.zone, "a");
  EXPECT_EQ(supervisor::read_supervisor_config(ConfigFile(directory_ / "hosts/core-1/ledger.toml")).zone, "a");
  EXPECT_THAT(std::get<IpLinkConfig>(read_core_port("core-3").link).routers,
              testing::ElementsAre(IpAddress::parse("10.0.0.254")));
  EXPECT_THAT(read_file("routers/10.0.0.254/bird.conf"),
              AllOf(HasSubstr("'core-3'"), Not(HasSubstr("'core-1'")), HasSubstr("local 10.0.0.202 as 64601;"),
                    HasSubstr("if from = 10.0.0.201 then bgp_path.prepend(64601);")));
  EXPECT_THAT(read_file("routers/10.0.0.254/frr.conf"),
              AllOf(Not(HasSubstr("core-1")), HasSubstr("neighbor 10.0.0.201 update-source 10.0.0.202")));
}

TEST_F(InitTest, RoutersWithACoreSessionPassOnNoDefaultRouteOfTheKernel) {
  const std::string keys = R"([bgp]
      router_uplink_address = ['172.16.1.2', '172.16.2.2']
      router_uplink_ipv6_address = ['2001:db8:1::2', '2001:db8:2::2']
      core_address = ['172.16.1.1', '172.16.2.1']
      core_ipv6_address = ['2001:db8:1::1', '2001:db8:2::1']
      core_as = 64602)";
  run_init("[bgp]", keys);
  EXPECT_THAT(read_file("routers/10.0.0.254/bird.conf"),
              AllOf(HasSubstr("neighbor 172.16.2.1 as 64602;"), HasSubstr("via 172.16.2.1 bfd;"),
                    HasSubstr("gw = 2001:db8:2::1;"), Not(HasSubstr("learn;"))));
  EXPECT_THAT(read_file("routers/10.0.0.253/frr.conf"),
              AllOf(HasSubstr("neighbor 172.16.1.1 remote-as 64602"), Not(HasSubstr("redistribute"))));
  for (const auto& row : std::vector<std::array<std::string, 3>>{
           {"core_as = 64602", "", "core_as"},
           {"64602", "64602\nbfd_interval_ms = 0", "core_address needs BFD"},
           {"64602", "64601", "expected another number than router_as and host_as"},
           {", '172.16.2.1'", "", "expected one for each router_address: 2, got 1"},
           {"172.16.2.1", "172.16.2.2", "172.16.2.2 is router_uplink_address too"},
           {"172.16.2.1", "2001:db8::9", "expected an IPv4 address"},
           {"core_ipv6_address", "#", "IPv6 needs both core_ipv6_address and router_uplink_ipv6_address"}}) {
    const std::string wrong_keys = absl::StrReplaceAll(keys, {{row[0], row[1]}});
    EXPECT_THAT([&] { run_init("[bgp]", wrong_keys); }, ThrowsMessage<ConfigError>(HasSubstr(row[2])));
  }
}

TEST_F(InitTest, NamesTheCauseOfAWrongPlan) {
  const std::vector<std::array<std::string, 3>> cases{
      {"id = 2", "id = 1", "same id, name or address as core-1"},
      {"\"core-2\"", "\"../core-2\"", "expected 1 to 56 letters"},
      {"private_prefixes", "#", "private_prefixes is missing"},
      {"fd00::2\"", "fe80::2\"", "expected an IPv6 address in 2000::/3 or fc00::/7, got fe80::2"},
      {"fd00::2\"", "fd01::2\"", "fd01::2 is outside private_prefixes"},
      {"fd00::2\"", "fd00::1\"", "core-2 has the same ipv6_address as core-1"},
      {R"("fd00::253", )", "", "expected one for each router_address: 2, got 1"},
      {"id = 2,",
       "id = 2, links = [{ address = '10.0.0.130', router_address = '10.0.0.131' }, { address = '10.0.0.132', "
       "router_address = '10.0.0.133' }],",
       "add these keys: ipv6_address and router_ipv6_address in each link of core-2"},
      {"[bgp]", "[bgp]\npassword = 'a b'", "expected 1 to 80 letters"},
      {"id = 2,", "id = 2, zone = 'a',", "either core-1 and core-2 both have a zone, or neither"},
      {"[bgp]", "[bgp]\nrouter_zone = ['a', 'b']", "bgp.router_zone has no router for the zone of core-1"},
      {"[bgp]", "[bgp]\nrouter_zone = 'a'", "expected one for each router_address: 2, got 1"},
      {"[bgp]", "[bgp]\nrouter_backbone_address = ['10.0.0.8', '10.0.0.9']", "it needs router_zone"},
      {"[bgp]", "[bgp]\nhold_time_s = 2", "hold_time_s"},
      {"[bgp]", "[bgp]\nbfd_interval_ms = 5", "bfd_interval_ms"},
      {R"(3", roles = ["ledger", )", R"(3", roles = [)", "expected 1, 3 or 5 hosts with the role ledger, got 2"},
      {", \"gateway\"", "", "no host has the role gateway"},
      {"192.0.2.1:4700\"\nanycast_addresses", "bond.example.net:4700\"\n#", "public_address"},
      {"10.0.0.3", "10.0.1.3", "10.0.1.3 is outside private_prefixes"},
      {"10.0.0.0/24", "100.64.9.0/24", "overlaps the subscriber prefix 100.64.0.0/16"},
      {"fd00::/64", "fd00::/96", "expected a prefix length of 1 to 64"},
      {"10.0.0.253", "10.0.0.254", "10.0.0.254 is listed twice"},
      {"10.0.0.253", "fd00::253", "bgp needs IPv4 addresses"},
      {"64601", "64600", "external BGP"},
      {"[bgp]", "[other]", "several gateways need bgp"},
      {"id = 2,", "id = 2, links = [{ address = '10.0.0.2', router_address = '10.0.0.253' }],", "links"},
      {"version = 1", "version = 1\ngeneve_device = 'eth0'", "Geneve needs bgp with one router_address"},
      {"100.64.0.0/16", "100.64.0.1/16", "beyond its prefix length"},
      {"version = 1", "version = 1\nserver_settings = 'id = 5'", "core-1/server.toml"}};
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { run_init(entry[0], entry[1]); }, ThrowsMessage<ConfigError>(HasSubstr(entry[2])));
    EXPECT_FALSE(exists(directory_ / "hosts"));
  }
}

}  // namespace
}  // namespace stackbond
