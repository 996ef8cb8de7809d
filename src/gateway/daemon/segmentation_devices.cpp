#include "gateway/daemon/segmentation_devices.h"

#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

// This header must follow <net/if.h>.
#include <linux/if_tun.h>

#include "net/netlink.h"

namespace stackbond {
namespace {

// `offloads` are TUN_F_* flags.
void start_segmentation_device(const TunDevice& device, unsigned offloads, int program_descriptor) {
  check_system_call(ioctl(device.get_descriptor(), TUNSETOFFLOAD, offloads),
                    "cannot set the offloads of a segmentation device");
  check_system_call(ioctl(device.get_descriptor(), TUNSETFILTEREBPF, &program_descriptor),
                    "cannot attach the filter of a segmentation device");
  Netlink().remove_queue(device.get_interface_index());
  device.bring_up(/*queue_length=*/1);
}

}  // namespace

SegmentationDevices::SegmentationDevices(const CorePrograms& programs) {
  start_segmentation_device(plain_device_, 0, programs.get_program_descriptor(CoreProgram::receive_segment));
  start_segmentation_device(tcp_device_, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6,
                            programs.get_program_descriptor(CoreProgram::receive_tcp));
  programs.set_segmentation_interfaces(plain_device_.get_interface_index(), tcp_device_.get_interface_index());
}

void SegmentationDevices::check_state() const {
  const FileDescriptor query_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!query_socket.is_open()) return;
  for (const TunDevice* device : {&plain_device_, &tcp_device_}) {
    ifreq request{};
    if (ioctl(device->get_descriptor(), TUNGETIFF, &request) < 0 ||
        ioctl(query_socket.get(), SIOCGIFFLAGS, &request) < 0 || (request.ifr_flags & IFF_UP) == 0) {
      throw std::runtime_error("the gateway's sbsegment device was removed or set down");
    }
  }
}

}  // namespace stackbond
