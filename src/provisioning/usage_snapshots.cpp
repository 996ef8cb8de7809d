#include "provisioning/usage_snapshots.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include "ledger/account_record.h"
#include "ledger/keys.h"
#include "provisioning/address_pools.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {
namespace {

using provisioning::UsageTotals;

// Consecutive subscriber identifiers in one UsageChunk.
constexpr uint32_t usage_chunk_size = 1024;
constexpr std::chrono::days daily_snapshot_retention{62};
constexpr std::chrono::minutes max_snapshot_delay{5};
constexpr std::chrono::seconds max_clock_error{10};

std::string make_chunk_prefix(absl::CivilDay date) {
  return fmt::format("{}{}/", usage_chunk_prefix, absl::FormatCivilTime(date));
}

absl::CivilDay to_local_date(WallTime time) {
  return absl::ToCivilDay(absl::FromUnixMicros(to_stored_time(time)), absl::LocalTimeZone());
}

UsageTotals combine_usage(const UsageTotals& first, const UsageTotals& second, const auto& combine_values) {
  UsageTotals result;
  result.set_down_bytes(combine_values(first.down_bytes(), second.down_bytes()));
  result.set_up_bytes(combine_values(first.up_bytes(), second.up_bytes()));
  result.set_down_packets(combine_values(first.down_packets(), second.down_packets()));
  result.set_up_packets(combine_values(first.up_packets(), second.up_packets()));
  return result;
}

std::map<absl::CivilDay, KeyValue> list_snapshots(LedgerClient& client) {
  std::map<absl::CivilDay, KeyValue> entries;
  for (const KeyValue& entry : client.read_prefix(std::string(usage_snapshot_prefix)))
    entries[parse_date(entry.key.substr(usage_snapshot_prefix.size()))] = entry;
  return entries;
}

bool is_complete_snapshot(const KeyValue& entry) {
  return parse_ledger_record<provisioning::UsageSnapshot>(entry).time() != 0;
}

bool is_before_midnight(int64_t start_time, const provisioning::UsageSnapshot& snapshot) {
  return start_time != 0 && to_wall_time(start_time) < to_wall_time(snapshot.scheduled_time()) - max_clock_error;
}

bool should_replace_snapshot(const KeyValue& entry, int64_t new_start_time) {
  const auto stored = parse_ledger_record<provisioning::UsageSnapshot>(entry);
  if (!is_before_midnight(stored.latest_start_time(), stored)) return false;
  return stored.time() == 0 ||
         std::abs(new_start_time - stored.scheduled_time()) < stored.scheduled_time() - stored.latest_start_time();
}

// A chunk that is written after `start_revision` never changes, so concurrent writers leave one snapshot. An older one
// belongs to a replaced snapshot.
void create_missing_chunks(LedgerClient& client, absl::CivilDay date, const UsageMap& totals, Revision start_revision) {
  const std::string prefix = make_chunk_prefix(date);
  std::map<std::string, provisioning::UsageChunk> chunks;
  for (const auto& [id, usage] : totals)
    (*chunks[prefix + std::to_string(to_underlying(id) / usage_chunk_size)].mutable_totals())[to_underlying(id)] =
        usage;
  std::map<std::string, Revision> revisions;
  for (const KeyValue& entry : client.read_prefix(prefix)) {
    revisions[entry.key] = entry.revision;
    chunks.try_emplace(entry.key);
  }
  for (const auto& [key, chunk] : chunks) {
    if (revisions[key] >= start_revision) continue;
    client.commit_transactions({make_replacement({.key = key, .revision = revisions[key]}, chunk.SerializeAsString())});
  }
}

// Returns the chunks of the snapshot `entry` as one serialized UsageChunk, or nothing if `entry` has changed since.
std::optional<std::string> read_chunks(LedgerClient& client, absl::CivilDay date, const KeyValue& entry) {
  std::string content;
  // Protocol Buffers merge concatenated messages.
  for (const KeyValue& chunk : client.read_prefix(make_chunk_prefix(date))) content += chunk.value;
  if (client.read_keys({entry.key}).front().revision != entry.revision) return std::nullopt;
  return content;
}

// Does nothing once the snapshot's key has another revision than in `condition`.
void delete_chunks(LedgerClient& client, absl::CivilDay date, const Transaction::Condition& condition) {
  std::vector<Transaction> deletions;
  for (const KeyValue& chunk : client.read_prefix(make_chunk_prefix(date)))
    deletions.emplace_back(make_replacement(chunk, std::nullopt)).conditions.push_back(condition);
  client.commit_transactions(deletions);
}

KeyValue find_complete_snapshot(LedgerClient& client, absl::CivilDay date) {
  std::map<absl::CivilDay, KeyValue> entries = list_snapshots(client);
  std::erase_if(entries, [](const auto& entry) { return !is_complete_snapshot(entry.second); });
  const auto next = entries.lower_bound(date);
  if (next != entries.end() && next->first == date) return next->second;
  throw std::runtime_error(fmt::format("the ledger has no usage snapshot of {}; previous: {}, next: {}",
                                       absl::FormatCivilTime(date),
                                       next != entries.begin() ? absl::FormatCivilTime(std::prev(next)->first) : "none",
                                       next != entries.end() ? absl::FormatCivilTime(next->first) : "none"));
}

}  // namespace

UsageTotals subtract_usage(const UsageTotals& total, const UsageTotals& base) {
  return combine_usage(total, base, [](uint64_t value, uint64_t offset) { return value - std::min(value, offset); });
}

UsageTotals add_usage(const UsageTotals& first, const UsageTotals& second) {
  return combine_usage(first, second, std::plus());
}

std::optional<UsageMap> read_lost_shard_usage(LedgerClient& client, ShardId shard_id) {
  if (client.read_keys({make_shard_key(shard_id)}).front().revision != 0) return std::nullopt;
  for (const Pool& pool : read_pools(client)) {
    if (std::ranges::count(list_blocks(pool), shard_id, &PoolBlock::shard_id) > 0) return std::nullopt;
  }
  std::map<BundleId, Account> accounts;
  for (const KeyValue& entry : client.read_prefix(make_account_prefix(shard_id))) {
    const auto chunk = parse_ledger_record<ledger::AccountChunk>(entry);
    for (const ledger::Account& record : chunk.accounts())
      accounts[BundleId{record.bundle_id()}].merge_account(read_account(record));
  }
  UsageMap totals;
  for (const auto& [bundle_id, account] : accounts) {
    UsageTotals& usage = totals[bundle_id];
    const AccountUsage stored = account.compute_totals().get_usage();
    usage.set_down_bytes(stored.down_bytes);
    usage.set_up_bytes(stored.up_bytes);
    usage.set_down_packets(stored.down_packets);
    usage.set_up_packets(stored.up_packets);
  }
  return totals;
}

absl::CivilDay parse_date(const std::string& text) {
  absl::CivilDay date;
  if (!absl::ParseCivilTime(text, &date) || date.year() < 1970 || date.year() > 9999)
    throw std::invalid_argument(fmt::format("invalid date {}: expected YYYY-MM-DD", quote_input(text)));
  return date;
}

bool store_usage_snapshot(LedgerClient& client, const std::function<UsageMap()>& read_totals, const GroupClock& clock) {
  const WallTime local_time = client.create_stamp().time;
  const absl::CivilDay date = to_local_date(local_time);
  const std::string key = std::string(usage_snapshot_prefix) + absl::FormatCivilTime(date);
  provisioning::UsageSnapshot snapshot;
  snapshot.set_scheduled_time(absl::ToUnixMicros(absl::FromCivil(date, absl::LocalTimeZone())));
  snapshot.set_earliest_start_time(to_stored_time(local_time + clock.min_offset));
  snapshot.set_latest_start_time(to_stored_time(local_time + clock.max_offset));
  KeyValue entry = client.read_keys({key}).front();
  if (entry.value.empty() || should_replace_snapshot(entry, snapshot.latest_start_time())) {
    // The key precedes the chunks, so that prune_usage_snapshots() finds those of an interrupted call.
    client.commit_transactions({make_replacement(entry, snapshot.SerializeAsString())});
    entry = client.read_keys({key}).front();
  }
  if (is_complete_snapshot(entry)) return false;
  create_missing_chunks(client, date, read_totals(), entry.revision);
  snapshot = parse_ledger_record<provisioning::UsageSnapshot>(entry);
  snapshot.set_time(to_stored_time(client.create_stamp().time + clock.max_offset));
  client.commit_transactions({make_replacement(entry, snapshot.SerializeAsString())});
  return true;
}

UsageMap read_usage_snapshot(LedgerClient& client, UsageArchive& archive, absl::CivilDay date,
                             std::vector<std::string>& warnings) {
  provisioning::UsageSnapshot snapshot;
  std::optional<std::string> content;
  while (!content) {
    const KeyValue entry = find_complete_snapshot(client, date);
    snapshot = parse_ledger_record<provisioning::UsageSnapshot>(entry);
    content = snapshot.file_name().empty() ? read_chunks(client, date, entry) : archive.read_file(snapshot.file_name());
    if (!content && !snapshot.file_name().empty()) {
      throw std::runtime_error(
          fmt::format("no ledger member that answers has the usage snapshot {} (see `stackbondctl ledger status`)",
                      snapshot.file_name()));
    }
  }
  if (to_wall_time(snapshot.time()) > to_wall_time(snapshot.scheduled_time()) + max_snapshot_delay) {
    warnings.push_back(fmt::format("the usage snapshot of {} was taken late, at {}", absl::FormatCivilTime(date),
                                   format_wall_time(to_wall_time(snapshot.time()))));
  }
  if (is_before_midnight(snapshot.earliest_start_time(), snapshot)) {
    warnings.push_back(fmt::format("the usage snapshot of {} was taken early, at {} by a server's clock",
                                   absl::FormatCivilTime(date),
                                   format_wall_time(to_wall_time(snapshot.earliest_start_time()))));
  }
  const auto chunk = parse_ledger_record<provisioning::UsageChunk>({make_chunk_prefix(date), std::move(*content)});
  UsageMap totals;
  for (const auto& [id, usage] : chunk.totals()) totals[BundleId{id}] = usage;
  return totals;
}

void archive_usage_snapshots(LedgerClient& client, UsageArchive& archive) {
  for (auto [date, entry] : list_snapshots(client)) {
    auto snapshot = parse_ledger_record<provisioning::UsageSnapshot>(entry);
    if (snapshot.time() == 0) continue;
    if (snapshot.file_name().empty()) {
      const std::optional<std::string> content = read_chunks(client, date, entry);
      if (!content) continue;
      snapshot.set_file_name(make_usage_file_name(absl::FormatCivilTime(date), *content));
      if (!archive.store_file(snapshot.file_name(), *content)) return;
      const TransactionResult result =
          client.commit_transactions({make_replacement(entry, snapshot.SerializeAsString())}).front();
      if (!result.is_applied) continue;
      entry.revision = result.revision;
    }
    // An interrupted call may have left some.
    delete_chunks(client, date, {entry.key, entry.revision});
  }
}

size_t prune_usage_snapshots(LedgerClient& client, WallTime horizon, WallTime now) {
  const absl::CivilDay first_daily_date = to_local_date(now - daily_snapshot_retention);
  absl::CivilMonth last_kept_month;
  size_t deleted_count = 0;
  for (const auto& [date, entry] : list_snapshots(client)) {
    const bool is_first_of_month = absl::CivilMonth(date) != last_kept_month && is_complete_snapshot(entry);
    if (date >= first_daily_date || (is_first_of_month && date >= to_local_date(horizon))) {
      if (is_first_of_month) last_kept_month = absl::CivilMonth(date);
      continue;
    }
    // An interrupted deletion must not leave a snapshot that counts as complete.
    client.commit_transactions({make_replacement(entry, "")});
    for (const KeyValue& chunk : client.read_prefix(make_chunk_prefix(date)))
      client.commit_transactions({make_replacement(chunk, std::nullopt)});
    client.commit_transactions({make_replacement(client.read_keys({entry.key}).front(), std::nullopt)});
    ++deleted_count;
  }
  return deleted_count;
}

}  // namespace stackbond
