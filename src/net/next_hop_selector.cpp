#include "net/next_hop_selector.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <memory>
#include <system_error>

#include "net/file_descriptor.h"
#include "net/native_address.h"
#include "net/tcp_peers.h"

namespace stackbond {
namespace {

constexpr Duration request_interval = 1s;

bool is_link_local(const std::optional<IpAddress>& address) {
  return address && address->get_word(0) >> 54 == 0xfe80 >> 6;
}

// Returns the usable source address that the kernel selects for `destination` by RFC 6724. It sends no packet.
std::optional<IpAddress> find_source(const IpAddress& destination, unsigned scope_id) {
  NativeAddress address = to_native_address({destination, 9});
  address.ipv6.sin6_scope_id = scope_id;
  const FileDescriptor descriptor(socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.get_size();
  if (descriptor.get() < 0 || connect(descriptor.get(), &address.generic, size) < 0 ||
      getsockname(descriptor.get(), &address.generic, &size) < 0) {
    return std::nullopt;
  }
  return from_native_address(&address.generic).address;
}

// Returns a link-local address of the interface, or else its newest one.
std::optional<IpAddress> find_interface_source(unsigned interface_index) {
  return interface_index == 0 ? std::nullopt : find_source(IpAddress::parse("ff02::1").value(), interface_index);
}

bool is_usable_local_address(const IpAddress& address) { return find_source(address, 0) == address; }

// Unlike getifaddrs(), this does not wait for the RTNL lock.
std::vector<IpPrefix> list_global_addresses(unsigned interface_index) {
  std::vector<IpPrefix> addresses;
  std::ifstream file("/proc/thread-self/net/if_inet6");
  std::string digits;
  std::string ignored_field;
  unsigned index = 0;
  unsigned length = 0;
  while (file >> std::hex >> digits >> index >> length >> ignored_field >> ignored_field >> ignored_field) {
    IpAddress address;
    if (index != interface_index || digits.size() != 2 * address.bytes.size()) continue;
    for (size_t offset = 0; offset < digits.size(); offset += 2)
      std::from_chars(&digits[offset], &digits[offset + 2], address.bytes[offset / 2], 16);
    if (!is_link_local(address) && is_usable_local_address(address))
      addresses.push_back({address, static_cast<uint8_t>(length)});
  }
  return addresses;
}

std::vector<MacAddress> list_bgp_routers(unsigned interface_index) {
  std::vector<MacAddress> routers;
  try {
    RouteQuery query;
    for (const IpAddress& peer : list_tcp_peers(bgp_port)) {
      if (const auto link = query.find_link({interface_index, peer})) routers.push_back(link->destination);
    }
  } catch (const std::system_error&) {
    return {};
  }
  return routers;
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
  has_link_local_address_ = is_link_local(find_interface_source(if_nametoindex(interface_name_.c_str())));
}

std::optional<IpAddress> NextHopSelector::find_global_address(const std::optional<IpAddress>& current_address,
                                                              TimePoint now) {
  const unsigned interface_index = if_nametoindex(interface_name_.c_str());
  if (interface_index == 0) return std::nullopt;
  const std::optional<IpAddress> source = find_interface_source(interface_index);
  if (!std::exchange(has_link_local_address_, is_link_local(source)) && has_link_local_address_)
    is_link_local_address_late_ = !list_bgp_routers(interface_index).empty();
  if (!source || (has_link_local_address_ && !is_link_local_address_late_)) {
    confirmed_address_.reset();
    return std::nullopt;
  }
  update_confirmed_address(interface_index, current_address, now);
  if (confirmed_address_ || has_link_local_address_) return confirmed_address_;
  return current_address && is_usable_local_address(*current_address) ? current_address : source;
}

void NextHopSelector::update_confirmed_address(unsigned interface_index,
                                               const std::optional<IpAddress>& current_address, TimePoint now) {
  if (!confirmed_address_ && echo_socket_) {
    const std::vector<IpAddress> addresses = echo_socket_->read_confirmed_sources();
    if (!addresses.empty()) {
      const bool keeps_address = current_address && std::ranges::count(addresses, *current_address) > 0;
      confirmed_address_ = keeps_address ? *current_address : addresses.front();
    }
  }
  if (confirmed_address_ && !is_usable_local_address(*confirmed_address_)) confirmed_address_.reset();
  if (confirmed_address_ || now < next_request_time_) return;
  next_request_time_ = now + request_interval;
  const std::vector<IpPrefix> addresses = list_global_addresses(interface_index);
  if (addresses.empty()) return;
  try {
    if (!echo_socket_) echo_socket_.emplace();
  } catch (const std::system_error&) {
    // No address is confirmed, as with a router that ignores the requests.
    return;
  }
  echo_socket_->send_requests(interface_index, addresses, list_bgp_routers(interface_index));
}

}  // namespace stackbond
