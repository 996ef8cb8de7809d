#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <csignal>
#include <map>

#include "ctl/setup/bird_config.h"
#include "ctl/setup/routing_files.h"
#include "lab/deployment/address_plan.h"
#include "lab/deployment/files.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

// Runs BIRD with the files of `stackbondctl init` on every server and on the router of the published address.
class RoutingTest : public LabTest {
 protected:
  static constexpr size_t server_count = 5;

  void start_routing() {
    start_lab({.server_count = server_count});
    const nlohmann::json topology = read_topology();
    router_namespace_ = topology.at("router").at("namespace");
    const IpAddress router_address = sites_host.get_address();
    const BgpPlan bgp{{{router_address}}, 64601, 64600};
    GroupPlan plan{.bgp = bgp};
    for (size_t index = 0; index < server_count; ++index) {
      const FabricHost host = get_server_host(index);
      plan.hosts.push_back({.name = host.get_name(),
                            .address = host.get_address(),
                            .published_addresses = {get_published_address().address},
                            .links = {{.host_address = host.get_address(), .router_address = router_address}},
                            .is_server = true});
      start_bird(host, topology.at("servers").at(index).at("namespace"),
                 format_host_bird_config(bgp, plan.hosts.back()));
    }
    start_bird(sites_host, router_namespace_, make_router_files(plan).at(router_address.to_string()).at("bird.conf"));
    ASSERT_TRUE(wait_until([&] { return list_next_hops().size() == server_count; }));
    // From now on only BIRD's route leads to the servers.
    run_in_namespace(router_namespace_, {"ip", "route", "delete", published_address_, "proto", "boot"});
  }

  // Runs `fail_server`, and prints how long the router took to withdraw the server and no other.
  void expect_withdrawal(const char* cause, size_t server_index, const std::function<void()>& fail_server) const {
    std::set<size_t> expected = list_next_hops();
    ASSERT_EQ(expected.erase(server_index), 1) << cause;
    const TimePoint start_time = read_monotonic_clock();
    const std::jthread failure(fail_server);
    ASSERT_TRUE(wait_until([&] { return list_next_hops() == expected; })) << cause;
    fmt::print("withdrawal after {}: {:.0f} ms\n", cause, to_milliseconds(read_monotonic_clock() - start_time));
  }

  void expect_all_announced() const {
    ASSERT_TRUE(wait_until([&] { return list_next_hops().size() == server_count; }));
  }

  void signal_bird(size_t server_index, int signal_number) {
    birds_.at(get_server_host(server_index)).send_signal(signal_number);
  }

 private:
  void start_bird(FabricHost host, const std::string& namespace_name, const std::string& config) {
    const std::string stem = directory / ("bird-" + host.get_name());
    write_text_file(stem + ".conf", absl::StrReplaceAll(config, {{"log syslog", "log stderr"}}));
    birds_.try_emplace(host, ProcessOptions{.arguments = {"ip", "netns", "exec", namespace_name, "/usr/sbin/bird", "-d",
                                                          "-c", stem + ".conf", "-s", stem + ".ctl"},
                                            .output_path = stem + ".log"});
  }

  // Returns the indexes of the servers in the route that BIRD has installed in the router's kernel.
  [[nodiscard]] std::set<size_t> list_next_hops() const {
    const std::string route =
        run_checked_command({"ip", "-n", router_namespace_, "route", "show", published_address_, "proto", "bird"});
    std::set<size_t> indexes;
    for (size_t index = 0; index < server_count; ++index) {
      const std::string next_hop = fmt::format("via {} ", get_server_host(index).get_address().to_string());
      if (route.find(next_hop) != std::string::npos) indexes.insert(index);
    }
    return indexes;
  }

  std::string published_address_ = get_published_address().address.to_string();
  std::string router_namespace_;
  std::map<FabricHost, Process> birds_;
};

TEST_F(RoutingTest, RouterWithdrawsADrainedAWedgedACrashedAndASilentServer) {
  ASSERT_NO_FATAL_FAILURE(start_routing());
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);

  expect_withdrawal("drain", 0, [&] { std::ignore = run_ctl({"drain", "server-0"}); });
  std::ignore = run_ctl({"undrain", "server-0"});
  expect_all_announced();

  expect_withdrawal("SIGSTOP", 1, [&] { signal_server(1, SIGSTOP); });
  signal_server(1, SIGCONT);
  expect_all_announced();
  ASSERT_TRUE(connection.wait_for_delivery());

  expect_withdrawal("SIGKILL", 2, [&] { signal_server(2, SIGKILL); });
  ASSERT_TRUE(connection.wait_for_delivery());

  // Only BFD notices this before BGP's hold time of 240 s.
  expect_withdrawal("a silent host", 3, [&] { signal_bird(3, SIGSTOP); });
  ASSERT_TRUE(connection.wait_for_delivery());
  expect_complete_delivery(connection);
}

}  // namespace
}  // namespace stackbond::lab
