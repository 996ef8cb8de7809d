#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <csignal>

#include "lab/deployment/files.h"
#include "net/files.h"
#include "tests/end_to_end/lab_fixture.h"

namespace stackbond::lab {
namespace {

using testing::ElementsAre;
using testing::Pair;

class AdmissionTest : public LabTest {
 protected:
  // Returns the number of bundles by server index.
  [[nodiscard]] std::map<size_t, int> count_bundles(size_t site_count) const {
    std::map<size_t, int> counts;
    for (size_t index = 0; index < site_count; ++index) ++counts[get_owner_index(index)];
    return counts;
  }

  [[nodiscard]] size_t count_sites_that_logged(size_t site_count, const std::string& text) const {
    size_t count = 0;
    for (size_t index = 0; index < site_count; ++index)
      count += has_logged(fmt::format("site-{}", index), text) ? 1 : 0;
    return count;
  }

  void expect_refusal(const std::string& reason, size_t site_index = 0) const {
    EXPECT_TRUE(wait_until([&] { return has_logged(fmt::format("site-{}", site_index), reason); })) << reason;
    EXPECT_FALSE(can_ping_core(site_index));
  }
};

TEST_F(AdmissionTest, DefaultSeedBidsShareTheBundlesAndForwardOnlyOwnsNone) {
  start_lab({.server_keys = "seed_bids = ['forward-only']", .site_count = 16, .channels = {"a", "b"}});
  EXPECT_THAT(count_bundles(16), ElementsAre(testing::Key(1), testing::Key(2)));
}

TEST_F(AdmissionTest, OffloadServerWinsUntilItIsFull) {
  // New bundles fill two thirds of max_bundles.
  start_lab({.max_bundles = 6, .server_keys = "seed_bids = ['default', 'offload']", .site_count = 6});
  EXPECT_EQ(count_bundles(6)[1], 4);
}

TEST_F(AdmissionTest, HighestNumericSeedBidWinsAndTheNextTakesItsOrphans) {
  start_lab({.server_count = 4, .server_keys = "seed_bids = [10, 'offload', 9999]", .site_count = 3});
  EXPECT_THAT(count_bundles(3), ElementsAre(Pair(2, 3)));
  signal_server(2, SIGKILL);
  ASSERT_TRUE(wait_until([&] { return can_ping_core(0) && can_ping_core(1) && can_ping_core(2); }));
  EXPECT_THAT(count_bundles(3), ElementsAre(Pair(1, 3)));
}

TEST_F(AdmissionTest, FullGroupRefusesFurtherSites) {
  start_lab({.max_bundles = 3, .site_count = 8, .channels = {"a", "b"}}, false);
  EXPECT_TRUE(wait_until(
      [&] { return count_sites_that_logged(8, "has joined") == 6 && count_sites_that_logged(8, "server_full") >= 2; }));
}

// Six servers have two bundles each, and the three that remain have three free slots in all.
TEST_F(AdmissionTest, OrphansWithoutASlotAreToldSo) {
  start_lab({.server_count = 6, .max_bundles = 3, .site_count = 12, .channels = {"a", "b"}});
  for (const size_t index : {0, 1, 2}) signal_server(index, SIGKILL);
  EXPECT_TRUE(wait_until([&] { return count_sites_that_logged(12, "another owner was refused: server_full") >= 3; }));
}

TEST_F(AdmissionTest, ChannelRefusedByAFullServerDialsAgainElsewhere) {
  // Eight flows hash evenly to four servers in 4% of the runs, and then none is refused.
  start_lab({.server_count = 4, .server_keys = "max_channels = 2", .channels = std::vector<std::string>(8, "a")});
  EXPECT_TRUE(wait_until([&] { return list_entry_servers() == std::multiset<size_t>{0, 0, 1, 1, 2, 2, 3, 3}; }, 60s));
}

TEST_F(AdmissionTest, ChannelsBeyondTheLimitOfEveryServerAreRefused) {
  start_lab({.server_keys = "max_channels = 1"});
  EXPECT_TRUE(wait_until([&] { return has_logged("site-0", "channel_limit"); }));
  EXPECT_TRUE(wait_until([&] { return can_ping_core(); }));
}

TEST_F(AdmissionTest, SubscriberWithoutAnAddressIsRefused) {
  start_lab({.server_keys = "gateways = 1\npool_prefix_length = 30", .site_count = 2}, false);
  expect_refusal("no_address", 1);
  EXPECT_TRUE(wait_until([&] { return can_ping_core(0); }));
}

TEST_F(AdmissionTest, UnknownSubscriberIsRefused) {
  start_lab({});
  const std::filesystem::path path = directory / "site-0.toml";
  write_text_file(path, absl::StrReplaceAll(read_whole_file(path), {{"subscriber_id = 1", "subscriber_id = 99"}}));
  restart_sites();
  expect_refusal("unknown_subscriber");
}

TEST_F(AdmissionTest, RemovedSubscriberLosesItsSessionAndIsRefused) {
  start_lab({});
  std::ignore = run_ctl({"subscriber", "remove", "site-0"});
  expect_refusal("removed_subscriber");
}

TEST_F(AdmissionTest, JoinWithoutALedgerQuorumIsRefused) {
  start_lab({});
  apply_faults({"kind = 'ledger_stop'"});
  restart_sites();
  expect_refusal("no_quorum");
}

TEST_F(AdmissionTest, JoinWithoutAGatewayIsRefused) {
  start_lab({.server_keys = "gateways = 1"});
  apply_faults(
      {"kind = 'gateway_crash'", "kind = 'site_power_loss', sites_percent = 100, duration_s = 1, redial_window_s = 0"});
  expect_refusal("no_gateway");
}

}  // namespace
}  // namespace stackbond::lab
