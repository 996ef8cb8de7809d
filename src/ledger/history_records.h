#pragma once

// The records that a provisioning change writes in its own transaction: one for the audit log, and one for each address
// and routed prefix that a subscriber gets or loses. See journal/address_history.md.

#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "ledger/provisioning.pb.h"
#include "ledger/records.pb.h"
#include "ledger/store.h"

namespace stackbond {

using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

// Followed by "BINDING@TIME-end-ID" or "BINDING@TIME-start-ID". Each holds a BindingEvent.
inline constexpr std::string_view binding_history_prefix = "/stackbond/v1/history/bindings/";
// Followed by "SUBJECT/TIME-change-ID". The subject is a subscriber's name or one of those below. Each holds an
// AuditRecord.
inline constexpr std::string_view audit_prefix = "/stackbond/v1/history/changes/";
inline constexpr std::string_view pool_subject = "+pools";
inline constexpr std::string_view restore_subject = "+restores";
inline constexpr std::string_view retention_subject = "+retention";
inline constexpr std::string_view outage_policy_subject = "+outage_policy";
inline constexpr std::string_view profile_subject = "+profiles";
inline constexpr std::string_view api_token_subject = "+api_tokens";
// Each holds a RequestRecord; see remote_request.h.
inline constexpr std::string_view request_prefix = "/stackbond/v1/history/requests/";
// Followed by a date. Each holds a UsageSnapshot.
inline constexpr std::string_view usage_snapshot_prefix = "/stackbond/v1/history/usage_snapshots/";
// Followed by "DATE/INDEX". Each holds a UsageChunk.
inline constexpr std::string_view usage_chunk_prefix = "/stackbond/v1/history/usage/";
// Holds a HistoryRetention.
inline constexpr std::string_view history_retention_key = "/stackbond/v1/history/retention";

inline WallTime read_wall_clock() { return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now()); }
// In the form of RFC 3339.
std::string format_wall_time(WallTime time);
inline WallTime to_wall_time(int64_t stored_time) { return WallTime(std::chrono::microseconds(stored_time)); }
inline int64_t to_stored_time(WallTime time) { return time.time_since_epoch().count(); }

// When and by whom a change is made.
struct ChangeStamp {
  WallTime time;
  std::string actor;
  // Set by a restore, which knows only that the change came after its backup.
  WallTime earliest_time{};
};

// Returns the value of BindingEvent.ipv6_prefix for the address of `record`.
std::string format_ipv6_prefix(const ledger::BundleRecord& record);
// Returns the address and the routed prefixes of `record` as text, without those in quarantine.
std::vector<std::string> list_active_bindings(const ledger::BundleRecord& record);

// Returns the writes for the change from `previous`, which is empty for a new subscriber, to `current`. There are none
// if no setting of the operator differs.
std::vector<Transaction::Write> make_history_writes(BundleId id, const ledger::BundleRecord& previous,
                                                    const ledger::BundleRecord& current, const ChangeStamp& stamp);

// With an `id`, `subject` is the name of that subscriber.
Transaction::Write make_audit_write(std::string_view subject, const std::string& action,
                                    const std::vector<std::string>& details, const ChangeStamp& stamp,
                                    BundleId id = {});

}  // namespace stackbond
