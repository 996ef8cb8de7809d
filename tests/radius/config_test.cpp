#include <gmock/gmock.h>

#include "net/files.h"
#include "provisioning/radius_config.h"
#include "tests/support/temporary_directory.h"

namespace stackbond::radius {
namespace {

class RadiusConfigTest : public testing::Test {
 protected:
  GroupOptions read_options(const std::string& text) {
    write_file_atomically(directory_ / "secret", "secret\n");
    write_file_atomically(directory_ / "radius.toml", text);
    const ConfigFile file(directory_ / "radius.toml");
    GroupOptions options = read_group_options(file.get_root());
    file.reject_unknown_keys();
    return options;
  }

  TemporaryDirectory directory_;
  const std::string required_keys_ =
      "accounting_servers = ['10.0.0.4:1813']\nsecret_file = 'secret'\nnas_address = '10.0.0.2'\n";
};

TEST_F(RadiusConfigTest, ReadsTheMappingThatItWrites) {
  const GroupOptions planned_options = read_options(required_keys_ + R"(
block_attributes = []
ignored_attributes = ['Filter-Id=a "b"*', 'Cisco-AVPair']
block_prefixes = ['172.31.0.0/24']
default_down_mbps = 2.048
require_message_authenticator = false
)");
  const GroupOptions options = read_options(format_group_options(planned_options, "secret"));
  EXPECT_THAT(options.block_attributes, testing::IsEmpty());
  EXPECT_THAT(options.ignored_attributes, testing::ElementsAre(R"(Filter-Id=a "b"*)", "Cisco-AVPair"));
  EXPECT_THAT(options.block_prefixes, testing::ElementsAre(IpPrefix::parse("172.31.0.0/24")));
  EXPECT_EQ(std::pair(options.default_rates.down_rate_kbps, options.default_rates.up_rate_kbps), std::pair(2048U, 0U));
  EXPECT_EQ(options.requires_message_authenticator, false);
}

TEST_F(RadiusConfigTest, NamesTheKeyOfABadValue) {
  for (const std::string line :
       {"block_attributes = ['Filter-Id = unpaid']", "block_attributes = ['Filter-Id= unpaid']",
        "ignored_attributes = ['=gold']", "block_prefixes = ['2001:db8::/32']", "block_prefixes = ['10.250.0.1/16']",
        "default_up_mbps = 0"}) {
    EXPECT_THAT([&] { read_options(required_keys_ + line); },
                testing::ThrowsMessage<ConfigError>(testing::HasSubstr(line.substr(0, line.find(' ')))));
  }
}

}  // namespace
}  // namespace stackbond::radius
