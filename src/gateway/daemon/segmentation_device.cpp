#include "gateway/daemon/segmentation_device.h"

#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

// This header must follow <net/if.h>.
#include <linux/if_tun.h>

#include "net/netlink.h"

namespace stackbond {

SegmentationDevice::SegmentationDevice(const CorePrograms& programs) {
  int descriptor = programs.get_program_descriptor(CoreProgram::receive_segment);
  check_system_call(ioctl(device_.get_descriptor(), TUNSETFILTEREBPF, &descriptor),
                    "cannot attach the filter of the segmentation device");
  Netlink().remove_queue(device_.get_interface_index());
  device_.bring_up(/*queue_length=*/1);
  programs.set_segmentation_interface(device_.get_interface_index());
}

void SegmentationDevice::check_state() const {
  const FileDescriptor query_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  if (!query_socket.is_open()) return;
  if (ioctl(device_.get_descriptor(), TUNGETIFF, &request) < 0 ||
      ioctl(query_socket.get(), SIOCGIFFLAGS, &request) < 0 || (request.ifr_flags & IFF_UP) == 0) {
    throw std::runtime_error("the gateway's sbsegment device was removed or set down");
  }
}

}  // namespace stackbond
