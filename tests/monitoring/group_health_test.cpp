#include "operations/group_health.h"

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "net/files.h"

namespace stackbond::ctl {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Three servers with 10 bundles each, and two gateways that are each other's standby.
class GroupHealth : public testing::Test {
 protected:
  GroupHealth() {
    for (int index = 0; index < 3; ++index) {
      Json& server = observation_.servers.emplace_back(Json::parse(R"({"state": "ready", "bundles": 10,
          "max_bundles": 30, "max_new_bundles": 20, "utilization_percent": 40, "unreachable_shards": []})"));
      server["name"] = "server-" + std::to_string(index);
      observation_.ledger_members["10.0.0." + std::to_string(index)] = true;
    }
    observation_.gateways = Json::parse(R"([
        {"name": "gateway-0", "state": "ready", "shards": [1, 2, 3], "standby_for": [4]},
        {"name": "gateway-1", "state": "ready", "shards": [4], "standby_for": [1, 2, 3]}])");
    for (Json& gateway : observation_.gateways)
      gateway.update(
          {{"shards_without_core_path", Json::array()}, {"shards_with_standby_on_same_host", Json::array()}});
    for (int id = 1; id <= 4; ++id)
      observation_.layout.group.shards[static_cast<ShardId>(id)].set_is_takeover_allowed(true);
    observation_.layout.address_capacity = 100;
    observation_.census = {{{"active", 30}}, 30};
  }

  static void mark_unreachable(Json& process) {
    const std::string name = process["name"];
    std::fill(process.begin(), process.end(), nullptr);
    process.update({{"name", name}, {"state", "unreachable"}, {"cause", name + " is unreachable"}});
  }

  // Returns "SEVERITY CODE: MESSAGE" for each problem.
  [[nodiscard]] std::vector<std::string> list_problems() const {
    std::vector<std::string> lines;
    const Json health = assess_group(observation_);
    for (const Json& problem : health["problems"]) {
      lines.push_back(format_value(problem["severity"]) + ' ' + format_value(problem["code"]) + ": " +
                      format_value(problem["message"]));
    }
    return lines;
  }

  GroupObservation observation_;
};

TEST_F(GroupHealth, HealthyGroupHasNoProblem) {
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  EXPECT_EQ(assess_group(observation_)["bundles"]["active"], 30);
}

TEST_F(GroupHealth, ReportsThatNoSiteIsConnectedUnlessNoneHasEverJoined) {
  const auto is_reported = testing::Contains(testing::StartsWith("critical no_site_connected: "));
  for (Json& server : observation_.servers) server["disconnected_bundles"] = 10;
  EXPECT_THAT(list_problems(), is_reported);
  observation_.servers[0]["disconnected_bundles"] = 9;
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  EXPECT_EQ(assess_group(observation_)["bundles"]["active"], 1);
  for (Json& server : observation_.servers) server.update({{"bundles", 0}, {"disconnected_bundles", 0}});
  observation_.census = {{{"offline", 30}}, 30};
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  observation_.census.expired_bundle_count = 1;
  EXPECT_THAT(list_problems(), is_reported);
}

TEST_F(GroupHealth, ReportsAGatewayWithoutRoomForEverySubscriber) {
  ledger::GatewayRecord& gateway = observation_.layout.group.gateways[GatewayId{1}];
  gateway.set_max_subscribers(30);
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  gateway.set_max_subscribers(29);
  EXPECT_THAT(list_problems(), ElementsAre(testing::StartsWith("critical gateway_full: ")));
}

TEST_F(GroupHealth, NamesTheCauseOfAServerThatIsNotReady) {
  observation_.servers[1].update({{"state", "not_ready"}, {"cause", "server-1 reaches no gateway"}});
  EXPECT_THAT(list_problems(), testing::Contains("warning process_not_ready: server-1 reaches no gateway"));
}

TEST_F(GroupHealth, BlamesAnUnservedShardOnNoServer) {
  mark_unreachable(observation_.gateways[1]);
  for (Json& server : observation_.servers) server["unreachable_shards"] = {4};
  observation_.servers[2]["unreachable_shards"] = {1, 3, 4};
  EXPECT_THAT(list_problems(),
              ElementsAre("critical shard_unserved: no gateway serves shard 4",
                          "warning process_down: gateway-1 is unreachable",
                          "warning shard_unreachable: server-2 does not reach the gateway of shards 1,3",
                          "warning shard_unprotected: no standby would take over shards 1-3"));
  EXPECT_EQ(assess_group(observation_)["capacity"]["spare_bundles"], 30);
}

TEST_F(GroupHealth, ShardNeedsAPathToTheCoreAndAStandbyOnAnotherHost) {
  observation_.gateways[0]["shards_with_standby_on_same_host"] = {2, 3};
  EXPECT_THAT(list_problems(),
              ElementsAre("warning shard_unprotected: the standby of shards 2-3 is on the host of the holder"));
  observation_.gateways[1]["shards_without_core_path"] = {4};
  EXPECT_EQ(assess_group(observation_)["shards"], Json::parse(R"({"total": 4, "served": 3, "protected": 1})"));
}

TEST_F(GroupHealth, TellsAFloodFromAScan) {
  auto& rates =
      observation_.gateway_drop_rates["gateway-0"] = {{"flood", 0}, {"unassigned_address", 3000}, {"overload", 0}};
  EXPECT_THAT(list_problems(), testing::IsEmpty());
  rates["unassigned_address"] = 2e6;
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("flood: gateway-0 is dropping a flood")));
  rates = {{"flood", 5e4}, {"unassigned_address", 0}, {"overload", 5e4}};
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("gateway_overloaded"), HasSubstr("flood")));
}

TEST_F(GroupHealth, NamesOnlyTheOverloadedHost) {
  observation_.gateways[1]["is_overloaded"] = true;
  EXPECT_THAT(list_problems(), ElementsAre("warning gateway_overloaded: a thread of gateway-1 is short of CPU time"));
  observation_.gateways[1]["is_overloaded"] = false;
  observation_.servers[2]["is_overloaded"] = true;
  observation_.gateway_drop_rates["gateway-0"] = {{"flood", 0}, {"unassigned_address", 0}, {"overload", 5e4}};
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("server_overloaded: a worker of server-2")));
}

TEST_F(GroupHealth, BundlesOfSilentOwnersAreUnknown) {
  mark_unreachable(observation_.servers[0]);
  EXPECT_EQ(assess_group(observation_)["bundles"]["active"], 20);
  EXPECT_EQ(assess_group(observation_)["bundles"]["unknown"], 10);
  for (Json& server : observation_.servers) mark_unreachable(server);
  EXPECT_EQ(assess_group(observation_)["bundles"]["active"], 0);
  EXPECT_EQ(assess_group(observation_)["bundles"]["unknown"], 30);
  EXPECT_EQ(list_problems().front(), "critical no_server: no server is ready");
}

TEST_F(GroupHealth, NamesLedgerMembersOnlyWhileThereIsAQuorum) {
  observation_.ledger_members["10.0.0.1"] = false;
  EXPECT_THAT(list_problems(), ElementsAre("warning ledger_member_down: ledger member 10.0.0.1 does not answer"));
  for (auto& [endpoint, is_ready] : observation_.ledger_members) is_ready = false;
  observation_.ledger_age = 7s;
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("critical ledger_unavailable")));
  EXPECT_EQ(assess_group(observation_)["ledger"]["data_age_s"], 7);
}

TEST_F(GroupHealth, ReportsAFullGroup) {
  observation_.servers[0]["state"] = "drained";
  observation_.servers[1].update({{"bundles", 20}, {"utilization_percent", 95}});
  observation_.servers[2]["bundles"] = 20;
  observation_.census = {{{"active", 40}, {"orphaned", 1}}, 100};
  EXPECT_THAT(list_problems(), ElementsAre(HasSubstr("critical bundles_orphaned"), HasSubstr("warning no_free_address"),
                                           HasSubstr("warning no_room"), HasSubstr("warning no_failover_capacity"),
                                           HasSubstr("warning server_overloaded: a worker of server-1"),
                                           "notice maintenance: server-0 is drained"));
}

TEST_F(GroupHealth, ExportsEachProblemWithEscapedLabels) {
  observation_.servers[0].update({{"name", "a\"b"}, {"state", "evicted"}});
  EXPECT_THAT(
      format_health_metrics(assess_group(observation_)),
      HasSubstr(
          R"(stackbond_problem{code="process_down",severity="warning",subject="a\"b",message="a\"b is evicted"} 1)"));
}

TEST_F(GroupHealth, NamesTheServerAtWhichOneSiteLosesDatagrams) {
  observation_.servers[1]["has_lossy_site"] = true;
  EXPECT_THAT(list_problems(), ElementsAre(testing::StartsWith("notice lossy_site: server-1 loses over 25%")));
}

TEST(ProblemCodes, HaveAnAlertUnlessTheyAreNoticesAndAreDocumented) {
  const std::string rules = read_whole_file(STACKBOND_SOURCE_DIRECTORY "/packaging/monitoring/alerts.yml");
  const std::string manual = read_whole_file(STACKBOND_SOURCE_DIRECTORY "/docs/monitoring.md");
  for (size_t index = 0; index < enumerator_count<ProblemCode>; ++index) {
    const auto code = static_cast<ProblemCode>(index);
    const std::string name(get_name(code));
    const bool has_rule =
        absl::StrContains(rules, "{code=\"" + name + '"') || absl::StrContains(rules, "code: " + name + '}');
    EXPECT_EQ(has_rule, get_severity(code) != Severity::notice) << name;
    EXPECT_NE(manual.find('`' + name + '`'), std::string::npos) << name;
  }
}

TEST(Capacity, AssumesThatTheLargestReadyServersFail) {
  const Json servers = Json::parse(R"([
    {"state": "ready", "bundles": 90, "max_bundles": 100, "max_new_bundles": 75},
    {"state": "ready", "bundles": 50, "max_bundles": 400, "max_new_bundles": 300},
    {"state": "ready", "bundles": 10, "max_bundles": 100, "max_new_bundles": 75},
    {"state": "ready", "bundles": 0, "max_bundles": 100, "max_new_bundles": 0},
    {"state": "drained", "bundles": 0, "max_bundles": 100, "max_new_bundles": 75},
    {"state": "evicted", "bundles": null, "max_bundles": 100, "max_new_bundles": null}])");
  EXPECT_EQ(compute_capacity(servers, 150)["spare_bundles"], 250);
  // Here the servers' own limits are lower than the group's.
  EXPECT_EQ(compute_capacity(servers, 0)["spare_bundles"], 315);
  for (const auto& [bundle_count, expected] : {std::pair(0, 2), {100, 2}, {101, 1}, {200, 1}, {201, 0}}) {
    EXPECT_EQ(compute_capacity(servers, bundle_count)["tolerated_server_failures"], expected) << bundle_count;
  }
}

TEST_F(GroupHealth, StandbyThatReachesNoServerProtectsNoShard) {
  observation_.gateways[1]["reaches_servers"] = false;
  EXPECT_THAT(list_problems(), ElementsAre("warning process_not_ready: gateway-1 reaches no server",
                                           "warning shard_unprotected: no standby would take over shards 1-3"));
}

TEST_F(GroupHealth, DrainedGatewayThatDoesNotAnswerIsInMaintenance) {
  Json& gateway = observation_.gateways.emplace_back(observation_.gateways[1]);
  gateway["name"] = "gateway-2";
  mark_unreachable(gateway);
  gateway["is_in_maintenance"] = true;
  EXPECT_THAT(list_problems(), ElementsAre("notice maintenance: gateway-2 is stopped"));
}

}  // namespace
}  // namespace stackbond::ctl
