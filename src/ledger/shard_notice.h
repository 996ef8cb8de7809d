#pragma once

// Every change of a bundle's record also writes a notice, in the same transaction, under a prefix of its shard. So a
// gateway follows the bundles of its own shards and reads no other record.

#include <string>

#include "ledger/keys.h"
#include "ledger/store.h"

namespace stackbond {

inline std::string make_notice_prefix(ShardId shard_id) {
  return std::string(ledger_prefix) + "notices/" + std::to_string(to_underlying(shard_id)) + "/";
}

// Holds the tenure of the shard's latest acquisition.
inline std::string make_notice_barrier_key(ShardId shard_id) { return make_notice_prefix(shard_id) + "barrier"; }

// The value is the BundleRecord. A gateway writes back one with quarantined bindings, and needs less of any other.
inline Transaction::Write make_notice(BundleId bundle_id, const ledger::BundleRecord& record) {
  ledger::BundleRecord notice;
  notice.set_ipv4_address(record.ipv4_address());
  notice.set_ipv6_prefix(record.ipv6_prefix());
  *notice.mutable_routed_prefixes() = record.routed_prefixes();
  // A restore must know that the prefixes are temporary.
  if (const auto& coa = record.radius_state().coa(); !coa.settings().routed_prefixes().empty())
    *notice.mutable_radius_state()->mutable_coa() = coa;
  *notice.mutable_binding_origins() = record.binding_origins();
  notice.set_gateway_id(record.gateway_id());
  notice.set_epoch(record.epoch());
  notice.set_owner_id(record.owner_id());
  notice.set_owner_incarnation(record.owner_incarnation());
  notice.set_is_resigned(record.is_resigned());
  if (record.has_session()) notice.mutable_session()->set_id(record.session().id());
  return {make_notice_prefix(static_cast<ShardId>(record.gateway_id())) + std::to_string(to_underlying(bundle_id)),
          (record.quarantined_bindings().empty() ? notice : record).SerializeAsString()};
}

}  // namespace stackbond
