#pragma once

#include <set>
#include <span>
#include <vector>

#include "base/address.h"

namespace stackbond {

// A few prefixes, as ranges in ascending order.
class AddressRanges {
 public:
  explicit AddressRanges(std::span<const IpPrefix> prefixes);

  [[nodiscard]] bool contains(const IpAddress& address) const { return covers_range(make_range(address)); }
  // Returns whether one of the prefixes contains all of `prefix`.
  [[nodiscard]] bool covers(const IpPrefix& prefix) const { return covers_range(make_range(prefix)); }
  [[nodiscard]] bool overlaps(const IpPrefix& prefix) const;

 private:
  using Number = __uint128_t;

  struct Range {
    Number first;
    Number last;
  };

  static Range make_range(const IpAddress& address) {
    const Number number = Number{address.get_word(0)} << 64 | address.get_word(1);
    return {number, number};
  }
  static Range make_range(const IpPrefix& prefix);
  // Returns the last range that starts at or before `number`, or null.
  [[nodiscard]] const Range* find_range(Number number) const;
  [[nodiscard]] bool covers_range(const Range& range) const;

  std::vector<Range> ranges_;
};

// Which addresses subscribers must not reach, and which are *reserved*: those of this host and of the group. No
// subscriber receives for a reserved address or sends from it, whatever the ledger's pools and routed prefixes cover.
class AddressPolicy {
 public:
  struct Inputs {
    std::vector<IpPrefix> private_prefixes;
    // The private addresses of the group's hosts and routers.
    std::set<IpAddress> group_addresses;
    std::set<IpAddress> published_addresses;
    // Each address of this host, with the prefix length of its network.
    std::vector<IpPrefix> local_addresses;

    friend bool operator==(const Inputs&, const Inputs&) = default;
  };

  explicit AddressPolicy(const Inputs& inputs);

  [[nodiscard]] bool is_private(const IpAddress& address) const { return private_ranges_.contains(address); }
  [[nodiscard]] bool is_reserved(const IpAddress& address) const { return reserved_ranges_.contains(address); }
  [[nodiscard]] const std::set<IpAddress>& get_reserved_addresses() const { return reserved_addresses_; }
  // Returns false if a route for `prefix` could be as specific as the route of a reserved address in it.
  [[nodiscard]] bool may_announce(const IpPrefix& prefix) const {
    return !reserved_ranges_.overlaps(prefix) || !network_ranges_.covers(prefix);
  }

 private:
  std::set<IpAddress> reserved_addresses_;
  AddressRanges private_ranges_;
  AddressRanges reserved_ranges_;
  AddressRanges network_ranges_;
};

// Returns the value of AddressPolicy::Inputs::local_addresses. Throws std::system_error.
std::vector<IpPrefix> list_local_addresses();

}  // namespace stackbond
