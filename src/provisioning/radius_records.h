#pragma once

// The ledger keys of stackbond-radius.

#include <fmt/core.h>

#include "base/ids.h"
#include "base/time.h"
#include "ledger/radius.pb.h"
#include "ledger/records.pb.h"

namespace stackbond::radius {

// Holds the name of the instance that talks to the RADIUS servers, which rewrites it to renew its lease.
inline constexpr std::string_view leader_key = "/stackbond/v1/radius/leader";
// Only its revision matters; see StoredState.
inline constexpr std::string_view leader_fence_key = "/stackbond/v1/radius/answer_fence";
// Followed by a name. Each holds an InstanceStatus.
inline constexpr std::string_view instance_prefix = "/stackbond/v1/radius/instances/";
inline constexpr Duration status_interval = 5s;
// A restore deletes these keys, because an old Account would report usage a second time.
inline constexpr std::string_view accounting_prefix = "/stackbond/v1/radius/accounting/";
// Holds an AccountingOrigin.
inline constexpr std::string_view accounting_origin_key = "/stackbond/v1/radius/accounting/origin";
// Followed by a subscriber's identifier. Each holds an Account.
inline constexpr std::string_view account_prefix = "/stackbond/v1/radius/accounting/subscribers/";

inline std::string make_account_key(BundleId id) { return fmt::format("{}{}", account_prefix, to_underlying(id)); }

// Followed by a subscriber's identifier. Each holds an Authorization.
inline constexpr std::string_view authorization_prefix = "/stackbond/v1/radius/authorizations/";

inline std::string make_authorization_key(BundleId id) {
  return fmt::format("{}{}", authorization_prefix, to_underlying(id));
}

// Returns the state in `record`, completed by what an earlier release has stored only in `authorization`.
SubscriberState get_subscriber_state(const ledger::BundleRecord& record, const Authorization& authorization);

// Returns the identifier of the site's session, or 0 while it is offline. A change of owner keeps it.
inline uint64_t get_online_session_id(const ledger::BundleRecord& record) {
  return record.owner_id() != 0 || record.is_resigned() ? record.session().id() : 0;
}

// Returns the Acct-Session-Id.
inline std::string format_session_id(BundleId id, const AccountingSession& session) {
  return fmt::format("{}-{:x}", to_underlying(id), session.start_time());
}

// Returns null if every session has ended.
inline const AccountingSession* find_open_session(const Account& account) {
  const bool is_open = !account.sessions().empty() && account.sessions().rbegin()->terminate_cause() == 0;
  return is_open ? &*account.sessions().rbegin() : nullptr;
}

}  // namespace stackbond::radius
