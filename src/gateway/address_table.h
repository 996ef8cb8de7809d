#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/address.h"

namespace stackbond {

enum class AddressField { source, destination };

// Returns the IPv4 address or the IPv6 /64 prefix in one field of `packet`, with the other family left at 0. Returns
// nothing if `packet` is shorter than an IP header.
inline std::optional<SubscriberAddresses> read_packet_address(ByteView packet, AddressField field) {
  const bool is_source = field == AddressField::source;
  if (packet.size() >= 20 && packet[0] >> 4 == 4) {
    return SubscriberAddresses{.ipv4_address = boost::endian::load_big_u32(&packet[is_source ? 12 : 16])};
  }
  if (packet.size() >= 40 && packet[0] >> 4 == 6) {
    return SubscriberAddresses{.ipv6_prefix = boost::endian::load_big_u64(&packet[is_source ? 8 : 24])};
  }
  return std::nullopt;
}

inline bool has_source_address(ByteView packet, const SubscriberAddresses& addresses) {
  const auto source = read_packet_address(packet, AddressField::source);
  return source && ((source->ipv4_address != 0 && source->ipv4_address == addresses.ipv4_address) ||
                    (source->ipv6_prefix != 0 && source->ipv6_prefix == addresses.ipv6_prefix));
}

// Maps the destination of a downstream packet to its bundle.
template <typename Bundle>
class AddressTable {
 public:
  void insert(const SubscriberAddresses& addresses, Bundle& bundle) {
    if (addresses.ipv4_address != 0) by_ipv4_address_[addresses.ipv4_address] = &bundle;
    if (addresses.ipv6_prefix != 0) by_ipv6_prefix_[addresses.ipv6_prefix] = &bundle;
  }

  [[nodiscard]] Bundle* find_destination(ByteView packet) const {
    const auto destination = read_packet_address(packet, AddressField::destination);
    if (!destination) return nullptr;
    return destination->ipv4_address != 0 ? find_bundle(by_ipv4_address_, destination->ipv4_address)
                                          : find_bundle(by_ipv6_prefix_, destination->ipv6_prefix);
  }

 private:
  template <typename Map>
  static Bundle* find_bundle(const Map& map, typename Map::key_type key) {
    const auto entry = map.find(key);
    return entry == map.end() ? nullptr : entry->second;
  }

  absl::flat_hash_map<uint32_t, Bundle*> by_ipv4_address_;
  absl::flat_hash_map<uint64_t, Bundle*> by_ipv6_prefix_;
};

}  // namespace stackbond
