#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "ctl/setup/group_files.h"
#include "gateway/daemon/gateway_config.h"
#include "net/files.h"
#include "server/daemon/server_config.h"
#include "supervisor/daemon/supervisor_config.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class InitTest : public testing::Test {
 protected:
  // Runs `init` on the example plan with `old_text` replaced.
  void run_init(const std::string& old_text = {}, const std::string& new_text = {}) const {
    const std::string plan = read_whole_file(STACKBOND_SOURCE_DIRECTORY "/packaging/examples/group.toml");
    write_group_files(read_group_plan(ConfigFile("plan.toml", absl::StrReplaceAll(plan, {{old_text, new_text}}))),
                      directory_.get_path());
  }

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

  run_init(R"(bgp = { router_address = ["10.0.0.253", )", "geneve_device = 'eth0'\nbgp = { router_address = [");
  const auto geneve = std::get<GeneveLinkConfig>(read_core_port("core-2").link);
  EXPECT_EQ(geneve.local_address.to_string(), "10.0.0.2:6081");
  EXPECT_EQ(geneve.remote_address.address, router);
  EXPECT_THAT(read_whole_file(directory_ / "routers/10.0.0.254/geneve.ip"), HasSubstr("remote 10.0.0.2 "));
}

TEST_F(InitTest, UsesAHostsOwnLinksAtBothEnds) {
  run_init(R"("10.0.0.2", )", R"("10.0.0.2", links = [{ address = "10.0.0.130", router_address = "10.0.0.131" },)"
                              R"({ address = "10.0.0.132", router_address = "10.0.0.133" }], )");
  EXPECT_THAT(read_whole_file(directory_ / "hosts/core-2/bird.conf"),
              HasSubstr("local 10.0.0.132 as 64600; neighbor 10.0.0.133 as 64601;"));
  EXPECT_THAT(read_whole_file(directory_ / "routers/10.0.0.254/bird.conf"),
              HasSubstr("local 10.0.0.133 as 64601;\n  neighbor 10.0.0.132 as 64600;"));
}

TEST_F(InitTest, UsesLinkLocalNextHopsInEverySession) {
  run_init();
  for (const auto& [subdirectory, expected_text] :
       {std::pair{"hosts/core-2", "\n    next hop address fe80::1;"},
        std::pair{"routers/10.0.0.254", "next hop self; next hop address fe80::1;"}}) {
    const std::string text = read_whole_file(directory_ / subdirectory / "bird.conf");
    const size_t template_offset = text.find("template bgp session");
    EXPECT_THAT(text.substr(template_offset, text.find("\n}\n", template_offset) - template_offset),
                HasSubstr(expected_text));
  }
}

TEST_F(InitTest, UsesThePreferredSourceAsTheNextHopOnlyOnThePrivateNetwork) {
  run_init(R"("10.0.0.2", )", R"("10.0.0.2", links = [{ address = "10.0.0.130", router_address = "10.0.0.131" },)"
                              R"({ address = "10.0.0.132", router_address = "10.0.0.133" }], )");
  const auto has_rule = HasSubstr("bgp_next_hop = krt_prefsrc;");
  EXPECT_THAT(read_whole_file(directory_ / "hosts/core-1/bird.conf"), has_rule);
  EXPECT_THAT(read_whole_file(directory_ / "hosts/core-2/bird.conf"), testing::Not(has_rule));
}

TEST_F(InitTest, DisablesDuplicateAddressDetectionWhereBirdRuns) {
  run_init();
  for (const char* subdirectory : {"hosts/core-2", "routers/10.0.0.254"})
    EXPECT_THAT(read_whole_file(directory_ / subdirectory / "sysctl.conf"),
                HasSubstr("\nnet.ipv6.conf.*.accept_dad = 0\n"));
}

TEST_F(InitTest, RoutersInstallEachOthersDefaultRouteInAdvance) {
  run_init();
  // BGP's preference is 100.
  EXPECT_THAT(read_whole_file(directory_ / "routers/10.0.0.254/bird.conf"),
              testing::AllOf(HasSubstr("metric 2000000000;"), HasSubstr("table forwarding4; preference 50;"),
                             HasSubstr("table forwarding6; preference 50;")));
}

TEST_F(InitTest, NamesTheCauseOfAWrongPlan) {
  const std::vector<std::array<std::string, 3>> cases{
      {"id = 2", "id = 1", "same id, name or address as core-1"},
      {"\"core-2\"", "\"../core-2\"", "expected 1 to 56 letters"},
      {R"(3", roles = ["ledger", )", R"(3", roles = [)", "expected 1, 3 or 5 hosts with the role ledger, got 2"},
      {", \"gateway\"", "", "no host has the role gateway"},
      {"192.0.2.1:4700\"\nanycast_addresses", "bond.example.net:4700\"\n#", "public_address"},
      {"10.0.0.3", "10.0.1.3", "10.0.1.3 is outside private_prefixes"},
      {"10.0.0.0/24", "100.64.9.0/24", "overlaps the subscriber prefix 100.64.0.0/16"},
      {"fd00::/64", "fd00::/96", "expected a prefix length of 1 to 64"},
      {"10.0.0.253", "10.0.0.254", "10.0.0.254 is listed twice"},
      {"10.0.0.253", "fd00::253", "bgp needs IPv4 addresses"},
      {"64601", "64600", "external BGP"},
      {"bgp =", "#", "several gateways need bgp"},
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
