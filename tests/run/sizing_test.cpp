#include "lab/run/sizing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace stackbond::lab {
namespace {

TEST(AssignSites, BalancesUnevenDemandAndGivesEachThreadOneSiteOfEachGroup) {
  constexpr size_t thread_count = 7;
  RunPlan plan;
  plan.scenario.traffic.packet_mix = {{{1500, 100}}, {{64, 100}}};
  plan.sites.resize(1000);
  for (size_t index = 0; index < plan.sites.size(); ++index) {
    plan.sites[index].bursts.down.mean_rate = 1e8 * std::pow(static_cast<double>(index * 389 % 1000 + 1), -0.7);
  }
  const std::vector<uint16_t> thread_indexes = assign_sites(plan, thread_count);
  std::array<double, thread_count> rates{};
  std::set<std::pair<size_t, uint16_t>> positions;
  for (size_t index = 0; index < plan.sites.size(); ++index) {
    rates.at(thread_indexes.at(index)) += plan.sites[index].bursts.down.mean_rate;
    positions.emplace(index / thread_count, thread_indexes[index]);
  }
  EXPECT_EQ(positions.size(), plan.sites.size());
  EXPECT_LT(std::ranges::max(rates), 1.01 * std::ranges::min(rates));
}

}  // namespace
}  // namespace stackbond::lab
