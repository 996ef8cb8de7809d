#pragma once

// Daily snapshots of the subscribers' totals in the ledger. The usage of a period is the difference of two of them.

#include <absl/time/civil_time.h>

#include <functional>
#include <map>
#include <optional>

#include "backup/usage_archive.h"
#include "provisioning/group_clock.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

using UsageMap = std::map<BundleId, provisioning::UsageTotals>;

// Returns `total` - `base` for each field, or 0 where `base` is higher.
provisioning::UsageTotals subtract_usage(const provisioning::UsageTotals& total, const provisioning::UsageTotals& base);
provisioning::UsageTotals add_usage(const provisioning::UsageTotals& first, const provisioning::UsageTotals& second);

// Returns the ledger's totals of a shard whose pool a restore has lost, so that no gateway serves it. Returns nothing
// for any other shard.
std::optional<UsageMap> read_lost_shard_usage(LedgerClient& client, ShardId shard_id);

// Parses YYYY-MM-DD. Throws std::invalid_argument.
absl::CivilDay parse_date(const std::string& text);

// Stores the result of `read_totals` as the snapshot of the current day in the local time zone. Returns false if that
// day has one already. A snapshot that was taken before its midnight by `clock` is replaced by one that is closer to
// it.
bool store_usage_snapshot(LedgerClient& client, const std::function<UsageMap()>& read_totals,
                          const GroupClock& clock = {});

// Throws std::runtime_error if `date` has no snapshot. Adds to `warnings` if it was taken late.
UsageMap read_usage_snapshot(LedgerClient& client, UsageArchive& archive, absl::CivilDay date,
                             std::vector<std::string>& warnings);

// Moves the totals of each complete snapshot from the ledger to `archive`, as far as that stores them.
void archive_usage_snapshots(LedgerClient& client, UsageArchive& archive);

// Deletes the snapshots that are older than 62 days, except the first of each month from `horizon` on. Returns their
// number.
size_t prune_usage_snapshots(LedgerClient& client, WallTime horizon, WallTime now);

}  // namespace stackbond
