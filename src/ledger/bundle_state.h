#pragma once

#include <algorithm>

#include "base/counters.h"
#include "ledger/records.pb.h"

namespace stackbond {

//   active    A member owns the bundle.
//   orphaned  Its owner failed or resigned, and an auction is due.
//   offline   The site never joined, or has been silent for the idle timeout.
STACKBOND_NAMED_ENUM(BundleState, active, orphaned, offline, suspended, removed);

inline BundleState classify_bundle(const ledger::BundleRecord& record, bool has_active_owner) {
  if (record.is_removed()) return BundleState::removed;
  if (record.is_suspended()) return BundleState::suspended;
  if (has_active_owner) return BundleState::active;
  return record.owner_id() != 0 || record.is_resigned() ? BundleState::orphaned : BundleState::offline;
}

// Returns whether an offline bundle has had a session, unlike one whose site is not installed yet.
inline bool is_expired(BundleState state, const ledger::BundleRecord& record) {
  return state == BundleState::offline && record.has_session();
}

// Returns the number of IPv4 addresses that the record keeps from other subscribers, quarantined ones included.
inline size_t count_bound_addresses(const ledger::BundleRecord& record) {
  const auto is_address = [](const std::string& binding) { return binding.find('/') == std::string::npos; };
  return (record.ipv4_address() != 0 ? 1 : 0) + std::ranges::count_if(record.quarantined_bindings(), is_address);
}

}  // namespace stackbond
