#pragma once

#include <set>

#include "gateway/deadline_filter.h"
#include "gateway/forwarder.h"
#include "gateway/gateway.h"
#include "wire/stream_acceptor.h"

namespace stackbond {

// What the shards of one gateway share.
struct ShardContext {
  const GatewayOptions& options;
  Store& store;
  StreamTransport& streams;
  StreamAcceptor& acceptor;
  RandomSource& random;
  CorePort& core_port;
  // Null if the kernel has none.
  DeadlineFilter* filter = nullptr;
  Counters<GatewayCounter> counters;
  PacketCapture capture;
  LeasedCorePort leased_port{core_port, filter};
  Forwarder forwarder{leased_port, counters, capture, random};
  // The shards' records and `registered_ids` have been read from the ledger.
  bool is_group_loaded = false;
  std::set<GatewayId> registered_ids;
  bool is_draining = false;
  TimePoint drain_start_time = distant_past;
  // The gateway carries no more packets, and saves its accounts before it ends.
  bool is_stopping = false;
  // The time of the current input or poll.
  TimePoint now = distant_past;
  // The latest poll that came long after the one before it. Silence before it proves nothing about other processes.
  TimePoint stall_end_time = distant_past;
  // The latest polls with and without a ledger quorum.
  TimePoint last_quorum_time = distant_past;
  TimePoint last_no_quorum_time = distant_past;

  // An owner sends a heartbeat every 75 ms on each trunk.
  [[nodiscard]] bool is_hearing_servers() const { return now - forwarder.get_last_trunk_message_time() < 200ms; }
};

}  // namespace stackbond
