#include "gateway/peer/downstream_queue.h"

namespace stackbond {

void DownstreamQueue::accept_packet(const TimedPacket& packet) {
  if (packet.earliest_time < min_packet_time_) {
    drop_packet(packet);
  } else if (is_bypassed_) {
    context_.forwarder.forward_packets({&packet.bytes, 1});
  } else if (!queue_.add_packet(packet)) {
    drop_packet(packet);
  }
}

void DownstreamQueue::drop_packet(const TimedPacket& packet) { counters_.count_dropped_packet(packet.bundle_id); }

void DownstreamQueue::release_packets(size_t count) {
  constexpr size_t batch_size = 32;
  const size_t size = std::min(queue_.size(), unreleased_count_);
  unreleased_count_ = size - std::min(size, count);
  while (queue_.size() > unreleased_count_) {
    std::array<ByteView, batch_size> packets;
    const size_t packet_count = std::min(packets.size(), queue_.size() - unreleased_count_);
    for (size_t index = 0; index < packet_count; ++index) {
      packets[index] = queue_.get_packet(queue_.get_first_index() + index).bytes;
      prefetch_memory(packets[index].data(), packets[index].size());
    }
    context_.forwarder.forward_packets({packets.data(), packet_count});
    for (size_t index = 0; index < packet_count; ++index) queue_.remove_first_packet();
  }
  if (empty()) unreleased_count_ = SIZE_MAX;
}

void DownstreamQueue::drop_packets_before(TimePoint time) {
  if (get_earliest_time() >= time) return;
  take_packets(size(), [&](const TimedPacket& packet) {
    if (packet.earliest_time < time || !queue_.add_packet(packet)) drop_packet(packet);
  });
}

void DownstreamQueue::reject_packets_before(TimePoint time) {
  drop_packets_before(time);
  min_packet_time_ = std::max(min_packet_time_, std::min(time, context_.now));
}

void DownstreamQueue::drop_expired_packets(Duration max_age) {
  const TimePoint time = context_.now - max_age;
  for (; !empty() && queue_.get_first_packet().earliest_time < time; queue_.remove_first_packet())
    drop_packet(queue_.get_first_packet());
  if (empty()) unreleased_count_ = SIZE_MAX;
}

}  // namespace stackbond
