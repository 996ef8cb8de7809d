#include "ledger/etcd/etcd_store.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <filesystem>
#include <map>
#include <thread>

#include "provisioning/ledger_client.h"
#include "tests/etcd/cluster/local_cluster.h"

namespace stackbond {
namespace {

constexpr Duration timeout = 30s;

Transaction make_write(const std::string& key, Revision revision, std::optional<std::string> value) {
  return {{{key, revision}}, {{key, std::move(value)}}};
}

// Mirrors a prefix, and checks that the revisions of its changes never decrease.
class Mirror {
 public:
  Mirror(Store& store, const std::string& prefix)
      : watch_id(store.start_watch(prefix, std::bind_front(&Mirror::apply_update, this))) {}

  std::map<std::string, std::string> values;
  size_t snapshot_count = 0;
  std::vector<std::string> changed_values;
  WatchId watch_id;

 private:
  void apply_update(const WatchUpdate& update) {
    if (update.is_snapshot) {
      values.clear();
      ++snapshot_count;
    }
    EXPECT_GT(snapshot_count, 0);
    for (const KeyValue& entry : update.entries) {
      if (!update.is_snapshot) changed_values.push_back(entry.value);
      if (entry.revision == 0) {
        EXPECT_EQ(values.erase(entry.key), 1);
        continue;
      }
      if (!update.is_snapshot) {
        EXPECT_GE(entry.revision, revision_);
      }
      revision_ = std::max(revision_, entry.revision);
      values[entry.key] = entry.value;
    }
  }

  Revision revision_ = 0;
};

TEST(EtcdStore, ComparesAndSwaps) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  LedgerClient client(store, timeout);
  const TransactionResult created = client.commit_transactions({make_write("/a", 0, "1")}).front();
  ASSERT_TRUE(created.is_applied);
  EXPECT_TRUE(store.run_until([&] { return store.has_quorum(); }, timeout));

  const TransactionResult rejected = client.commit_transactions({{{{"/b", 0}, {"/a", 0}}, {{"/b", "2"}}}}).front();
  ASSERT_FALSE(rejected.is_applied);
  using testing::FieldsAre;
  EXPECT_THAT(rejected.current, testing::ElementsAre(FieldsAre("/b", "", 0), FieldsAre("/a", "1", created.revision)));

  EXPECT_TRUE(client.commit_transactions({make_write("/a", created.revision, std::nullopt)}).front().is_applied);
  EXPECT_TRUE(client.read_prefix("/").empty());
}

// Both transactions of a pair would apply if they shared a request, because etcd evaluates all conditions first.
TEST(EtcdStore, SerializesConflictingTransactions) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  std::vector<Transaction> transactions;
  for (int index = 0; index < 500; ++index) {
    const std::string first = fmt::format("/{}/first", index);
    const std::string second = fmt::format("/{}/second", index);
    transactions.push_back({{{first, 0}, {second, 0}}, {{first, "x"}}});
    transactions.push_back({{{first, 0}, {second, 0}}, {{index % 2 == 0 ? first : second, "y"}}});
  }
  const auto results = LedgerClient(store, timeout).commit_transactions(transactions);
  for (size_t index = 0; index < results.size(); index += 2) {
    EXPECT_NE(results[index].is_applied, results[index + 1].is_applied) << "index=" << index;
  }
}

TEST(EtcdStore, KeepsBatchesWithinRequestLimits) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  std::vector<Transaction> transactions;
  for (int index = 0; index < 400; ++index) {
    Transaction& transaction =
        transactions.emplace_back(make_write(fmt::format("/{}", index), 0, std::string(index < 100 ? 50'000 : 1, 'x')));
    for (int count = 0; index % 130 == 0 && count < 100; ++count)
      transaction.conditions.push_back({fmt::format("/absent/{}", count), 0});
  }
  EXPECT_THAT(LedgerClient(store, timeout).commit_transactions(transactions),
              testing::Each(testing::Field(&TransactionResult::is_applied, true)));
}

TEST(EtcdStore, ReportsTheRevisionOfASnapshotAndOfAChange) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  Revision written_revision = 0;
  const auto write_key = [&](const std::string& key) {
    written_revision = 0;
    store.commit_transaction(make_write(key, 0, "x"),
                             [&](const TransactionResult& result) { written_revision = result.revision; });
    return store.run_until([&] { return written_revision != 0; }, timeout);
  };
  ASSERT_TRUE(write_key("/other"));
  Revision reported_revision = 0;
  store.start_watch("/watched/", [&](const WatchUpdate& update) { reported_revision = update.revision; });
  EXPECT_TRUE(store.run_until([&] { return reported_revision == written_revision; }, timeout));
  ASSERT_TRUE(write_key("/watched/1"));
  EXPECT_TRUE(store.run_until([&] { return reported_revision == written_revision; }, timeout));
}

TEST(EtcdStore, MultiplexesWatchesAndPaginatesDuringWrites) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  constexpr size_t prefix_count = 200;
  constexpr size_t key_count = 30'000;
  size_t pending_count = 0;
  const auto create_keys = [&](size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index, ++pending_count) {
      store.commit_transaction(make_write(fmt::format("/{}/{}", index % prefix_count, index), 0, "x"),
                               [&](const TransactionResult&) { --pending_count; });
    }
  };
  create_keys(0, 21'000);
  ASSERT_TRUE(store.run_until([&] { return pending_count == 0; }, 2 * timeout));
  create_keys(21'000, key_count);
  const Mirror all_keys(store, "/");
  std::deque<Mirror> mirrors;
  for (size_t index = 0; index < prefix_count; ++index) mirrors.emplace_back(store, fmt::format("/{}/", index));
  const auto is_complete = [](const Mirror& mirror) { return mirror.values.size() == key_count / prefix_count; };
  EXPECT_TRUE(store.run_until(
      [&] { return all_keys.values.size() == key_count && std::ranges::all_of(mirrors, is_complete); }, timeout));
}

TEST(EtcdStore, ReportsDeletionsAndStopsAfterCancellation) {
  const LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  LedgerClient client(store, timeout);
  const Revision revision = client.commit_transactions({make_write("/a", 0, "1")}).front().revision;
  const Mirror cancelled(store, "/");
  const Mirror active(store, "/");
  ASSERT_TRUE(store.run_until([&] { return cancelled.values.size() == 1 && active.values.size() == 1; }, timeout));
  store.cancel_watch(cancelled.watch_id);
  client.commit_transactions({make_write("/a", revision, std::nullopt)});
  EXPECT_TRUE(store.run_until([&] { return active.values.empty(); }, timeout));
  EXPECT_EQ(cancelled.values.size(), 1);
}

// The watcher reaches only member 0, which misses the writes and the compaction.
TEST(EtcdStore, ReadsNewSnapshotAfterCompaction) {
  LocalCluster cluster(3);
  EtcdStore watcher(cluster.get_member_options(0));
  EtcdStore writer(cluster.get_member_options(1));
  LedgerClient client(writer, timeout);
  const Revision created_revision = client.commit_transactions({make_write("/a", 0, "1")}).front().revision;
  const Mirror mirror(watcher, "/");
  ASSERT_TRUE(watcher.run_until([&] { return mirror.values.size() == 1; }, timeout));
  cluster.kill_member(0);
  // Compacting at the revision of a deletion also discards its event.
  ASSERT_EQ(cluster.run_etcdctl(cluster.find_leader(), "del /a").exit_status, 0);
  const Revision revision = created_revision + 1;
  ASSERT_EQ(cluster.run_etcdctl(cluster.find_leader(), fmt::format("compact --physical {}", revision)).exit_status, 0);
  cluster.start_member(0);
  EXPECT_TRUE(watcher.run_until([&] { return mirror.values.empty(); }, timeout));
  EXPECT_EQ(mirror.snapshot_count, 2);
}

TEST(EtcdStore, ReportsLossOfQuorumAndCommitsAfterItsReturn) {
  LocalCluster cluster(3);
  EtcdStore store(cluster.get_options());
  ASSERT_TRUE(store.run_until([&] { return store.has_quorum(); }, timeout));
  cluster.pause_member(0);
  cluster.kill_member(1);
  bool is_done = false;
  store.commit_transaction(make_write("/a", 0, "1"), [&](const TransactionResult&) { is_done = true; });
  EXPECT_TRUE(store.run_until([&] { return !store.has_quorum(); }, timeout));
  EXPECT_FALSE(is_done);
  cluster.resume_member(0);
  ASSERT_TRUE(store.run_until([&] { return is_done && store.has_quorum(); }, timeout));
  EXPECT_EQ(LedgerClient(store, timeout).read_keys({"/a"}).front().value, "1");
}

ptrdiff_t count_sockets() {
  return std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                               [](const auto& entry) { return entry.is_socket(); });
}

TEST(EtcdStore, LeaksNoSocketWhileAMemberIsPaused) {
  LocalCluster cluster(1);
  EtcdStore store(cluster.get_options());
  ASSERT_TRUE(store.run_until([&] { return store.has_quorum(); }, timeout));
  const auto initial_count = count_sockets();
  for (const Duration pause : {3s, 5s}) {
    cluster.pause_member(0);
    store.run_until([] { return false; }, pause);
    cluster.resume_member(0);
    ASSERT_TRUE(store.run_until([&] { return store.has_quorum(); }, timeout));
  }
  for (int attempt = 0; attempt < 100 && count_sockets() > initial_count; ++attempt) std::this_thread::sleep_for(50ms);
  EXPECT_EQ(count_sockets(), initial_count);
}

TEST(EtcdStore, LeaksNoSocketWhileMembersRefuseConnections) {
  LocalCluster cluster(1);
  EtcdOptions options = cluster.get_options();
  cluster.kill_member(0);
  // Each endpoint has a channel of its own, so more of them make a rare race likely.
  options.endpoints.resize(40, options.endpoints.front());
  const auto initial_count = count_sockets();
  // Keeps gRPC initialized.
  const EtcdStore other_store(cluster.get_options());
  EtcdStore(options).run_until([] { return false; }, 3s);
  for (int attempt = 0; attempt < 100 && count_sockets() > initial_count + 1; ++attempt)
    std::this_thread::sleep_for(50ms);
  // The other store may be connecting.
  EXPECT_LE(count_sockets(), initial_count + 1);
}

TEST(EtcdStore, AuthenticatesWithClientCertificate) {
  const LocalCluster cluster(1, true);
  EtcdStore store(cluster.get_options());
  EXPECT_TRUE(LedgerClient(store, timeout).read_prefix("/").empty());
  EtcdStore anonymous_store({.endpoints = cluster.get_options().endpoints, .ca_file = cluster.get_options().ca_file});
  EXPECT_THROW(LedgerClient(anonymous_store, 500ms).read_prefix("/"), std::runtime_error);
}

// Increments a key by compare-and-swap, one commit after another, and watches it.
class CountingClient {
 public:
  CountingClient(const EtcdOptions& options, const std::string& key) : store(options), mirror(store, key), key_(key) {}

  void increment_counter(Revision revision = 0) {
    store.commit_transaction(make_write(key_, revision, std::to_string(count + 1)),
                             [this](const TransactionResult& result) {
                               // Nobody else writes the key, so only an earlier attempt can have changed it.
                               if (!result.is_applied) {
                                 ASSERT_EQ(result.current.front().value, std::to_string(count + 1));
                               }
                               ++count;
                               increment_counter(result.is_applied ? result.revision : result.current.front().revision);
                             });
  }

  [[nodiscard]] bool wait_for_progress() {
    const size_t expected_count = count + 5;
    return store.run_until(
        [&] { return mirror.values.contains(key_) && std::stoul(mirror.values[key_]) >= expected_count; }, timeout);
  }

  EtcdStore store;
  Mirror mirror;
  size_t count = 0;

 private:
  std::string key_;
};

class EtcdFailover : public testing::TestWithParam<bool> {};

// Each round fails the leader and then one more member, so every client loses its member sooner or later.
TEST_P(EtcdFailover, CommitsAndWatchesContinueWithoutGapOrDuplicate) {
  const bool pauses = GetParam();
  LocalCluster cluster(3);
  std::deque<CountingClient> clients;
  for (int index = 0; index < 4; ++index) {
    CountingClient& client = clients.emplace_back(cluster.get_options(), fmt::format("/{}", index));
    ASSERT_TRUE(client.store.run_until([&] { return client.mirror.snapshot_count > 0; }, timeout));
    client.increment_counter();
  }
  for (size_t round = 0; round < 6; ++round) {
    const size_t member_index = round % 2 == 0 ? cluster.find_leader() : round / 2;
    pauses ? cluster.pause_member(member_index) : cluster.kill_member(member_index);
    for (CountingClient& client : clients) ASSERT_TRUE(client.wait_for_progress()) << "round=" << round;
    pauses ? cluster.resume_member(member_index) : cluster.start_member(member_index);
  }
  for (const CountingClient& client : clients) {
    EXPECT_EQ(client.mirror.snapshot_count, 1);
    for (size_t index = 0; index < client.mirror.changed_values.size(); ++index) {
      ASSERT_EQ(client.mirror.changed_values[index], std::to_string(index + 1));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, EtcdFailover, testing::Bool(),
                         [](const auto& test) { return test.param ? "Pause" : "Kill"; });

}  // namespace
}  // namespace stackbond
