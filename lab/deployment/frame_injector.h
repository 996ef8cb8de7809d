#pragma once

#include <memory>

#include "base/bytes.h"
#include "lab/deployment/network_namespace.h"

struct frame_injector_bpf;

namespace stackbond::lab {

// Sends a batch of IPv4 Ethernet frames through a host's eth0, so that their receivers get them in one softirq, as from
// a network card. With a socket, each frame would raise its own (journal/lab_baseline.md).
class FrameInjector {
 public:
  // Throws std::system_error.
  explicit FrameInjector(const NetworkNamespace& host);

  [[nodiscard]] bool empty() const;
  [[nodiscard]] bool is_full() const;
  // Requires !is_full(), and a frame with an IP packet of at most 1,500 bytes.
  MutableByteView append_frame(size_t size);
  // A frame that the kernel refuses is dropped.
  void send_frames();

 private:
  std::unique_ptr<frame_injector_bpf, void (*)(frame_injector_bpf*)> object_;
  FileDescriptor socket_;
};

}  // namespace stackbond::lab
