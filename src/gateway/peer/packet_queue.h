#pragma once

#include <deque>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// A downstream packet on its way from the gateway to which the core sent it to the shard's holder.
struct TimedPacket {
  [[nodiscard]] TimePoint estimate_latest_time() const { return latest_time - clock_error; }

  BundleId bundle_id{};
  ByteView bytes;
  // It left the core's router between these times.
  TimePoint earliest_time;
  TimePoint latest_time;
  // A tail cannot be told from a return, because a congested link has widened that interval or the routes may flap.
  bool is_stale = false;
  // How often a gateway has forwarded it.
  uint8_t hop_count = 0;
  // The latest of those gateways.
  GatewayId forwarder_id{};
  // By how much the last link's propagation delay has widened each end of the interval. The *estimates* leave it out,
  // and are exact if that delay is the same in both directions.
  Duration clock_error{};
  // By how much queues on that link have widened it. The estimates include that.
  Duration queueing_error{};
};

// What all shards of a thread use of their common limits.
struct PeerMemoryUse {
  // 700 ms at 3 Gbit/s.
  static constexpr size_t max_byte_count = size_t{256} << 20;
  static constexpr size_t max_flow_count = size_t{1} << 18;

  size_t byte_count = 0;
  size_t flow_count = 0;
};

// A FIFO of copies of packets. Each has an index, which counts the packets that were added before it.
class PacketQueue {
 public:
  explicit PacketQueue(PeerMemoryUse& memory) : memory_(memory) {}
  PacketQueue(const PacketQueue&) = delete;
  PacketQueue& operator=(const PacketQueue&) = delete;

  // Returns false if the memory is exhausted. `packet` must not be empty.
  [[nodiscard]] bool add_packet(TimedPacket packet) {
    const ByteView bytes = packet.bytes;
    if (memory_.byte_count + bytes.size() > PeerMemoryUse::max_byte_count) return false;
    memory_.byte_count += bytes.size();
    if (chunks_.empty() || chunks_.back().size() + bytes.size() > chunks_.back().capacity())
      chunks_.emplace_back().reserve(std::max(chunk_size, bytes.size()));
    chunks_.back().insert(chunks_.back().end(), bytes.begin(), bytes.end());
    packet.bytes = ByteView(chunks_.back()).last(bytes.size());
    while (!minimum_times_.empty() && minimum_times_.back().second >= packet.earliest_time) minimum_times_.pop_back();
    minimum_times_.emplace_back(get_end_index(), packet.earliest_time);
    packets_.push_back(packet);
    return true;
  }

  void remove_first_packet() {
    const ByteView bytes = packets_.front().bytes;
    memory_.byte_count -= bytes.size();
    packets_.pop_front();
    if (minimum_times_.front().first == first_index_++) minimum_times_.pop_front();
    if (&bytes.back() == &chunks_.front().back()) chunks_.pop_front();
  }

  [[nodiscard]] bool empty() const { return packets_.empty(); }
  [[nodiscard]] size_t size() const { return packets_.size(); }
  [[nodiscard]] uint64_t get_first_index() const { return first_index_; }
  [[nodiscard]] uint64_t get_end_index() const { return first_index_ + packets_.size(); }
  [[nodiscard]] const TimedPacket& get_packet(uint64_t index) const { return packets_[index - first_index_]; }
  [[nodiscard]] const TimedPacket& get_first_packet() const { return packets_.front(); }
  // Returns the lowest earliest_time, or no_deadline.
  [[nodiscard]] TimePoint get_earliest_time() const { return empty() ? no_deadline : minimum_times_.front().second; }

 private:
  static constexpr size_t chunk_size = size_t{64} << 10;

  PeerMemoryUse& memory_;
  std::deque<TimedPacket> packets_;
  // A chunk is never reallocated.
  std::deque<Bytes> chunks_;
  // The index and the earliest_time of each packet that is older than all behind it.
  std::deque<std::pair<uint64_t, TimePoint>> minimum_times_;
  uint64_t first_index_ = 0;
};

}  // namespace stackbond
