#pragma once

#include <deque>

#include "gateway/loss_reporter.h"

namespace stackbond {

// Downstream packets that wait until this gateway serves their shard. Every packet is released or counted.
class PacketQueue {
 public:
  // For all queues of one thread: 700 ms at 3 Gbit/s.
  static constexpr size_t max_queued_bytes = size_t{256} << 20;

  PacketQueue(ShardContext& context, LossReporter& reporter) : context_(context), reporter_(reporter) {}
  PacketQueue(const PacketQueue&) = delete;
  PacketQueue& operator=(const PacketQueue&) = delete;

  void add_packet(BundleId bundle_id, ByteView packet) {
    last_arrival_time_ = context_.now;
    if (context_.queued_bytes + packet.size() > max_queued_bytes) return reporter_.count_dropped_packets(bundle_id, 1);
    context_.queued_bytes += packet.size();
    entries_.push_back({bundle_id, context_.now, Bytes(packet.begin(), packet.end())});
  }

  // Leaves `count` packets fewer than the previous call did, so that the queue empties at any arrival rate.
  void release_packets(size_t count) {
    const size_t size = std::min(entries_.size(), unreleased_count_);
    unreleased_count_ = size - std::min(size, count);
    for (; entries_.size() > unreleased_count_; remove_first_packet()) {
      context_.forwarder.forward_packet(entries_.front().packet);
    }
    if (empty()) unreleased_count_ = SIZE_MAX;
  }

  void drop_packets_before(TimePoint time) {
    for (; !empty() && entries_.front().arrival_time < time; remove_first_packet()) {
      reporter_.count_dropped_packets(entries_.front().bundle_id, 1);
    }
  }

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] TimePoint get_last_arrival_time() const { return last_arrival_time_; }

 private:
  struct Entry {
    BundleId bundle_id{};
    TimePoint arrival_time;
    Bytes packet;
  };

  void remove_first_packet() {
    context_.queued_bytes -= entries_.front().packet.size();
    entries_.pop_front();
  }

  ShardContext& context_;
  LossReporter& reporter_;
  std::deque<Entry> entries_;
  // The size after the latest release, if that left any packet.
  size_t unreleased_count_ = SIZE_MAX;
  TimePoint last_arrival_time_ = distant_past;
};

}  // namespace stackbond
