#pragma once

#include <deque>

#include "lab/deployment/network_namespace.h"
#include "net/bpf/ring_reader.h"
#include "net/udp_receiver.h"

struct site_rings_bpf;

namespace stackbond::lab {

// Takes the datagrams for the sites before the IP layer, which would run on the sending server's CPU
// (journal/lab_baseline.md). nftables does not see them.
class SiteRings {
 public:
  using BatchHandler = std::function<void(std::span<const ReceivedDatagram>)>;

  // `ring_size` is a power of two. Throws std::system_error.
  SiteRings(const NetworkNamespace& sites, size_t thread_count, uint32_t ring_size);

  // Readable from the arrival of a datagram until read_datagrams() finds none.
  [[nodiscard]] int get_descriptor(size_t thread_index) const { return rings_.at(thread_index).descriptor.get(); }
  // Empties the thread's ring. Only that thread may call it.
  void read_datagrams(size_t thread_index, const BatchHandler& handle_batch);
  // Returns how many datagrams or GSO batches were dropped because a ring was full.
  [[nodiscard]] uint64_t get_drop_count() const;

 private:
  struct alignas(64) Ring {
    explicit Ring(uint32_t size);

    FileDescriptor descriptor;
    RingReader reader;
    std::vector<ReceivedDatagram> datagrams;
  };

  std::unique_ptr<site_rings_bpf, void (*)(site_rings_bpf*)> object_;
  std::deque<Ring> rings_;
};

}  // namespace stackbond::lab
