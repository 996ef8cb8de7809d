#include "ledger/etcd/watch_set.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <set>

#include "ledger/etcd/etcd_store.h"
#include "provisioning/ledger_client.h"
#include "tests/etcd/cluster/local_cluster.h"

namespace stackbond::etcd {
namespace {

// A client whose I/O loop runs only inside run_until(), so that a test can pause it.
class PausableWatcher {
 public:
  explicit PausableWatcher(const EtcdOptions& options)
      : selector_(loop_, options, [](const std::string&) {}),
        watches_(loop_, selector_, std::bind_front(&PausableWatcher::apply_update, this)) {}

  void start_watch(uint64_t id, const std::string& prefix) { watches_.start_watch(WatchId{id}, prefix); }
  // Makes the watches see `duration` more time than has passed.
  void advance_clock(Duration duration) { clock_offset_ += duration; }

  bool run_until(const std::function<bool()>& is_done) {
    for (const TimePoint deadline = read_monotonic_clock() + 30s; !is_done();) {
      const TimePoint now = read_monotonic_clock();
      if (now >= deadline) return false;
      selector_.poll(now);
      watches_.poll(now + clock_offset_);
      loop_.run_once(now + 10ms);
    }
    return true;
  }

  std::set<std::string> keys;
  size_t snapshot_count = 0;

 private:
  void apply_update(WatchId /*watch_id*/, const WatchUpdate& update) {
    snapshot_count += update.is_snapshot ? 1 : 0;
    for (const KeyValue& entry : update.entries) keys.insert(entry.key);
  }

  RpcLoop loop_;
  MemberSelector selector_;
  WatchSet watches_;
  Duration clock_offset_{};
};

// Before 3.4.31, etcd silently skips the compacted events of a watch if its stream is full at that moment.
class WatchSetTest : public testing::Test {
 protected:
  static constexpr size_t watch_count = 1000;

  void SetUp() override {
    for (size_t index = 0; index < watch_count; ++index) watcher_.start_watch(index + 1, fmt::format("/{}/", index));
    ASSERT_TRUE(watcher_.run_until([&] { return watcher_.snapshot_count == watch_count; }));
  }

  // Creates one key under each watched prefix.
  void write_keys(size_t value_size) {
    std::vector<Transaction> transactions;
    for (size_t index = 0; index < watch_count; ++index) {
      const std::string key = fmt::format("/{}/{}", index, key_count_++);
      transactions.push_back({{{key, 0}}, {{key, std::string(value_size, 'x')}}});
    }
    LedgerClient(store_, 30s).commit_transactions(transactions);
  }

  Revision write_unwatched_key() {
    const std::string key = "/unwatched";
    return LedgerClient(store_, 30s).commit_transactions({{{{key, 0}}, {{key, ""}}}}).front().revision;
  }

  void compact_history() { compact_until(write_unwatched_key()); }

  void compact_until(Revision revision) {
    ASSERT_EQ(cluster_.run_etcdctl(0, fmt::format("compact {}", revision)).exit_status, 0);
  }

  void expect_all_keys() {
    watcher_.run_until([&] { return watcher_.keys.size() == key_count_; });
    EXPECT_EQ(watcher_.keys.size(), key_count_);
  }

  LocalCluster cluster_{1};
  PausableWatcher watcher_{cluster_.get_options()};
  EtcdStore store_{cluster_.get_options()};
  size_t key_count_ = 0;
};

TEST_F(WatchSetTest, MissesNoKeyThatWasCompactedWhileTheProcessWasPaused) {
  for (const size_t value_size : {20'000, 1, 1, 1}) write_keys(value_size);
  compact_history();
  watcher_.advance_clock(std::chrono::minutes(5));
  expect_all_keys();
}

TEST_F(WatchSetTest, MissesNoKeyThatWasCompactedInAShortPause) {
  for (const size_t value_size : {20'000, 1, 1, 1}) write_keys(value_size);
  compact_history();
  expect_all_keys();
}

TEST_F(WatchSetTest, MissesNoKeyThatWasCompactedInAShortDisconnection) {
  cluster_.kill_member(0);
  cluster_.start_member(0);
  write_keys(1);
  compact_history();
  expect_all_keys();
}

TEST_F(WatchSetTest, ReadsNoSnapshotAfterTheCompactionOfOldHistory) {
  const auto run_checks = [&](int count) {
    for (; count > 0; --count) {
      watcher_.advance_clock(CompactionGuard::check_interval);
      watcher_.run_until([end = read_monotonic_clock() + 50ms] { return read_monotonic_clock() >= end; });
    }
  };
  const Revision revision = write_unwatched_key();
  // Five minutes, as in the automatic compaction.
  run_checks(120);
  compact_until(revision);
  run_checks(10);
  EXPECT_EQ(watcher_.snapshot_count, watch_count);
}

TEST_F(WatchSetTest, MissesNoKeyAfterAReconnectionOfWatchesThatWereIdleSinceACompaction) {
  compact_history();
  int step_count = 0;
  watcher_.run_until([&] {
    watcher_.advance_clock(10s);
    return ++step_count == 30;
  });
  cluster_.kill_member(0);
  cluster_.start_member(0);
  write_keys(1);
  expect_all_keys();
}

}  // namespace
}  // namespace stackbond::etcd
