#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "lab/deployment/process.h"
#include "tests/end_to_end/test_streams.h"

namespace stackbond::lab {

inline constexpr const char* lab_program = STACKBOND_PROGRAM_DIRECTORY "/stackbond-lab";

// Every profile carries rate_mbps without loss. "a" to "f" have a delay of 5 to 30 ms, and "rebinding" changes its
// public address every 2 s.
struct TestScenario {
  size_t server_count = 3;
  size_t max_bundles = 20;
  // Further lines of [servers].
  std::string server_keys;
  size_t site_count = 1;
  std::vector<std::string> channels{"a", "b", "c", "d"};
  int rate_mbps = 5;
};

// Returns false if `condition` is still false after `timeout`.
bool wait_until(const std::function<bool()>& condition, Duration timeout = 15s);

// Uses the programs as an operator does. Needs the lab's privileges, and prints the logs if the test fails.
// Functions that run a program throw std::runtime_error if it fails.
class LabTest : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  [[nodiscard]] CommandResult run_lab_command(std::vector<std::string> arguments) const;
  [[nodiscard]] std::filesystem::path write_scenario(const TestScenario& scenario) const;
  void start_lab(const TestScenario& scenario, bool should_wait_for_sites = true) const;
  // Each element is the contents of an inline table, without `at_s` if that is 0.
  void apply_faults(const std::vector<std::string>& faults) const;
  // Kills every agent and starts it again.
  void restart_sites() const;

  [[nodiscard]] nlohmann::json read_topology() const;
  [[nodiscard]] std::string get_core_namespace() const;
  [[nodiscard]] std::string get_site_namespace(size_t site_index = 0) const;
  [[nodiscard]] std::string get_site_address(size_t site_index = 0) const;
  void signal_server(size_t server_index, int signal_number) const;

  [[nodiscard]] nlohmann::json run_ctl(const std::vector<std::string>& arguments) const;
  [[nodiscard]] nlohmann::json show_bundle(size_t site_index = 0) const;
  [[nodiscard]] size_t get_owner_index(size_t site_index = 0) const;
  // Returns the indexes of the servers at which the channels that are up enter the group.
  [[nodiscard]] std::multiset<size_t> list_entry_servers(size_t site_index = 0) const;
  [[nodiscard]] bool has_logged(const std::string& process_name, const std::string& text) const;

  // True if the site gets an answer to one echo request to the core within 1 s.
  [[nodiscard]] bool can_ping_core(size_t site_index = 0) const;
  [[nodiscard]] NumberedStream start_stream(StreamKind kind) const;
  // Returns when iperf3 listens in the core.
  [[nodiscard]] std::unique_ptr<Process> start_iperf_server() const;
  static std::string run_in_namespace(const std::string& name, const std::vector<std::string>& arguments);

  std::filesystem::path directory;
};

// Returns the contents of a fault for LabTest::apply_faults(). A `duration_s` of 0 means no end.
std::string make_blackhole(const std::string& profile, double duration_s);

}  // namespace stackbond::lab
