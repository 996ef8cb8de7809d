#pragma once

// Reads and prunes the records of history_records.h. Bad input throws std::invalid_argument.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/address.h"
#include "ledger/history_records.h"
#include "provisioning/group_clock.h"
#include "provisioning/ledger_client.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {

inline constexpr uint32_t default_retention_day_count = 400;

// When an event took place. The two differ if its time was not recorded.
struct TimeBounds {
  WallTime earliest = WallTime::min();
  WallTime latest = WallTime::max();
  // The bounds are those of a commit window.
  bool is_delayed = false;

  [[nodiscard]] bool is_exact() const { return earliest == latest; }
};

// One subscriber's tenure of an IPv4 address or a routed prefix. It includes its start, and excludes its end.
struct BindingInterval {
  std::string binding;
  // The IPv6 prefix that came with an address. If there are several candidates, it is the one that was asked for, if
  // any.
  std::optional<IpPrefix> ipv6_prefix;
  BundleId subscriber_id{};
  std::string subscriber_name;
  TimeBounds start;
  // Nothing while the subscriber has the binding.
  std::optional<TimeBounds> end;
  // The events that it derives from, without their values.
  std::vector<Transaction::Condition> keys;
  // Those that its events and its holder record, or else those of each pool that has had the address. An empty text
  // stands for no prefix.
  std::set<std::string> ipv6_candidates;
  // It is listed for one of several candidates.
  bool is_ambiguous = false;

  [[nodiscard]] bool may_include(WallTime time) const { return time >= start.earliest && (!end || time < end->latest); }
  [[nodiscard]] bool includes(WallTime time) const {
    return !is_ambiguous && time >= start.latest && (!end || time < end->earliest);
  }
};

// Returns the intervals of every binding that overlaps `prefix`, ordered by binding and then by time. It takes time in
// proportion to the history of `prefix` and its neighbours.
std::vector<BindingInterval> read_address_history(LedgerClient& client, IpPrefix prefix);

// Returns the audit records of `subject`, or all if it is empty, oldest first.
std::vector<provisioning::AuditRecord> read_audit_log(LedgerClient& client, std::string_view subject);

// Records an action that changes nothing in the ledger, such as a capture.
void commit_audit_record(LedgerClient& client, const Subscriber& subscriber, const std::string& action,
                         const std::vector<std::string>& details);

// Its day_count is never 0.
provisioning::HistoryRetention read_history_retention(LedgerClient& client);

// Stores `day_count` if it is given. Then deletes the audit records, usage snapshots and intervals that have ended
// before the retention and the sites' expired outages, and returns their number. It also deletes the expired keys of
// API requests. That reads the whole history, so without `day_count` it is done once per day. Without `day_count`, it
// throws std::runtime_error if the date has advanced by more than a week since the previous run and only one host's
// clock shows that.
size_t prune_history(LedgerClient& client, std::optional<uint32_t> day_count, const GroupClock& clock = {});

// Parses a time in the form of RFC 3339, an age such as "90m", "12h" or "7d", or "now".
WallTime parse_wall_time(const std::string& text, WallTime now = read_wall_clock());

}  // namespace stackbond
