#pragma once

#include <deque>
#include <map>
#include <memory>

#include "gateway/gateway.h"
#include "ledger/records.pb.h"
#include "ledger/shard_layout.h"
#include "server/shard_witness.h"
#include "tests/support/buffered_io.h"
#include "tests/support/memory_store.h"
#include "wire/stream_acceptor.h"

namespace stackbond {

// Gateways and their witnesses, which share a ledger and a network in memory. Every message takes one step.
class GatewayGroup {
 public:
  static constexpr Duration step_duration = 5ms;

  // One thread of a gateway, or with a `gateway_id` of 0 a witness.
  class Node final : public Store, public StreamTransport {
   public:
    Node(GatewayGroup& group, GatewayOptions node_options);

    GatewayOptions options;
    BufferedCorePort core_port;
    // Empty after a crash, and for a witness.
    std::optional<Gateway> gateway;
    GatewayRoutes routes;
    bool is_paused = false;
    bool has_core_link = true;
    // Without it, commits and watch updates are lost.
    bool has_ledger_link = true;
    // Without it, commits and new watches are lost, and existing watches continue.
    bool sends_ledger_requests = true;
    bool sends_commits = true;
    // With it, commits wait before they reach the ledger.
    bool holds_commits = false;
    bool reports_quorum = true;
    bool accepts_connections = true;
    uint64_t cluster_id = 1;
    // Connections to and from these nodes are reset.
    std::set<const Node*> rejected_peers;

   private:
    friend class GatewayGroup;

    void commit_transaction(Transaction transaction, std::function<void(TransactionResult)> handle_result) override;
    WatchId start_watch(std::string prefix, std::function<void(WatchUpdate)> handle_update) override;
    void cancel_watch(WatchId watch_id) override;
    [[nodiscard]] bool has_quorum() const override { return group_.has_quorum && reports_quorum; }
    [[nodiscard]] uint64_t get_cluster_id() const override { return cluster_id; }
    StreamId connect_stream(const SocketAddress& remote) override;
    MutableByteView append_stream_data(StreamId stream_id, size_t size) override;
    [[nodiscard]] size_t get_backlog_size(StreamId /*stream_id*/) const override { return 0; }
    void close_stream(StreamId stream_id) override;
    void start_witness();
    void run_step();
    void reset_rejected_streams();
    void poll_gateway();

    GatewayGroup& group_;
    std::deque<std::function<void()>> inbox_;
    std::vector<std::pair<Transaction, std::function<void(TransactionResult)>>> held_commits_;
    // The open streams, with the other end and what waits for the end of the step.
    std::map<StreamId, std::pair<Node*, Bytes>> streams_;
    ShardWitness witness_;
    std::optional<StreamAcceptor> witness_acceptor_;
    std::set<WatchId> watch_ids_;
    std::map<ShardId, std::string_view> roles_;
  };

  ~GatewayGroup();

  void add_pool(const char* ipv4_prefix, uint16_t gateway_id, uint32_t shard_count = 0, const char* ipv6_prefix = "");
  void write_subscriber(BundleId id, const ledger::BundleRecord& record);
  // Replaces an earlier process with `gateway_id`. Returns the first thread.
  Node& start_gateway(uint16_t gateway_id, const std::string& host = "", uint32_t thread_count = 1);
  Node& start_witness(uint16_t server_id);
  void run_for(Duration duration);
  // Returns the changes of roles since the previous call, such as "2 standby" for gateway 2.
  std::vector<std::string> take_transcript() { return std::exchange(transcript_, {}); }
  [[nodiscard]] ledger::ShardRecord read_shard(uint16_t shard_id = 1) const;
  management::Response query_gateway(Node& node, const management::Request& request);

  MemoryStore store;
  bool has_quorum = true;
  // The core returns no probe for its addresses.
  std::optional<PoolBlock> unrouted_block;
  // Of the gateways that start later.
  uint32_t router_count = 1;
  Duration wall_clock_offset{};
  TimePoint now{1s};

 private:
  [[nodiscard]] Node* find_node(const SocketAddress& address) const;

  SeededRandom random_{3};
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::string> transcript_;
  uint64_t last_stream_id_ = 0;
  uint16_t shard_count_ = 0;
  size_t pool_count_ = 0;
  // Both ends of a management connection are in query_gateway().
  Bytes client_input_;
};

}  // namespace stackbond
