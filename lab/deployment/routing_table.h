#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "base/address.h"

namespace stackbond::lab {

// An address and a length.
using PrefixKey = std::pair<IpAddress, uint8_t>;
// The index of the gateway for each prefix.
using GatewayRouteMap = std::map<PrefixKey, size_t>;

// The core's routes toward the gateways at one time.
class RoutingTable {
 public:
  RoutingTable() = default;
  // The core's packets do not arrive at `unreachable_indexes`.
  explicit RoutingTable(const GatewayRouteMap& routes, std::set<size_t> unreachable_indexes = {});

  // Returns the gateway of the longest prefix that contains `address`.
  [[nodiscard]] std::optional<size_t> find_gateway(const IpAddress& address) const;
  [[nodiscard]] std::optional<size_t> find_gateway(ByteView packet) const;
  [[nodiscard]] bool is_reachable(size_t gateway_index) const { return !unreachable_indexes_.contains(gateway_index); }

 private:
  // The keys are IPv6 prefixes, IPv4-mapped ones included. The longest come first.
  std::map<int, absl::flat_hash_map<absl::uint128, size_t>, std::greater<>> routes_by_length_;
  std::set<size_t> unreachable_indexes_;
};

// The latest table of a router. Thread-safe.
class SharedRoutingTable {
 public:
  [[nodiscard]] std::shared_ptr<const RoutingTable> get_table() const {
    const std::scoped_lock lock(mutex_);
    return table_;
  }
  void set_table(RoutingTable table) {
    const std::scoped_lock lock(mutex_);
    table_ = std::make_shared<const RoutingTable>(std::move(table));
  }

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<const RoutingTable> table_ = std::make_shared<const RoutingTable>();
};

}  // namespace stackbond::lab
