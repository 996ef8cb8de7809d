#include "operations/carrier_health.h"

#include <gmock/gmock.h>

#include <random>

namespace stackbond::ctl {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CarrierHealthTest : public testing::Test {
 protected:
  static constexpr uint32_t outage_time = 1'800'000'000;

  // Each site has a channel of "Telco" that is down from `start_time`, or works if that is 0, and one of "Mobile".
  void add_sites(int count, const std::string& region, uint32_t start_time, uint32_t offline_time = 0) {
    ledger::BundleRecord record;
    record.mutable_session();
    record.add_labels("region=" + region);
    ledger::SiteLog& log = *record.mutable_site_log();
    log.set_offline_time(offline_time);
    log.add_channels()->set_carrier("Mobile");
    log.add_channels()->set_carrier("Telco");
    log.mutable_channels(1)->set_outage_start_time(start_time);
    for (int index = 0; index < count; ++index) tallies_.add_record(record, BundleState::active);
  }

  // The tallies pass through a coordinator's census.
  std::vector<std::string> list_subjects() {
    management::BundleCensus census;
    tallies_.fill_census(census);
    SiteTallies sum;
    sum.add_census(census);
    std::vector<std::string> subjects;
    for (const Json& outage : list_common_outages(sum)) subjects.push_back(outage["subject"]);
    return subjects;
  }

  SiteTallies tallies_;
};

TEST_F(CarrierHealthTest, SitesThatFailOneByOneAreNoOutage) {
  add_sites(36'000, "north", 0);
  std::mt19937 random(1);
  for (int index = 0; index < 4000; ++index) add_sites(1, "north", outage_time - random() % 86'400);
  EXPECT_THAT(list_subjects(), IsEmpty());
}

TEST_F(CarrierHealthTest, NamesTheRegionUntilTheOutageSpreads) {
  add_sites(1000, "north", 0);
  add_sites(20, "south", 0);
  add_sites(4, "south", outage_time - 1);
  EXPECT_THAT(list_subjects(), IsEmpty());
  add_sites(4, "south", outage_time + 1);
  EXPECT_THAT(list_subjects(), ElementsAre("Telco in south"));
  add_sites(200, "north", outage_time);
  add_sites(100, "south", outage_time);
  EXPECT_THAT(list_subjects(), ElementsAre("Telco"));
}

TEST_F(CarrierHealthTest, APowerCutBlamesNoCarrier) {
  add_sites(100, "north", 0);
  add_sites(30, "south", 0, /*offline_time=*/outage_time);
  EXPECT_THAT(list_subjects(), ElementsAre("in south"));
}

}  // namespace
}  // namespace stackbond::ctl
