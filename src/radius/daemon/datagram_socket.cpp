#include "radius/daemon/datagram_socket.h"

#include <poll.h>

#include <cstring>

#include "net/native_address.h"
#include "net/socket_calls.h"

namespace stackbond::radius {

bool wait_until_readable(int descriptor, Duration timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count())) > 0;
}

DatagramSocket::DatagramSocket(const SocketAddress& local_address)
    : descriptor_(open_socket(local_address.address, SOCK_DGRAM)) {
  bind_socket(descriptor_.get(), local_address);
  set_socket_option(descriptor_.get(), SOL_SOCKET, SO_TIMESTAMP, 1, "SO_TIMESTAMP");
}

DatagramSocket DatagramSocket::connect_to_peer(const SocketAddress& peer) {
  DatagramSocket socket({peer.address.is_ipv4() ? IpAddress::from_ipv4(0) : IpAddress{}});
  const NativeAddress address = to_native_address(peer);
  if (connect(socket.descriptor_.get(), &address.generic, address.get_size()) != 0)
    throw_system_error("cannot connect");
  return socket;
}

void DatagramSocket::send_datagram(const SocketAddress& destination, std::string_view bytes) const {
  const NativeAddress address = to_native_address(destination);
  if (sendto(descriptor_.get(), bytes.data(), bytes.size(), 0, &address.generic, address.get_size()) < 0 &&
      errno != EAGAIN) {
    throw_system_error("cannot send");
  }
}

std::optional<ReceivedDatagram> DatagramSocket::receive_datagram() const {
  std::array<char, max_packet_size> buffer{};
  NativeAddress source{};
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timeval))> control{};
  msghdr message{.msg_name = &source,
                 .msg_namelen = sizeof source,
                 .msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = recvmsg(descriptor_.get(), &message, 0);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size < 0) throw_system_error("cannot receive");
  timeval time{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) std::memcpy(&time, CMSG_DATA(header), sizeof time);
  return ReceivedDatagram{
      from_native_address(&source.generic), std::string(buffer.data(), size),
      std::chrono::sys_seconds(std::chrono::seconds(time.tv_sec)) + std::chrono::microseconds(time.tv_usec)};
}

}  // namespace stackbond::radius
