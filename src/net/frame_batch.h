#pragma once

#include <span>

#include "base/bytes.h"

namespace stackbond {

// Sends complete Ethernet frames of one EtherType together, which costs less than a message for each.
class FrameBatch {
 public:
  static constexpr size_t max_frame_count = 32;
  static constexpr size_t max_frame_size = 1514;

  virtual ~FrameBatch() = default;

  // The caller fills the result. Requires fewer than max_frame_count frames in the batch.
  virtual MutableByteView append_frame(unsigned interface_index, size_t size) = 0;
  // Sends the frames in order and empties the batch, which must have one. Returns an errno value or 0 for each.
  virtual std::span<const int> send_frames() = 0;
};

}  // namespace stackbond
