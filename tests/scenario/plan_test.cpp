#include <gmock/gmock.h>

#include "lab/scenario/site_rates.h"
#include "tests/scenario/sample_scenario.h"

namespace stackbond::lab {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;

size_t count_interactive_sites(const RunPlan& plan) {
  return std::ranges::count(plan.sites, true, &SitePlan::is_interactive);
}

TEST(SiteRates, GivesTheExcessOfCappedSitesToTheOthersByWeight) {
  EXPECT_THAT(distribute_rate(100, std::array{6.0, 3.0, 1.0}, std::array{20.0, 100.0, 100.0}),
              ElementsAre(DoubleEq(20), DoubleEq(60), DoubleEq(20)));
  EXPECT_THAT(distribute_rate(100, std::array{6.0, 3.0, 1.0}, std::array{20.0, 50.0, 100.0}),
              ElementsAre(DoubleEq(20), DoubleEq(50), DoubleEq(30)));
}

TEST(SiteRates, FollowsTheFormulasForCapAndBursts) {
  const TrafficModel traffic = make_sample_plan().scenario.traffic;
  EXPECT_DOUBLE_EQ(compute_site_cap(traffic, Direction::up, 10e6, true), (8e6 - 200 * 8 * 50) * 200 / 280);
  const BurstPlan uncapped = plan_bursts(traffic, 1e6, 10e6);
  EXPECT_DOUBLE_EQ(uncapped.peak_rate, 4e6);
  EXPECT_EQ(uncapped.mean_off, 300ms);
  const BurstPlan capped = plan_bursts(traffic, 1e6, 2e6);
  EXPECT_DOUBLE_EQ(capped.peak_rate, 2e6);
  EXPECT_EQ(capped.mean_off, 100ms);
}

TEST(Plan, RatesSumToTheTotalEvenUnderASteepSkew) {
  for (const char* exponent : {"exponent = 0", "exponent = 1", "exponent = 400"}) {
    double total_rate = 0;
    for (const SitePlan& site : make_sample_plan({{"exponent = 1", exponent}}).sites)
      total_rate += site.bursts.down.mean_rate;
    EXPECT_NEAR(total_rate, 1e9, 1) << exponent;
  }
}

TEST(Plan, SpreadsBothRatesByOneFactor) {
  double lowest_rate = 50;
  for (const SitePlan& site : make_sample_plan().sites) {
    const ChannelPlan& satellite = site.channels[2];
    EXPECT_NEAR(satellite.rate_mbps.down, 50, 10);
    EXPECT_DOUBLE_EQ(satellite.rate_mbps.down, 10 * satellite.rate_mbps.up);
    EXPECT_NEAR(to_milliseconds(satellite.delay), 300, 60);
    EXPECT_EQ(site.channels[0].rate_mbps.down, 25);
    EXPECT_LE(site.dial_time, 2s);
    lowest_rate = std::min(lowest_rate, satellite.rate_mbps.down);
  }
  EXPECT_LT(lowest_rate, 42);
}

TEST(Plan, KeepsEachSitesStreamWhenOtherSitesChange) {
  const SitePlan site = make_sample_plan().sites[5];
  EXPECT_EQ(make_sample_plan({}, "", {.scale = 0.5}).sites[5].channels[2].seed, site.channels[2].seed);
  EXPECT_NE(make_sample_plan({}, "", {.seed = 8}).sites[5].channels[2].seed, site.channels[2].seed);
}

TEST(Plan, LimitsTheInteractivePacketRate) {
  EXPECT_EQ(count_interactive_sites(make_sample_plan()), 7);
  EXPECT_EQ(count_interactive_sites(make_sample_plan({}, "", {.max_interactive_pps = 350})), 7);
  EXPECT_EQ(count_interactive_sites(make_sample_plan({}, "", {.max_interactive_pps = 249})), 4);
  EXPECT_EQ(count_interactive_sites(make_sample_plan({}, "", {.max_interactive_pps = 0})), 0);
}

TEST(Plan, LeavesSurplusBulkSitesIdle) {
  const std::string group = "[groups.bulk]\ncount = 20\nchannels = ['dsl', 'dsl']\ndial_window_s = 0\nbulk_tcp = 'up'";
  for (const auto& [traffic_scale, expected_count] : {std::pair{0.25, 5}, {0.001, 1}}) {
    const RunPlan plan = make_sample_plan({}, group, {.traffic_scale = traffic_scale});
    EXPECT_EQ(std::ranges::count_if(plan.sites, [](const SitePlan& site) { return site.has_bulk_tcp.up; }),
              expected_count);
    EXPECT_EQ(plan.sites.back().bursts.down.mean_rate, 0);
  }
}

TEST(Plan, SelectsEligibleSitesAnewForEachFault) {
  const std::string fault =
      "[[faults]]\nkind = 'channel_stall'\nat_s = 1\nsites_percent = 10.5\nprofile = 'satellite'\n";
  const RunPlan plan =
      make_sample_plan({}, "[groups.town]\ncount = 50\nchannels = ['dsl', 'dsl']\ndial_window_s = 0\n" + fault + fault);
  std::array<std::vector<size_t>, 2> selections;
  for (const std::vector<SiteFault>& faults : plan.site_faults) {
    for (const auto& [fault_index, target] : faults) {
      EXPECT_EQ(target.channel_mask, 0b100);
      EXPECT_LT(target.site_index, 100);
      selections.at(fault_index).push_back(target.site_index);
    }
  }
  EXPECT_EQ(selections[0].size(), 11);
  EXPECT_EQ(selections[1].size(), 11);
  EXPECT_NE(selections[0], selections[1]);
}

TEST(Plan, SelectsServersWithoutAnActiveFault) {
  const std::vector<ServerCandidate> servers{
      {9, true}, {5, false, LedgerRole::follower}, {5, false, LedgerRole::leader}, {2}, {3}};
  const auto select_servers = [&](ServerSelector selector) {
    return select_fault_servers({.server_selector = selector, .server_indexes = {0, 3}}, servers, 1);
  };
  EXPECT_THAT(select_servers(ServerSelector::most_bundles), ElementsAre(1));
  EXPECT_THAT(select_servers(ServerSelector::ledger_leader), ElementsAre(2));
  EXPECT_THAT(select_servers(ServerSelector::ledger_follower), ElementsAre(1));
  EXPECT_THAT(select_servers(ServerSelector::no_ledger), ElementsAre(4));
  EXPECT_THAT(select_servers(ServerSelector::listed), ElementsAre(0, 3));
}

}  // namespace
}  // namespace stackbond::lab
