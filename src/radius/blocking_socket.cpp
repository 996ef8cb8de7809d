#include "radius/blocking_socket.h"

#include <poll.h>

#include "net/native_address.h"
#include "net/socket_calls.h"
#include "radius/packet.h"

namespace stackbond::radius {

bool wait_until_readable(int descriptor, Duration timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(std::max(timeout, Duration{}));
  return poll(&request, 1, static_cast<int>(timeout_ms.count())) > 0;
}

BlockingSocket::BlockingSocket(const SocketAddress& local_address)
    : descriptor_(open_socket(local_address.address, SOCK_DGRAM)),
      local_address_(bind_socket(descriptor_.get(), local_address)) {}

BlockingSocket BlockingSocket::connect_to_peer(const SocketAddress& peer) {
  BlockingSocket socket({peer.address.is_ipv4() ? IpAddress::from_ipv4(0) : IpAddress{}});
  const NativeAddress address = to_native_address(peer);
  if (connect(socket.descriptor_.get(), &address.generic, address.get_size()) != 0)
    throw_system_error("cannot connect");
  return socket;
}

void BlockingSocket::send_datagram(const SocketAddress& destination, std::string_view bytes) const {
  const NativeAddress address = to_native_address(destination);
  if (sendto(descriptor_.get(), bytes.data(), bytes.size(), 0, &address.generic, address.get_size()) < 0 &&
      errno != EAGAIN) {
    throw_system_error("cannot send");
  }
}

std::optional<BlockingSocket::Datagram> BlockingSocket::receive_datagram(Duration timeout) const {
  if (!wait_until_readable(descriptor_.get(), timeout)) return std::nullopt;
  std::array<char, max_packet_size> buffer{};
  NativeAddress source{};
  socklen_t source_size = sizeof source;
  const ssize_t size = recvfrom(descriptor_.get(), buffer.data(), buffer.size(), 0, &source.generic, &source_size);
  if (size < 0 && errno == EAGAIN) return std::nullopt;
  if (size < 0) throw_system_error("cannot receive");
  return Datagram{from_native_address(&source.generic), std::string(buffer.data(), size)};
}

}  // namespace stackbond::radius
