#include "server/restriction.h"

#include <algorithm>
#include <bit>

#include "base/config_settings.h"

namespace stackbond {
namespace {

// Both have 4 bytes, or both 16.
bool has_common_bits(ByteView address, ByteView other, size_t bit_count) {
  const auto [byte, other_byte] = std::ranges::mismatch(address, other);
  return byte == address.end() ||
         8 * static_cast<size_t>(byte - address.begin()) + std::countl_zero<uint8_t>(*byte ^ *other_byte) >= bit_count;
}

}  // namespace

std::vector<IpPrefix> read_restricted_prefixes(const ConfigValue& array) {
  // Each packet of a restricted subscriber is compared with all of them.
  constexpr size_t max_prefix_count = 256;
  std::vector<IpPrefix> prefixes;
  std::ranges::transform(array.to_array(0, max_prefix_count), std::back_inserter(prefixes), read_route_prefix);
  return prefixes;
}

bool has_remote_address_in(std::span<const IpPrefix> prefixes, ByteView packet, bool is_upstream) {
  ByteView address;
  if (packet.size() >= 20 && packet[0] >> 4 == 4) address = packet.subspan(is_upstream ? 16 : 12, 4);
  if (packet.size() >= 40 && packet[0] >> 4 == 6) address = packet.subspan(is_upstream ? 24 : 8, 16);
  return std::ranges::any_of(prefixes, [&](const IpPrefix& prefix) {
    const ByteView first_address = prefix.address.get_bytes();
    return first_address.size() == address.size() && has_common_bits(address, first_address, prefix.length);
  });
}

}  // namespace stackbond
