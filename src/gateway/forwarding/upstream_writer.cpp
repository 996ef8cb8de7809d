#include "gateway/forwarding/upstream_writer.h"

#include <algorithm>

#include "gateway/forwarding/gateway_trunk.h"

namespace stackbond {
namespace {

// A write costs about as much as ten small packets. A batch of this size stays in the L2 cache.
constexpr size_t max_batch_bytes = size_t{192} << 10;
constexpr size_t max_batch_packet_count = 1024;
constexpr size_t entry_prefetch_distance = 8;

std::optional<LossReason> get_loss_reason(WriteResult result) {
  switch (result) {
    case WriteResult::failed:
      return LossReason::core_port;
    case WriteResult::private_destination:
      return LossReason::source_address;
    case WriteResult::written:
    case WriteResult::expired:
      break;
  }
  return std::nullopt;
}

void prefetch_upstream_counts(const FencedBundle& bundle) {
  prefetch_range(&bundle.position, &bundle.counters.get_term_counts().returned_count);
}

// The packets of a batch share their probe.
class VerdictCache {
 public:
  explicit VerdictCache(const PathMonitor& path) : path_(path) {}

  PathMonitor::Verdict get_verdict(uint64_t probe_number) {
    if (std::exchange(probe_number_, probe_number) != probe_number) verdict_ = path_.get_verdict(probe_number);
    return verdict_;
  }

 private:
  const PathMonitor& path_;
  std::optional<uint64_t> probe_number_;
  PathMonitor::Verdict verdict_{};
};

}  // namespace

UpstreamWriter::UpstreamWriter(CorePort& core_port, PathMonitor& path, Counters<GatewayCounter>& counters)
    : core_port_(core_port), path_(path), counters_(counters) {
  buffer_.reserve(max_batch_bytes);
}

void UpstreamWriter::add_packet(FencedBundle& bundle, const trunk::UpstreamPacket& record, TimePoint deadline) {
  const auto& [bundle_id, epoch, sequence, packet] = record;
  if (packets_.size() == max_batch_packet_count || buffer_.size() + packet.size() > max_batch_bytes) write_batch();
  if (has_held_packets(bundle.shard_id)) [[unlikely]] {
    ++bundle.unsettled_count;
    return hold_entry({{&bundle, {sequence, sequence + 1}}, epoch, Bytes(packet.begin(), packet.end())});
  }
  buffer_.insert(buffer_.end(), packet.begin(), packet.end());
  // Filled in place, because a copy from the stack would wait for the stores to `buffer_`.
  CorePacket& copy = packets_.emplace_back();
  copy.bundle_id = bundle_id;
  copy.epoch = epoch;
  copy.sequence = sequence;
  copy.packet = ByteView(buffer_).last(packet.size());
  batch_deadline_ = std::min(batch_deadline_, deadline);
  Entry& entry = add_entry(bundle, sequence, sequence + 1);
  entry.probe_number = path_.request_probe(/*is_ipv4=*/packet[0] >> 4 == 4);
  entry.size = static_cast<uint16_t>(packet.size());
}

void UpstreamWriter::add_undelivered_range(FencedBundle& bundle, SequenceRange range, LossReason reason) {
  add_entry(bundle, range.begin, range.end).loss = reason;
  if (!has_held_packets(bundle.shard_id)) return;
  hold_entry({entries_.back()});
  entries_.pop_back();
}

void UpstreamWriter::hold_entry(HeldEntry held) { held_[held.entry.bundle->shard_id].push_back(std::move(held)); }

std::vector<UpstreamWriter::HeldEntry> UpstreamWriter::take_held_entries(ShardId shard_id) {
  auto node = held_.extract(shard_id);
  if (!node) return {};
  for (const HeldEntry& held : node.mapped()) --held.entry.bundle->unsettled_count;
  return std::move(node.mapped());
}

void UpstreamWriter::release_held_packets(ShardId shard_id, TimePoint deadline) {
  for (const auto& [entry, epoch, packet] : take_held_entries(shard_id)) {
    if (entry.loss) {
      add_undelivered_range(*entry.bundle, entry.range, *entry.loss);
    } else {
      add_packet(*entry.bundle, {entry.bundle->id, epoch, entry.range.begin, packet}, deadline);
    }
  }
}

void UpstreamWriter::discard_held_packets(ShardId shard_id) {
  write_batch();
  take_held_entries(shard_id);
}

UpstreamWriter::Entry& UpstreamWriter::add_entry(FencedBundle& bundle, SequenceNumber begin, SequenceNumber end) {
  ++bundle.unsettled_count;
  Entry& entry = entries_.emplace_back();
  entry.bundle = &bundle;
  entry.range = {begin, end};
  return entry;
}

void UpstreamWriter::write_batch() {
  if (packets_.empty()) return;
  core_port_.write_packets(packets_, {std::exchange(batch_deadline_, no_deadline), path_.get_path_index()});
  auto entry = entries_.end();
  auto first_held = entries_.end();
  auto first_held_packet = packets_.end();
  for (auto packet = packets_.end(); packet != packets_.begin();) {
    --packet;
    --entry;
    while (entry->loss) --entry;
    entry->loss = get_loss_reason(packet->result);
    if (packet->result == WriteResult::private_destination) ++counters_[GatewayCounter::private_destination_packets];
    if (packet->result == WriteResult::expired) std::tie(first_held, first_held_packet) = std::pair(entry, packet);
  }
  for (entry = first_held; entry != entries_.end(); ++entry) {
    if (entry->loss) {
      hold_entry({*entry});
      continue;
    }
    while (first_held_packet->result != WriteResult::expired) ++first_held_packet;
    const CorePacket& packet = *first_held_packet++;
    hold_entry({*entry, packet.epoch, Bytes(packet.packet.begin(), packet.packet.end())});
  }
  entries_.erase(first_held, entries_.end());
  packets_.clear();
  buffer_.clear();
}

void UpstreamWriter::settle_entries() {
  VerdictCache verdicts(path_);
  const auto end = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return !entry.loss && verdicts.get_verdict(entry.probe_number) == PathMonitor::Verdict::pending;
  });
  settle_entries({entries_.begin(), end});
  entries_.erase(entries_.begin(), end);
}

void UpstreamWriter::settle_shard(ShardId shard_id) {
  write_batch();
  for (const HeldEntry& held : take_held_entries(shard_id)) {
    if (held.entry.bundle->trunk == nullptr) continue;
    add_undelivered_range(*held.entry.bundle, held.entry.range, held.entry.loss.value_or(LossReason::core_port));
  }
  // A handover does not wait for a broken path or for the end of the lease. A cancelled packet of another shard is a
  // silent drop, so no probe confirms it.
  if (!path_.is_usable()) core_port_.cancel_waiting_writes();
  const auto first = std::stable_partition(entries_.begin(), entries_.end(),
                                           [&](const Entry& entry) { return entry.bundle->shard_id != shard_id; });
  settle_entries({first, entries_.end()});
  entries_.erase(first, entries_.end());
}

bool UpstreamWriter::has_unsettled_entry(ShardId shard_id) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) { return entry.bundle->shard_id == shard_id; });
}

// A claim waits until its bundle has no entry, so a bundle's trunk is that of the entry's term, or null.
void UpstreamWriter::settle_entries(std::span<const Entry> entries) {
  VerdictCache verdicts(path_);
  for (size_t index = 0; index < entries.size(); ++index) {
    if (index + entry_prefetch_distance < entries.size()) {
      prefetch_upstream_counts(*entries[index + entry_prefetch_distance].bundle);
    }
    const Entry& entry = entries[index];
    FencedBundle& bundle = *entry.bundle;
    --bundle.unsettled_count;
    bundle.mark_changed();
    if (entry.loss || verdicts.get_verdict(entry.probe_number) != PathMonitor::Verdict::confirmed) {
      const LossReason reason = entry.loss.value_or(LossReason::unconfirmed);
      bundle.counters.count_undelivered_packets(entry.range, reason, bundle.position.get_position().has_value());
      bundle.position.record_undelivered(entry.range);
      if (bundle.trunk != nullptr) bundle.trunk->send_record(trunk::Skip{bundle.id, bundle.epoch, entry.range, reason});
      continue;
    }
    ++counters_[GatewayCounter::upstream_packets];
    bundle.counters.count_delivered_packet(entry.range.begin, entry.size);
    bundle.position.record_delivered(entry.range.end);
    // One record confirms a run of packets.
    const Entry* const next = index + 1 < entries.size() ? &entries[index + 1] : nullptr;
    const bool is_run_continued =
        next != nullptr && next->bundle == &bundle && !next->loss && next->probe_number == entry.probe_number;
    if (bundle.trunk != nullptr && !is_run_continued) {
      bundle.trunk->send_record(trunk::Confirmation{bundle.id, bundle.epoch, entry.range.end,
                                                    bundle.counters.get_term_counts().up_delivered_bytes});
    }
  }
}

}  // namespace stackbond
