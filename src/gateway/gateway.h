#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/io.h"
#include "base/random.h"
#include "base/time.h"
#include "crypto/group_keyring.h"
#include "gateway/deadline_filter.h"
#include "ledger/store.h"

namespace stackbond {

struct GatewayOptions {
  GatewayId gateway_id{};
  std::string name;
  GroupKeyring group_key;
  // Where the gateway accepts TCP connections: trunks, standbys and management queries.
  SocketAddress trunk_address;
};

// The protocol logic of a gateway: for each shard that it holds, it terminates trunks, fences what enters the core and
// steers downstream packets. It is also the standby of other shards.
class Gateway {
 public:
  // Several times the duration of a handover.
  static constexpr Duration shutdown_timeout = 10s;

  // Without a `filter`, no other gateway takes this one's shards unless it hands them over.
  Gateway(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port, RandomSource& random,
          DeadlineFilter* filter = nullptr);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway();

  // `packets` are IP packets from the core. The cache misses of a batch overlap.
  void handle_core_packets(std::span<const ByteView> packets);
  void handle_core_packet(ByteView packet) { handle_core_packets({&packet, 1}); }
  // The kernel has dropped up to `count` more packets from the core.
  void add_core_port_drops(uint64_t count);
  void count_core_drops(const CoreDrops& drops);
  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  // Also call this after the store has run callbacks.
  TimePoint poll(TimePoint now);

  // Hands over every shard that has a standby, and saves the accounts of the others. is_finished() becomes true after
  // that, or after `timeout`. The timeout restarts while only a missing ledger quorum keeps a shard dependent on this
  // process, because no other process could replace it then. A later call replaces the timeout.
  void start_shutdown(TimePoint now, Duration timeout);
  [[nodiscard]] bool is_finished() const;
  // Returns the shards whose packets the core should send to this gateway.
  [[nodiscard]] std::vector<GatewayId> list_routed_shards() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
