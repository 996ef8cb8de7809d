#pragma once

// The accounting sessions of one subscriber. Each byte of its totals is assigned to exactly one session.

#include "base/time.h"
#include "ledger/history_records.h"
#include "ledger/radius.pb.h"
#include "ledger/records.pb.h"

namespace stackbond::radius {

// Bounds an account during a RADIUS outage. Further sessions are merged into the last of so many.
inline constexpr int max_unacknowledged_session_count = 16;

// Assigns new usage to the open session, and stops and starts sessions to match `record`. Totals that are lower than
// earlier ones add nothing. `elapsed_time` is the monotonic time since the previous update of `account`, if it is
// known. With `splits_session`, the open session stops although the site's session continues, and another one starts.
void update_account(Account& account, const ledger::BundleRecord& record, const provisioning::UsageTotals& totals,
                    WallTime now, std::optional<Duration> elapsed_time, bool splits_session);

// Converts an account that release 0.3.0 or an earlier one has stored.
void upgrade_account(Account& account);

}  // namespace stackbond::radius
