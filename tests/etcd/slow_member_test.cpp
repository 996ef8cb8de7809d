// A member with a slow disk applies requests and answers late. A proxy that holds its responses has the same effect.

#include <gtest/gtest.h>

#include <atomic>
#include <list>
#include <map>
#include <thread>

#include "ledger/etcd/etcd_store.h"
#include "net/tcp_transport.h"
#include "provisioning/ledger_client.h"
#include "tests/etcd/cluster/local_cluster.h"

namespace stackbond {
namespace {

class HoldingProxy {
 public:
  explicit HoldingProxy(const SocketAddress& server_address)
      : server_address_(server_address),
        transport_(loop_, {std::bind_front(&HoldingProxy::handle_data, this), [](StreamId /*stream_id*/) {}}),
        address_(transport_.start_listening({server_address.address}, 100)),
        thread_(std::bind_front(&HoldingProxy::forward_data, this)) {}

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  void set_holding(bool is_holding) { is_holding_ = is_holding; }

 private:
  struct Connection {
    StreamId client_id{};
    Bytes responses;
  };

  void handle_data(StreamId stream_id, ByteView data) {
    if (const auto entry = connections_.find(stream_id); entry != connections_.end()) {
      entry->second.responses.insert(entry->second.responses.end(), data.begin(), data.end());
      return;
    }
    const auto [server, is_new] = server_ids_.try_emplace(stream_id);
    if (is_new) {
      server->second = transport_.connect_stream(server_address_);
      connections_[server->second] = {stream_id};
    }
    copy_bytes(data, transport_.append_stream_data(server->second, data.size()));
  }

  void forward_data(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      loop_.run_once(read_monotonic_clock() + 1ms);
      for (auto& [server_id, connection] : connections_) {
        if (is_holding_ || connection.responses.empty()) continue;
        const Bytes responses = std::exchange(connection.responses, {});
        copy_bytes(responses, transport_.append_stream_data(connection.client_id, responses.size()));
      }
      transport_.flush();
    }
  }

  SocketAddress server_address_;
  EventLoop loop_;
  TcpTransport transport_;
  SocketAddress address_;
  // By the stream to the server.
  std::map<StreamId, Connection> connections_;
  // By the stream from the client.
  std::map<StreamId, StreamId> server_ids_;
  std::atomic<bool> is_holding_ = false;
  std::jthread thread_;
};

class SlowMemberTest : public testing::Test {
 protected:
  static constexpr Duration response_timeout = 30s;

  void SetUp() override {
    ASSERT_TRUE(store_.run_until([&] { return store_.has_quorum(); }, response_timeout));
    ASSERT_TRUE(direct_client_.read_prefix("/").empty());
    proxy_.set_holding(true);
  }

  void commit_key(const std::string& key) {
    store_.commit_transaction({{{key, 0}}, {{key, "1"}}},
                              [this](const TransactionResult& result) { results_.push_back(result); });
  }

  // Returns true when the member has applied the commit of `key`.
  bool wait_for_key(const std::string& key) {
    const TimePoint deadline = read_monotonic_clock() + 5s;
    while (direct_client_.read_prefix(key).empty()) {
      if (read_monotonic_clock() >= deadline) return false;
    }
    return true;
  }

  LocalCluster cluster_{1};
  HoldingProxy proxy_{SocketAddress::parse(cluster_.get_options().endpoints.at(0)).value()};
  EtcdStore store_{{.endpoints = {proxy_.get_address().to_string()}}};
  EtcdStore direct_store_{cluster_.get_options()};
  LedgerClient direct_client_{direct_store_, response_timeout};
  std::vector<TransactionResult> results_;
};

TEST_F(SlowMemberTest, SendsACommitWhileAnEarlierOneAndAProbeAreUnanswered) {
  commit_key("/first");
  ASSERT_TRUE(wait_for_key("/first"));
  std::this_thread::sleep_for(200ms);
  commit_key("/second");
  EXPECT_TRUE(wait_for_key("/second"));
}

TEST_F(SlowMemberTest, TakesTheResultOfACallThatItHasAlreadyRepeated) {
  commit_key("/first");
  ASSERT_TRUE(wait_for_key("/first"));
  std::this_thread::sleep_for(700ms);
  proxy_.set_holding(false);
  ASSERT_TRUE(store_.run_until([&] { return !results_.empty(); }, response_timeout));
  // The repeated call finds that the key exists.
  EXPECT_TRUE(results_.front().is_applied);
  store_.run_until([] { return false; }, 100ms);
  EXPECT_EQ(results_.size(), 1);
}

// Each client selects a random member. One whose disk hangs still answers local probes, so without the reads that
// accompany them a client would stay until its first linearizable probe, 3 s after its start.
TEST(HungDiskTest, ClientsLeaveAFollowerThatAppliesNothing) {
  struct Client {
    explicit Client(const EtcdOptions& options) : store(options) {}

    EtcdStore store;
    std::optional<size_t> change_count;
    bool has_committed = false;
  };
  constexpr size_t client_count = 16;
  LocalCluster cluster(3);
  for (size_t index = 0; index < 3; ++index) {
    EtcdStore store(cluster.get_member_options(index));
    ASSERT_TRUE(LedgerClient(store, 30s).read_prefix("/").empty());
  }
  cluster.block_disk((cluster.find_leader() + 1) % 3);
  std::list<Client> clients;
  for (size_t index = 0; index < client_count; ++index) {
    Client& client = clients.emplace_back(cluster.get_options());
    client.store.start_watch("/watched", [&client](const WatchUpdate& update) {
      client.change_count = client.change_count.value_or(0) + update.entries.size();
    });
  }
  for (Client& client : clients) ASSERT_TRUE(client.store.run_until([&] { return !!client.change_count; }, 30s));

  // Every second client only watches.
  size_t index = 0;
  for (Client& client : clients) {
    const std::string key = "/watched" + std::to_string(index);
    client.has_committed = index++ % 2 == 0;
    if (client.has_committed) continue;
    client.store.commit_transaction({{{key, 0}}, {{key, "1"}}},
                                    [&client](const TransactionResult& /*result*/) { client.has_committed = true; });
  }
  const TimePoint deadline = read_monotonic_clock() + 2500ms;
  for (Client& client : clients) {
    EXPECT_TRUE(client.store.run_until([&] { return client.has_committed && client.change_count == client_count / 2; },
                                       deadline - read_monotonic_clock()));
  }
}

}  // namespace
}  // namespace stackbond
