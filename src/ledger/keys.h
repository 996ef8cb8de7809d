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
// The pools with one gateway identifier form the shard of that identifier.
inline constexpr std::string_view shard_prefix = "/stackbond/v1/group/shards/";
// A gateway that has a key here is drained. The value is empty.
inline constexpr std::string_view drained_gateway_prefix = "/stackbond/v1/group/drained_gateways/";
// A server that has a key here is drained. The value is empty.
inline constexpr std::string_view drained_server_prefix = "/stackbond/v1/group/drained_servers/";
// Holds a RebalanceRecord while a rebalance runs.
inline constexpr std::string_view rebalance_key = "/stackbond/v1/group/rebalance";
// Holds an OutagePolicyRecord once an operator has set one.
inline constexpr std::string_view outage_policy_key = "/stackbond/v1/group/outage_policy";
// Followed by a name. Each holds a ProfileRecord.
inline constexpr std::string_view profile_prefix = "/stackbond/v1/group/profiles/";
// Followed by a name. Each holds an ApiTokenRecord.
inline constexpr std::string_view api_token_prefix = "/stackbond/v1/group/api_tokens/";
// Holds a LineageRecord once the ledger has been restored.
inline constexpr std::string_view lineage_key = "/stackbond/v1/group/lineage";
// Followed by 0, 1, 2 and so on. Each holds a PoolRecord.
inline constexpr std::string_view pool_prefix = "/stackbond/v1/provisioning/pools/";
inline constexpr std::string_view bundle_prefix = "/stackbond/v1/bundles/";
// Exists while an evicted server waits for an answer of the members (group/side_arbiter.h). No backup has it.
inline constexpr std::string_view challenge_prefix = "/stackbond/challenges/";
inline constexpr std::string_view challenge_key = "/stackbond/challenges/members";

using PartitionIndex = uint16_t;
inline constexpr PartitionIndex partition_count = 1024;

PartitionIndex get_partition_index(BundleId bundle_id);

std::string make_member_key(ServerId server_id);
std::string make_drain_key(ServerId server_id);
std::string make_gateway_key(GatewayId gateway_id);
std::string make_drain_key(GatewayId gateway_id);
std::string make_shard_key(ShardId shard_id);
// Holds the shard's AccountChunk records. See account_chunks.h.
std::string make_account_prefix(ShardId shard_id);
// A chunk holds the accounts of so many consecutive bundle identifiers.
inline constexpr uint32_t account_chunk_size = 512;
inline constexpr std::string_view account_chunk_prefix = "/stackbond/v1/accounts/";
std::string make_partition_prefix(PartitionIndex partition_index);
std::string make_bundle_key(BundleId bundle_id);

// Returns the number after the last slash of a member, gateway or bundle key.
std::optional<uint32_t> parse_key_id(std::string_view key);

inline SubscriberAddresses get_addresses(const ledger::BundleRecord& record) {
  return {record.ipv4_address(), record.ipv6_prefix()};
}

// Returns the subscriber's whole prefix of its pool. It is ::/64 if `record` has no ipv6_prefix.
IpPrefix get_ipv6_prefix(const ledger::BundleRecord& record);

}  // namespace stackbond
