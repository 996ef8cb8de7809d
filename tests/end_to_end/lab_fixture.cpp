#include "tests/end_to_end/lab_fixture.h"

#include <fmt/ranges.h>

#include <csignal>
#include <sstream>

#include "lab/deployment/address_plan.h"
#include "lab/deployment/network_namespace.h"
#include "lab/scenario/idle_traffic.h"
#include "net/files.h"

namespace stackbond::lab {
namespace {

std::string format_profile(const std::string& name, int rate_mbps, int delay_ms, int nat_rebind_period_s = 0) {
  return fmt::format(
      "profiles.{} = {{down_mbps = {}, up_mbps = {}, delay_ms = {}, queue_ms = 100, mtu_bytes = 1428, "
      "nat_rebind_period_s = {}}}\n",
      name, rate_mbps, rate_mbps, delay_ms, nat_rebind_period_s);
}

std::string format_scenario(const TestScenario& scenario) {
  std::string profiles = format_profile("rebinding", scenario.rate_mbps, 5, 2);
  for (char index = 0; index < 6; ++index)
    profiles += format_profile({static_cast<char>('a' + index)}, scenario.rate_mbps, 5 + 5 * index);
  return fmt::format(R"(seed = 1
duration_s = 60
warmup_s = 0
{}
[servers]
count = {}
max_bundles = {}
{}

[groups.sites]
count = {}
channels = ["{}"]
dial_window_s = 1
{})",
                     profiles, scenario.server_count, scenario.max_bundles, scenario.server_keys, scenario.site_count,
                     fmt::join(scenario.channels, "\", \""), idle_traffic_table);
}

size_t parse_server_index(const std::string& name) { return std::stoul(name.substr(name.find('-') + 1)); }

void check_success(const CommandResult& result) {
  if (result.exit_status != 0) throw std::runtime_error(result.output);
}

}  // namespace

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = read_monotonic_clock() + timeout;
  while (!condition()) {
    if (read_monotonic_clock() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

std::string make_blackhole(const std::string& profile, double duration_s) {
  return fmt::format("kind = 'channel_blackhole', sites_percent = 100, profile = '{}'{}", profile,
                     duration_s > 0 ? fmt::format(", duration_s = {}", duration_s) : "");
}

void LabTest::SetUp() {
  ASSERT_NO_THROW(require_lab_privileges());
  std::string path = testing::TempDir() + "stackbond-lab-XXXXXX";
  ASSERT_NE(mkdtemp(path.data()), nullptr);
  directory = path;
}

void LabTest::TearDown() {
  if (directory.empty()) return;
  const CommandResult result = run_lab_command({"down"});
  EXPECT_EQ(result.exit_status, 0) << result.output;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::filesystem::path& path = entry.path();
    if (path.extension() != ".log" || path.stem().string().starts_with("etcd")) continue;
    EXPECT_THAT(read_whole_file(path), testing::Not(testing::ContainsRegex("Sanitizer|runtime error:"))) << path;
    if (HasFailure()) fmt::print("--- {}\n{}", path.filename().string(), read_log_tail(path));
  }
  std::filesystem::remove_all(directory);
}

CommandResult LabTest::run_lab_command(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), lab_program);
  arguments.push_back("--state-directory=" + directory.string());
  return run_command(arguments);
}

std::filesystem::path LabTest::write_scenario(const TestScenario& scenario) const {
  write_text_file(directory / "scenario.toml", format_scenario(scenario));
  return directory / "scenario.toml";
}

void LabTest::start_lab(const TestScenario& scenario, bool should_wait_for_sites) const {
  std::vector<std::string> arguments{"up", write_scenario(scenario)};
  if (!should_wait_for_sites) arguments.emplace_back("--no-wait");
  check_success(run_lab_command(arguments));
}

void LabTest::apply_faults(const std::vector<std::string>& faults) const {
  std::string text = "faults = [\n";
  for (const std::string& fault : faults) {
    text += fmt::format("{{{}{}}},\n", fault, fault.find("at_s") == std::string::npos ? ", at_s = 0" : "");
  }
  write_text_file(directory / "faults.toml", text + "]\n");
  check_success(run_lab_command({"fault", directory / "faults.toml"}));
}

void LabTest::restart_sites() const {
  apply_faults({"kind = 'site_power_loss', sites_percent = 100, duration_s = 0.1, redial_window_s = 0"});
}

nlohmann::json LabTest::read_topology() const {
  return nlohmann::json::parse(read_whole_file(directory / "topology.json"));
}

std::string LabTest::get_core_namespace() const { return read_topology().at("core").at("namespace"); }

std::string LabTest::get_site_namespace(size_t site_index) const {
  return read_topology().at("sites").at(site_index).at("namespace");
}

std::string LabTest::get_site_address(size_t site_index) const {
  return read_topology().at("sites").at(site_index).at("address");
}

void LabTest::signal_server(size_t server_index, int signal_number) const {
  check_system_call(kill(read_topology().at("servers").at(server_index).at("pid"), signal_number), "kill");
}

nlohmann::json LabTest::run_ctl(const std::vector<std::string>& arguments) const {
  std::vector<std::string> command{STACKBOND_PROGRAM_DIRECTORY "/stackbondctl", "--config",
                                   read_topology().at("ctl_config")};
  command.insert(command.end(), arguments.begin(), arguments.end());
  command.emplace_back("--json");
  // The output includes standard error, where messages precede or follow the document.
  const std::string output = "\n" + run_checked_command(command);
  nlohmann::json document;
  std::istringstream(output.substr(std::min(output.find("\n{"), output.find("\n[\n")))) >> document;
  return document;
}

nlohmann::json LabTest::show_bundle(size_t site_index) const {
  return run_ctl({"show", "bundle", fmt::format("site-{}", site_index)});
}

size_t LabTest::get_owner_index(size_t site_index) const {
  return parse_server_index(show_bundle(site_index).at("owner"));
}

std::multiset<size_t> LabTest::list_entry_servers(size_t site_index) const {
  std::multiset<size_t> indexes;
  const nlohmann::json bundle = show_bundle(site_index);
  for (const nlohmann::json& channel : bundle.at("channels")) {
    if (channel.at("state") == "up") indexes.insert(parse_server_index(channel.at("server")));
  }
  return indexes;
}

bool LabTest::has_logged(const std::string& process_name, const std::string& text) const {
  return read_whole_file(directory / (process_name + ".log")).find(text) != std::string::npos;
}

bool LabTest::can_ping_core(size_t site_index) const {
  return run_command({"ip", "netns", "exec", get_site_namespace(site_index), "ping", "-c1", "-W1", "-I", "bond0",
                      core_ipv4_address})
             .exit_status == 0;
}

NumberedStream LabTest::start_stream(StreamKind kind) const {
  return {kind, get_site_namespace(), get_core_namespace()};
}

std::unique_ptr<Process> LabTest::start_iperf_server() const {
  const std::filesystem::path log_path = directory / "iperf-server.log";
  std::filesystem::remove(log_path);
  auto server = std::make_unique<Process>(
      ProcessOptions{.arguments = {"ip", "netns", "exec", get_core_namespace(), "iperf3", "-s", "--forceflush"},
                     .output_path = log_path});
  EXPECT_TRUE(wait_until([&] { return has_logged("iperf-server", "listening"); }));
  return server;
}

std::string LabTest::run_in_namespace(const std::string& name, const std::vector<std::string>& arguments) {
  std::vector<std::string> command{"ip", "netns", "exec", name};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return run_checked_command(command);
}

}  // namespace stackbond::lab
