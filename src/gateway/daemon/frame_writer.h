#pragma once

#include <linux/if_packet.h>

#include "gateway/core_port.h"
#include "gateway/daemon/core_programs.h"

namespace stackbond {

// Writes one thread's packets to an Ethernet interface that has the deadline filter. Only the first packet of a batch
// takes the packet socket. The filter sends the others from shared memory (journal/gateway_cost.md).
class FrameWriter {
 public:
  // `programs` must outlive this object. Throws std::system_error.
  FrameWriter(const CorePrograms& programs, size_t thread_index);

  // Sets the result of each packet that the kernel accepts. `link_address` has the 48 bits of the destination.
  void write_packets(std::span<CorePacket* const> packets, unsigned interface_index, uint64_t link_address,
                     TimePoint deadline);

 private:
  // Returns how many of `packets` it has handled, which is at least one.
  size_t write_batch(std::span<CorePacket* const> packets, sockaddr_ll& destination);

  const CorePrograms& programs_;
  size_t thread_index_;
  FileDescriptor socket_;
};

}  // namespace stackbond
