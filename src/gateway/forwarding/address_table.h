#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "gateway/core_port.h"
#include "gateway/forwarding/dense_map.h"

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

// Maps addresses and routed prefixes to bundles. An insertion replaces another bundle's entry, and an erasure leaves
// it. The core port gets the same changes.
template <typename Bundle>
class AddressTable {
 public:
  explicit AddressTable(CorePort& core_port) : core_port_(core_port) {}

  void insert(const SubscriberAddresses& addresses, Bundle& bundle) {
    if (addresses.ipv4_address != 0) insert_entry(by_ipv4_address_, {ipv4_mask, addresses.ipv4_address}, bundle);
    if (addresses.ipv6_prefix != 0) insert_entry(by_ipv6_prefix_, {ipv6_mask, addresses.ipv6_prefix}, bundle);
  }

  void erase(const SubscriberAddresses& addresses, const Bundle& bundle) {
    erase_entry(by_ipv4_address_, {ipv4_mask, addresses.ipv4_address}, bundle);
    erase_entry(by_ipv6_prefix_, {ipv6_mask, addresses.ipv6_prefix}, bundle);
  }

  // Replaces the routed prefixes of `bundle`, with no gap for an address that stays routed. Texts that are no prefix of
  // length 1 to 64 are ignored.
  template <typename Texts>
  void set_routed_prefixes(const Texts& texts, Bundle& bundle) {
    const auto previous = routes_by_bundle_.extract(&bundle);
    std::vector<Route> current;
    for (const std::string& text : texts) {
      if (const auto route = parse_route(text))
        insert_entry(routes_by_mask_[route->mask], current.emplace_back(*route), bundle);
    }
    for (const Route& route : previous ? previous.mapped() : std::vector<Route>()) {
      const auto routes = routes_by_mask_.find(route.mask);
      if (routes == routes_by_mask_.end() || std::ranges::count(current, route) > 0) continue;
      erase_entry(routes->second, route, bundle);
      if (routes->second.empty()) routes_by_mask_.erase(routes);
    }
    record_addition(bundle, previous ? previous.mapped() : std::vector<Route>(), current);
    if (!current.empty()) routes_by_bundle_[&bundle] = std::move(current);
  }

  // Returns the routed prefixes that each bundle has got since the previous call.
  std::vector<std::pair<Bundle*, std::vector<IpPrefix>>> take_additions() { return std::exchange(additions_, {}); }
  // Like has_routed_source(), for the prefixes that the bundle had before its latest addition.
  [[nodiscard]] bool had_routed_source(ByteView packet, const Bundle& bundle) const {
    const auto source = read_packet_address(packet, AddressField::source);
    const auto routes = earlier_routes_.find(&bundle);
    if (!source || routes == earlier_routes_.end()) return false;
    const bool is_ipv4 = source->ipv4_address != 0;
    return std::ranges::any_of(routes->second, [&](const Route& route) {
      return route.mask.is_ipv4 == is_ipv4 &&
             ((is_ipv4 ? source->ipv4_address : source->ipv6_prefix) & route.mask.bits) == route.value;
    });
  }

  // Returns the entry of the packet's destination, so that the loads of several entries can overlap. It is valid until
  // the next erasure. If it is null, the destination may be in a routed prefix.
  [[nodiscard]] Bundle* const* find_destination_entry(ByteView packet) const {
    const auto destination = read_packet_address(packet, AddressField::destination);
    if (!destination) return &DenseMap<Bundle>::null_entry;
    return destination->ipv4_address != 0 ? by_ipv4_address_.find_entry(destination->ipv4_address)
                                          : by_ipv6_prefix_.find_entry(destination->ipv6_prefix);
  }

  // Returns null unless a routed prefix has the packet's destination.
  [[nodiscard]] Bundle* find_routed_destination(ByteView packet) const {
    const auto destination = read_packet_address(packet, AddressField::destination);
    return destination ? find_route(*destination) : nullptr;
  }

  [[nodiscard]] bool has_routed_source(ByteView packet, const Bundle& bundle) const {
    const auto source = read_packet_address(packet, AddressField::source);
    return source && find_route(*source) == &bundle;
  }

 private:
  // The bits of an IPv4 address, or of the upper half of an IPv6 address, that a prefix length covers.
  struct Mask {
    bool is_ipv4 = false;
    uint64_t bits = 0;

    friend auto operator<=>(const Mask&, const Mask&) = default;
  };

  struct Route {
    Mask mask;
    uint64_t value = 0;

    friend bool operator==(const Route&, const Route&) = default;
    [[nodiscard]] uint64_t get_key() const { return value >> std::countr_zero(mask.bits); }
    [[nodiscard]] IpPrefix to_prefix() const {
      IpAddress address;
      boost::endian::store_big_u64(address.bytes.data(), value);
      if (!mask.is_ipv4) return {address, static_cast<uint8_t>(std::popcount(mask.bits))};
      return {IpAddress::from_ipv4(static_cast<uint32_t>(value)), static_cast<uint8_t>(std::popcount(mask.bits) - 32)};
    }
  };

  static constexpr Mask ipv4_mask{true, UINT64_MAX};
  static constexpr Mask ipv6_mask{false, UINT64_MAX};

  static std::optional<Route> parse_route(const std::string& text) {
    const auto prefix = IpPrefix::parse(text);
    if (!prefix || prefix->length == 0 || prefix->length > 64) return std::nullopt;
    const IpAddress& address = prefix->address;
    const Mask mask{address.is_ipv4(), ~uint64_t{0} << ((address.is_ipv4() ? 32 : 64) - prefix->length)};
    const uint64_t value = mask.is_ipv4 ? address.to_ipv4() : boost::endian::load_big_u64(address.bytes.data());
    return Route{mask, value & mask.bits};
  }

  // Routed prefixes do not overlap, so the order of the lookups does not matter. There is one per length in use.
  [[nodiscard]] Bundle* find_route(const SubscriberAddresses& address) const {
    const bool is_ipv4 = address.ipv4_address != 0;
    const uint64_t value = is_ipv4 ? address.ipv4_address : address.ipv6_prefix;
    for (const auto& [mask, routes] : routes_by_mask_) {
      if (mask.is_ipv4 != is_ipv4) continue;
      if (Bundle* bundle = routes.find(Route{mask, value}.get_key())) return bundle;
    }
    return nullptr;
  }

  void record_addition(Bundle& bundle, const std::vector<Route>& previous, const std::vector<Route>& current) {
    std::vector<IpPrefix> prefixes;
    for (const Route& route : current) {
      if (std::ranges::count(previous, route) == 0) prefixes.push_back(route.to_prefix());
    }
    if (prefixes.empty()) return;
    additions_.emplace_back(&bundle, std::move(prefixes));
    earlier_routes_.erase(&bundle);
    if (!previous.empty()) earlier_routes_[&bundle] = previous;
  }

  void insert_entry(DenseMap<Bundle>& map, const Route& route, Bundle& bundle) {
    map.assign(route.get_key(), bundle);
    core_port_.add_destination(route.to_prefix(), bundle.id);
  }

  void erase_entry(DenseMap<Bundle>& map, const Route& route, const Bundle& bundle) {
    if (map.find(route.get_key()) != &bundle) return;
    map.erase(route.get_key());
    core_port_.remove_destination(route.to_prefix(), bundle.id);
  }

  CorePort& core_port_;
  DenseMap<Bundle> by_ipv4_address_;
  DenseMap<Bundle> by_ipv6_prefix_;
  std::map<Mask, DenseMap<Bundle>> routes_by_mask_;
  absl::flat_hash_map<const Bundle*, std::vector<Route>> routes_by_bundle_;
  absl::flat_hash_map<const Bundle*, std::vector<Route>> earlier_routes_;
  std::vector<std::pair<Bundle*, std::vector<IpPrefix>>> additions_;
};

}  // namespace stackbond
