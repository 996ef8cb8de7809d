#include <csignal>

#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

class GatewayLabTest : public LabTest {
 protected:
  [[nodiscard]] bool is_served_by(const std::string& name) const { return show_bundle().at("gateway") == name; }

  void wait_for_standby() const {
    ASSERT_TRUE(wait_until([&] {
      return run_ctl({"show", "gateways"}).at("gateways").at(1).at("standby_for").size() == 1;
    }));
  }
};

TEST_F(GatewayLabTest, DrainLosesNothingAndAStandbyReplacesAPausedGateway) {
  start_lab({});
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  {
    NumberedStream upstream = start_stream(StreamKind::upstream_udp);
    ASSERT_TRUE(upstream.wait_for_delivery());
    EXPECT_EQ(run_ctl({"drain", "gateway-0"}).at("state"), "drained");
    EXPECT_TRUE(is_served_by("gateway-1"));
    EXPECT_THAT(
        [&] {
          std::ignore = run_ctl({"drain", "gateway-1"});
        },
        testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("no other gateway is ready")));
    std::ignore = run_ctl({"undrain", "gateway-0"});
    ASSERT_TRUE(wait_until([&] { return is_served_by("gateway-0"); }));
    expect_complete_delivery(upstream);
    EXPECT_EQ(show_bundle().at("down").at("lost_packets"), 0);
    EXPECT_EQ(show_bundle().at("gateway_failovers"), 0);
  }

  wait_for_standby();
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  ASSERT_TRUE(upstream.wait_for_delivery());
  const nlohmann::json before = show_bundle();
  const pid_t process_id = read_topology().at("gateways").at(0).at("pid");
  ASSERT_EQ(kill(process_id, SIGSTOP), 0);
  EXPECT_TRUE(wait_until([&] { return has_logged("gateway-1", "source=REPLICA") && can_ping_core(); }));
  ASSERT_EQ(kill(process_id, SIGCONT), 0);
  ASSERT_TRUE(wait_until([&] { return has_logged("gateway-0", "lost a shard"); }));
  EXPECT_EQ(upstream.stop().order_error_count, 0);
  expect_complete_delivery(connection, 15s);
  const nlohmann::json after = show_bundle();
  EXPECT_EQ(after.at("gateway_failovers"), 1);
  EXPECT_GT(after.at("up").at("delivered_bytes"), before.at("up").at("delivered_bytes"));
}

TEST_F(GatewayLabTest, ThreadsServeTheirShardsThroughADrainAndItsEnd) {
  start_lab({.server_keys = "gateway_threads = 2\nshards = 4", .site_count = 4});
  const auto count_shards = [this](size_t gateway_index) {
    return run_ctl({"show", "gateways"}).at("gateways").at(gateway_index).at("shards").size();
  };
  EXPECT_EQ(count_shards(0), 2);
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  ASSERT_TRUE(upstream.wait_for_delivery());
  for (const size_t index : {0, 1}) {
    const std::string name = "gateway-" + std::to_string(index);
    EXPECT_EQ(run_ctl({"drain", name}).at("state"), "drained");
    EXPECT_EQ(count_shards(1 - index), 4);
    std::ignore = run_ctl({"undrain", name});
    ASSERT_TRUE(wait_until([&] { return count_shards(index) == 2; }));
  }
  expect_complete_delivery(upstream);
  for (size_t index = 0; index < 4; ++index) EXPECT_TRUE(can_ping_core(index));
  EXPECT_EQ(show_bundle().at("gateway_failovers"), 0);
}

TEST_F(GatewayLabTest, GatewayIsRemovedAndAddedUnderLoadWithoutLoss) {
  start_lab({.server_keys = "gateways = 3\nshards = 8"});
  const std::string name = show_bundle().at("gateway");
  const size_t index = std::stoul(name.substr(name.find('-') + 1));
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  ASSERT_TRUE(upstream.wait_for_delivery());
  EXPECT_THROW(std::ignore = run_ctl({"gateway", "remove", name}), std::runtime_error);
  const pid_t process_id = read_topology().at("gateways").at(index).at("pid");
  ASSERT_EQ(kill(process_id, SIGTERM), 0);
  ASSERT_TRUE(wait_until([&] { return !std::filesystem::exists("/proc/" + std::to_string(process_id) + "/exe"); }));
  std::ignore = run_ctl({"gateway", "remove", name});
  EXPECT_EQ(run_ctl({"show", "gateways"}).at("gateways").size(), 2);
  EXPECT_FALSE(is_served_by(name));

  // The end of this fault starts a new process, which registers like a new gateway.
  apply_faults({"kind = 'gateway_crash', duration_s = 0.1, gateway = " + std::to_string(index)});
  ASSERT_TRUE(wait_until([&] { return is_served_by(name); }));
  expect_complete_delivery(upstream);
  expect_complete_delivery(connection);
  const nlohmann::json bundle = show_bundle();
  EXPECT_EQ(bundle.at("down").at("lost_packets"), 0);
  EXPECT_EQ(bundle.at("down").at("queue_dropped_packets"), 0);
  EXPECT_EQ(bundle.at("gateway_failovers"), 0);
  EXPECT_EQ(bundle.at("address"), get_site_address());
}

}  // namespace
}  // namespace stackbond::lab
