#include "ledger/site_log.h"

#include <gmock/gmock.h>

#include <random>

#include "ledger/keys.h"
#include "provisioning/history.h"
#include "provisioning/site_outages.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

class SiteLogTest : public testing::Test {
 protected:
  static constexpr BundleId site_id{1};

  SiteLogTest() {
    client_.create_stamp = [this] { return ChangeStamp{now_, "test"}; };
  }

  // Each observation is that of a new owner, which knows only the ledger.
  void commit_observation(const SiteObservation& observation) {
    auto record = parse_ledger_record<ledger::BundleRecord>(store_.read_key(make_bundle_key(site_id)));
    SiteLogUpdate update{record.site_log()};
    apply_observation(observation, now_, update);
    *record.mutable_site_log() = update.log;
    EXPECT_LT(record.ByteSizeLong(), 600);
    store_.write_key(make_bundle_key(site_id), record.SerializeAsString());
    if (!update.chunk.outages().empty())
      store_.apply_transaction({.writes = {make_chunk_write(site_id, update.chunk)}});
  }

  // By interface: the number of outages, and their seconds.
  std::map<std::string, std::pair<uint32_t, uint32_t>> sum_listed_outages() {
    std::map<std::string, std::pair<uint32_t, uint32_t>> sums;
    for (const auto& [outage, is_open] : read_site_outages(client_, site_id, now_)) {
      sums[outage.interface()].first += 1 + outage.merged_count();
      sums[outage.interface()].second += outage.duration_s() - outage.working_s();
    }
    return sums;
  }

  MemoryStore store_;
  LedgerClient client_{store_, [this](const auto& /*is_done*/) { store_.run_callbacks(); }};
  WallTime now_{1'800'000'000s};
};

// The parameter is the longest time between two observations.
class SiteLogModelTest : public SiteLogTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(SiteLogModelTest, KeepsTheNumberAndTheSecondsOfAllOutagesInBoundedSpace) {
  std::mt19937 random(GetParam());
  std::map<std::string, std::pair<uint32_t, uint32_t>> expected_sums;
  std::map<std::string, bool> is_down;
  const WallTime start_time = now_;
  for (int step = 0; step < 2000 && now_ < start_time + outage_retention - std::chrono::hours(24); ++step) {
    const auto draw_state = [&](const std::string& interface) {
      const bool was_down = std::exchange(is_down[interface], random() % 4 == 0);
      if (is_down[interface] && !was_down) ++expected_sums[interface].first;
      return is_down[interface];
    };
    SiteObservation observation;
    if (draw_state("")) observation.silence = 0s;
    for (const char* interface : {"wan0", "wan1"}) {
      if (!observation.silence)
        observation.channels.push_back(
            {interface, draw_state(interface) ? ChannelFailure::no_carrier : ChannelFailure::none});
    }
    commit_observation(observation);
    const auto step_s = static_cast<uint32_t>(1 + random() % GetParam());
    now_ += step_s * 1s;
    for (const auto& [interface, has_outage] : is_down) {
      if (has_outage) expected_sums[interface].second += step_s;
    }
  }
  EXPECT_EQ(sum_listed_outages(), expected_sums);
  EXPECT_LE(client_.read_prefix(make_outage_prefix(site_id)).size(), (now_ - start_time) / std::chrono::hours(8));
}

INSTANTIATE_TEST_SUITE_P(Intervals, SiteLogModelTest, testing::Values(10, 600, 40'000));

TEST_F(SiteLogTest, OutagesLeaveTheListAndTheLedgerAfterTheirRetention) {
  for (int count = 0; count < 20; ++count, now_ += std::chrono::hours(1)) {
    commit_observation({.channels = {{"wan0", ChannelFailure::no_carrier, /*failure_age=*/10s}}});
    commit_observation({.channels = {{"wan0", ChannelFailure::over_quota}}});
  }
  now_ += outage_retention - std::chrono::hours(24);
  prune_history(client_, std::nullopt);
  EXPECT_EQ(sum_listed_outages()["wan0"], std::pair(20U, 200U));
  now_ += std::chrono::hours(48);
  prune_history(client_, std::nullopt);
  EXPECT_THAT(sum_listed_outages(), testing::IsEmpty());
  EXPECT_THAT(client_.read_prefix(std::string(outage_prefix)), testing::IsEmpty());
}

TEST_F(SiteLogTest, AnOwnerWithAnEarlierClockListsNoNegativeDuration) {
  commit_observation({.silence = 5s});
  now_ -= std::chrono::hours(1);
  commit_observation({});
  EXPECT_EQ(sum_listed_outages()[""], std::pair(1U, 0U));
}

}  // namespace
}  // namespace stackbond
