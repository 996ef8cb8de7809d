#include "net/tun_device.h"

#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <cerrno>

// This header must follow <net/if.h>.
#include <linux/if_tun.h>

#include "base/ids.h"
#include "net/netlink.h"
#include "net/offload_header.h"

namespace stackbond {
namespace {

OffloadHeader make_offload_header(const TcpSegmentation& segmentation) {
  return {.flags = OffloadHeader::needs_checksum,
          .segmentation_type =
              segmentation.is_ipv6 ? OffloadHeader::tcp_ipv6_segmentation : OffloadHeader::tcp_ipv4_segmentation,
          .linear_size = segmentation.header_size,
          .segment_size = segmentation.segment_size,
          .checksum_start = segmentation.tcp_offset,
          .checksum_offset = tcp_checksum_offset};
}

}  // namespace

TunDevice::TunDevice(const std::string& name, bool allows_segmentation, FileDescriptor inherited)
    : descriptor_(std::move(inherited)),
      header_size_(allows_segmentation ? sizeof(OffloadHeader) : 0),
      input_(header_size_ + 65536) {
  ifreq request{};
  if (descriptor_.is_open() && ioctl(descriptor_.get(), TUNGETIFF, &request) == 0 && request.ifr_name == name) {
    interface_index_ = if_nametoindex(request.ifr_name);
    return;
  }
  descriptor_ = FileDescriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  request = {};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | (allows_segmentation ? IFF_VNET_HDR : 0);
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
  // No offload is enabled for this direction, so the header is empty.
  return ByteView(input_)
      .first(check_system_call(size, "cannot read from the TUN device, which may have been deleted"))
      .subspan(header_size_);
}

bool TunDevice::write_packet(ByteView packet, const std::optional<TcpSegmentation>& segmentation) {
  if (header_size_ == 0) return write(descriptor_.get(), packet.data(), packet.size()) == std::ssize(packet);
  OffloadHeader header = segmentation ? make_offload_header(*segmentation) : OffloadHeader();
  const std::array<iovec, 2> parts{{{&header, sizeof header}, {const_cast<uint8_t*>(packet.data()), packet.size()}}};
  return writev(descriptor_.get(), parts.data(), parts.size()) >= std::ssize(packet);
}

}  // namespace stackbond
