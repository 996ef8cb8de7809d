#include <gmock/gmock.h>

#include "base/config_file.h"
#include "tests/scenario/sample_scenario.h"

namespace stackbond::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

std::string get_error(Replacements replacements, const std::string& suffix = "",
                      const ScenarioOverrides& overrides = {}) {
  try {
    make_sample_plan(replacements, suffix, overrides);
  } catch (const ConfigError& error) {
    return error.what();
  }
  return "no error";
}

std::string get_fault_error(const std::string& keys) { return get_error({}, "[[faults]]\nat_s = 1\n" + keys); }

TEST(Scenario, ReadsValuesAndDefaults) {
  const Scenario scenario = make_sample_plan().scenario;
  EXPECT_EQ(scenario.duration, 30s);
  EXPECT_EQ(scenario.scale, 1);
  EXPECT_EQ(scenario.profiles[1].name, "satellite");
  EXPECT_EQ(scenario.profiles[1].delay, 300ms);
  EXPECT_EQ(scenario.profiles[1].loss_burst_packets, 1);
  EXPECT_EQ(scenario.profiles[1].outage_period, 0s);
  EXPECT_THAT(scenario.groups[0].profile_indexes, ElementsAre(0, 0, 1));
  EXPECT_EQ(scenario.traffic.packet_mix.down[1].size, 1500);
}

TEST(Scenario, ScalesCountsAndRates) {
  const Scenario scenario = make_sample_plan({}, "", {.scale = 0.125, .traffic_scale = 0.5, .seed = 9}).scenario;
  EXPECT_EQ(scenario.groups[0].count, 13);
  EXPECT_EQ(scenario.servers.max_bundles, 10);
  EXPECT_EQ(scenario.servers.count, 3);
  EXPECT_DOUBLE_EQ(scenario.traffic.rate_mbps.down, 62.5);
  EXPECT_EQ(scenario.seed, 9);
  EXPECT_EQ(make_sample_plan({}, "", {.scale = 0.001}).sites.size(), 1);
  // 2200 * 0.07 is slightly above 154 in floating point.
  EXPECT_EQ(make_sample_plan({{"= 75", "= 2200"}}, "", {.scale = 0.07}).scenario.servers.max_bundles, 154);
}

TEST(Scenario, NamesFileLineAndCause) {
  EXPECT_EQ(get_error({{"delay_ms = 10", "delay_ms = 10\ndelay = 1"}}),
            "sample.toml:11: profiles.dsl.delay: unknown key");
  EXPECT_EQ(get_error({{"queue_ms = 60\n", ""}}), "sample.toml:7: profiles.dsl: missing key queue_ms");
  EXPECT_EQ(get_error({{"= 1492", "= 575"}}),
            "sample.toml:12: profiles.dsl.mtu_bytes: expected an integer from 576 to 9000, got 575");
  EXPECT_THAT(get_error({{"count = 3", "count = "}}), StartsWith("sample.toml:5: "));
  EXPECT_THROW(load_scenario("/nonexistent/scenario.toml"), ConfigError);
}

TEST(Scenario, ReadsTheScopeAndTheRuleOfFilterFaults) {
  const auto parse_fault = [](const std::string& keys) {
    return make_sample_plan({}, "[[faults]]\nat_s = 1\n" + keys).scenario.faults.at(0);
  };
  const Fault loss = parse_fault("kind = 'fabric_loss'\nloss_percent = 3");
  EXPECT_EQ(loss.filter_scope, FilterScope::fabric);
  EXPECT_EQ(loss.drop_rule, DropRule{.loss_percent = 3});
  const Fault mismatch = parse_fault("kind = 'fabric_mtu_mismatch'\ngateway = 1");
  EXPECT_TRUE(mismatch.is_gateway_fault());
  EXPECT_EQ(mismatch.drop_rule, DropRule{.mtu_bytes = 1500});
  const Fault block = parse_fault("kind = 'port_block'\nservers = [2]\nports = [4702]\nprotocol = 'udp'");
  EXPECT_TRUE(block.is_server_fault());
  EXPECT_EQ(block.drop_rule, (DropRule{.ports = {4702}, .protocol = TransportProtocol::udp}));
}

TEST(Scenario, ReadsZonesAndTheirFaults) {
  const std::string zones = "[zones]\ncount = 2\nround_trip_ms = 30\nloss_percent = 0.1\n[[faults]]\nat_s = 1\n";
  const Scenario scenario =
      make_sample_plan({}, zones + "kind = 'zone_partition'\nzone = 1\npeer_zones = [0]").scenario;
  EXPECT_EQ(scenario.servers.zones.round_trip, 30ms);
  EXPECT_EQ(scenario.servers.zones.loss_percent, 0.1);
  EXPECT_THAT(scenario.faults.at(0).peer_zone_indexes, ElementsAre(0));
  EXPECT_THAT(select_fault_servers(scenario.faults[0], std::vector<ServerCandidate>(3), 2), ElementsAre(2));
  EXPECT_THAT(get_error({}, zones + "kind = 'zone_crash'\nzone = 3"), HasSubstr("from 0 to 2, got 3"));
  EXPECT_THAT(get_error({}, zones + "kind = 'zone_partition'\nzone = 1\npeer_zones = [1]"), HasSubstr("another zone"));
  EXPECT_THAT(get_error({}, "[zones]\ncount = 4"), HasSubstr("zones.count: expected an integer from 1 to 3"));
  EXPECT_THAT(get_fault_error("kind = 'zone_crash'\nzone = 0"), HasSubstr("zones.count of at least 2"));
}

TEST(Scenario, RepeatsAFault) {
  const std::string keys = "kind = 'server_pause'\nservers = [1]\nduration_s = 0.1\nrepeat_count = 3\n";
  const std::vector<Fault> faults =
      make_sample_plan({}, "[[faults]]\nat_s = 1\nrepeat_period_s = 0.5\n" + keys).scenario.faults;
  ASSERT_EQ(faults.size(), 3);
  EXPECT_EQ(faults[2].start, 2s);
  EXPECT_EQ(faults[2].duration, 100ms);
  EXPECT_THAT(get_fault_error(keys + "repeat_period_s = 0.1"), HasSubstr("a duration_s below this period"));
  EXPECT_THAT(get_fault_error(keys + "repeat_period_s = 15"), HasSubstr("starts at 31 s"));
}

TEST(Scenario, RejectsFaultsWithoutAnEffectAndARaisedStallLimit) {
  EXPECT_THAT(get_fault_error("kind = 'fabric_mtu_mismatch'\nmtu_bytes = 9000"), HasSubstr("below fabric_mtu=9000"));
  EXPECT_THAT(get_fault_error("kind = 'port_block'\nservers = [0]\ngateway = 0"), HasSubstr("but not both"));
  EXPECT_THAT(get_fault_error("kind = 'gateway_partition'\npeers = 'sites'"), HasSubstr("no packets with the sites"));
  EXPECT_THAT(get_error({{"[servers]", "stall_limit_ms = 3001\n[servers]"}}), HasSubstr("stall_limit_ms: expected"));
}

TEST(Scenario, RejectsInvalidValues) {
  EXPECT_THAT(get_error({{"count = 3", "count = 3.0"}}), HasSubstr("servers.count: expected an integer"));
  EXPECT_THAT(get_error({{"delay_ms = 10", "delay_ms = nan"}}), HasSubstr("delay_ms: expected a number"));
  EXPECT_THAT(get_error({{"delay_ms = 10", "delay_ms = true"}}), HasSubstr("delay_ms: expected a number"));
  EXPECT_THAT(get_error({{"warmup_s = 5", "warmup_s = 30"}}), HasSubstr("less than duration_s"));
  EXPECT_THAT(get_error({{"delay_ms = 10", "delay_ms = 10\noutage_ms = 5"}}), HasSubstr("below outage_period_s"));
  EXPECT_THAT(get_error({{R"("dsl", "dsl", )", ""}}), HasSubstr("at least 2 elements"));
  EXPECT_THAT(get_error({{R"("satellite"])", R"("fiber"])"}}), HasSubstr("channels[2]: expected one of"));
  EXPECT_THAT(get_error({{"[40, 25]", "[39, 25]"}}), HasSubstr("from 40 to 1500"));
  EXPECT_THAT(get_error({{"[40, 25]", "[40, 24]"}}), HasSubstr("sum to 99"));
  EXPECT_THAT(get_error({{"= 1000", "= 7000"}}), HasSubstr("exceeds the summed site caps"));
  EXPECT_THAT(get_error({{"interval_ms = 20", "interval_ms = 0.1"}}), HasSubstr("interactive flow exceeds"));
  EXPECT_THAT(get_error({}, "", {.scale = 2}), StartsWith("--scale: expected"));
}

TEST(Scenario, AcceptsOnlyTheKeysOfEachFaultKind) {
  EXPECT_THAT(get_fault_error("kind = 'flood'"), HasSubstr("faults[0].kind: expected one of"));
  EXPECT_THAT(get_fault_error("kind = 'server_crash'"), HasSubstr("missing key servers"));
  EXPECT_THAT(get_fault_error("kind = 'server_crash'\nservers = [3]"), HasSubstr("from 0 to 2"));
  EXPECT_THAT(get_fault_error("kind = 'server_crash'\nservers = 'listed'"), HasSubstr("expected one of"));
  EXPECT_THAT(get_fault_error("kind = 'server_pause'\nservers = [0]\ndirection = 'both'"), HasSubstr("unknown key"));
  EXPECT_THAT(get_fault_error("kind = 'channel_slowdown'\nsites_percent = 1\nprofile = 'dsl'"),
              HasSubstr("rate_percent"));
  EXPECT_THAT(get_error({{R"("satellite"])", R"("dsl"])"}},
                        "[[faults]]\nat_s = 1\nkind = 'channel_stall'\nsites_percent = 1\nprofile = 'satellite'"),
              HasSubstr("no selected group has a channel"));
  EXPECT_THAT(get_error({}, "[[faults]]\nat_s = 31\nkind = 'ledger_stop'"), HasSubstr("from 0 to 30"));
}

TEST(Scenario, OrdersFaultsByStartThenByFile) {
  const auto faults = make_sample_plan({}, R"(
    [[faults]]
    kind = "server_partition"
    at_s = 9
    servers = [2]
    peers = [0, 1]
    direction = "inbound"
    [[faults]]
    kind = "server_pause"
    at_s = 9
    servers = "most_bundles"
    [[faults]]
    kind = "server_crash"
    at_s = 8.5
    duration_s = 2
    servers = [0])")
                          .scenario.faults;
  ASSERT_EQ(faults.size(), 3);
  EXPECT_EQ(faults[0].start, 8500ms);
  EXPECT_EQ(faults[0].duration, 2s);
  EXPECT_THAT(faults[1].peer_indexes, ElementsAre(0, 1));
  EXPECT_EQ(faults[1].direction, FaultDirection::inbound);
  EXPECT_EQ(faults[1].duration, std::nullopt);
  EXPECT_EQ(faults[2].server_selector, ServerSelector::most_bundles);
}

void expect_valid_files(const std::filesystem::path& directory) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_NO_THROW(load_scenario(entry.path())) << entry.path();
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST(Scenario, LoadsTheFilesOfTheRepository) { expect_valid_files(STACKBOND_SOURCE_DIRECTORY "/lab/scenarios"); }

TEST(Scenario, LoadsTheSharedFiles) {
  const std::filesystem::path directory = STACKBOND_SOURCE_DIRECTORY "/../shared/scenarios";
  ASSERT_TRUE(std::filesystem::exists(directory)) << directory << " does not exist";
  expect_valid_files(directory);
}

}  // namespace
}  // namespace stackbond::lab
