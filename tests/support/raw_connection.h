#pragma once

#include <sys/socket.h>

#include <array>
#include <string>

#include "net/file_descriptor.h"
#include "net/native_address.h"

namespace stackbond {

// A blocking TCP connection. Every function throws std::system_error.
class RawConnection {
 public:
  explicit RawConnection(const SocketAddress& address) {
    const NativeAddress native = to_native_address(address);
    descriptor_ = FileDescriptor(check_system_call(socket(native.generic.sa_family, SOCK_STREAM, 0), "socket"));
    check_system_call(connect(descriptor_.get(), &native.generic, native.get_size()), "connect");
  }

  void send_text(const std::string& text) const {
    check_system_call(send(descriptor_.get(), text.data(), text.size(), MSG_NOSIGNAL), "send");
  }

  [[nodiscard]] std::string read_until_closed() const {
    std::string text;
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0; (size = recv(descriptor_.get(), buffer.data(), buffer.size(), 0)) > 0;)
      text.append(buffer.data(), size);
    return text;
  }

 private:
  FileDescriptor descriptor_;
};

}  // namespace stackbond
