#include <gmock/gmock.h>

#include "agent/daemon/controller_files.h"
#include "base/random.h"
#include "ledger/quota_counts.h"

namespace stackbond {
namespace {

using std::chrono::days;
using std::chrono::hours;

constexpr uint64_t gigabyte = 1'000'000'000;

std::chrono::sys_days make_date(int year, unsigned month, unsigned day) {
  return std::chrono::year(year) / month / day;
}

uint32_t make_day_number(unsigned month, unsigned day) {
  return static_cast<uint32_t>(make_date(2027, month, day).time_since_epoch().count());
}

TEST(QuotaPeriodTest, StartsOnTheResetDayOrTheLastDayOfAShorterMonth) {
  EXPECT_THAT(find_quota_period(17, make_date(2027, 1, 17) - 1s),
              testing::FieldsAre(make_date(2026, 12, 17), make_date(2027, 1, 17)));
  EXPECT_THAT(find_quota_period(17, make_date(2027, 1, 17)),
              testing::FieldsAre(make_date(2027, 1, 17), make_date(2027, 2, 17)));
  EXPECT_THAT(find_quota_period(31, make_date(2028, 2, 29)),
              testing::FieldsAre(make_date(2028, 2, 29), make_date(2028, 3, 31)));
  EXPECT_THAT(find_quota_period(30, make_date(2027, 2, 27)),
              testing::FieldsAre(make_date(2027, 1, 30), make_date(2027, 2, 28)));
}

class QuotaMeterTest : public testing::Test {
 protected:
  QuotaMeterTest() { add_bytes(0); }

  void add_bytes(uint64_t size, bool is_clock_trusted = false) {
    counter.bytes += size;
    meter.update_count(config, counter, time, is_clock_trusted);
    meter.update_state(config);
  }

  // Passes `record` through its file.
  void restart_agent(const QuotaRecord& record) {
    meter = QuotaMeter(
        parse_quota_records(BundleId{1}, Key{1},
                            ConfigFile("state", format_quota_records(BundleId{1}, Key{1}, {{"wan.1", record}})))
            .at("wan.1"));
  }

  [[nodiscard]] uint64_t get_used_bytes() const { return meter.get_record().used_bytes; }

  QuotaConfig config{32 * gigabyte, 2 * gigabyte, 1};
  WallSeconds time = make_date(2027, 4, 1);
  InterfaceCounter counter{1, 5 * gigabyte};
  QuotaMeter meter;
};

TEST_F(QuotaMeterTest, PassesThroughEveryStateAndStartsEachPeriodAtZero) {
  const std::vector<std::pair<uint64_t, QuotaState>> steps{{gigabyte - 1, QuotaState::available},
                                                           {2, QuotaState::paced},
                                                           {29 * gigabyte, QuotaState::reserve},
                                                           {2 * gigabyte, QuotaState::used_up}};
  for (const auto& [size, state] : steps) {
    add_bytes(size);
    EXPECT_EQ(meter.get_state(), state);
  }
  time = make_date(2027, 5, 1);
  add_bytes(7);
  EXPECT_EQ(meter.get_state(), QuotaState::available);
  EXPECT_EQ(meter.make_count({.interface = "wan1", .quota = config}),
            (QuotaCount{"wan1", make_day_number(5, 1), 7, 32 * gigabyte}));
}

// The download takes 25 Mbit/s while the channel is available, and else the paced rate.
TEST_F(QuotaMeterTest, AnEndlessDownloadLastsThePeriodAndLeavesTheReserve) {
  constexpr std::chrono::seconds step = 10s;
  for (int day = 1; day <= 30; ++day) {
    const uint64_t start_bytes = get_used_bytes();
    for (const WallSeconds end = make_date(2027, 4, day) + days(1) - step; time < end; time += step) {
      const double rate = meter.get_state() == QuotaState::available ? 25e6 / 8 : meter.compute_paced_rate(config);
      add_bytes(static_cast<uint64_t>(rate * to_seconds(step)));
    }
    if (day < 30) {
      EXPECT_NEAR(static_cast<double>(get_used_bytes() - start_bytes), day == 1 ? 2e9 : 1e9, 0.1e9) << "day " << day;
    }
  }
  EXPECT_NEAR(static_cast<double>(get_used_bytes()), 30e9, 0.05e9);
}

TEST_F(QuotaMeterTest, ARestartLosesNothingAndAPowerCutAtMostHalfAPercent) {
  SeededRandom random(1);
  uint64_t total_bytes = 0;
  size_t write_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    const QuotaRecord previous_record = meter.get_durable_record();
    const uint64_t size = random.generate_uint64() % 1'000'000;
    total_bytes += size;
    add_bytes(size);
    write_count += meter.get_durable_record() != previous_record;
    if (round % 1000 == 0) restart_agent(meter.get_durable_record());
  }
  EXPECT_EQ(get_used_bytes(), total_bytes);
  EXPECT_LT(write_count, 2000);
  restart_agent(meter.get_durable_record());
  counter = {2, 0};
  add_bytes(1000);
  EXPECT_THAT(get_used_bytes() - 1000, testing::AllOf(testing::Ge(total_bytes / 200 * 199), testing::Le(total_bytes)));
}

TEST_F(QuotaMeterTest, AWrongClockOrAnotherResetDayResetsNoCount) {
  time = make_date(2027, 4, 20);
  add_bytes(1000);
  for (const WallSeconds wrong_time : {WallSeconds(), WallSeconds(make_date(2027, 3, 31)), time + hours(1)}) {
    time = wrong_time;
    add_bytes(0);
  }
  config.reset_day = 17;
  add_bytes(0);
  EXPECT_EQ(get_used_bytes(), 1000);
}

TEST_F(QuotaMeterTest, RecoversFromAClockThatWasInTheFuture) {
  time = make_date(2036, 1, 5);
  add_bytes(1000);
  time = make_date(2027, 4, 2);
  add_bytes(0, /*is_clock_trusted=*/true);
  meter.merge_count(config, {"wan1", make_day_number(3, 1), 9000});
  EXPECT_EQ(get_used_bytes(), 1000);
  meter.merge_count(config, {"wan1", make_day_number(4, 1), 5000});
  EXPECT_EQ(get_used_bytes(), 5000);
  time = make_date(2027, 5, 2);
  add_bytes(0);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST(QuotaCountsTest, TheLedgersCountOnlyRisesWithinAPeriodAndAlertsOncePerThreshold) {
  ledger::BundleRecord record;
  const auto merge_count = [&](unsigned month, uint64_t used_bytes, unsigned current_month = 4) {
    const ledger::BundleRecord previous = record;
    merge_quota_counts({{"wan1", make_day_number(month, 1), used_bytes, 100}}, make_date(2027, current_month, 9),
                       record);
    return list_quota_alerts(previous, record);
  };
  EXPECT_THAT(merge_count(4, 79), testing::IsEmpty());
  EXPECT_THAT(merge_count(4, 80), testing::ElementsAre("interface=wan1 reached=80% used_bytes=80 quota_bytes=100"));
  EXPECT_THAT(merge_count(4, 99), testing::IsEmpty());
  EXPECT_THAT(merge_count(4, 100), testing::ElementsAre(testing::HasSubstr("reached=100%")));
  // A new router, and clocks that are wrong.
  for (const unsigned month : {4, 2, 5}) EXPECT_THAT(merge_count(month, 3), testing::IsEmpty());
  EXPECT_THAT(list_quota_counts(record), testing::ElementsAre(QuotaCount{"wan1", make_day_number(4, 1), 100, 100}));
  merge_count(5, 3, /*current_month=*/5);
  EXPECT_THAT(list_quota_counts(record), testing::ElementsAre(QuotaCount{"wan1", make_day_number(5, 1), 3, 100}));
  for (int index = 0; index < 20; ++index)
    merge_quota_counts({{std::to_string(index), make_day_number(5, 1)}}, make_date(2027, 5, 9), record);
  EXPECT_EQ(record.quota_counts_size(), max_channel_count);
}

}  // namespace
}  // namespace stackbond
