#pragma once

// The one mapping from the attributes of an Access-Accept or a CoA-Request to a subscriber's service.

#include "ledger/radius.pb.h"
#include "provisioning/radius_config.h"
#include "radius/packet.h"

namespace stackbond::radius {

struct Service {
  // The address, the routes and the rates.
  Settings settings;
  // The attribute with which the billing system blocks the subscriber, or an empty string.
  std::string block_cause;
  // Each names an attribute with an unusable value. `settings` has nothing of that attribute.
  std::vector<std::string> invalid_values;
  // The attributes that may restrict the service in an unknown way, each with its value.
  std::vector<std::string> unknown_attributes;

  [[nodiscard]] bool is_understood() const { return invalid_values.empty() && unknown_attributes.empty(); }
};

// `is_pool_address` is called only for an address of options.block_prefixes.
Service map_attributes(const std::vector<Attribute>& attributes, const GroupOptions& options,
                       const std::function<bool(uint32_t ipv4_address)>& is_pool_address);

// Returns whether `attribute` sets a rate or a route, blocks, or is one of options.ignored_attributes.
bool is_mapped(const Attribute& attribute, const GroupOptions& options);

}  // namespace stackbond::radius
