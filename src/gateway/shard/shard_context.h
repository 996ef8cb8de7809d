#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/thread_load.h"
#include "gateway/forwarding/forwarder.h"
#include "gateway/gateway.h"
#include "gateway/path/service_health.h"
#include "gateway/peer/packet_queue.h"
#include "gateway/shard/role_placement.h"
#include "gateway/shard/shard_directory.h"
#include "gateway/shard/witness_links.h"
#include "wire/stream_acceptor.h"

namespace stackbond {

// What the shards of one gateway thread share.
struct ShardContext {
  void update_own_health();
  // Returns whether this thread has trunks and a path to the core.
  [[nodiscard]] bool can_serve() const;

  const GatewayOptions& options;
  Store& store;
  StreamTransport& streams;
  StreamAcceptor& acceptor;
  RandomSource& random;
  CorePort& core_port;
  Counters<GatewayCounter> counters;
  PacketCapture capture;
  Forwarder forwarder{core_port, counters, capture, random};
  PathMonitor& path = forwarder.get_path_monitor();
  ShardDirectory directory{store, options.gateway_id, options.thread_index, options.thread_count};
  ServiceHealth health{streams};
  ThreadLoad load;
  absl::flat_hash_map<StreamId, OutgoingStream*> outgoing_streams;
  WitnessLinks witnesses{*this};
  // How many more notices the shards may handle in this poll.
  size_t notice_budget = 0;
  PeerMemoryUse peer_memory;
  // As of the latest poll, and when that last had a stable path.
  GatewayHealth own_health;
  TimePoint stable_path_time = distant_past;
  bool is_draining = false;
  // It drains only because of its own stalls.
  bool is_slow = false;
  // See PlacementInput.
  bool awaits_returns = false;
  TimePoint drain_start_time = distant_past;
  // The thread carries no more packets, renews no lease, and saves its accounts before it ends.
  bool is_stopping = false;
  // When `is_stopping` was set, or when the ledger last took a further part of those accounts.
  TimePoint final_wait_start_time = distant_past;
  // The first poll after the latest packet from the core, or no_deadline until that poll.
  TimePoint last_core_packet_time = distant_past;
  // The age of the oldest downstream packet that the thread has not read.
  Duration core_lag{};
  // The thread has read every downstream packet that reached its core port before this time.
  TimePoint core_watermark = distant_past;
  // The time of the current input or poll.
  TimePoint now = distant_past;
};

}  // namespace stackbond
