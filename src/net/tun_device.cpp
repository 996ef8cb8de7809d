#include "net/tun_device.h"

#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <cerrno>

// This header must follow <net/if.h>.
#include <linux/if_tun.h>

#include "base/ids.h"
#include "net/netlink.h"

namespace stackbond {

TunDevice::TunDevice(const std::string& name)
    : descriptor_(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC)), input_(65536) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (!descriptor_.is_open() || ioctl(descriptor_.get(), TUNSETIFF, &request) < 0) {
    const bool is_denied = errno == EPERM || errno == EACCES || errno == ENOENT;
    throw_system_error("cannot open the TUN device " + name +
                       (is_denied ? " (it needs CAP_NET_ADMIN and access to /dev/net/tun)" : ""));
  }
  interface_index_ = if_nametoindex(request.ifr_name);
}

void TunDevice::bring_up(uint32_t queue_length) const {
  Netlink netlink;
  netlink.disable_link_local_address(interface_index_);
  netlink.set_link_up(interface_index_, max_packet_size, queue_length);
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
