#include "ctl/setup/reconciliation.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>

#include "ctl/ledger_client.h"
#include "ctl/provisioning_keys.h"
#include "ctl/radius_records.h"
#include "ledger/keys.h"
#include "ledger/shard_layout.h"
#include "ledger/shard_notice.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

// Covers the commits that a coordinator had not seen when its watch ended.
constexpr uint32_t epoch_margin = 1000;
// A restored epoch is at least the number of seconds since this day. That is above the epochs that no process
// remembers, also after an earlier restore, as long as a bundle averages less than one new epoch per second.
constexpr std::chrono::sys_days epoch_origin = std::chrono::year(2026) / 1 / 1;
// Without a complete answer, this many identifiers are skipped, because unknown subscribers may have them.
constexpr uint32_t identifier_margin = 1'000'000;

// In ascending order of trust.
enum class Source { backup, gateway, server };

struct MergedRecord {
  BundleId id{};
  ledger::BundleRecord record;
  Source source = Source::backup;
  Revision revision = 0;
  uint32_t highest_epoch = 0;
  // Empty for a newer subscriber.
  ledger::BundleRecord backup_record;
};

LedgerContents extract_prefix(LedgerContents& contents, std::string_view prefix) {
  LedgerContents extracted;
  auto entry = contents.lower_bound(std::string(prefix));
  while (entry != contents.end() && entry->first.starts_with(prefix)) extracted.insert(contents.extract(entry++));
  return extracted;
}

void merge_record(MergedRecord& merged, const ledger::BundleRecord& record, Revision revision) {
  merged.highest_epoch = std::max(merged.highest_epoch, record.epoch());
  if (revision > merged.revision && (merged.source != Source::backup || record.epoch() >= merged.record.epoch())) {
    merged.record = record;
    merged.source = Source::server;
    merged.revision = revision;
  } else if (revision == 0 && merged.source == Source::backup && record.ipv4_address() != 0 &&
             record.epoch() >= merged.record.epoch()) {
    if (!record.routed_prefixes().empty()) merged.record.clear_routed_prefixes();
    merged.record.MergeFrom(record);
    merged.source = Source::gateway;
  }
}

// Returns the most trusted records first.
std::vector<MergedRecord> merge_records(const LedgerContents& bundle_entries, const GroupKnowledge& knowledge) {
  std::map<uint32_t, MergedRecord> records;
  for (const auto& [key, value] : bundle_entries) {
    const auto record = parse_ledger_record<ledger::BundleRecord>({key, value});
    records[parse_key_id(key).value()] = {.record = record, .highest_epoch = record.epoch(), .backup_record = record};
  }
  for (const management::CachedRecord& cached : knowledge.records) {
    auto record =
        parse_ledger_record<ledger::BundleRecord>({make_bundle_key(BundleId{cached.bundle_id()}), cached.record()});
    if (cached.shard_id() != 0) record.set_gateway_id(cached.shard_id());
    merge_record(records[cached.bundle_id()], record, cached.revision());
  }
  std::vector<MergedRecord> result;
  for (auto& [id, merged] : records) result.emplace_back(std::move(merged)).id = BundleId{id};
  std::ranges::sort(result, std::greater(),
                    [](const MergedRecord& merged) { return std::tuple(merged.source, merged.revision, merged.id); });
  return result;
}

void release_bundle(MergedRecord& merged, uint32_t min_epoch) {
  ledger::BundleRecord& record = merged.record;
  record.set_epoch(std::max(merged.highest_epoch + epoch_margin, min_epoch));
  record.set_is_resigned(record.is_resigned() || record.owner_id() != 0);
  record.clear_owner_id();
  record.clear_owner_incarnation();
}

// An older record loses a binding that was freed and given to another subscriber since.
void restore_bindings(MergedRecord& merged, Reconciliation& result) {
  ledger::BundleRecord& record = merged.record;
  const std::string id_text = std::to_string(to_underlying(merged.id));
  const auto try_bind = [&](const std::string& binding) {
    const std::string& holder = result.contents.try_emplace(make_binding_key(binding), id_text).first->second;
    if (holder == id_text) return true;
    result.warnings.push_back(fmt::format("subscriber {} has lost {}, which now belongs to the subscriber with id {}",
                                          record.name(), binding, holder));
    return false;
  };
  if (record.ipv4_address() != 0 && !try_bind(IpAddress::from_ipv4(record.ipv4_address()).to_string())) {
    record.clear_ipv4_address();
    record.clear_ipv6_prefix();
    record.clear_is_resigned();
  }
  std::vector lists{record.mutable_routed_prefixes(), record.mutable_quarantined_bindings()};
  if (record.radius_state().has_coa())
    lists.push_back(record.mutable_radius_state()->mutable_coa()->mutable_base()->mutable_routed_prefixes());
  for (auto* bindings : lists) {
    bindings->erase(std::remove_if(bindings->begin(), bindings->end(), std::not_fn(try_bind)), bindings->end());
  }
}

// A name is reused only after a removal, and always with a higher identifier.
void restore_names(std::vector<MergedRecord>& records, LedgerContents& contents) {
  std::ranges::sort(records, std::greater(), &MergedRecord::id);
  for (MergedRecord& merged : records) {
    const std::string id_text = std::to_string(to_underlying(merged.id));
    if (!contents.try_emplace(make_name_key(merged.record.name()), id_text).second) merged.record.set_is_removed(true);
  }
}

void restore_last_identifier(const std::vector<MergedRecord>& records, bool is_complete, LedgerContents& contents) {
  std::string& value = contents[std::string(last_id_key)];
  uint32_t last_id = 0;
  if (!value.empty() && !absl::SimpleAtoi(value, &last_id))
    throw std::runtime_error("the backup's last_id is no number");
  for (const MergedRecord& merged : records) last_id = std::max(last_id, to_underlying(merged.id));
  value = std::to_string(last_id + (is_complete ? 0 : identifier_margin));
}

void evict_members(LedgerContents& contents) {
  for (const auto& [key, value] : extract_prefix(contents, member_prefix)) {
    auto member = parse_ledger_record<ledger::MemberRecord>({key, value});
    member.set_is_evicted(true);
    contents[key] = member.SerializeAsString();
  }
}

// A shard stays with the gateway that serves it, so no other one starts to while that process still runs. Any other
// shard is placed anew.
void restore_shards(const GroupKnowledge& knowledge, WallTime now, LedgerContents& contents) {
  extract_prefix(contents, shard_prefix);
  for (auto [shard_id, shard] : knowledge.shards) {
    // No standby has a replica of this tenure, so the next holder reads the counters from the ledger.
    shard.set_tenure(to_stored_time(now));
    contents[make_shard_key(shard_id)] = shard.SerializeAsString();
  }
}

// Returns the shard of the block that has `address`, or 0.
uint32_t find_pool_shard(const LedgerContents& pools, uint32_t address) {
  for (const auto& [key, value] : pools) {
    for (const PoolBlock& block : list_pool_blocks(parse_ledger_record<ledger::PoolRecord>({key, value}))) {
      if (block.contains(address)) return to_underlying(block.shard_id);
    }
  }
  return 0;
}

// The backup may lack a pool, and a gateway of release 0.2.0 does not report a bundle's shard.
void match_pools(std::vector<MergedRecord>& records, Reconciliation& result) {
  LedgerContents pools = extract_prefix(result.contents, pool_prefix);
  size_t unmatched_count = 0;
  for (MergedRecord& merged : records) {
    if (merged.record.ipv4_address() == 0) continue;
    const uint32_t shard_id = find_pool_shard(pools, merged.record.ipv4_address());
    if (shard_id != 0 && merged.record.gateway_id() == 0) merged.record.set_gateway_id(shard_id);
    unmatched_count += shard_id == 0;
  }
  result.contents.merge(pools);
  if (unmatched_count > 0) {
    result.warnings.push_back(
        fmt::format("{} addresses are in no pool of the backup: add the missing pools again", unmatched_count));
  }
}

}  // namespace

void merge_accounts(LedgerContents& accounts, const GroupKnowledge& knowledge) {
  // Every counter of a bundle only rises, so one sum orders two copies.
  const auto get_progress = [](const ledger::Account& account) {
    return std::pair(
        account.closed_up().delivered_bytes() + account.closed_down().delivered_bytes() + account.sent_bytes(),
        account.handed_count());
  };
  std::map<std::string, ledger::AccountChunk> chunks;
  for (const management::CachedRecord& cached : knowledge.records) {
    if (cached.account().empty()) continue;
    const std::string key = make_account_prefix(static_cast<ShardId>(cached.shard_id())) +
                            std::to_string(cached.bundle_id() / account_chunk_size);
    if (!chunks.contains(key)) chunks[key] = parse_ledger_record<ledger::AccountChunk>({key, accounts[key]});
    auto& stored_accounts = *chunks[key].mutable_accounts();
    const auto account = parse_ledger_record<ledger::Account>({key, cached.account()});
    const auto stored = std::ranges::find(stored_accounts, account.bundle_id(), &ledger::Account::bundle_id);
    if (stored == stored_accounts.end()) {
      *stored_accounts.Add() = account;
    } else if (get_progress(account) >= get_progress(*stored)) {
      *stored = account;
    }
  }
  for (const auto& [key, chunk] : chunks) accounts[key] = chunk.SerializeAsString();
}

Reconciliation reconcile_backup(LedgerContents contents, const GroupKnowledge& knowledge, const ChangeStamp& stamp) {
  std::vector<MergedRecord> records = merge_records(extract_prefix(contents, bundle_prefix), knowledge);
  for (const std::string_view index_prefix : {name_prefix, address_prefix, route_prefix})
    extract_prefix(contents, index_prefix);
  for (const std::string_view key : {rebalance_key, allocation_cursors_key}) contents.erase(std::string(key));
  extract_prefix(contents, std::string(ledger_prefix) + "notices/");
  extract_prefix(contents, radius::accounting_prefix);
  evict_members(contents);
  restore_shards(knowledge, stamp.time, contents);
  Reconciliation result{.contents = std::move(contents), .subscriber_count = records.size()};
  result.accounts = extract_prefix(result.contents, std::string(ledger_prefix) + "accounts/");
  merge_accounts(result.accounts, knowledge);
  const auto min_epoch = static_cast<uint32_t>(std::clamp<int64_t>((stamp.time - epoch_origin) / 1s, 0, INT32_MAX));
  for (MergedRecord& merged : records) {
    if (merged.record.name().empty()) {
      merged.record.set_name(fmt::format("recovered-{}", to_underlying(merged.id)));
      result.warnings.push_back(fmt::format(
          "only a gateway knew subscriber {}: it keeps its address, and cannot join until it has a public key",
          merged.record.name()));
    } else if (merged.backup_record.name().empty()) {
      ++result.recovered_count;
    }
    release_bundle(merged, min_epoch);
    restore_bindings(merged, result);
  }
  match_pools(records, result);
  restore_names(records, result.contents);
  restore_last_identifier(records, knowledge.is_complete, result.contents);
  for (const MergedRecord& merged : records) {
    result.contents[make_bundle_key(merged.id)] = merged.record.SerializeAsString();
    const Transaction::Write notice = make_notice(merged.id, merged.record);
    result.contents[notice.key] = notice.value.value_or("");
    for (const auto& [key, value] : make_history_writes(merged.id, merged.backup_record, merged.record, stamp))
      result.contents[key] = value.value_or("");
  }
  const auto [key, value] =
      make_audit_write(restore_subject, "restore", {"backup_time=" + format_wall_time(stamp.earliest_time)}, stamp);
  result.contents[key] = value.value_or("");
  return result;
}

}  // namespace stackbond
