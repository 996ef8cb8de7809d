#include "provisioning/usage_snapshots.h"

#include <absl/time/time.h>
#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "provisioning/address_pools.h"
#include "provisioning/history.h"
#include "tests/support/memory_archive.h"
#include "tests/support/memory_store.h"

namespace stackbond {
namespace {

using namespace std::chrono_literals;

class UsageSnapshotTest : public testing::Test {
 protected:
  UsageSnapshotTest() {
    client_.create_stamp = [this] {
      return ChangeStamp{to_wall_time(absl::ToUnixMicros(absl::FromCivil(local_time_, absl::LocalTimeZone())))};
    };
  }

  bool store_snapshot(uint64_t down_bytes, const std::vector<Duration>& clock_offsets = {}) {
    UsageMap totals;
    for (const uint32_t id : {1, 5000}) totals[BundleId{id}].set_down_bytes(down_bytes);
    return store_usage_snapshot(
        client_, [&] { return totals; }, estimate_group_clock(clock_offsets));
  }

  // Returns the bytes of the last subscriber, or the error.
  std::string read_snapshot(const std::string& date) {
    try {
      return std::to_string(
          read_usage_snapshot(client_, archive_, parse_date(date), warnings_).at(BundleId{5000}).down_bytes());
    } catch (const std::exception& error) {
      return error.what();
    }
  }

  MemoryStore store_;
  MemoryArchive archive_;
  LedgerClient client_{store_, [this](const auto&) { store_.run_callbacks(); }};
  absl::CivilHour local_time_{2026, 1, 1, 0};
  std::vector<std::string> warnings_;
};

TEST_F(UsageSnapshotTest, MovesTheTotalsOutOfTheLedgerOnceTheArchiveHasThem) {
  const auto count_chunks = [&] { return client_.read_prefix(std::string(usage_chunk_prefix)).size(); };
  store_snapshot(7);
  archive_.has_majority = false;
  archive_usage_snapshots(client_, archive_);
  EXPECT_EQ(count_chunks(), 2);
  EXPECT_EQ(read_snapshot("2026-01-01"), "7");
  archive_.has_majority = true;
  archive_usage_snapshots(client_, archive_);
  EXPECT_EQ(count_chunks(), 0);
  EXPECT_EQ(read_snapshot("2026-01-01"), "7");
  archive_.files.clear();
  EXPECT_THAT(read_snapshot("2026-01-01"), testing::HasSubstr("no ledger member that answers has the usage snapshot"));
}

TEST_F(UsageSnapshotTest, ReadsTheFileIfTheChunksMoveDuringTheRead) {
  store_snapshot(7);
  // The first wait is for the snapshots' keys, and the second for the chunks.
  int wait_count = 0;
  LedgerClient reader(store_, [&](const auto&) {
    store_.run_callbacks();
    if (++wait_count == 1) archive_usage_snapshots(client_, archive_);
  });
  EXPECT_EQ(read_usage_snapshot(reader, archive_, parse_date("2026-01-01"), warnings_).size(), 2);
}

TEST_F(UsageSnapshotTest, KeepsTheFirstSnapshotOfADay) {
  EXPECT_TRUE(store_snapshot(1));
  ++local_time_;
  EXPECT_FALSE(store_snapshot(2));
  EXPECT_EQ(read_snapshot("2026-01-01"), "1");
  EXPECT_TRUE(warnings_.empty());
  EXPECT_THAT(read_snapshot("2026-01-02"), testing::EndsWith("previous: 2026-01-01, next: none"));
  EXPECT_THAT(read_snapshot("2026-02-30"), testing::StartsWith("invalid date"));
}

TEST_F(UsageSnapshotTest, CompletesAFailedSnapshotLaterAndWarnsOfIt) {
  EXPECT_ANY_THROW(store_usage_snapshot(client_, []() -> UsageMap { throw std::runtime_error("no gateway"); }));
  EXPECT_THAT(read_snapshot("2026-01-01"), testing::HasSubstr("no usage snapshot"));
  ++local_time_;
  EXPECT_TRUE(store_snapshot(2));
  EXPECT_EQ(read_snapshot("2026-01-01"), "2");
  EXPECT_THAT(warnings_, testing::ElementsAre(testing::HasSubstr("taken late")));
}

TEST_F(UsageSnapshotTest, ReplacesTheSnapshotOfAClockThatIsAhead) {
  EXPECT_TRUE(store_snapshot(1, {0h, -2h, -2h}));
  EXPECT_EQ(read_snapshot("2026-01-01"), "1");
  EXPECT_THAT(std::exchange(warnings_, {}), testing::ElementsAre(testing::HasSubstr("taken early")));
  EXPECT_TRUE(store_snapshot(2, {2h, 0h, 0h}));
  EXPECT_FALSE(store_snapshot(3));
  EXPECT_EQ(read_snapshot("2026-01-01"), "2");
  EXPECT_TRUE(warnings_.empty());
}

TEST_F(UsageSnapshotTest, KeepsAnEarlySnapshotThatIsCloserToMidnight) {
  EXPECT_TRUE(store_snapshot(1, {-1min}));
  ++local_time_;
  EXPECT_FALSE(store_snapshot(2, {-1min}));
}

TEST_F(UsageSnapshotTest, KeepsTheSnapshotAndWarnsIfTwoClocksDisagree) {
  EXPECT_TRUE(store_snapshot(1, {0h, -2h}));
  EXPECT_FALSE(store_snapshot(2, {2h, 0h}));
  EXPECT_EQ(read_snapshot("2026-01-01"), "1");
  EXPECT_THAT(warnings_, testing::ElementsAre(testing::HasSubstr("taken early")));
}

TEST_F(UsageSnapshotTest, WarnsOfTheSnapshotOfAClockThatIsBehind) {
  EXPECT_TRUE(store_snapshot(1, {0h, 2h, 2h}));
  EXPECT_EQ(read_snapshot("2026-01-01"), "1");
  EXPECT_THAT(warnings_, testing::ElementsAre(testing::HasSubstr("taken late")));
}

TEST_F(UsageSnapshotTest, KeepsRecentDaysAndTheFirstOfEachMonth) {
  for (int day = 0; day < 150; ++day, local_time_ += 24) {
    store_snapshot(day);
    prune_history(client_, 130);
  }
  EXPECT_THAT(read_snapshot("2026-01-01"), testing::EndsWith("previous: none, next: 2026-02-01"));
  EXPECT_EQ(read_snapshot("2026-02-01"), "31");
  EXPECT_THAT(read_snapshot("2026-02-02"), testing::EndsWith("previous: 2026-02-01, next: 2026-03-01"));
  EXPECT_EQ(read_snapshot("2026-04-02"), "91");
  EXPECT_TRUE(client_.read_prefix("/stackbond/v1/history/usage/2026-02-02").empty());
}

TEST_F(UsageSnapshotTest, KeepsTheDailySnapshotsUnderAShortRetention) {
  for (int day = 0; day < 70; ++day, local_time_ += 24) {
    store_snapshot(day);
    prune_history(client_, 30);
  }
  EXPECT_THAT(read_snapshot("2026-01-07"), testing::EndsWith("previous: none, next: 2026-01-08"));
  EXPECT_EQ(read_snapshot("2026-01-08"), "7");
}

TEST_F(UsageSnapshotTest, ReadsTheStoredAccountsOnlyOfAShardWithoutAPoolOrAHolder) {
  ledger::AccountChunk chunk;
  ledger::Account& account = *chunk.add_accounts();
  account.set_bundle_id(7);
  account.set_sent_bytes(30);
  account.mutable_closed_down()->set_delivered_bytes(500);
  store_.apply_transaction({.writes = {{make_account_prefix(ShardId{2}) + "0", chunk.SerializeAsString()},
                                       {make_shard_key(ShardId{3}), ""}}});
  EXPECT_EQ(read_lost_shard_usage(client_, ShardId{2}).value().at(BundleId{7}).down_bytes(), 530);
  EXPECT_FALSE(read_lost_shard_usage(client_, ShardId{3}).has_value());
  add_pool(client_, {*IpPrefix::parse("10.0.0.0/24"), {}, {}, 2});
  EXPECT_FALSE(read_lost_shard_usage(client_, ShardId{2}).has_value());
}

}  // namespace
}  // namespace stackbond
