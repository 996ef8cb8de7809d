#pragma once

// What differs between IPv4 and IPv6 in the routing files.

#include <array>
#include <string>
#include <vector>

#include "base/host_prefix.h"

namespace stackbond {

struct AddressFamily {
  bool is_ipv4;
  // The name of the family in BIRD's and FRR's files.
  const char* name;
  const char* digit;
  const char* nftables_keyword;
  const char* frr_keyword;
  const char* default_prefix;
  std::array<const char*, 2> default_prefix_halves;

  [[nodiscard]] std::vector<std::string> select_prefixes(const std::vector<IpPrefix>& prefixes) const {
    std::vector<std::string> texts;
    for (const IpPrefix& prefix : prefixes) {
      if (prefix.address.is_ipv4() == is_ipv4) texts.push_back(prefix.to_string());
    }
    return texts;
  }

  [[nodiscard]] std::vector<std::string> select_host_prefixes(const auto& addresses) const {
    std::vector<IpPrefix> prefixes;
    for (const IpAddress& address : addresses) prefixes.push_back(make_host_prefix(address));
    return select_prefixes(prefixes);
  }
};

inline constexpr std::array address_families{
    AddressFamily{true, "ipv4", "4", "ip", "ip", "0.0.0.0/0", {"0.0.0.0/1", "128.0.0.0/1"}},
    AddressFamily{false, "ipv6", "6", "ip6", "ipv6", "::/0", {"::/1", "8000::/1"}}};

}  // namespace stackbond
