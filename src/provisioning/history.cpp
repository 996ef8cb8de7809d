#include "provisioning/history.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/host_prefix.h"
#include "ledger/restore_keys.h"
#include "ledger/site_log.h"
#include "provisioning/address_pools.h"
#include "provisioning/audited_commit.h"
#include "provisioning/commit_window.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/subscriber_change.h"
#include "provisioning/usage_snapshots.h"

namespace stackbond {
namespace {

using IntervalsByBinding = std::map<std::string, std::vector<BindingInterval>>;

IpPrefix parse_binding(const std::string& binding) {
  const std::optional<IpPrefix> prefix = IpPrefix::parse(is_routed_prefix(binding) ? binding : binding + "/32");
  if (!prefix) throw std::runtime_error(fmt::format("the ledger has the malformed binding {}", quote_input(binding)));
  return *prefix;
}

// An interval has no end until a later event gives it one. An event can be missing, because release 0.2.0 wrote
// none; the events of other subscribers then bound its time.
void apply_event(const KeyValue& entry, const std::string& binding, const std::map<WallTime, WallTime>& windows,
                 std::vector<BindingInterval>& intervals) {
  const auto event = parse_ledger_record<provisioning::BindingEvent>(entry);
  const BundleId id{event.subscriber_id()};
  TimeBounds time{to_wall_time(event.earliest_time() != 0 ? event.earliest_time() : event.time()),
                  to_wall_time(event.time())};
  if (windows.contains(time.latest)) time = {time.earliest, windows.at(time.latest), true};
  const auto is_ended_by_event = [&](const BindingInterval& interval) {
    return !event.is_start() && interval.subscriber_id == id && (!interval.end || !interval.end->is_exact());
  };
  const auto open_interval = std::find_if(intervals.rbegin(), intervals.rend(), is_ended_by_event);
  if (open_interval != intervals.rend() && open_interval->keys.size() == 1) {
    open_interval->end = time;
    if (event.has_ipv6_prefix()) open_interval->ipv6_candidates.insert(event.ipv6_prefix());
    return open_interval->keys.push_back({entry.key, entry.revision});
  }
  BindingInterval interval{binding, {}, id, event.subscriber_name(), time, {}, {{entry.key, entry.revision}}};
  if (event.has_ipv6_prefix()) interval.ipv6_candidates.insert(event.ipv6_prefix());
  if (!intervals.empty() && !intervals.back().end)
    intervals.back().end = {intervals.back().start.earliest, time.latest};
  if (!event.is_start()) {
    interval.start = {intervals.empty() ? WallTime::min() : intervals.back().end->earliest, time.latest};
    interval.end = time;
  }
  intervals.push_back(std::move(interval));
}

IntervalsByBinding read_intervals(LedgerClient& client, const std::vector<std::string>& text_prefixes) {
  IntervalsByBinding intervals;
  const std::vector<KeyValue> entries = client.read_prefixes(binding_history_prefix, text_prefixes);
  const std::map<WallTime, WallTime> windows = read_commit_windows(client);
  for (const KeyValue& entry : entries) {
    const size_t start = binding_history_prefix.size();
    const std::string binding = entry.key.substr(start, entry.key.find('@') - start);
    apply_event(entry, binding, windows, intervals[binding]);
  }
  return intervals;
}

// `id` is 0 if nobody has the binding. Otherwise `record` has it, or has it in quarantine.
void apply_current_holder(const std::string& binding, BundleId id, const ledger::BundleRecord& record, WallTime now,
                          std::vector<BindingInterval>& intervals) {
  const bool is_active = std::ranges::count(list_active_bindings(record), binding) > 0;
  WallTime earliest_start = WallTime::min();
  if (!intervals.empty()) {
    BindingInterval& last = intervals.back();
    if (!last.end && is_active && last.subscriber_id == id) return;
    if (!last.end) last.end = {last.start.earliest, now};
    if (!is_active && last.subscriber_id == id) return;
    earliest_start = last.end->earliest;
  }
  if (id == BundleId{}) return;
  const TimeBounds unknown_time{earliest_start, now};
  intervals.push_back(
      {binding, {}, id, record.name(), unknown_time, is_active ? std::nullopt : std::optional(unknown_time)});
}

std::vector<BindingInterval> read_overlapping_intervals(LedgerClient& client, const IpPrefix& prefix) {
  const auto is_overlapping = [&](const std::string& binding) {
    return PrefixRange(parse_binding(binding)).overlaps(PrefixRange(prefix));
  };
  const std::vector<std::string> text_prefixes = list_overlap_text_prefixes(prefix);
  IntervalsByBinding intervals = read_intervals(client, text_prefixes);
  std::erase_if(intervals, [&](const auto& entry) { return !is_overlapping(entry.first); });
  // By binding, the index of its holder's key.
  std::map<std::string, size_t> holder_indexes;
  std::vector<std::string> holder_keys;
  for (const std::string_view base : {address_prefix, route_prefix}) {
    for (const KeyValue& entry : client.read_prefixes(base, text_prefixes)) {
      const std::string binding = entry.key.substr(base.size());
      if (!is_overlapping(binding)) continue;
      intervals.try_emplace(binding);
      holder_indexes[binding] = holder_keys.size();
      holder_keys.push_back(make_bundle_key(BundleId{parse_key_id(entry.value).value_or(0)}));
    }
  }
  const std::vector<KeyValue> holders = client.read_keys(holder_keys);
  const WallTime now = client.create_stamp().time;
  std::vector<BindingInterval> result;
  for (auto& [binding, binding_intervals] : intervals) {
    const KeyValue holder = holder_indexes.contains(binding) ? holders[holder_indexes[binding]] : KeyValue();
    const auto record = parse_ledger_record<ledger::BundleRecord>(holder);
    apply_current_holder(binding, BundleId{parse_key_id(holder.key).value_or(0)}, record, now, binding_intervals);
    if (!binding_intervals.empty() && !binding_intervals.back().end && !is_routed_prefix(binding))
      binding_intervals.back().ipv6_candidates.insert(format_ipv6_prefix(record));
    std::ranges::move(binding_intervals, std::back_inserter(result));
  }
  return result;
}

// Returns the IPv4 addresses of `pool` whose IPv6 prefixes overlap `prefix`.
std::optional<IpPrefix> map_to_ipv4(const Pool& pool, const IpPrefix& prefix) {
  if (!pool.ipv6_prefix || !PrefixRange(*pool.ipv6_prefix).overlaps(PrefixRange(prefix))) return std::nullopt;
  const int length = std::max(prefix.length, pool.ipv6_prefix->length);
  const uint64_t offset = prefix.length < length ? 0
                                                 : (PrefixRange(prefix).first - PrefixRange(*pool.ipv6_prefix).first) >>
                                                       (64 - pool.ipv6_length);
  if (offset >= PrefixRange(pool.ipv4_prefix).size) return std::nullopt;
  return IpPrefix{IpAddress::from_ipv4(pool.ipv4_prefix.address.to_ipv4() + static_cast<uint32_t>(offset)),
                  static_cast<uint8_t>(std::clamp<int>(32 - (pool.ipv6_length - length), pool.ipv4_prefix.length, 32))};
}

// Returns every pool that the group has had. A restore by release 0.4.0 has dropped the record of a replaced pool,
// which then appears without its IPv6 prefix.
std::vector<Pool> read_past_and_present_pools(LedgerClient& client) {
  std::vector<Pool> pools;
  std::set<std::string> removal_details;
  for (const KeyValue& entry : client.read_prefix(std::string(pool_prefix))) {
    const auto record = parse_ledger_record<ledger::PoolRecord>(entry);
    validate_pool(pools.emplace_back(parse_pool_record(record)));
    if (record.is_removed()) removal_details.insert("ipv4_prefix=" + record.ipv4_prefix());
  }
  for (const provisioning::AuditRecord& record : read_audit_log(client, pool_subject)) {
    if (record.action() != "remove pool" || record.details().empty()) continue;
    const std::string& detail = record.details(0);
    if (removal_details.insert(detail).second) pools.push_back({parse_prefix(detail.substr(detail.find('=') + 1))});
  }
  return pools;
}

std::set<std::string> list_ipv6_candidates(const std::vector<Pool>& pools, const std::string& address) {
  const PrefixRange range(parse_binding(address));
  std::set<std::string> candidates;
  for (const Pool& pool : pools) {
    if (!PrefixRange(pool.ipv4_prefix).overlaps(range)) continue;
    const PoolBlock whole{{}, pool.ipv4_prefix, pool.ipv6_prefix, pool.ipv6_length};
    const auto offset = static_cast<uint32_t>(range.first - PrefixRange(pool.ipv4_prefix).first);
    if (offset >= count_pool_addresses(pool.ipv4_prefix, pool.ipv6_prefix, pool.ipv6_length)) continue;
    candidates.insert(pool.ipv6_prefix
                          ? make_ipv6_prefix(whole.get_addresses(offset).ipv6_prefix, pool.ipv6_length).to_string()
                          : "");
  }
  return candidates;
}

// Returns the IPv4 prefixes, none within another, whose addresses may have come with a part of the IPv6 `prefix`.
std::vector<IpPrefix> list_ipv4_candidates(const std::vector<Pool>& pools, const IpPrefix& prefix) {
  std::vector<IpPrefix> mapped_prefixes;
  for (const Pool& pool : pools) {
    if (const std::optional<IpPrefix> addresses = map_to_ipv4(pool, prefix)) mapped_prefixes.push_back(*addresses);
  }
  std::ranges::sort(mapped_prefixes, {}, &IpPrefix::length);
  std::vector<IpPrefix> candidates;
  for (const IpPrefix& addresses : mapped_prefixes) {
    const auto overlaps = [&](const IpPrefix& other) { return PrefixRange(other).overlaps(PrefixRange(addresses)); };
    if (std::ranges::none_of(candidates, overlaps)) candidates.push_back(addresses);
  }
  return candidates;
}

// Sets the IPv6 prefix of the interval of an address. Returns false if the interval has no part of `prefix`.
bool resolve_ipv6_prefix(const std::vector<Pool>& pools, const IpPrefix& prefix, BindingInterval& interval) {
  std::set<std::string>& candidates = interval.ipv6_candidates;
  if (candidates.empty()) candidates = list_ipv6_candidates(pools, interval.binding);
  if (prefix.address.is_ipv4()) {
    if (candidates.size() == 1) interval.ipv6_prefix = IpPrefix::parse(*candidates.begin());
    return true;
  }
  interval.is_ambiguous = candidates.size() > 1;
  for (const std::string& text : candidates) {
    const std::optional<IpPrefix> candidate = IpPrefix::parse(text);
    if (candidate && PrefixRange(*candidate).overlaps(PrefixRange(prefix))) interval.ipv6_prefix = candidate;
  }
  return interval.ipv6_prefix.has_value();
}

// Returns the time before which the history may be deleted, or nothing if an earlier run has done so.
std::optional<WallTime> advance_retention(LedgerClient& client, std::optional<uint32_t> day_count, WallTime now,
                                          bool is_time_confirmed) {
  constexpr std::chrono::days max_unconfirmed_step{7};
  while (true) {
    const std::vector<KeyValue> entries =
        client.read_keys({std::string(history_retention_key), std::string(retention_setting_key)});
    const KeyValue& entry = entries.front();
    auto retention = parse_ledger_record<provisioning::HistoryRetention>(entry);
    const ChangeStamp stamp = client.create_stamp();
    Transaction transaction{{{entry.key, entry.revision}}};
    if (day_count && *day_count != retention.day_count()) {
      retention.set_day_count(*day_count);
      transaction.writes.push_back(
          make_audit_write(retention_subject, "set retention", {fmt::format("days={}", *day_count)}, stamp));
    }
    // An earlier release changes only the first key.
    const KeyValue& setting = entries.back();
    provisioning::HistoryRetention chosen;
    chosen.set_day_count(retention.day_count());
    if ((day_count || setting.revision != 0) && setting.value != chosen.SerializeAsString())
      transaction.writes.push_back({setting.key, chosen.SerializeAsString()});
    const WallTime today = std::chrono::floor<std::chrono::days>(now);
    const WallTime horizon =
        today - std::chrono::days(retention.day_count() != 0 ? retention.day_count() : default_retention_day_count);
    // After a rise of the retention, the horizon stays behind pruned_time for as many days.
    const bool is_behind = to_stored_time(horizon) < retention.pruned_time();
    const WallTime run_time =
        retention.run_time() != 0 ? to_wall_time(retention.run_time()) : today - std::chrono::days(1);
    const auto step = std::chrono::floor<std::chrono::days>(
        is_behind ? today - run_time : horizon - to_wall_time(retention.pruned_time()));
    if (!day_count && step.count() <= 0) return std::nullopt;
    if (!day_count && !is_time_confirmed && retention.pruned_time() != 0 && step > max_unconfirmed_step) {
      // No history is overdue yet, so an error would call for nothing.
      if (is_behind) return std::nullopt;
      throw std::runtime_error(fmt::format(
          "the clock has advanced by {} days since the history was last pruned, and no second server confirms that; "
          "if it is {}, run `history prune --retention-days {}`",
          step.count(), format_wall_time(now), read_history_retention(client).day_count()));
    }
    retention.set_run_time(to_stored_time(today));
    retention.set_pruned_time(std::max(retention.pruned_time(), to_stored_time(horizon)));
    transaction.writes.push_back({entry.key, retention.SerializeAsString()});
    const TransactionResult result = commit_audited_transactions(client, {transaction}).front();
    if (result.is_applied || result.current.front().value == transaction.writes.back().value) return horizon;
  }
}

}  // namespace

std::vector<BindingInterval> read_address_history(LedgerClient& client, IpPrefix prefix) {
  prefix = truncate_prefix(prefix, std::min<int>(prefix.length, 64));
  validate_routed_prefix(prefix);
  const std::vector<Pool> pools = read_past_and_present_pools(client);
  std::vector<BindingInterval> intervals;
  for (BindingInterval& interval : read_overlapping_intervals(client, prefix)) {
    if (is_routed_prefix(interval.binding) || resolve_ipv6_prefix(pools, prefix, interval))
      intervals.push_back(std::move(interval));
  }
  for (const IpPrefix& addresses : list_ipv4_candidates(pools, prefix)) {
    for (BindingInterval& interval : read_overlapping_intervals(client, addresses)) {
      // The addresses of a removed pool can be in a routed prefix, which has no IPv6 prefix.
      if (!is_routed_prefix(interval.binding) && resolve_ipv6_prefix(pools, prefix, interval))
        intervals.push_back(std::move(interval));
    }
  }
  std::ranges::stable_sort(
      intervals, {}, [](const BindingInterval& interval) { return PrefixRange(parse_binding(interval.binding)); });
  return intervals;
}

std::vector<provisioning::AuditRecord> read_audit_log(LedgerClient& client, std::string_view subject) {
  std::vector<provisioning::AuditRecord> records;
  for (const KeyValue& entry : client.read_prefixes(audit_prefix, {subject.empty() ? "" : std::string(subject) + "/"}))
    records.push_back(parse_ledger_record<provisioning::AuditRecord>(entry));
  std::ranges::sort(records, {}, [](const auto& record) { return std::pair(record.time(), record.subscriber_id()); });
  return records;
}

void commit_audit_record(LedgerClient& client, const Subscriber& subscriber, const std::string& action,
                         const std::vector<std::string>& details) {
  auto [key, value] = make_audit_write(subscriber.record.name(), action, details, client.create_stamp(), subscriber.id);
  client.commit_transactions({make_replacement({std::move(key)}, std::move(value))});
}

provisioning::HistoryRetention read_history_retention(LedgerClient& client) {
  auto retention = parse_ledger_record<provisioning::HistoryRetention>(
      client.read_keys({std::string(history_retention_key)}).front());
  if (retention.day_count() == 0) retention.set_day_count(default_retention_day_count);
  return retention;
}

size_t prune_history(LedgerClient& client, std::optional<uint32_t> day_count, const GroupClock& clock) {
  close_abandoned_windows(client);
  // A time that is too early only delays a deletion.
  const WallTime now = client.create_stamp().time + std::min(clock.min_offset, Duration{});
  const std::optional<WallTime> horizon = advance_retention(client, day_count, now, clock.has_several_hosts);
  if (!horizon) return 0;
  std::vector<Transaction> deletions;
  const auto delete_keys = [&](const std::vector<Transaction::Condition>& keys) {
    Transaction& deletion = deletions.emplace_back(Transaction{keys});
    for (const Transaction::Condition& key : keys) deletion.writes.push_back({key.key, std::nullopt});
  };
  for (const auto& [binding, intervals] : read_intervals(client, {""})) {
    for (const BindingInterval& interval : intervals) {
      if (interval.end && interval.end->latest < horizon) delete_keys(interval.keys);
    }
  }
  // A binding of any age may span the gap that a restore's record describes.
  const std::string restore_prefix = fmt::format("{}{}/", audit_prefix, restore_subject);
  for (const KeyValue& entry : client.read_prefix(std::string(audit_prefix))) {
    if (entry.key.starts_with(restore_prefix)) continue;
    if (to_wall_time(parse_ledger_record<provisioning::AuditRecord>(entry).time()) < horizon)
      delete_keys({{entry.key, entry.revision}});
  }
  for (const KeyValue& entry : client.read_prefix(std::string(outage_prefix))) {
    const auto chunk = parse_ledger_record<ledger::OutageChunk>(entry);
    if (chunk.outages().empty() || from_log_time(get_end_time(*chunk.outages().rbegin())) < now - outage_retention)
      delete_keys({{entry.key, entry.revision}});
  }
  const size_t record_count = deletions.size();
  for (const KeyValue& entry : client.read_prefix(std::string(request_prefix))) {
    if (to_wall_time(parse_ledger_record<provisioning::RequestRecord>(entry).time()) < now - request_retention)
      delete_keys({{entry.key, entry.revision}});
  }
  client.commit_transactions(deletions);
  prune_commit_windows(client, *horizon);
  return record_count + prune_usage_snapshots(client, *horizon, now);
}

WallTime parse_wall_time(const std::string& text, WallTime now) {
  if (text == "now") return now;
  constexpr std::string_view units = "mhd";
  constexpr std::array<int64_t, 3> unit_minutes{1, 60, 1440};
  const size_t unit_index = text.empty() ? std::string_view::npos : units.find(text.back());
  uint32_t count = 0;
  if (unit_index != std::string_view::npos && absl::SimpleAtoi(text.substr(0, text.size() - 1), &count)) {
    const std::chrono::minutes age(count * unit_minutes.at(unit_index));
    return age < std::chrono::floor<std::chrono::minutes>(now.time_since_epoch()) ? now - age : WallTime();
  }
  // RFC 3339 allows a space between the date and the time.
  const std::string normalized_text = absl::StrReplaceAll(absl::StripAsciiWhitespace(text), {{" ", "T"}});
  absl::Time time;
  const bool is_valid = absl::ParseTime(absl::RFC3339_full, normalized_text, &time, nullptr) &&
                        time >= absl::UnixEpoch() && absl::ToCivilYear(time, absl::UTCTimeZone()).year() <= 9999;
  if (!is_valid) {
    throw std::invalid_argument(fmt::format(
        "expected a time such as 2027-01-07T21:00:00+01:00, with its zone, or an age such as 90m, 12h or 7d, got {}",
        quote_input(text)));
  }
  return to_wall_time(absl::ToUnixMicros(time));
}

}  // namespace stackbond
