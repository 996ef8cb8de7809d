#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "wire/channel_header.h"
#include "wire/frames.h"

namespace stackbond {

// The XOR of the plaintexts of consecutive datagrams on one channel. With the sender's, the receiver's yields the one
// datagram that it has missed, a round trip before its repair (journal/parity_beside_calls.md).
class ParityGroup {
 public:
  ParityGroup(uint64_t first_number, TimePoint now)
      : first_number_(first_number), end_number_(first_number), start_time_(now) {}

  // Call it at most once for each `number`. Returns false if no frame can describe the group any more.
  bool add_datagram(uint64_t number, ByteView plaintext) {
    if (number < first_number_) return true;
    end_number_ = std::max(end_number_, number + 1);
    ++count_;
    add_frames(plaintext.subspan(1));
    return end_number_ - first_number_ <= UINT8_MAX;
  }

  [[nodiscard]] size_t get_count() const { return count_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Returns the frame for the datagram after the group. It omits what exceeds `max_size` bytes with its header.
  [[nodiscard]] ParityFrame make_frame(size_t max_size) const {
    return {static_cast<uint8_t>(count_), ByteView(bytes_).subspan(1, std::min(size_, max_size - parity_header_size))};
  }

  // `frame` has arrived in the datagram `number`. Returns a padded or truncated plaintext with the frames of the only
  // missing datagram that it covers, or nothing. The group is invalid afterwards.
  ByteView recover_plaintext(uint64_t number, const ParityFrame& frame) {
    if (first_number_ + frame.count != number || end_number_ > number || count_ + 1 != frame.count) return {};
    add_frames(frame.data);
    return ByteView(bytes_).first(1 + frame.data.size());
  }

 private:
  void add_frames(ByteView frames) {
    STACKBOND_CHECK(frames.size() < bytes_.size());
    // g++ does not vectorize std::ranges::transform() of two ranges, whose loop tests both ends.
    std::transform(frames.begin(), frames.end(), &bytes_[1], &bytes_[1], std::bit_xor<uint8_t>());
    size_ = std::max(size_, frames.size());
  }

  uint64_t first_number_;
  uint64_t end_number_;
  size_t count_ = 0;
  // Of the longest list of frames.
  size_t size_ = 0;
  TimePoint start_time_;
  // The first byte stands for the flags, and stays 0.
  std::array<uint8_t, max_channel_datagram_size> bytes_{};
};

}  // namespace stackbond
