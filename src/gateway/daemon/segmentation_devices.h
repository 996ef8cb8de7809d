#pragma once

#include "gateway/daemon/core_programs.h"
#include "net/tun_device.h"

namespace stackbond {

// Two TUN devices without a queue, to which the tc filters redirect the bundles' offloaded packets. Their transmit
// filters copy the packets into the rings. For the first device, the kernel completes the checksums and splits every
// aggregate. The second gets a TCP aggregate whole, if OffloadedPacket would split it exactly as the kernel does.
class SegmentationDevices {
 public:
  // Throws std::system_error.
  explicit SegmentationDevices(const CorePrograms& programs);

  // Throws std::runtime_error if a device was deleted or set down.
  void check_state() const;

 private:
  TunDevice plain_device_{"sbsegment%d"};
  TunDevice tcp_device_{"sbsegment%d"};
};

}  // namespace stackbond
