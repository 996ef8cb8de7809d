#pragma once

#include <map>
#include <vector>

#include "gateway/forwarding/fenced_bundle.h"
#include "gateway/gateway_counter.h"
#include "gateway/path/path_monitor.h"

namespace stackbond {

// Writes the upstream packets of one thread to the core in batches, and *settles* each bundle's sequence numbers in
// order: it counts them and tells the owner. A packet is delivered only if the PathMonitor confirms it, because the
// agent frees a packet once it is settled. A packet whose deadline passes before its write is *held*, with all later
// additions of its shard.
class UpstreamWriter {
 public:
  UpstreamWriter(CorePort& core_port, PathMonitor& path, Counters<GatewayCounter>& counters);

  // The packet must not reach the core at or after `deadline`.
  void add_packet(FencedBundle& bundle, const trunk::UpstreamPacket& record, TimePoint deadline);
  void add_undelivered_range(FencedBundle& bundle, SequenceRange range, LossReason reason);
  // An addition can also cause this.
  void write_batch();
  // Settles the entries that have a verdict. Requires that write_batch() followed the latest addition.
  void settle_entries();
  // Settles the shard's entries now: as `unconfirmed` where they have no verdict, and held packets as `core_port`.
  // The held packets of an ended term stay unsettled, so the site resends them.
  void settle_shard(ShardId shard_id);
  [[nodiscard]] bool has_unsettled_entry(ShardId shard_id) const;

  // The caller adds no further message of the shard meanwhile, which bounds them.
  [[nodiscard]] bool has_held_packets(ShardId shard_id) const { return !held_.empty() && held_.contains(shard_id); }
  // Adds them again with a later `deadline`.
  void release_held_packets(ShardId shard_id, TimePoint deadline);
  // They stay unsettled, so the sites resend them in their next terms.
  void discard_held_packets(ShardId shard_id);

 private:
  struct Entry {
    FencedBundle* bundle = nullptr;
    SequenceRange range;
    // Without a `loss`, the entry is one packet of `size` bytes, which the probe `probe_number` follows.
    uint64_t probe_number = 0;
    uint16_t size = 0;
    std::optional<LossReason> loss;
  };

  struct HeldEntry {
    Entry entry;
    // Without a loss.
    Epoch epoch{};
    Bytes packet;
  };

  void hold_entry(HeldEntry held);
  std::vector<HeldEntry> take_held_entries(ShardId shard_id);
  Entry& add_entry(FencedBundle& bundle, SequenceNumber begin, SequenceNumber end);
  void settle_entries(std::span<const Entry> entries);

  CorePort& core_port_;
  PathMonitor& path_;
  Counters<GatewayCounter>& counters_;
  std::vector<Entry> entries_;
  // The batch: copies of the packets of the last entries without a loss. `buffer_` is never reallocated.
  Bytes buffer_;
  std::vector<CorePacket> packets_;
  TimePoint batch_deadline_ = no_deadline;
  // No vector is empty.
  std::map<ShardId, std::vector<HeldEntry>> held_;
};

}  // namespace stackbond
