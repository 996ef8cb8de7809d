#include <fmt/format.h>

#include <csignal>

#include "crypto/keys.h"
#include "lab/deployment/files.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

using testing::Each;
using testing::ElementsAre;

class MaintenanceTest : public LabTest {
 protected:
  static constexpr size_t site_count = 3;

  void start_group() const { start_lab({.site_count = site_count, .channels = {"a", "b"}}); }

  [[nodiscard]] std::vector<size_t> count_bundles() const {
    std::vector<size_t> counts(3);
    for (size_t index = 0; index < site_count; ++index) ++counts.at(get_owner_index(index));
    return counts;
  }

  // Replaces the group key file that every process of the lab reads, and waits until all of them use it.
  void install_group_keys(const std::vector<Key>& keys) const {
    std::string text;
    for (const Key& key : keys) text += encode_key(key) + "\n";
    write_text_file(directory / "group.key.new", text);
    std::filesystem::rename(directory / "group.key.new", directory / "group.key");
    ASSERT_TRUE(wait_until([&] {
      const nlohmann::json status = run_ctl({"key", "status"});
      return std::ranges::all_of(status.at("processes"), [](const nlohmann::json& row) {
        return row.at("key_1") == "primary" && row.value("key_2", "accepted") == "accepted";
      });
    }));
  }

  void expect_no_loss(NumberedStream& upstream, NumberedStream& connection) const {
    expect_complete_delivery(upstream);
    expect_complete_delivery(connection);
    const nlohmann::json bundle = show_bundle();
    for (const char* direction : {"down", "up"}) EXPECT_EQ(bundle.at(direction).at("lost_packets"), 0) << direction;
  }
};

TEST_F(MaintenanceTest, DrainRebalanceAndRestartLoseNothing) {
  start_group();
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);

  std::ignore = run_ctl({"drain", "server-0"});
  std::ignore = run_ctl({"drain", "server-1"});
  EXPECT_THAT(count_bundles(), ElementsAre(0, 0, 3));
  EXPECT_THAT(
      [&] {
        std::ignore = run_ctl({"drain", "server-2"});
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("0 other ready servers")));

  std::ignore = run_ctl({"undrain", "server-0"});
  std::ignore = run_ctl({"undrain", "server-1"});
  ASSERT_TRUE(wait_until([&] { return run_ctl({"rebalance", "--dry-run"}).at("transfers").size() == 2; }));
  EXPECT_EQ(run_ctl({"rebalance"}).at("move_count"), 2);
  EXPECT_THAT(count_bundles(), Each(1));

  const size_t owner_index = get_owner_index();
  apply_faults({fmt::format("kind = 'rolling_restart', servers = [{}]", owner_index)});
  EXPECT_NE(get_owner_index(), owner_index);
  EXPECT_TRUE(has_logged(fmt::format("server-{}", owner_index), "remaining_bundles=0"));
  expect_no_loss(upstream, connection);
}

TEST_F(MaintenanceTest, GroupKeyChangesUnderLoadAndSessionsSurviveALaterCrash) {
  start_group();
  NumberedStream upstream = start_stream(StreamKind::upstream_udp);
  NumberedStream connection = start_stream(StreamKind::echoed_tcp);
  const Key old_key = read_key_file(directory / "group.key");
  const Key new_key = SystemRandom().generate_array<sizeof(Key)>();
  const nlohmann::json before = show_bundle();
  // An owner's commit of its site's channels would encrypt the secret under the new key too.
  ASSERT_TRUE(wait_until([&] {
    return run_ctl({"show", "channels", "--state", "up"}).at("channels").size() == 2 * site_count;
  }));

  install_group_keys({old_key, new_key});
  install_group_keys({new_key, old_key});
  EXPECT_EQ(run_ctl({"key", "rewrap"}).at("rewrapped_bundles"), site_count);
  EXPECT_EQ(run_ctl({"key", "status"}).at("session_secrets"), nlohmann::json({{"key_1", site_count}, {"key_2", 0}}));
  install_group_keys({new_key});
  for (const char* name : {"server-0", "server-1", "server-2", "gateway-0"}) {
    ASSERT_TRUE(wait_until([&] { return has_logged(name, "key_count=1"); }));
    EXPECT_FALSE(has_logged(name, "trunk disconnected"));
  }
  ASSERT_TRUE(connection.wait_for_delivery());
  EXPECT_EQ(show_bundle().at("epoch"), before.at("epoch"));
  expect_complete_delivery(connection);
  EXPECT_EQ(show_bundle().at("down").at("lost_packets"), 0);

  // A new session would take one more epoch, and lose the upstream packets of the old one.
  signal_server(get_owner_index(), SIGKILL);
  ASSERT_TRUE(upstream.wait_for_delivery());
  expect_complete_delivery(upstream);
  EXPECT_EQ(show_bundle().at("epoch"), before.at("epoch").get<int>() + 1);
}

}  // namespace
}  // namespace stackbond::lab
