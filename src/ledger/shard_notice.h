#pragma once

// Every change of a bundle's record also writes a notice, in the same transaction, under a prefix of its shard. So a
// gateway follows the bundles of its own shards and reads no other record. Only the successor of an evicted owner
// writes none, because the eviction itself fences that owner at every later holder (journal/one_key_per_orphan.md).

#include <string>

#include "ledger/keys.h"
#include "ledger/stamp.h"
#include "ledger/store.h"

namespace stackbond {

inline constexpr std::string_view notice_prefix = "/stackbond/v1/notices/";

inline std::string make_notice_prefix(ShardId shard_id) {
  return std::string(notice_prefix) + std::to_string(to_underlying(shard_id)) + "/";
}

// Holds the tenure of the shard's latest acquisition.
inline std::string make_notice_barrier_key(ShardId shard_id) { return make_notice_prefix(shard_id) + "barrier"; }

// A restore takes these settings from a gateway, because they decide who has an address and who has service.
inline void add_notice_stamps(const ledger::BundleRecord& record, ledger::BundleRecord& notice) {
  notice.set_is_removed(record.is_removed());
  notice.set_is_suspended(record.is_suspended());
  if (record.radius_state().answer().is_suspended())
    notice.mutable_radius_state()->mutable_answer()->set_is_suspended(true);
  if (const auto& coa = record.radius_state().coa(); !coa.settings().routed_prefixes().empty())
    *notice.mutable_radius_state()->mutable_coa() = coa;
  if (record.enrolment().is_used()) *notice.mutable_enrolment() = record.enrolment();
  for (const Setting setting :
       {Setting::removal, Setting::address, Setting::routed_prefixes, Setting::enrolment, Setting::suspension}) {
    const ledger::Stamp* const stamp = find_stamp(record, setting);
    if (stamp != nullptr && (setting != Setting::enrolment || notice.has_enrolment()))
      set_stamp(notice, setting, *stamp);
  }
  *notice.mutable_binding_origins() = record.binding_origins();
}

// The value is the BundleRecord. A gateway writes back one with quarantined bindings, and needs less of any other.
inline Transaction::Write make_notice(BundleId bundle_id, const ledger::BundleRecord& record) {
  ledger::BundleRecord notice;
  notice.set_ipv4_address(record.ipv4_address());
  notice.set_ipv6_prefix(record.ipv6_prefix());
  notice.set_ipv6_prefix_length(record.ipv6_prefix_length());
  *notice.mutable_routed_prefixes() = record.routed_prefixes();
  add_notice_stamps(record, notice);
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
