#pragma once

#include <cstddef>

namespace stackbond {

// The packet memory that the links of one thread share. It must outlive them.
class PacketPool {
 public:
  explicit PacketPool(size_t max_bytes);

  [[nodiscard]] size_t get_used_bytes() const;
  [[nodiscard]] size_t get_peak_bytes() const;
  [[nodiscard]] size_t get_max_bytes() const;
};

}  // namespace stackbond
