#include "gateway/path/probe_addresses.h"

#include <algorithm>

namespace stackbond {
namespace {

constexpr uint8_t ipv6_subnet_length = 64;

IpAddress make_ipv6_probe_address(const IpPrefix& prefix, uint8_t subnet_offset, uint8_t interface_id) {
  IpAddress address = prefix.address;
  address.bytes[ipv6_subnet_length / 8 - 1] |= subnet_offset;
  address.bytes.back() = interface_id;
  return address;
}

}  // namespace

std::vector<ProbeAddresses> list_probe_addresses(const std::vector<PoolBlock>& blocks, bool is_ipv4) {
  std::vector<ProbeAddresses> addresses;
  for (const PoolBlock& block : blocks) {
    if (!block.has_probe_addresses) continue;
    if (is_ipv4) {
      const IpAddress first = block.get_holder_probe_address();
      addresses.push_back({IpAddress::from_ipv4(first.to_ipv4() + 1), first, block.get_standby_probe_address(),
                           1U << std::min(32 - block.ipv4_prefix.length, 8)});
    } else if (const auto& prefix = block.ipv6_prefix; prefix && prefix->length < ipv6_subnet_length) {
      addresses.push_back({make_ipv6_probe_address(*prefix, 0, 2), make_ipv6_probe_address(*prefix, 0, 1),
                           make_ipv6_probe_address(*prefix, 1, 1)});
    }
  }
  return addresses;
}

std::vector<IpPrefix> list_standby_probe_prefixes(const std::vector<PoolBlock>& blocks) {
  std::vector<IpPrefix> prefixes;
  for (const ProbeAddresses& addresses : list_probe_addresses(blocks, /*is_ipv4=*/true))
    prefixes.push_back({addresses.standby, 32});
  for (const ProbeAddresses& addresses : list_probe_addresses(blocks, /*is_ipv4=*/false)) {
    prefixes.push_back({addresses.standby, ipv6_subnet_length});
    prefixes.back().address.bytes.back() = 0;
  }
  return prefixes;
}

}  // namespace stackbond
