#include "net/next_hop_selector.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <cstring>
#include <memory>

#include "net/file_descriptor.h"
#include "net/native_address.h"

namespace stackbond {

NextHopSelector::NextHopSelector(const IpAddress& local_address) {
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "cannot list the interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == get_address_family(local_address) &&
        (entry->ifa_flags & IFF_LOOPBACK) == 0 && from_native_address(entry->ifa_addr).address == local_address) {
      interface_name_ = entry->ifa_name;
    }
  }
}

// For a link-local destination the kernel selects a usable source address of the interface, and prefers a link-local
// one (RFC 6724). Connecting a UDP socket sends no packet.
std::optional<IpAddress> NextHopSelector::find_global_address() const {
  NativeAddress address = to_native_address(SocketAddress::parse("[ff02::1]:9").value());
  address.ipv6.sin6_scope_id = if_nametoindex(interface_name_.c_str());
  if (address.ipv6.sin6_scope_id == 0) return std::nullopt;
  const FileDescriptor descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.get_size();
  if (descriptor.get() < 0 || connect(descriptor.get(), &address.generic, size) < 0 ||
      getsockname(descriptor.get(), &address.generic, &size) < 0 || IN6_IS_ADDR_LINKLOCAL(&address.ipv6.sin6_addr)) {
    return std::nullopt;
  }
  return from_native_address(&address.generic).address;
}

}  // namespace stackbond
