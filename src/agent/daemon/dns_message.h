#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/address.h"

namespace stackbond {

enum class DnsRecordType : uint8_t { a = 1, aaaa = 28 };

// Returns a recursive query, or nothing if `name` has an empty or overlong label.
std::optional<Bytes> make_dns_query(uint16_t id, std::string_view name, DnsRecordType type);

// Returns the addresses in the answer section of `response`. Returns none if it is malformed, reports an error, or does
// not answer `query`, which is a result of make_dns_query().
std::vector<IpAddress> parse_dns_response(ByteView query, ByteView response);

}  // namespace stackbond
