#include "gateway/daemon/address_policy.h"

#include <ifaddrs.h>

#include <algorithm>
#include <bit>
#include <memory>

#include "net/file_descriptor.h"
#include "net/native_address.h"

namespace stackbond {
namespace {

std::vector<IpPrefix> append_host_prefixes(const std::set<IpAddress>& addresses, std::vector<IpPrefix> prefixes = {}) {
  for (const IpAddress& address : addresses)
    prefixes.push_back({address, static_cast<uint8_t>(8 * address.get_bytes().size())});
  return prefixes;
}

std::set<IpAddress> list_reserved_addresses(const AddressPolicy::Inputs& inputs) {
  std::set<IpAddress> addresses = inputs.group_addresses;
  addresses.insert(inputs.published_addresses.begin(), inputs.published_addresses.end());
  for (const IpPrefix& local : inputs.local_addresses) addresses.insert(local.address);
  return addresses;
}

std::vector<IpPrefix> list_networks(const AddressPolicy::Inputs& inputs) {
  std::vector<IpPrefix> networks = inputs.private_prefixes;
  networks.insert(networks.end(), inputs.local_addresses.begin(), inputs.local_addresses.end());
  return networks;
}

}  // namespace

AddressRanges::AddressRanges(std::span<const IpPrefix> prefixes) {
  for (const IpPrefix& prefix : prefixes) ranges_.push_back(make_range(prefix));
  std::ranges::sort(ranges_, {}, &Range::first);
  // A range that starts inside another must not hide the rest of it.
  for (size_t index = 1; index < ranges_.size(); ++index) {
    ranges_[index].last = std::max(ranges_[index].last, ranges_[index - 1].last);
  }
}

AddressRanges::Range AddressRanges::make_range(const IpPrefix& prefix) {
  const int host_bit_count = (prefix.address.is_ipv4() ? 32 : 128) - prefix.length;
  const Number mask = host_bit_count == 128 ? ~Number{0} : (Number{1} << host_bit_count) - 1;
  const Number number = make_range(prefix.address).first;
  return {number & ~mask, number | mask};
}

const AddressRanges::Range* AddressRanges::find_range(Number number) const {
  const auto next = std::ranges::upper_bound(ranges_, number, {}, &Range::first);
  return next == ranges_.begin() ? nullptr : &*std::prev(next);
}

bool AddressRanges::covers_range(const Range& range) const {
  const Range* const found = find_range(range.first);
  return found != nullptr && range.last <= found->last;
}

bool AddressRanges::overlaps(const IpPrefix& prefix) const {
  const Range range = make_range(prefix);
  const Range* const found = find_range(range.last);
  return found != nullptr && range.first <= found->last;
}

AddressPolicy::AddressPolicy(const Inputs& inputs)
    : reserved_addresses_(list_reserved_addresses(inputs)),
      private_ranges_(append_host_prefixes(inputs.group_addresses, inputs.private_prefixes)),
      reserved_ranges_(append_host_prefixes(reserved_addresses_)),
      network_ranges_(append_host_prefixes(reserved_addresses_, list_networks(inputs))) {}

std::vector<IpPrefix> list_local_addresses() {
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "cannot list the interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  std::vector<IpPrefix> addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || (entry->ifa_addr->sa_family != AF_INET && entry->ifa_addr->sa_family != AF_INET6))
      continue;
    IpPrefix& prefix = addresses.emplace_back(IpPrefix{from_native_address(entry->ifa_addr).address});
    const IpAddress mask = from_native_address(entry->ifa_netmask).address;
    for (const uint8_t byte : mask.get_bytes()) prefix.length += std::popcount(byte);
  }
  return addresses;
}

}  // namespace stackbond
