#pragma once

#include <deque>

#include "base/bytes.h"
#include "base/time.h"

namespace stackbond {

// The downstream packets of one bundle that wait at the gateway while the bundle changes its owner or its term.
class DownstreamHold {
 public:
  // Longer than an owner waits for its site and for its successor together.
  static constexpr Duration timeout = 4s;
  // Over all holds of a gateway, and for one of them.
  static constexpr size_t max_total_bytes = size_t{256} << 20;
  static constexpr size_t max_bytes = size_t{32} << 20;

  // `total_bytes` is shared by the holds of a gateway.
  explicit DownstreamHold(size_t& total_bytes) : total_bytes_(total_bytes) {}
  DownstreamHold(const DownstreamHold&) = delete;
  DownstreamHold& operator=(const DownstreamHold&) = delete;
  ~DownstreamHold() { total_bytes_ -= bytes_; }

  // Keeps the packets until release() or the timeout, which starts at the next is_released().
  void start() {
    release_time_ = no_deadline;
    returned_count_ = 0;
  }
  void release() { release_time_ = distant_past; }
  bool is_released(TimePoint now) {
    if (release_time_ == no_deadline) release_time_ = now + timeout;
    return now >= release_time_;
  }
  [[nodiscard]] TimePoint get_release_time() const { return release_time_; }

  // These two return false if a size limit is reached. A packet that the owner has returned precedes those that it
  // never had.
  bool add_packet(ByteView packet) { return insert_packet(packets_.size(), packet); }
  bool add_returned_packet(ByteView packet) {
    const bool is_inserted = insert_packet(std::min(returned_count_, packets_.size()), packet);
    if (is_inserted) ++returned_count_;
    return is_inserted;
  }

  [[nodiscard]] bool empty() const { return packets_.empty(); }
  [[nodiscard]] size_t size() const { return packets_.size(); }
  // Requires !empty().
  Bytes take_packet() {
    Bytes packet = std::move(packets_.front());
    packets_.pop_front();
    bytes_ -= packet.size();
    total_bytes_ -= packet.size();
    return packet;
  }

 private:
  bool insert_packet(size_t index, ByteView packet) {
    if (bytes_ + packet.size() > max_bytes || total_bytes_ + packet.size() > max_total_bytes) return false;
    packets_.emplace(packets_.begin() + static_cast<std::ptrdiff_t>(index), packet.begin(), packet.end());
    bytes_ += packet.size();
    total_bytes_ += packet.size();
    return true;
  }

  size_t& total_bytes_;
  std::deque<Bytes> packets_;
  size_t bytes_ = 0;
  size_t returned_count_ = 0;
  TimePoint release_time_ = no_deadline;
};

}  // namespace stackbond
