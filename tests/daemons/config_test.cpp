#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "agent/daemon/agent_config.h"
#include "gateway/daemon/gateway_config.h"
#include "server/daemon/server_config.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

constexpr std::string_view server_text = R"(version = 1
id = 7
name = "server-7"
group_key_file = "test.key"
identity_key_file = "test.key"
published_addresses = ["192.0.2.1:4700", "[2001:db8::1]:4700"]
control_address = "10.0.0.1:4701"
tunnel_address = "10.0.0.1:4702"
workers = 3
seed_bid = 60
max_bundles = 10
max_channels = 20
max_buffer_mib = 4096
direct_return = false
fabric_mtu = 9000
idle_timeout_s = 5
gap_timeout_ms = 400
[ledger]
endpoints = ["10.0.0.1:2379"]
)";

constexpr std::string_view gateway_text = R"(version = 1
id = 2
name = "gateway-2"
group_key_file = "test.key"
trunk_address = "10.0.1.1:4703"
[ledger]
endpoints = ["10.0.0.1:2379"]
[core_port]
kind = "geneve"
local_address = "10.1.0.1:6081"
remote_address = "10.1.0.2:6081"
)";

constexpr std::string_view agent_text = R"(version = 1
subscriber_id = 9
private_key_file = "test.key"
group_public_key = "AgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA="
server = "192.0.2.1:4700"
routes = ["198.18.0.0/15", "::/0"]
[[channels]]
interface = "wan0"
[[channels]]
source_address = "10.2.0.2"
policy = "backup"
)";

struct WrongSetting {
  std::string_view original_text;
  std::string_view replacement_text;
  std::string_view expected_error;
};

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { write_key_file(directory_ / "test.key", Key{1}); }

  [[nodiscard]] ConfigFile parse_text(std::string_view text) const { return {directory_ / "test.toml", text}; }

  void expect_errors(const std::function<void(const ConfigFile&)>& read_config, std::string_view text,
                     const std::vector<WrongSetting>& settings) const {
    for (const WrongSetting& setting : settings) {
      const ConfigFile file =
          parse_text(boost::replace_first_copy(std::string(text), setting.original_text, setting.replacement_text));
      const std::string expected_start = (directory_ / "test.toml:").string() + std::string(setting.expected_error);
      EXPECT_THAT([&] { read_config(file); }, testing::ThrowsMessage<ConfigError>(testing::StartsWith(expected_start)));
    }
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, ReadsEveryServerKey) {
  const ServerConfig config = read_server_config(parse_text(server_text));
  const ServerOptions& options = config.options;
  EXPECT_EQ(options.server_id, ServerId{7});
  EXPECT_EQ(options.name, "server-7");
  EXPECT_EQ(options.group_key, Key{1});
  EXPECT_EQ(options.identity.public_key, KeyPair::from_private_key(Key{1}).public_key);
  EXPECT_EQ(options.published_addresses.at(1).to_string(), "[2001:db8::1]:4700");
  EXPECT_EQ(options.control_address.port, 4701);
  EXPECT_EQ(options.tunnel_address.port, 4702);
  EXPECT_EQ(options.worker_count, 3);
  EXPECT_EQ(options.seed_bid.get_value(), 60);
  EXPECT_EQ(options.max_bundles, 10);
  EXPECT_EQ(options.max_channels, 20);
  EXPECT_EQ(options.max_buffer_bytes, size_t{1} << 32);
  EXPECT_FALSE(options.is_direct_return_enabled);
  EXPECT_EQ(options.fabric_mtu, 9000);
  EXPECT_EQ(options.idle_timeout, 5s);
  EXPECT_EQ(options.link.gap_timeout, 400ms);
  EXPECT_THAT(config.ledger.endpoints, testing::ElementsAre("10.0.0.1:2379"));
}

TEST_F(ConfigTest, NamesTheLineOfAWrongServerSetting) {
  expect_errors(read_server_config, server_text,
                {{"version = 1", "version = 2", "1: version: this release reads version 1"},
                 {"id = 7", "id = 0", "2: id: expected an integer from 1 to 65535"},
                 {"server-7", "", "3: name: expected 1 to 64 characters"},
                 {"group_key_file = \"test", "group_key_file = \"absent", "4: group_key_file: "},
                 {"192.0.2.1", "0.0.0.0", "6: published_addresses[0]: expected a specific address"},
                 {":4701", ":0", "7: control_address: expected a specific address"},
                 {":4702", ":4701", "8: tunnel_address: 10.0.0.1:4701 is used twice"},
                 {"workers", "worker", "9: worker: unknown key"},
                 {"= 60", "= 10000", "10: seed_bid: expected 'default'"},
                 {"= 4096", "= 2", "13: max_buffer_mib: expected an integer from 3"}});
}

TEST_F(ConfigTest, ReadsAGeneveCorePort) {
  const GatewayConfig config = read_gateway_config(parse_text(gateway_text));
  EXPECT_EQ(config.options.gateway_id, GatewayId{2});
  EXPECT_EQ(config.options.trunk_address.to_string(), "10.0.1.1:4703");
  EXPECT_EQ(std::get<GeneveLinkConfig>(config.core_port.link).remote_address.to_string(), "10.1.0.2:6081");
}

TEST_F(ConfigTest, ReadsAnIpCorePortAndThePrivateAddresses) {
  std::string text(gateway_text.substr(0, gateway_text.find("kind")));
  text = "private_prefixes = ['10.0.0.0/16']\n" + text + "kind = 'ip'\nrouters = ['10.1.0.1', 'fd00::1']\n";
  const CorePortConfig config = read_gateway_config(parse_text(text)).core_port;
  EXPECT_EQ(std::get<IpLinkConfig>(config.link).routers.at(1).to_string(), "fd00::1");
  EXPECT_EQ(config.private_prefixes.at(0).to_string(), "10.0.0.0/16");
  EXPECT_EQ(config.private_hosts, (std::vector<std::string>{"10.0.1.1", "10.0.0.1"}));
  expect_errors(read_gateway_config, text,
                {{"fd00", "fe80", "11: core_port.routers[1]: expected an address that is not link-local"},
                 {"0.0/16", "0.1/16", "1: private_prefixes[0]"}});
}

TEST_F(ConfigTest, NamesTheLineOfAWrongGatewaySetting) {
  expect_errors(read_gateway_config, gateway_text,
                {{"geneve", "tun", "8: core_port: missing key device"},
                 {"geneve", "vxlan", "9: core_port.kind: expected one of 'ip', 'tun', 'geneve'"},
                 {"\"geneve\"", "\"tun\"\ndevice = \"core0\"", "11: core_port.local_address: unknown key"},
                 {"10.1.0.2", "[2001:db8::2]", "11: core_port.remote_address: expected the address family"}});
}

TEST_F(ConfigTest, ReadsAnAgent) {
  const AgentConfig config =
      read_agent_config(parse_text(boost::replace_first_copy(std::string(agent_text), "192.0.2.1", "bond.example")));
  EXPECT_EQ(config.options.bundle_id, BundleId{9});
  EXPECT_EQ(config.options.group_public_key, Key{2});
  EXPECT_EQ(config.server.to_string(), "bond.example:4700");
  EXPECT_EQ(config.device, "stackbond0");
  EXPECT_EQ(config.routes.size(), 2);
  EXPECT_EQ(config.uplinks.at(0).interface, "wan0");
  EXPECT_EQ(config.uplinks.at(1).source_address, IpAddress::parse("10.2.0.2"));
  EXPECT_THAT(config.options.channel_policies, testing::ElementsAre(ChannelPolicy::normal, ChannelPolicy::backup));
}

TEST_F(ConfigTest, NamesTheLineOfAWrongAgentSetting) {
  expect_errors(read_agent_config, agent_text,
                {{"AgAA", "", "4: group_public_key: expected a 32-byte key"},
                 {":4700", "", "5: server: expected HOST:PORT"},
                 {"192.0.2.1", "192.0.2.300", "5: server: expected HOST:PORT"},
                 {"192.0.2.1", "udp://bond.example", "5: server: expected HOST:PORT"},
                 {"198.18", "198.19", "6: routes[0]: 198.19.0.0/15 has address bits set"},
                 {"interface = \"wan0\"", "", "7: channels[0]: missing key interface or source_address"},
                 {"wan0", "sixteen-character", "8: channels[0].interface: expected 1 to 15 characters"},
                 {"wan0", "stackbond0", "8: channels[0].interface: stackbond0 is the agent's own device"},
                 {"10.2.0.2", "2001:db8::2", "10: channels[1].source_address: expected the address family"}});
}

}  // namespace
}  // namespace stackbond
