#pragma once

#include <deque>
#include <unordered_map>

#include "gateway/counters/shard_counters.h"
#include "multilink/ip_packet.h"

namespace stackbond {

// Downstream packets that wait until this gateway serves their shard. Every packet is released or counted.
class PacketQueue {
 public:
  // For all queues of one thread: 700 ms at 3 Gbit/s.
  static constexpr size_t max_queued_bytes = size_t{256} << 20;

  PacketQueue(ShardContext& context, ShardCounters& counters) : context_(context), counters_(counters) {}
  PacketQueue(const PacketQueue&) = delete;
  PacketQueue& operator=(const PacketQueue&) = delete;

  void add_packet(BundleId bundle_id, ByteView packet) {
    last_arrival_time_ = context_.now;
    if (context_.queued_bytes + packet.size() > max_queued_bytes) return counters_.count_dropped_packet(bundle_id);
    context_.queued_bytes += packet.size();
    if (chunks_.empty() || chunks_.back().size() + packet.size() > chunks_.back().capacity()) {
      chunks_.emplace_back().reserve(std::max(chunk_size, packet.size()));
    }
    chunks_.back().insert(chunks_.back().end(), packet.begin(), packet.end());
    entries_.push_back({bundle_id, context_.now, ByteView(chunks_.back()).last(packet.size())});
  }

  // The previous holder has forwarded `packet`. If its flow has a much older packet here, the core has returned to that
  // gateway, and the flow's packets until now are dropped at their release.
  void record_forwarded_packet(ByteView packet) {
    if (!empty() && entries_.front().arrival_time < context_.now - max_forwarding_delay)
      forwarded_flows_[identify_flow(packet).hash].last_time = context_.now;
  }

  // Leaves `count` packets fewer than the previous call did, so that the queue empties at any arrival rate.
  void release_packets(size_t count) {
    const size_t size = std::min(entries_.size(), unreleased_count_);
    unreleased_count_ = size - std::min(size, count);
    while (entries_.size() > unreleased_count_) {
      std::array<ByteView, release_batch_size> packets;
      const size_t packet_count = std::min(packets.size(), entries_.size() - unreleased_count_);
      size_t ordered_count = 0;
      for (; ordered_count < packet_count && !detect_overtaking(entries_[ordered_count]); ++ordered_count) {
        packets[ordered_count] = entries_[ordered_count].packet;
        prefetch_memory(packets[ordered_count].data(), packets[ordered_count].size());
      }
      context_.forwarder.forward_packets({packets.data(), ordered_count});
      for (size_t index = 0; index < ordered_count; ++index) remove_first_packet();
      if (ordered_count == packet_count) continue;
      counters_.count_dropped_packet(entries_.front().bundle_id);
      remove_first_packet();
    }
    if (empty()) unreleased_count_ = SIZE_MAX;
  }

  void drop_packets_before(TimePoint time) {
    for (; !empty() && entries_.front().arrival_time < time; remove_first_packet()) {
      counters_.count_dropped_packet(entries_.front().bundle_id);
    }
  }

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] TimePoint get_last_arrival_time() const { return last_arrival_time_; }

 private:
  static constexpr size_t chunk_size = size_t{64} << 10;
  static constexpr size_t release_batch_size = 32;
  // It exceeds the time for which a previous holder waits for the packets at its core port.
  static constexpr Duration max_forwarding_delay = timing::progress_timeout;

  struct Entry {
    BundleId bundle_id{};
    TimePoint arrival_time;
    ByteView packet;
  };

  struct ForwardedFlow {
    TimePoint last_time;
    bool is_overtaken = false;
  };

  bool detect_overtaking(const Entry& entry) {
    if (forwarded_flows_.empty()) return false;
    const auto position = forwarded_flows_.find(identify_flow(entry.packet).hash);
    if (position == forwarded_flows_.end()) return false;
    ForwardedFlow& flow = position->second;
    if (entry.arrival_time < flow.last_time - max_forwarding_delay) flow.is_overtaken = true;
    return flow.is_overtaken && entry.arrival_time < flow.last_time;
  }

  void remove_first_packet() {
    const ByteView packet = entries_.front().packet;
    context_.queued_bytes -= packet.size();
    if (&packet.back() == &chunks_.front().back()) chunks_.pop_front();
    entries_.pop_front();
    if (empty() && !forwarded_flows_.empty()) std::exchange(forwarded_flows_, {});
  }

  ShardContext& context_;
  ShardCounters& counters_;
  std::deque<Entry> entries_;
  // The entries' packets, none of which is empty. A chunk is never reallocated.
  std::deque<Bytes> chunks_;
  // By their hash.
  std::unordered_map<uint64_t, ForwardedFlow> forwarded_flows_;
  // The size after the latest release, if that left any packet.
  size_t unreleased_count_ = SIZE_MAX;
  TimePoint last_arrival_time_ = distant_past;
};

}  // namespace stackbond
