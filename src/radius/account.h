#pragma once

// The accounting sessions of one subscriber. Each byte of its totals is assigned to exactly one session.

#include "ledger/radius.pb.h"
#include "provisioning/provisioning.h"
#include "provisioning/radius_config.h"
#include "radius/packet.h"

namespace stackbond::radius {

// Bounds an account during a RADIUS outage. Further sessions are merged into the last of so many.
inline constexpr int max_unacknowledged_session_count = 16;

// Assigns new usage to the open session, and stops and starts sessions to match `record`. Totals that are lower than
// earlier ones, as after the failure of a gateway, add nothing. `elapsed_time` is the monotonic time since the
// previous update of `account`, if it is known.
void update_account(Account& account, const ledger::BundleRecord& record, const provisioning::UsageTotals& totals,
                    WallTime now, std::optional<Duration> elapsed_time);

// Returns the Start, the Stop or an Interim-Update of the oldest session, which must exist.
Packet make_accounting_request(const GroupOptions& options, BundleId id, const std::string& name,
                               const Account& account, WallTime now);

// Records the response to the request that was made when the oldest session was `sent_session`. Returns false if the
// account has nothing further to report.
bool acknowledge_request(Account& account, const AccountingSession& sent_session);

}  // namespace stackbond::radius
