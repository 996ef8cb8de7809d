#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/io.h"
#include "base/random.h"
#include "base/stream_path_state.h"
#include "base/time.h"
#include "crypto/group_keyring.h"
#include "gateway/core_port.h"
#include "gateway/counters/count_archive.h"
#include "gateway/counters/final_accounts.h"
#include "ledger/shard_layout.h"
#include "ledger/store.h"
#include "wire/management.pb.h"

namespace stackbond {

struct GatewayOptions {
  [[nodiscard]] SocketAddress get_own_address() const { return get_thread_address(trunk_address, thread_index); }

  GatewayId gateway_id{};
  std::string name;
  GroupKeyring group_key;
  // The first thread's address, which also answers management queries.
  SocketAddress trunk_address;
  // See ledger::GatewayRecord.
  std::string host;
  uint32_t thread_count = 1;
  uint32_t thread_index = 0;
  // See ledger::GatewayRecord.
  std::vector<IpPrefix> group_prefixes;
  std::string zone;
  uint32_t max_bundle_count = default_gateway_bundle_count;
  // Only reports and takeover numbers use it.
  std::function<int64_t(TimePoint)> convert_to_unix_ms = [](TimePoint time) { return time.time_since_epoch() / 1ms; };
  // May be null.
  std::shared_ptr<CountArchive> count_archive;
  // Without it, the gateway knows only StreamTransport::get_backlog_size() of a trunk's path.
  std::function<StreamPathState(StreamId)> read_path_state;
  // Adds what only the daemon knows. The first thread calls it.
  std::function<void(management::GatewayStatus&)> fill_host_status = [](management::GatewayStatus&) {};
};

// A prefix of a shard, and the takeover number of the tenure for which the gateway announces it.
struct RankedRoute : IpPrefix {
  uint32_t takeover_number = 0;
  // The gateway has handed the shard over.
  bool is_retained = false;

  friend bool operator==(const RankedRoute&, const RankedRoute&) = default;
};

inline constexpr uint32_t max_takeover_number = (1U << 31) - (1U << 20);

// The core must use the route with the highest rank: any preferred route before a backup route, and then the latest
// tenure's.
constexpr uint32_t get_route_rank(const RankedRoute& route, bool is_preferred) {
  return route.takeover_number + (is_preferred ? 1U << 31 : 0);
}

// The prefixes that the core should send to a gateway.
struct GatewayRoutes {
  std::vector<RankedRoute> preferred;
  std::vector<RankedRoute> backup;

  friend bool operator==(const GatewayRoutes&, const GatewayRoutes&) = default;
};

// A management query on its way from the first thread through all others and back. Each thread adds its shards.
struct GatewayQuery {
  StreamId stream_id{};
  // Empty if the connection has closed.
  std::optional<management::Request> request;
  management::Response response;
  // The bundles of the shards visited so far, or nothing once the page of a scan is complete.
  std::optional<uint32_t> scanned_bundle_count = 0;
};

// The protocol logic of one thread of a gateway. For each of its shards that it holds, it terminates trunks, fences
// what enters the core and steers downstream packets. It is also the standby of other shards.
class Gateway {
 public:
  // Several times the duration of a handover.
  static constexpr Duration shutdown_timeout = 10s;

  // With several threads, `pass_query` sends a query to handle_query() of the next one.
  Gateway(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port, RandomSource& random,
          std::function<void(GatewayQuery)> pass_query = {});
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway();

  // `packets` are IP packets from the core. The memory of the next batch, `next_ranges`, loads while they are copied.
  void handle_core_packets(std::span<const ByteView> packets, std::span<const ByteView> next_ranges = {});
  void handle_core_packet(ByteView packet) { handle_core_packets({&packet, 1}); }
  void count_core_drops(const CoreDrops& drops);
  // `lag` is at least the age of the oldest packet that waits at the core port. A handover and a shutdown wait for it.
  void set_core_lag(Duration lag);
  // Call it before each poll, with the time since the previous one in which the thread had work, and the bytes that
  // wait at the core port. Without it, the thread never counts as overloaded.
  void record_iteration(Duration busy_time, size_t core_backlog_size, TimePoint now);
  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  void handle_query(GatewayQuery query);
  // Also call this after the store has run callbacks.
  TimePoint poll(TimePoint now);
  // Returns whether the latest poll has stopped at its work limit.
  [[nodiscard]] bool has_backlog() const;
  // Returns how many packets from the core the caller may pass before the next poll.
  [[nodiscard]] size_t get_read_budget() const;

  // Hands over every shard that has a standby, and saves the accounts of the others. is_finished() becomes true after
  // that, or after `timeout`. The timeout restarts while a missing ledger quorum keeps a shard here, a handover is
  // due, or the core still sends packets here. A later call replaces the timeout.
  void start_shutdown(TimePoint now, Duration timeout);
  [[nodiscard]] bool is_finished() const;
  // Returns this thread's routes if they have changed since the previous call.
  std::optional<GatewayRoutes> take_route_change();
  // Ends the owners' terms in the served shards, and accepts no new ones there. An owner's last checkpoint still
  // counts.
  void end_terms(TimePoint now);
  // Closes the shards of which this thread has the state or a replica, and returns their accounts.
  // end_terms() must precede each later poll.
  FinalAccounts export_accounts();
  // Returns this gateway's role in the shard, such as "holder".
  [[nodiscard]] std::string_view get_role_name(ShardId shard_id) const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
