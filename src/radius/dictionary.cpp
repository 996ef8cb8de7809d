#include "radius/dictionary.h"

#include <algorithm>
#include <array>

namespace stackbond::radius {
namespace {

constexpr uint32_t cisco_id = 9;
constexpr uint32_t microsoft_id = 311;
constexpr uint32_t wispr_id = 14122;
constexpr uint32_t mikrotik_id = 14988;
constexpr bool informational = true;

constexpr auto definitions = std::to_array<AttributeDefinition>({
    {"User-Name", 0, 1, ValueType::text, informational},
    {"User-Password", 0, 2, ValueType::password},
    {"NAS-IP-Address", 0, 4, ValueType::ipv4_address},
    {"NAS-Port", 0, 5, ValueType::integer},
    {"Service-Type", 0, 6, ValueType::integer, informational},
    {"Framed-Protocol", 0, 7, ValueType::integer, informational},
    {"Framed-IP-Address", 0, 8, ValueType::ipv4_address},
    {"Framed-IP-Netmask", 0, 9, ValueType::ipv4_address, informational},
    {"Framed-Routing", 0, 10, ValueType::integer, informational},
    {"Filter-Id", 0, 11, ValueType::text},
    {"Framed-MTU", 0, 12, ValueType::integer, informational},
    {"Framed-Compression", 0, 13, ValueType::integer, informational},
    {"Reply-Message", 0, 18, ValueType::text, informational},
    {"Framed-Route", 0, 22, ValueType::text},
    {"State", 0, 24, ValueType::octets, informational},
    {"Class", 0, 25, ValueType::octets, informational},
    {"Session-Timeout", 0, 27, ValueType::integer, informational},
    {"Idle-Timeout", 0, 28, ValueType::integer, informational},
    {"Termination-Action", 0, 29, ValueType::integer, informational},
    {"Calling-Station-Id", 0, 31, ValueType::text},
    {"NAS-Identifier", 0, 32, ValueType::text},
    {"Proxy-State", 0, 33, ValueType::octets, informational},
    {"Acct-Status-Type", 0, 40, ValueType::integer},
    {"Acct-Delay-Time", 0, 41, ValueType::integer},
    {"Acct-Input-Octets", 0, 42, ValueType::integer},
    {"Acct-Output-Octets", 0, 43, ValueType::integer},
    {"Acct-Session-Id", 0, 44, ValueType::text},
    {"Acct-Session-Time", 0, 46, ValueType::integer},
    {"Acct-Input-Packets", 0, 47, ValueType::integer},
    {"Acct-Output-Packets", 0, 48, ValueType::integer},
    {"Acct-Terminate-Cause", 0, 49, ValueType::integer},
    {"Acct-Input-Gigawords", 0, 52, ValueType::integer},
    {"Acct-Output-Gigawords", 0, 53, ValueType::integer},
    {"Event-Timestamp", 0, 55, ValueType::integer, informational},
    {"NAS-Port-Type", 0, 61, ValueType::integer},
    {"Port-Limit", 0, 62, ValueType::integer, informational},
    {"Acct-Interim-Interval", 0, 85, ValueType::integer, informational},
    {"Framed-Pool", 0, 88, ValueType::text},
    {"Chargeable-User-Identity", 0, 89, ValueType::octets, informational},
    {"NAS-IPv6-Address", 0, 95, ValueType::ipv6_address},
    {"Framed-Interface-Id", 0, 96, ValueType::octets, informational},
    {"Framed-IPv6-Prefix", 0, 97, ValueType::ipv6_prefix, informational},
    {"Framed-IPv6-Route", 0, 99, ValueType::text},
    {"Framed-IPv6-Pool", 0, 100, ValueType::text, informational},
    {"Error-Cause", 0, 101, ValueType::integer},
    {"Delegated-IPv6-Prefix", 0, 123, ValueType::ipv6_prefix},
    {"DNS-Server-IPv6-Address", 0, 169, ValueType::ipv6_address, informational},
    {"Delegated-IPv6-Prefix-Pool", 0, 171, ValueType::text, informational},
    {"Cisco-AVPair", cisco_id, 1, ValueType::text},
    {"MS-MPPE-Encryption-Policy", microsoft_id, 7, ValueType::integer, informational},
    {"MS-MPPE-Encryption-Types", microsoft_id, 8, ValueType::integer, informational},
    {"MS-Primary-DNS-Server", microsoft_id, 28, ValueType::ipv4_address, informational},
    {"MS-Secondary-DNS-Server", microsoft_id, 29, ValueType::ipv4_address, informational},
    {"WISPr-Redirection-URL", wispr_id, 4, ValueType::text},
    {"WISPr-Bandwidth-Max-Up", wispr_id, 7, ValueType::integer},
    {"WISPr-Bandwidth-Max-Down", wispr_id, 8, ValueType::integer},
    {"Mikrotik-Group", mikrotik_id, 3, ValueType::text},
    {"Mikrotik-Rate-Limit", mikrotik_id, 8, ValueType::text},
    {"Mikrotik-Address-List", mikrotik_id, 19, ValueType::text},
    {"Mikrotik-Delegated-IPv6-Pool", mikrotik_id, 22, ValueType::text, informational},
});

}  // namespace

const AttributeDefinition* find_definition(std::string_view name) {
  const auto* const entry = std::ranges::find(definitions, name, &AttributeDefinition::name);
  return entry != definitions.end() ? entry : nullptr;
}

const AttributeDefinition* find_definition(uint32_t vendor_id, uint8_t type) {
  const auto* const entry = std::ranges::find_if(definitions, [&](const AttributeDefinition& other) {
    return other.vendor_id == vendor_id && other.type == type;
  });
  return entry != definitions.end() ? entry : nullptr;
}

}  // namespace stackbond::radius
