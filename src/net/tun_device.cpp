#include "net/tun_device.h"

#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <cerrno>

// This header must follow <net/if.h>.
#include <linux/if_tun.h>

namespace stackbond {

TunDevice::TunDevice(const std::string& name)
    : descriptor_(check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/net/tun")),
      input_(65536) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_system_call(ioctl(descriptor_.get(), TUNSETIFF, &request), "cannot open the TUN device " + name);
  interface_index_ = if_nametoindex(request.ifr_name);
}

std::optional<ByteView> TunDevice::read_packet() {
  const ssize_t size = read(descriptor_.get(), input_.data(), input_.size());
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  return ByteView(input_).first(
      check_system_call(size, "cannot read from the TUN device, which may have been deleted"));
}

bool TunDevice::write_packet(ByteView packet) {
  return write(descriptor_.get(), packet.data(), packet.size()) == std::ssize(packet);
}

}  // namespace stackbond
