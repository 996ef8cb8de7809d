#pragma once

// The key space of the ledger.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/address.h"
#include "base/ids.h"
#include "ledger/records.pb.h"

namespace stackbond {

inline constexpr std::string_view ledger_prefix = "/stackbond/v1/";
// Holds the members and the gateways. Every server watches it.
inline constexpr std::string_view group_prefix = "/stackbond/v1/group/";
inline constexpr std::string_view member_prefix = "/stackbond/v1/group/members/";
inline constexpr std::string_view gateway_prefix = "/stackbond/v1/group/gateways/";
// A server that has a key here is drained. The value is empty.
inline constexpr std::string_view drained_server_prefix = "/stackbond/v1/group/drained_servers/";
// Holds a RebalanceRecord while a rebalance runs.
inline constexpr std::string_view rebalance_key = "/stackbond/v1/group/rebalance";
inline constexpr std::string_view bundle_prefix = "/stackbond/v1/bundles/";

using PartitionIndex = uint16_t;
inline constexpr PartitionIndex partition_count = 1024;

PartitionIndex get_partition_index(BundleId bundle_id);

std::string make_member_key(ServerId server_id);
std::string make_drain_key(ServerId server_id);
std::string make_gateway_key(GatewayId gateway_id);
std::string make_partition_prefix(PartitionIndex partition_index);
std::string make_bundle_key(BundleId bundle_id);

// Returns the number after the last slash of a member, gateway or bundle key.
std::optional<uint32_t> parse_key_id(std::string_view key);

inline SubscriberAddresses get_addresses(const ledger::BundleRecord& record) {
  return {record.ipv4_address(), record.ipv6_prefix()};
}

}  // namespace stackbond
