#pragma once

// The one mapping from the attributes of an Access-Accept or a CoA-Request to a subscriber's service.

#include "ledger/radius.pb.h"
#include "provisioning/address_pools.h"
#include "provisioning/radius_config.h"
#include "radius/packet.h"

namespace stackbond::radius {

struct Service {
  // The address or the pool, the routes and the rates.
  Settings settings;
  // The attribute with which the billing system blocks the subscriber, or an empty string.
  std::string block_cause;
  // That block restricts the subscriber, and does not suspend it.
  bool is_restriction = false;
  // Each names an attribute with an unusable value. `settings` has nothing of that attribute.
  std::vector<std::string> invalid_values;
  // The attributes that may restrict the service in an unknown way, each with its value.
  std::vector<std::string> unknown_attributes;

  [[nodiscard]] bool is_understood() const { return invalid_values.empty() && unknown_attributes.empty(); }
};

// `get_pools` is called only for a Framed-Pool, or for an address that may be a block.
Service map_attributes(const std::vector<Attribute>& attributes, const GroupOptions& options,
                       const std::function<const std::vector<Pool>&()>& get_pools);

// Returns whether `attribute` sets a rate or a route, blocks, or is one of options.ignored_attributes.
bool is_mapped(const Attribute& attribute, const GroupOptions& options);

}  // namespace stackbond::radius
