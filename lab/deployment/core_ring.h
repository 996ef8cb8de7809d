#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/bytes.h"
#include "lab/deployment/network_namespace.h"

struct core_ring_bpf;
struct ring_buffer;

namespace stackbond::lab {

// Receives the plain IPv4 packets that the gateways write to core_ipv4_prefix, in their order of arrival. The kernel
// does that on the gateway's CPU, where a ring costs less than a socket. Thread-safe.
class CoreRing {
 public:
  // Throws std::system_error.
  explicit CoreRing(const NetworkNamespace& core);

  // Readable while the ring has a packet.
  [[nodiscard]] int get_descriptor() const;
  // Passes up to `max_count` packets to `handle_packet`. Returns false if the ring was empty.
  bool read_packets(size_t max_count, const std::function<void(ByteView)>& handle_packet);
  [[nodiscard]] uint64_t get_drop_count() const;

 private:
  std::unique_ptr<core_ring_bpf, void (*)(core_ring_bpf*)> object_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> reader_;
  std::mutex mutex_;
  // These two belong to the current read_packets().
  const std::function<void(ByteView)>* handle_packet_ = nullptr;
  size_t remaining_count_ = 0;
};

}  // namespace stackbond::lab
