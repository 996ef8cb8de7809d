#pragma once

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cstring>

#include "net/file_descriptor.h"
#include "net/netlink.h"

namespace stackbond {

// `groups` is a mask of RTMGRP_* values. Throws std::system_error.
inline NetlinkSocket open_netlink_socket(int flags, unsigned groups, int protocol = NETLINK_ROUTE) {
  NetlinkSocket socket(mnl_socket_open2(protocol, flags | SOCK_CLOEXEC), mnl_socket_close);
  if (!socket) throw_system_error("cannot open a netlink socket");
  check_system_call(mnl_socket_bind(socket.get(), groups, MNL_SOCKET_AUTOPID), "cannot bind a netlink socket");
  return socket;
}

// A netlink message under construction.
class NetlinkRequest {
 public:
  template <typename Header>
  NetlinkRequest(uint16_t type, uint16_t flags, const Header& header) {
    message_ = mnl_nlmsg_put_header(buffer_.data());
    message_->nlmsg_type = type;
    message_->nlmsg_flags = NLM_F_REQUEST | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(message_, sizeof header), &header, sizeof header);
  }
  NetlinkRequest(const NetlinkRequest&) = delete;
  NetlinkRequest& operator=(const NetlinkRequest&) = delete;
  ~NetlinkRequest() = default;

  void add_address(uint16_t type, const IpAddress& address) {
    mnl_attr_put(message_, type, address.get_bytes().size(), address.get_bytes().data());
  }
  [[nodiscard]] nlmsghdr* get_message() const { return message_; }

 private:
  alignas(nlmsghdr) std::array<uint8_t, 256> buffer_{};
  nlmsghdr* message_ = nullptr;
};

// Calls `handle_message` for each entry of the dump that `request` asks for. Throws std::system_error with `action`.
template <typename Handler>
void read_netlink_dump(int protocol, const NetlinkRequest& request, const char* action, const Handler& handle_message) {
  // An error leaves the rest of a dump in its socket.
  const NetlinkSocket socket = open_netlink_socket(0, 0, protocol);
  check_system_call(mnl_socket_sendto(socket.get(), request.get_message(), request.get_message()->nlmsg_len), action);
  alignas(nlmsghdr) std::array<uint8_t, 32768> reply{};
  while (true) {
    auto size =
        static_cast<int>(check_system_call(mnl_socket_recvfrom(socket.get(), reply.data(), reply.size()), action));
    for (const auto* message = reinterpret_cast<const nlmsghdr*>(reply.data()); mnl_nlmsg_ok(message, size);
         message = mnl_nlmsg_next(message, &size)) {
      if (message->nlmsg_type < NLMSG_MIN_TYPE) return;
      handle_message(message);
    }
  }
}

template <typename Header>
const Header& get_header(const nlmsghdr* message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(message));
}

// Returns an empty view if the sequence `attributes` has none of `type`.
inline ByteView find_attribute(ByteView attributes, uint16_t type) {
  const uint8_t* const end = attributes.data() + attributes.size();
  for (const auto* attribute = reinterpret_cast<const nlattr*>(attributes.data());
       mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<const uint8_t*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) == type) {
      return {static_cast<const uint8_t*>(mnl_attr_get_payload(attribute)), mnl_attr_get_payload_len(attribute)};
    }
  }
  return {};
}

template <typename Header>
ByteView find_attribute(const nlmsghdr* message, uint16_t type) {
  return find_attribute({static_cast<const uint8_t*>(mnl_nlmsg_get_payload_offset(message, sizeof(Header))),
                         static_cast<const uint8_t*>(mnl_nlmsg_get_payload_tail(message))},
                        type);
}

template <typename T>
bool read_attribute(ByteView attribute, T& value) {
  if (attribute.size() != sizeof value) return false;
  std::memcpy(&value, attribute.data(), sizeof value);
  return true;
}

}  // namespace stackbond
