#pragma once

// What servers, gateways and stackbondctl derive from the operator's fields of a BundleRecord.

#include <algorithm>
#include <string>
#include <string_view>

#include "ledger/records.pb.h"
#include "ledger/stamp.h"

namespace stackbond {

// A binding is an IPv4 address or a routed prefix in text form. Its key holds the subscriber's identifier in decimal.
// stackbondctl creates the key, and the subscriber's gateway deletes it at the end of the binding's quarantine.
inline constexpr std::string_view address_prefix = "/stackbond/v1/provisioning/addresses/";
inline constexpr std::string_view route_prefix = "/stackbond/v1/provisioning/routes/";

// Followed by a name. Each holds a subscriber's identifier in decimal.
inline constexpr std::string_view name_prefix = "/stackbond/v1/provisioning/names/";

inline bool is_routed_prefix(const std::string& binding) { return binding.find('/') != std::string::npos; }

inline std::string make_binding_key(const std::string& binding) {
  return std::string(is_routed_prefix(binding) ? route_prefix : address_prefix) + binding;
}

// Returns whether no server may own the bundle.
inline bool is_disabled(const ledger::BundleRecord& record) { return record.is_removed() || record.is_suspended(); }

// Call it when the site goes offline. It may resume the same ledger.Session before stackbond-radius has seen that.
inline void expire_coa(ledger::BundleRecord& record) {
  if (record.radius_state().has_coa()) record.mutable_radius_state()->mutable_coa()->set_is_expired(true);
}

// The gateway drops the owner when it sees the higher epoch, and the coordinators tell the owner in case the gateway
// lacks the ledger. No server auctions the bundle until its site dials.
inline void fence_owner(ledger::BundleRecord& record) {
  if (record.owner_id() != 0) record.set_fenced_owner_id(record.owner_id());
  record.set_epoch(record.epoch() + 1);
  record.clear_owner_id();
  record.clear_owner_incarnation();
  record.clear_is_resigned();
  record.clear_has_unapplied_change();
  expire_coa(record);
}

inline void end_sessions(ledger::BundleRecord& record) {
  fence_owner(record);
  record.clear_session();
  record.clear_pending_sessions();
}

// Call it when the site first uses the next_public_key.
inline void complete_rotation(ledger::BundleRecord& record) {
  record.set_public_key(record.next_public_key());
  record.clear_next_public_key();
  record.clear_pending_sessions();
  for (const Setting setting : {Setting::public_key, Setting::next_public_key})
    stamp_completion(record, setting, Setting::next_public_key);
}

// Call it when a site with `public_key` uses the token.
inline void complete_enrolment(ledger::BundleRecord& record, const std::string& public_key) {
  record.set_public_key(public_key);
  record.clear_next_public_key();
  record.mutable_enrolment()->set_is_used(true);
  end_sessions(record);
  for (const Setting setting : {Setting::public_key, Setting::next_public_key, Setting::enrolment})
    stamp_completion(record, setting, Setting::enrolment);
}

// Returns whether `request_id` is that of an earlier session, so that its request is a replay.
inline bool is_retired(const ledger::BundleRecord& record, uint64_t request_id) {
  return std::ranges::count(record.retired_request_ids(), request_id) > 0;
}

}  // namespace stackbond
