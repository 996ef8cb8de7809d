#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/address.h"

namespace stackbond {

// The half-open range of IPv4 addresses, or of IPv6 /64 prefixes, that a prefix of length 1 to 64 covers.
struct PrefixRange {
  explicit PrefixRange(const IpPrefix& prefix)
      : is_ipv4(prefix.address.is_ipv4()),
        first(is_ipv4 ? prefix.address.to_ipv4() : boost::endian::load_big_u64(prefix.address.bytes.data())),
        size(uint64_t{1} << ((is_ipv4 ? 32 : 64) - prefix.length)) {}

  [[nodiscard]] bool contains(uint64_t value) const { return value - first < size; }
  [[nodiscard]] bool overlaps(const PrefixRange& other) const {
    return is_ipv4 == other.is_ipv4 && (contains(other.first) || other.contains(first));
  }
  friend auto operator<=>(const PrefixRange&, const PrefixRange&) = default;

  bool is_ipv4;
  uint64_t first;
  uint64_t size;
};

// Returns the prefix of `length` that contains the first address of `prefix`.
IpPrefix truncate_prefix(const IpPrefix& prefix, int length);

// The ledger's keys hold addresses and prefixes as text. The text of each one that overlaps `prefix` begins with one of
// the results; so may that of some neighbours. `prefix` must satisfy validate_routed_prefix().
std::vector<std::string> list_overlap_text_prefixes(const IpPrefix& prefix);

}  // namespace stackbond
