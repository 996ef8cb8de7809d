#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include <csignal>
#include <regex>

#include "lab/deployment/address_plan.h"
#include "lab/deployment/files.h"
#include "ledger/keys.h"
#include "net/files.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

using nlohmann::json;
using testing::FieldsAre;
using testing::HasSubstr;

constexpr const char* ctl_program = STACKBOND_PROGRAM_DIRECTORY "/stackbondctl";
const std::filesystem::path monitoring_directory = STACKBOND_SOURCE_DIRECTORY "/packaging/monitoring";

// Every client runs in the lab's management namespace, from which nothing outside the lab is reachable.
class MonitoringTest : public LabTest {
 protected:
  [[nodiscard]] std::vector<std::string> make_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {"ip", "netns", "exec", absl::StrReplaceAll(get_core_namespace(), {{"-core", "-management"}})});
    return arguments;
  }

  // Returns the body and the status code, separated by a space.
  [[nodiscard]] std::string fetch_url(const std::string& url, bool has_token = true) const {
    const std::string header = "Authorization: Bearer " + read_whole_file(directory / "monitoring.token");
    return run_command(make_command({"curl", "-s", "--noproxy", "*", "-H", "@-", "-w", " %{http_code}", url}), nullptr,
                       has_token ? header : "")
        .output;
  }

  [[nodiscard]] std::string fetch_metrics(const std::string& address, const std::string& path = "/metrics") const {
    const std::string response = fetch_url("http://" + address + path);
    EXPECT_THAT(response, testing::EndsWith("\n 200"));
    return response.substr(0, response.rfind(' '));
  }

  [[nodiscard]] json query_prometheus(const std::string& expression) const {
    const CommandResult result =
        run_command(make_command({"promtool", "query", "instant", "-o", "json", "http://127.0.0.1:9090", expression}));
    return result.exit_status == 0 ? json::parse(result.output) : json::array();
  }

  [[nodiscard]] std::unique_ptr<Process> start_prometheus() const {
    write_text_file(directory / "alerts.yml",
                    absl::StrReplaceAll(read_whole_file(monitoring_directory / "alerts.yml"), {{"[1m]", "[3s]"}}));
    // The example has each gateway on a server's host.
    write_text_file(
        directory / "prometheus.yml",
        absl::StrReplaceAll(read_whole_file(monitoring_directory / "prometheus.yml"),
                            {{"15s", "500ms"}, {"60s", "500ms"}, {"0.1:4705", "1.1:4705"}, {"0.2:4705", "1.2:4705"}}));
    return std::make_unique<Process>(ProcessOptions{
        .arguments = make_command({"prometheus", "--config.file", directory / "prometheus.yml", "--storage.tsdb.path",
                                   directory / "prometheus", "--web.listen-address=127.0.0.1:9090"}),
        .output_path = directory / "prometheus.log"});
  }

  // Stores two hours of channel 0 of site-0 that end at `end_s`. In the first, it is up and carries 8 Mbit/s with 10%
  // loss, through a change of its owner. In the second, it is down.
  void store_old_history(int64_t end_s) const {
    std::string text;
    for (int minute = 0; minute <= 120; ++minute) {
      const int term_minutes = std::min(minute, 60) - (minute < 30 ? 0 : 30);
      const auto add_sample = [&](const char* name, double value) {
        text += fmt::format(R"(stackbond_channel_{}{{instance="{}",subscriber_id="1",channel="0"}} {} {})"
                            "\n",
                            name, minute < 30 ? "a" : "b", value, end_s - 60 * (120 - minute));
      };
      add_sample("up", minute < 60 ? 1 : 0);
      add_sample("down_bytes_total", 60e6 * term_minutes);
      add_sample("down_datagrams_total", 1000 * term_minutes);
      add_sample("lost_datagrams_total", 100 * term_minutes);
      if (minute < 60) add_sample("rtt_seconds", 0.04);
    }
    write_text_file(directory / "history.txt", text + "# EOF\n");
    run_checked_command(
        {"promtool", "tsdb", "create-blocks-from", "openmetrics", directory / "history.txt", directory / "prometheus"});
  }

  void expect_dashboard_data() const {
    const json dashboard = json::parse(read_whole_file(monitoring_directory / "dashboard.json"));
    for (const json& panel : dashboard.at("panels")) {
      const std::string expression =
          absl::StrReplaceAll(panel.at("targets").at(0).at("expr").get<std::string>(), {{"$__rate_interval", "1m"}});
      EXPECT_TRUE(wait_until([&] { return !query_prometheus(expression).empty(); })) << expression;
    }
  }

  [[nodiscard]] std::unique_ptr<Process> start_download() const {
    return std::make_unique<Process>(
        ProcessOptions{.arguments = {"ip", "netns", "exec", get_site_namespace(), "iperf3", "-c", core_ipv4_address,
                                     "-R", "-t600", "-C", "cubic"},
                       .output_path = directory / "iperf-client.log"});
  }

  // Writes `text` to the configuration of server-0, and waits for `expected_message` in its log.
  void reload_server(const std::string& text, const std::string& expected_message) const {
    write_text_file(directory / "server-0.toml", text);
    signal_server(0, SIGHUP);
    ASSERT_TRUE(wait_until([&] { return has_logged("server-0", expected_message); }));
  }

  [[nodiscard]] std::unique_ptr<Process> start_web() const {
    auto web = std::make_unique<Process>(
        ProcessOptions{.arguments = make_command({ctl_program, "--config", directory / "ctl.toml", "web"}),
                       .output_path = directory / "web.log"});
    EXPECT_TRUE(wait_until([&] { return has_logged("web", "serving http://127.0.0.1:4706/"); }));
    return web;
  }

  // `check_name` is a key of CHECKS in check_web_page.py.
  void check_web_page(const std::string& check_name) const {
    const std::unique_ptr<Process> web = start_web();
    const CommandResult result =
        run_command(make_command({"/usr/bin/python3", STACKBOND_SOURCE_DIRECTORY "/tests/end_to_end/check_web_page.py",
                                  check_name, STACKBOND_PROGRAM_DIRECTORY, directory, std::to_string(web->get_id())}));
    EXPECT_EQ(result.exit_status, 0) << result.output;
  }

  [[nodiscard]] std::string list_diagnosis_codes() const {
    const json bundle = show_bundle();
    std::string codes;
    for (const json& finding : bundle.at("diagnosis")) codes += finding.at("code").get<std::string>() + ' ';
    return codes;
  }
};

TEST_F(MonitoringTest, PrometheusScrapesTheLabAndAlertsOnAnOwnerCrash) {
  start_lab({.site_count = 3});
  const std::unique_ptr<Process> web = start_web();
  const std::unique_ptr<Process> prometheus = start_prometheus();
  const std::string channel_metrics =
      fetch_metrics(fmt::format("10.0.0.{}:4704", get_owner_index() + 1), "/metrics/channels");
  const std::string health_metrics = fetch_metrics("127.0.0.1:4706");
  const std::string server_metrics = fetch_metrics("10.0.0.1:4704");
  const std::string gateway_metrics = fetch_metrics("10.0.1.1:4705");
  for (const std::string& text : {server_metrics, gateway_metrics, health_metrics, channel_metrics}) {
    EXPECT_THAT(run_command({"promtool", "check", "metrics"}, nullptr, text), FieldsAre(0, ""));
  }
  const std::string rules = read_whole_file(monitoring_directory / "alerts.yml");
  const std::regex metric_name(R"(stackbond_\w+)");
  for (std::sregex_iterator match(rules.begin(), rules.end(), metric_name); match != std::sregex_iterator(); ++match) {
    // A healthy group has no series of this name. The crash below makes one.
    if (match->str() == "stackbond_problem") continue;
    EXPECT_THAT(server_metrics + gateway_metrics + health_metrics,
                testing::ContainsRegex("\n" + match->str() + "[ {]"));
  }
  EXPECT_THAT(fetch_url("http://10.0.0.1:4704/metrics", /*has_token=*/false), testing::EndsWith(" 401"));
  EXPECT_EQ(fetch_url("http://10.0.0.1:4704/readyz"), "ok\n 200");
  EXPECT_EQ(fetch_url("http://10.0.1.1:4705/readyz"), "ok\n 200");
  // Two jobs for each of three servers, two gateways and the health page.
  ASSERT_TRUE(wait_until([&] { return query_prometheus("up == 1").size() == 9; }, 30s));
  expect_dashboard_data();
  const std::string alert = R"(ALERTS{alertname="StackbondOwnerFailed", alertstate="firing"})";
  EXPECT_THAT(query_prometheus(alert), testing::IsEmpty());

  const json owner = show_bundle().at("owner");
  const size_t owner_index = get_owner_index();
  signal_server(owner_index, SIGKILL);
  EXPECT_TRUE(wait_until([&] { return !query_prometheus(alert).empty(); }));
  const std::string down_alert = fmt::format(R"(ALERTS{{alertname="StackbondProcessDown", subject={}}})", owner.dump());
  EXPECT_TRUE(wait_until([&] { return !query_prometheus(down_alert).empty(); }));
  ASSERT_TRUE(wait_until([&] { return can_ping_core(); }));
  const json bundle = show_bundle();
  const json& change = bundle.at("epochs").at(0);
  EXPECT_EQ(change.at("reason"), "owner_failure");
  EXPECT_EQ(change.at("previous_owner"), owner);
  EXPECT_EQ(change.at("bids").at(0).at("server"), bundle.at("owner"));
  EXPECT_TRUE(wait_until([&] { return run_ctl({"status"}).at("bundles").at("active") == 3; }));
  EXPECT_EQ(run_ctl({"status"}).at("capacity"),
            json::parse(R"({"spare_bundles": 23, "tolerated_server_failures": 1})"));

  apply_faults({"kind = 'ledger_stop'"});
  const std::string url = fmt::format("http://10.0.0.{}:4704", (owner_index + 1) % 3 + 1);
  EXPECT_TRUE(wait_until([&] { return fetch_url(url + "/readyz").ends_with("no quorum\n 503"); }));
  EXPECT_EQ(fetch_url(url + "/healthz"), "ok\n 200");
}

TEST_F(MonitoringTest, ReloadAppliesValidFilesAndKeepsTheBundle) {
  start_lab({.server_keys = "seed_bids = ['offload']"});
  for (const auto& [name, kind] :
       {std::pair("server-0", "server"), {"gateway-0", "gateway"}, {"site-0", "agent"}, {"ctl", "ctl"}}) {
    EXPECT_EQ(run_ctl({"config", "check", directory / fmt::format("{}.toml", name)}).at("kind"), kind);
  }
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  const json before = show_bundle();
  const std::string original = read_whole_file(directory / "server-0.toml");
  const auto get_max_bundles = [&] { return run_ctl({"show", "servers"}).at("servers").at(0).at("max_bundles"); };

  reload_server(absl::StrReplaceAll(original, {{"max_bundles = 20", "max_bundles = 7"},
                                               {"workers = 1", "workers = 2\nmax_channels = 9"},
                                               {"offload", "60"},
                                               {":4704", ":4714"}}),
                "only after a restart: keys=workers\n");
  EXPECT_TRUE(wait_until([&] { return get_max_bundles() == 7; }));
  EXPECT_EQ(run_ctl({"show", "servers"}).at("servers").at(0).at("seed_bid"), "60");
  EXPECT_THAT(fetch_metrics("10.0.0.1:4714"), testing::AllOf(HasSubstr("\nstackbond_config_last_reload_successful 1"),
                                                             HasSubstr("\nstackbond_server_max_channels 9")));

  reload_server(absl::StrReplaceAll(original, {{"offload", "forward-only"}}), "'forward-only' requires a restart");
  reload_server("unknown = 1\n" + original,
                "stays in effect: " + (directory / "server-0.toml:1: unknown: unknown key").string());
  EXPECT_THAT(run_command({ctl_program, "config", "check", directory / "server-0.toml"}),
              FieldsAre(2, HasSubstr("server-0.toml:1: unknown")));
  reload_server(absl::StrReplaceAll(original, {{":4704", ":4701"}}), "stays in effect: cannot bind 10.0.0.1:4701");
  EXPECT_THAT(fetch_metrics("10.0.0.1:4714"), HasSubstr("\nstackbond_config_last_reload_successful 0"));
  EXPECT_EQ(get_max_bundles(), 7);

  check_system_call(kill(read_topology().at("gateways").at(0).at("pid"), SIGHUP), "kill");
  EXPECT_TRUE(wait_until([&] { return has_logged("gateway-0", "reloaded the configuration"); }));
  expect_complete_delivery(upstream);
  EXPECT_EQ(show_bundle().at("epoch"), before.at("epoch"));
}

TEST_F(MonitoringTest, OperatorFindsWhatLimitsADownload) {
  start_lab({.site_count = 2, .channels = {"a", "b"}});
  const std::unique_ptr<Process> server = start_iperf_server();
  const std::unique_ptr<Process> download = start_download();
  EXPECT_TRUE(wait_until([&] { return list_diagnosis_codes().starts_with("channels_full "); }));
  apply_faults({make_blackhole("a", 0)});
  EXPECT_TRUE(wait_until([&] { return list_diagnosis_codes().starts_with("channels_full channel_down "); }));
  EXPECT_EQ(show_bundle(1).at("diagnosis").at(0).at("code"), "idle");

  const json busiest = run_ctl({"top", "--interval=1"}).at("bundles").at(0);
  EXPECT_EQ(busiest.at("name"), "site-0");
  EXPECT_GT(busiest.at("down_mbps"), 0);
  EXPECT_GT(run_ctl({"show", "loss"}).at("down").at("delivered_packets"), 0);

  const std::string path = directory / "site.pcapng";
  EXPECT_EQ(run_ctl({"capture", "site-0", "--output", path, "--count=300"}).at("packets"), 300);
  const std::string filter = fmt::format(
      "tcp.port == 5201 && frame.comment contains \"epoch\" && ((frame.packet_flags_direction == 1 && ip.src == {0}) "
      "|| (frame.packet_flags_direction == 2 && ip.dst == {0}))",
      get_site_address());
  const std::string lines =
      run_checked_command({"tshark", "-n", "-r", path, "-Y", filter, "-T", "fields", "-e", "frame.interface_name"});
  EXPECT_EQ(std::ranges::count(std::vector<std::string>(absl::StrSplit(lines, '\n')), "site-0"), 300);
}

TEST_F(MonitoringTest, DiagnosisNamesAChannelThatHasSlowedDownAndNoOther) {
  start_lab({.channels = {"a", "b", "f"}});
  const std::unique_ptr<Process> server = start_iperf_server();
  const std::unique_ptr<Process> download = start_download();
  ASSERT_TRUE(wait_until([&] { return show_bundle().at("channels").at(1).at("peak_mbps") > 4; }));
  apply_faults({"kind = 'channel_slowdown', sites_percent = 100, profile = 'b', rate_percent = 20"});
  const auto list_degraded_channels = [&] {
    const json bundle = show_bundle();
    std::string names;
    for (const json& finding : bundle.at("diagnosis")) {
      if (finding.at("code") == "channel_degraded") names += finding.at("message").get<std::string>().substr(0, 16);
    }
    return names;
  };
  ASSERT_TRUE(wait_until([&] { return !list_degraded_channels().empty(); }));
  int correct_count = 0;
  for (int index = 0; index < 30; ++index, std::this_thread::sleep_for(100ms)) {
    correct_count += list_degraded_channels() == "channel 1 (wan1)";
  }
  EXPECT_GE(correct_count, 27);
  // The router has sent its multicast listener reports by now.
  EXPECT_EQ(show_bundle().at("up").at("source_rejected_packets"), 0);
}

TEST_F(MonitoringTest, HistoryShowsLastWeekAndThePresent) {
  start_lab({.channels = {"a", "b"}});
  const auto show_history = [&](const std::string& from, const std::string& to) {
    return run_command(make_command(
        {ctl_program, "-c", directory / "ctl.toml", "--json", "show", "bundle", "site-0", "--from", from, "--to", to}));
  };
  EXPECT_THAT(show_history("1h", "now"),
              FieldsAre(1, HasSubstr("from Prometheus at http://127.0.0.1:9090: no answer")));
  EXPECT_THAT(show_history("1h", "2h"), FieldsAre(2, HasSubstr("from: expected a time in the past and before")));
  const absl::Time end = absl::Now() - absl::Hours(24 * 6 + 12);
  store_old_history(absl::ToUnixSeconds(end));
  const std::unique_ptr<Process> prometheus = start_prometheus();
  const std::unique_ptr<Process> server = start_iperf_server();
  const std::unique_ptr<Process> download = start_download();
  json channels;
  ASSERT_TRUE(wait_until(
      [&] {
        const CommandResult result = show_history("5m", "now");
        if (result.exit_status == 0) channels = json::parse(result.output).at("history").at("channels");
        return channels.size() == 2 && channels[1]["down_mbps"].back() > 0 && channels[1]["rate_mbps"].back() > 0;
      },
      30s));
  EXPECT_EQ(channels[1]["up_percent"].front(), nullptr);
  EXPECT_GT(channels[1]["up_percent"].back(), 0);
  EXPECT_GE(channels[1]["rtt_ms"].back(), 20);

  const json history =
      json::parse(show_history(absl::FormatTime(end - absl::Hours(2)), absl::FormatTime(end)).output).at("history");
  ASSERT_EQ(history.at("times").size(), 60);
  ASSERT_EQ(history.at("channels").size(), 1);
  const json& channel = history.at("channels").at(0);
  for (int index = 1; index < 29; ++index) {
    EXPECT_EQ(channel.at("up_percent").at(index), 100);
    EXPECT_NEAR(channel.at("down_mbps").at(index), 8, 0.1) << index;
    EXPECT_NEAR(channel.at("loss_percent").at(index), 10, 0.1);
    EXPECT_NEAR(channel.at("rtt_ms").at(index), 40, 0.1);
  }
  EXPECT_EQ(channel.at("up_percent").back(), 0);
  EXPECT_EQ(channel.at("rtt_ms").back(), nullptr);
  check_web_page("history");
}

TEST_F(MonitoringTest, FloodAppearsInTheStatusTheLossAndAnAlert) {
  start_lab({.channels = {"a", "b"}});
  const std::unique_ptr<Process> prometheus = start_prometheus();
  ASSERT_TRUE(wait_until([&] { return !query_prometheus("stackbond_gateway_ready").empty(); }, 30s));
  // No subscriber has this address of the site's pool.
  const IpAddress address = IpAddress::from_ipv4(IpAddress::parse(get_site_address()).value().to_ipv4() + 5);
  const std::string script = fmt::format(
      "import socket\nsender = socket.socket(type=socket.SOCK_DGRAM)\nwhile True: sender.sendto(bytes(36), ('{}', 9))",
      address.to_string());
  const Process flood({.arguments = {"ip", "netns", "exec", get_core_namespace(), "/usr/bin/python3", "-c", script},
                       .output_path = directory / "flood.log"});
  EXPECT_TRUE(
      wait_until([&] { return run_ctl({"status"}).at("problems").dump().find(R"("flood")") != std::string::npos; }));
  EXPECT_TRUE(wait_until(
      [&] { return !query_prometheus(R"(ALERTS{alertname="StackbondFlood", alertstate="firing"})").empty(); }));
  const json loss = run_ctl({"show", "loss"});
  EXPECT_GT(loss.at("gateway_drops").at(0).at("unassigned_address"), 20'000);
}

TEST_F(MonitoringTest, BundleListsTheIntervalInWhichItsGatewayWasDead) {
  start_lab({.channels = {"a", "b"}});
  ASSERT_TRUE(wait_until([&] { return run_ctl({"status"}).at("problems").empty(); }));
  EXPECT_THAT(show_bundle().at("gateway_outages"), testing::IsEmpty());
  const absl::Time time_before_crash = absl::Now();
  apply_faults({"kind = 'gateway_crash'"});
  ASSERT_TRUE(wait_until([&] { return !show_bundle().at("gateway_outages").empty(); }));
  const json outage = show_bundle().at("gateway_outages").at(0);
  EXPECT_EQ(outage.at("gateway"), "gateway-0");
  EXPECT_GT(outage.at("duration_ms"), 0);
  absl::Time end;
  ASSERT_TRUE(absl::ParseTime(absl::RFC3339_full, outage.at("end").get<std::string>(), &end, nullptr));
  EXPECT_THAT(end, testing::AllOf(testing::Gt(time_before_crash), testing::Lt(absl::Now())));
}

TEST_F(MonitoringTest, GatewayWithoutAPathToTheCoreIsNeitherReadyNorAStandby) {
  start_lab({.channels = {"a", "b"}});
  ASSERT_TRUE(wait_until([&] { return run_ctl({"status"}).at("problems").empty(); }));
  const std::jthread fault([&] { apply_faults({"kind = 'gateway_route_loss', duration_s = 8"}); });
  ASSERT_TRUE(wait_until([&] { return run_ctl({"show", "gateways"}).at("gateways").at(0).at("shards").empty(); }));
  const json status = run_ctl({"status"});
  EXPECT_EQ(status.at("gateways").at("ready"), 1);
  EXPECT_EQ(status.at("shards").at("protected"), 0);
  EXPECT_THAT(status.at("problems").dump(), HasSubstr("gateway-0 has got none of its latest path probes back"));
  EXPECT_THAT(fetch_url("http://10.0.1.1:4705/readyz"), testing::EndsWith("from the core\n 503"));
  EXPECT_TRUE(wait_until([&] { return run_ctl({"status"}).at("problems").empty(); }, 60s));
}

TEST_F(MonitoringTest, WebPageShowsTheGroupAndKeepsNamesAsText) {
  start_lab({.site_count = 2, .channels = {"a", "b"}});
  // stackbondctl would reject this name.
  ledger::BundleRecord record;
  record.set_name("<img src=x id=injected>");
  run_checked_command(make_command({"etcdctl", "--endpoints=10.0.0.1:2379", "put", make_bundle_key(BundleId{99})}),
                      nullptr, record.SerializeAsString());
  const std::unique_ptr<Process> server = start_iperf_server();
  const std::unique_ptr<Process> download = start_download();
  check_web_page("navigation");
}

TEST_F(MonitoringTest, WebPageFindsAddressesAndKeepsFocusWhileItRefreshes) {
  start_lab({.site_count = 2, .channels = {"a", "b"}});
  const std::string public_key = run_ctl({"key", "generate", directory / "other.key"}).at("public_key");
  std::string lines;
  // The longer a name, the lower its address.
  for (int index = 3000; index > 0; --index) lines += fmt::format("farm-{} {}\n", index, public_key);
  write_text_file(directory / "subscribers.txt", lines);
  std::ignore = run_ctl({"subscriber", "add", "--file", directory / "subscribers.txt"});
  check_web_page("search_and_refresh");
}

TEST_F(MonitoringTest, WebPageShowsProblemsAndMarksOldData) {
  start_lab({.server_count = 5, .max_bundles = 3, .site_count = 8, .channels = {"a", "b"}});
  check_web_page("outages");
}

TEST_F(MonitoringTest, WebPageMarksOldAndUnmeasuredValues) {
  start_lab({.site_count = 2, .channels = {"a", "b"}});
  check_web_page("old_and_unmeasured_values");
}

TEST_F(MonitoringTest, ShowsTheVersionOfEachHost) {
  start_lab({.channels = {"a", "b"}});
  for (const char* kind : {"servers", "gateways"})
    EXPECT_EQ(run_ctl({"show", kind}).at(kind).at(0).at("version"), STACKBOND_VERSION) << kind;
}

TEST_F(MonitoringTest, NamesASubscribersShardAsSuch) {
  start_lab({.channels = {"a", "b"}});
  const json shard_id = run_ctl({"subscriber", "list"}).at("subscribers").at(0).at("shard_id");
  EXPECT_EQ(shard_id, 1);
  const CommandResult table =
      run_command(make_command({ctl_program, "--config", directory / "ctl.toml", "subscriber", "list"}));
  EXPECT_THAT(table.output, testing::AllOf(HasSubstr("SHARD_ID"), testing::Not(HasSubstr("GATEWAY_ID"))));
}

TEST_F(MonitoringTest, ServersStayReadyWhileAShardIsUnserved) {
  start_lab({.server_keys = "gateways = 3"});
  ASSERT_TRUE(wait_until([&] { return run_ctl({"status"}).at("problems").empty(); }));
  // The holder of a shard and its standby stop. The third gateway loses the ledger, so it cannot replace them.
  std::vector<pid_t> process_ids;
  const json gateways = run_ctl({"show", "gateways"}).at("gateways");
  for (size_t index = 0; index < gateways.size(); ++index) {
    const auto has_shard = [&](const char* key) {
      const json& shard_ids = gateways[index].at(key);
      return std::count(shard_ids.begin(), shard_ids.end(), 2) > 0;
    };
    if (has_shard("shards") || has_shard("standby_for")) {
      process_ids.push_back(read_topology().at("gateways").at(index).at("pid"));
    } else {
      apply_faults({"kind = 'port_block', ports = [2379], gateway = " + std::to_string(index)});
    }
  }
  ASSERT_EQ(process_ids.size(), 2);
  for (const pid_t id : process_ids) check_system_call(kill(id, SIGSTOP), "kill");
  ASSERT_TRUE(wait_until([&] {
    const json servers = run_ctl({"show", "servers"}).at("servers");
    return std::all_of(servers.begin(), servers.end(),
                       [](const json& server) { return !server.at("unreachable_shards").empty(); });
  }));
  const json status = run_ctl({"status"});
  EXPECT_EQ(status.at("problems").at(0).at("code"), "shard_unserved");
  EXPECT_EQ(status.at("servers").at("ready"), 3);
  EXPECT_GT(status.at("capacity").at("spare_bundles"), 0);
  EXPECT_EQ(fetch_url("http://10.0.0.1:4704/readyz"), "ok\n 200");
  EXPECT_EQ(run_ctl({"drain", "server-0", "--no-wait"}).at("state"), "draining");
  for (const pid_t id : process_ids) check_system_call(kill(id, SIGCONT), "kill");
}

}  // namespace
}  // namespace stackbond::lab
