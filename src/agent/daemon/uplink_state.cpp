#include "agent/daemon/uplink_state.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>
#include <system_error>

// This header must follow <net/if.h>.
#include <linux/if.h>

#include "net/native_address.h"
#include "net/socket_calls.h"
#include "net/udp_socket.h"

namespace stackbond {
namespace {

// Throws std::system_error, as when the interface has no route to `server`.
UdpSocket connect_udp_socket(const IpAddress& source, unsigned interface_index, const SocketAddress& server) {
  UdpSocket socket({.local_address = {source, 0}, .interface_index = interface_index, .is_gro_enabled = false});
  const NativeAddress native = to_native_address(server);
  check_system_call(connect(socket.get_descriptor(), &native.generic, native.get_size()), "connect");
  return socket;
}

bool is_ipv6_link_local(const IpAddress& address) {
  return address.bytes[0] == 0xfe && (address.bytes[1] & 0xc0) == 0x80;
}

UplinkState read_interface_state(const std::string& name) {
  UplinkState state{.interface_index = if_nametoindex(name.c_str())};
  // `name` may be an alternative name, which getifaddrs() does not report.
  std::array<char, IF_NAMESIZE> primary_name{};
  if (if_indextoname(state.interface_index, primary_name.data()) == nullptr)
    return {.failure = {ChannelFailure::no_interface, "interface " + name + " does not exist"}};
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "cannot list the interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list_owner(list, freeifaddrs);
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    // An IPv4 address is listed under its label, such as "eth0:1".
    const std::string_view label = entry->ifa_name;
    if (label.substr(0, label.find(':')) != primary_name.data()) continue;
    // IFF_RUNNING follows the carrier with a delay of up to a second.
    if ((entry->ifa_flags & IFF_LOWER_UP) == 0)
      return {.failure = {ChannelFailure::no_carrier, "interface " + name + " is down"}};
    const sockaddr* native = entry->ifa_addr;
    if (native == nullptr || (native->sa_family != AF_INET && native->sa_family != AF_INET6)) continue;
    const IpAddress address = from_native_address(native).address;
    if (!is_ipv6_link_local(address)) state.addresses.push_back(address);
  }
  return state;
}

bool is_unique_local(const IpAddress& address) { return (address.bytes[0] & 0xfe) == 0xfc; }

// Returns the source of a socket that is bound to `source`, which may be the wildcard. Sends nothing.
std::optional<IpAddress> probe_source(const IpAddress& source, unsigned interface_index, const SocketAddress& server) {
  try {
    const UdpSocket socket = connect_udp_socket(source, interface_index, server);
    NativeAddress native = to_native_address(server);
    socklen_t size = native.get_size();
    check_system_call(getsockname(socket.get_descriptor(), &native.generic, &size), "getsockname");
    return from_native_address(&native.generic).address;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

std::optional<IpAddress> find_ipv6_source(const UplinkState& state, const SocketAddress& server) {
  const std::optional<IpAddress> preferred = probe_source({}, state.interface_index, server);
  std::vector<IpAddress> sources = state.addresses;
  std::erase_if(sources, std::mem_fn(&IpAddress::is_ipv4));
  std::ranges::stable_sort(sources, {}, [&](const IpAddress& source) {
    return std::pair(source != preferred, is_unique_local(source) != is_unique_local(server.address));
  });
  for (const IpAddress& source : sources) {
    if (probe_source(source, state.interface_index, server)) return source;
  }
  return std::nullopt;
}

IpAddress select_source_address(const UplinkConfig& config, const UplinkState& state, const SocketAddress& server) {
  if (config.source_address) return *config.source_address;
  return server.address.is_ipv4() ? IpAddress::from_ipv4(0) : find_ipv6_source(state, server).value_or(IpAddress{});
}

UplinkState read_uplink_state(const UplinkConfig& config) {
  try {
    UplinkState state = config.interface.empty() ? UplinkState{} : read_interface_state(config.interface);
    if (state.failure.kind != ChannelFailure::none) return state;
    if (config.source_address) {
      // Binding also covers local routes and IPv6 duplicate address detection, which the interface list does not show.
      bind_socket(open_socket(*config.source_address, SOCK_DGRAM).get(), {*config.source_address, 0});
      state.addresses = {*config.source_address};
    }
    if (state.addresses.empty()) throw std::runtime_error("interface " + config.interface + " has no address");
    return state;
  } catch (const std::runtime_error& error) {
    return {.failure = {ChannelFailure::no_address, error.what()}};
  }
}

}  // namespace stackbond
