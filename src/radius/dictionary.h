#pragma once

// The attributes that have a name. Any other is called "Attr-TYPE" or "Vendor-ID-Attr-TYPE", as in FreeRADIUS.

#include <cstdint>
#include <string_view>

namespace stackbond::radius {

enum class ValueType : uint8_t { text, octets, integer, ipv4_address, ipv6_address, ipv6_prefix, password };

struct AttributeDefinition {
  std::string_view name;
  // 0 for a standard attribute.
  uint32_t vendor_id = 0;
  uint8_t type = 0;
  ValueType value_type = ValueType::octets;
  // An Access-Accept gives the same service with and without it.
  bool is_informational = false;
};

// Both return null for an attribute without a name.
const AttributeDefinition* find_definition(std::string_view name);
const AttributeDefinition* find_definition(uint32_t vendor_id, uint8_t type);

}  // namespace stackbond::radius
