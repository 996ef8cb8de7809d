#pragma once

#include <functional>

#include "gateway/core_port.h"

namespace stackbond {

// A core port that also reads the downstream packets.
class CoreInterface : public CorePort {
 public:
  // The packets are valid during the call, which should prefetch `next_ranges`.
  using BatchHandler = std::function<void(std::span<const ByteView> packets, std::span<const ByteView> next_ranges)>;

  // Readable while downstream packets are queued.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  // Reads until the queue is empty or about `max_count` packets have been read. Returns true in the second case.
  virtual bool read_packets(size_t max_count, const BatchHandler& handle_batch) = 0;
  // Returns the bytes in the queue.
  [[nodiscard]] virtual size_t get_backlog_size() const = 0;
  // Reports the drops since the previous call, and costs nothing without any. Throws std::runtime_error if the port has
  // lost its device or its filters.
  virtual void take_drops(const std::function<void(const CoreDrops&)>& handle_drops) = 0;
};

}  // namespace stackbond
