#pragma once

#include "gateway/daemon/core_programs.h"
#include "net/tun_device.h"

namespace stackbond {

// A TUN device without offloads and without a queue, to which the tc filters redirect the bundles' packets. The kernel
// completes their checksums and segments them, and the device's transmit filter copies the results into the rings.
class SegmentationDevice {
 public:
  // Throws std::system_error.
  explicit SegmentationDevice(const CorePrograms& programs);

  // Throws std::runtime_error if the device was deleted or set down.
  void check_state() const;

 private:
  TunDevice device_{"sbsegment%d"};
};

}  // namespace stackbond
