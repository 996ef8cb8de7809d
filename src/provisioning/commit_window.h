#pragma once

// A binding event has a time from before its commit, which the ledger may delay without limit. A commit window bounds
// that delay: it is opened before the transactions, and deleted if they end within a second. Otherwise it gets an end.

#include <map>

#include "provisioning/ledger_client.h"

namespace stackbond {

// Both are followed by the start time. The value of a closed window is its end time. The times are decimal.
inline constexpr std::string_view open_window_prefix = "/stackbond/v1/provisioning/open_windows/";
inline constexpr std::string_view closed_window_prefix = "/stackbond/v1/provisioning/closed_windows/";

// Like commit_audited_transactions(), for transactions whose binding events have the time `start_time`.
std::vector<TransactionResult> commit_in_window(LedgerClient& client, std::vector<Transaction> transactions,
                                                WallTime start_time);

// Ends the windows of processes that have timed out or failed. Their transactions cannot apply afterwards.
void close_abandoned_windows(LedgerClient& client);

// Deletes the closed windows that ended before `horizon` and that no stored binding event has as its time.
void prune_commit_windows(LedgerClient& client, WallTime horizon);

// Returns each window's end by its start. An open one ends now.
std::map<WallTime, WallTime> read_commit_windows(LedgerClient& client);

}  // namespace stackbond
