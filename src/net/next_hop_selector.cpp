#include "net/next_hop_selector.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <cstring>
#include <memory>

#include "net/file_descriptor.h"
#include "net/native_address.h"

namespace stackbond {
namespace {

// Returns the source address for the destination `address`, unless it is link-local. It sends no packet.
std::optional<IpAddress> find_global_source(NativeAddress address) {
  const FileDescriptor descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.get_size();
  if (descriptor.get() < 0 || connect(descriptor.get(), &address.generic, size) < 0 ||
      getsockname(descriptor.get(), &address.generic, &size) < 0 || IN6_IS_ADDR_LINKLOCAL(&address.ipv6.sin6_addr)) {
    return std::nullopt;
  }
  return from_native_address(&address.generic).address;
}

}  // namespace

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

// The kernel selects a usable source address by RFC 6724. For a link-local destination that is one of the interface,
// preferably a link-local one, and otherwise the newest. For an address of this host it is that address.
std::optional<IpAddress> NextHopSelector::find_global_address(const std::optional<IpAddress>& current_address) const {
  NativeAddress destination = to_native_address(SocketAddress::parse("[ff02::1]:9").value());
  destination.ipv6.sin6_scope_id = if_nametoindex(interface_name_.c_str());
  if (destination.ipv6.sin6_scope_id == 0) return std::nullopt;
  const std::optional<IpAddress> address = find_global_source(destination);
  if (!address || !current_address || address == current_address) return address;
  return find_global_source(to_native_address(SocketAddress{*current_address, 9})) == current_address ? current_address
                                                                                                      : address;
}

}  // namespace stackbond
