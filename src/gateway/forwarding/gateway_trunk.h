#pragma once

#include <absl/container/flat_hash_map.h>

#include "gateway/forwarding/bundle_queue.h"
#include "gateway/forwarding/fenced_bundle.h"
#include "gateway/forwarding/trunk_window.h"

namespace stackbond {

// The gateway's end of the connection from one worker.
struct GatewayTrunk {
  GatewayTrunk(StreamId id, SecureStream& secure_stream, TimePoint now)
      : stream_id(id), stream(secure_stream), heartbeat_time(now), answer_time(now) {}

  template <typename Record>
  void send_record(const Record& record) {
    writer.append_record(record, stream);
  }

  // The message follows the earlier records.
  void send_message(ByteView message) {
    writer.flush(stream);
    stream.send_message(message);
  }

  void send_signal(const trunk::Signal& signal) { send_message(trunk::encode_signal(signal)); }

  [[nodiscard]] bool has_window() const { return window.is_open(writer.get_appended_bytes()); }

  // The latest record is a call's packet.
  void mark_call() { call_end_bytes = writer.get_appended_bytes(); }
  [[nodiscard]] bool has_unsent_call() const { return call_end_bytes > writer.get_flushed_bytes(); }

  void answer_heartbeat(TimePoint now) {
    if (queue_count == 0 || round_remaining_cost <= 0) {
      round_start_time = now;
      round_remaining_cost = std::min(static_cast<int64_t>(queued_cost),
                                      static_cast<int64_t>(queue_count) * RoundRobin<BundleQueue>::quantum);
    }
    const bool is_starved = now - round_start_time > trunk::silence_timeout;
    stream.send_message(is_starved ? trunk::encode_signal({trunk::SignalKind::starved}) : Bytes());
  }

  StreamId stream_id;
  SecureStream& stream;
  uint64_t call_end_bytes = 0;
  MessageWriter<trunk::GatewayRecords> writer;
  TrunkWindow window;
  // The bundles whose packets wait for the window, their number, and the cost of their flows.
  RoundRobin<BundleQueue> rotation;
  size_t queue_count = 0;
  size_t queued_cost = 0;
  // What one round of the rotation has left to send, and when that round began.
  int64_t round_remaining_cost = 0;
  TimePoint round_start_time;
  trunk::LoadReporter load_reporter;
  // The owner's FairShare.
  uint32_t down_packet_rate = 0;
  // The bundles whose current term is on this trunk.
  absl::flat_hash_map<BundleId, FencedBundle*> bundles;
  // The latest heartbeat from the owner, and the latest one to it.
  TimePoint heartbeat_time;
  TimePoint answer_time;
  // The trunk waits in the WriteCoalescer.
  bool is_pending = false;
};

}  // namespace stackbond
