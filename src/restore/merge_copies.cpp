#include "restore/merge_copies.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "ledger/keys.h"
#include "ledger/restore_keys.h"
#include "ledger/shard_layout.h"
#include "ledger/shard_notice.h"
#include "provisioning/ledger_client.h"
#include "provisioning/provisioning_keys.h"
#include "restore/address_withholding.h"
#include "restore/index_rebuild.h"
#include "restore/ledger_identity.h"

namespace stackbond {
namespace {

// Covers the commits that a coordinator had not seen when its watch ended.
constexpr uint32_t epoch_margin = 1000;
// A restored epoch is at least the number of seconds since this day. That is above the epochs that no process
// remembers, also after an earlier restore, as long as a bundle averages less than one new epoch per second.
constexpr std::chrono::sys_days epoch_origin = std::chrono::year(2026) / 1 / 1;
// Without a complete answer, this many identifiers are skipped, because unknown subscribers may have them.
constexpr uint32_t identifier_margin = 1'000'000;
// An earlier restore of the same backup has skipped that margin too, so it grows with the backup's age: at this rate
// at first, and then by one per second.
constexpr int64_t skipped_identifiers_per_second = 100;
constexpr int64_t fast_skip_duration_s = std::chrono::days(2) / 1s;
// The report is one value of the ledger.
constexpr size_t max_subscriber_warning_count = 1000;

uint32_t compute_last_id(const CopySet& copies, bool is_complete, const ChangeStamp& stamp) {
  uint32_t last_id = copies.bundles.empty() ? 0 : to_underlying(copies.bundles.rbegin()->first);
  for (const GroupCopy& copy : copies.groups) {
    uint32_t reserved_id = 0;
    const auto entry = copy.entries.find(std::string(last_id_key));
    if (entry != copy.entries.end() && !absl::SimpleAtoi(entry->second.value, &reserved_id))
      throw std::runtime_error("a copy of the ledger has a last_id that is no number");
    last_id = std::max({last_id, reserved_id, copy.parse_lineage().last_id()});
  }
  if (is_complete) return last_id;
  const int64_t age_s = std::max<int64_t>((stamp.time - stamp.earliest_time) / 1s, 0);
  const int64_t margin =
      identifier_margin + age_s + (skipped_identifiers_per_second - 1) * std::min(age_s, fast_skip_duration_s);
  return last_id + static_cast<uint32_t>(std::min<int64_t>(margin, (UINT32_MAX - last_id) / 2));
}

// Every server registers again. Returns the identifiers of those that cannot have a bundle in memory.
std::set<uint32_t> evict_members(const GroupState& state, GroupSettings& settings) {
  std::set<uint32_t> stopped_ids;
  for (auto& [key, setting] : settings) {
    if (!key.starts_with(member_prefix)) continue;
    auto member = parse_ledger_record<ledger::MemberRecord>({key, setting.value});
    const SocketAddress address = SocketAddress::parse(member.control_address()).value_or(SocketAddress());
    member.set_is_evicted(true);
    // It runs, so it must confirm suspensions.
    if (state.server_addresses.contains(address)) member.clear_has_left();
    if (state.stopped_addresses.contains(address) || (setting.is_deleted && member.has_left()))
      stopped_ids.insert(parse_key_id(key).value_or(0));
    setting.value = member.SerializeAsString();
  }
  return stopped_ids;
}

// The removal of a gateway ends its leases, so one that serves a shard stays.
void keep_holders(const GroupState& state, GroupSettings& settings) {
  for (const auto& [shard_id, shard] : state.shards) {
    const auto setting = settings.find(make_gateway_key(static_cast<GatewayId>(shard.holder_id())));
    if (setting == settings.end() || !std::exchange(setting->second.is_deleted, false)) continue;
    setting->second.stamp.set_completion_epoch(setting->second.stamp.completion_epoch() + 1);
  }
}

void warn_of_drains(const GroupSettings& settings, std::vector<std::string>& warnings) {
  for (const auto& [key, setting] : settings) {
    const bool is_server = key.starts_with(drained_server_prefix);
    if (setting.is_deleted || (!is_server && !key.starts_with(drained_gateway_prefix))) continue;
    warnings.push_back(
        fmt::format("the {} with id {} is drained", is_server ? "server" : "gateway", parse_key_id(key).value_or(0)));
  }
}

// A shard stays with the gateway that serves it, so no other one starts to while that process still runs. Any other
// shard is placed anew.
void write_shards(const std::vector<GroupCopy>& copies, const GroupState& state, WallTime now,
                  const EntryVisitor& write_entry) {
  for (auto [shard_id, shard] : state.shards) {
    const std::string key = make_shard_key(shard_id);
    std::pair<uint64_t, Revision> latest_version{0, -1};
    uint64_t latest_tenure = 0;
    for (const GroupCopy& copy : copies) {
      const auto entry = copy.entries.find(key);
      if (entry == copy.entries.end()) continue;
      const auto stored = parse_ledger_record<ledger::ShardRecord>(entry->second);
      shard.set_takeover_number(std::max(shard.takeover_number(), stored.takeover_number()));
      shard.set_unobserved_ms(std::max(shard.unobserved_ms(), stored.unobserved_ms()));
      if (std::pair(copy.generation, entry->second.revision) <= latest_version) continue;
      latest_version = {copy.generation, entry->second.revision};
      latest_tenure = stored.tenure();
      *shard.mutable_outages() = stored.outages();
    }
    // A successor that has committed can serve as soon as the holder's lease ends.
    if (latest_tenure != shard.restored_tenure()) shard.clear_restored_tenure();
    // No standby has a replica of this tenure, so the next holder reads the counters from the ledger.
    shard.set_tenure(to_stored_time(now));
    write_entry({key, shard.SerializeAsString()});
  }
}

// Completes a record of which only a gateway's parts are known.
void complete_record(MergedBundle& bundle, std::vector<std::string>& warnings) {
  ledger::BundleRecord& record = bundle.record;
  if (record.name().empty()) {
    record.set_name(fmt::format("recovered-{}", to_underlying(bundle.id)));
    // The notices of earlier releases show a removal only in this way.
    if (record.ipv4_address() == 0 && find_stamp(record, Setting::removal)->has_legacy_epoch()) {
      record.set_is_removed(true);
      set_stamp(record, Setting::removal, *find_stamp(record, Setting::address));
    }
    warnings.push_back(fmt::format("only a gateway knew subscriber {}: {}", record.name(),
                                   record.is_removed()
                                       ? "it is removed, and keeps its usage"
                                       : "it keeps its address, and cannot join until it has a public key"));
  } else if (record.is_removed()) {
    return;
  } else if (record.enrolment().is_used() &&
             get_rank(*find_stamp(record, Setting::enrolment)) > get_rank(*find_stamp(record, Setting::public_key))) {
    warnings.push_back(fmt::format(
        "subscriber {} has enrolled since the backup, and no server knew its key: it needs that key or a new token",
        record.name()));
  } else if (record.ipv4_address() == 0 && record.gateway_id() != 0) {
    warnings.push_back(fmt::format("subscriber {} has no address: if it was removed, remove it again", record.name()));
  }
}

void release_bundle(ledger::BundleRecord& record, uint32_t min_epoch) {
  record.set_epoch(std::max(record.epoch() + epoch_margin, min_epoch));
  record.set_is_resigned(record.is_resigned() || record.owner_id() != 0);
  // The owner runs until it notices the restored ledger, so a suspension needs a confirmation.
  if (record.owner_id() != 0) record.set_fenced_owner_id(record.owner_id());
  record.clear_owner_id();
  record.clear_owner_incarnation();
}

std::string format_shard_ids(const std::set<ShardId>& shard_ids) {
  std::vector<uint32_t> numbers(shard_ids.size());
  std::ranges::transform(shard_ids, numbers.begin(), to_underlying<ShardId>);
  return fmt::format("{}", fmt::join(numbers, ", "));
}

// Returns whether every address and every shard of a subscriber has a pool. A subscriber keeps its shard when it is
// removed, or moves to another pool.
bool check_pools(const std::vector<MergedBundle>& bundles, std::set<ShardId> shard_ids,
                 const std::vector<ledger::PoolRecord>& pools, std::vector<std::string>& warnings) {
  std::vector<PoolBlock> blocks;
  for (const ledger::PoolRecord& pool : pools) std::ranges::move(list_pool_blocks(pool), std::back_inserter(blocks));
  const size_t unmatched_count = std::ranges::count_if(bundles, [&](const MergedBundle& bundle) {
    const uint32_t address = bundle.record.ipv4_address();
    return address != 0 &&
           std::ranges::none_of(blocks, [&](const PoolBlock& block) { return block.contains(address); });
  });
  if (unmatched_count > 0)
    warnings.push_back(
        fmt::format("{} addresses are in no pool of the backup: add the missing pools again", unmatched_count));
  for (const PoolBlock& block : blocks) shard_ids.erase(block.shard_id);
  if (!shard_ids.empty()) {
    warnings.push_back(fmt::format("the shards {} have subscribers and no pool: add the missing pools again",
                                   format_shard_ids(shard_ids)));
  }
  return unmatched_count == 0 && shard_ids.empty();
}

void warn_of_missing_profiles(const std::vector<MergedBundle>& bundles, const GroupSettings& settings,
                              std::vector<std::string>& warnings) {
  std::map<std::string, size_t> counts;
  for (const MergedBundle& bundle : bundles) {
    if (!bundle.record.is_removed() && !bundle.record.profile().empty()) ++counts[bundle.record.profile()];
  }
  for (const auto& [name, count] : counts) {
    const auto setting = settings.find(std::string(profile_prefix) + name);
    if (setting != settings.end() && !setting->second.is_deleted) continue;
    warnings.push_back(fmt::format(
        "{} subscribers have the missing profile {}: their routers keep their settings until it is set again", count,
        name));
  }
}

// Returns whether a gateway has reported on each of `shard_ids`.
bool check_counters(const std::set<ShardId>& shard_ids, const GroupState& state, AccountMerge& accounts,
                    std::vector<std::string>& warnings) {
  std::set<ShardId> missing_ids;
  for (const ShardId shard_id : shard_ids) {
    if (state.shards.contains(shard_id)) continue;
    accounts.add_empty_chunk(shard_id);
    if (!accounts.has_gateway_copy(shard_id)) missing_ids.insert(shard_id);
  }
  if (missing_ids.empty()) return true;
  warnings.push_back(fmt::format(
      "no gateway had the counters of the shards {}: their bundles without a running owner have the usage of "
      "a remaining ledger member, or else the backup's",
      format_shard_ids(missing_ids)));
  return false;
}

void write_bundle(const MergedBundle& bundle, const ChangeStamp& stamp, const EntryVisitor& write_entry) {
  const std::string key = make_bundle_key(bundle.id);
  write_entry({key, bundle.record.SerializeAsString()});
  const auto previous = parse_ledger_record<ledger::BundleRecord>({key, bundle.history_record});
  std::vector<Transaction::Write> writes = make_history_writes(bundle.id, previous, bundle.record, stamp);
  writes.push_back(make_notice(bundle.id, bundle.record));
  for (Transaction::Write& write : writes) write_entry({std::move(write.key), write.value.value_or("")});
}

// Only the members have the history. Returns whether one has every revision that a process has seen.
bool has_current_member(const CopySet& copies) {
  using Version = std::pair<uint64_t, Revision>;
  std::optional<Version> member_version;
  Version latest_version;
  for (const GroupCopy& copy : copies.groups) {
    const Version version(copy.generation, copy.revision);
    if (copy.source == GroupCopy::Source::member) member_version = std::max(member_version.value_or(version), version);
    latest_version = std::max(latest_version, version);
  }
  for (const auto& [id, bundle_copies] : copies.bundles) {
    for (const BundleCopy& copy : bundle_copies)
      latest_version = std::max(latest_version, Version(copy.generation, copy.revision));
  }
  return member_version == latest_version;
}

// Returns the merged subscribers in the order of their identifiers, and empties `copies.bundles`.
std::vector<MergedBundle> merge_bundles(CopySet& copies, backup::RestoreReport& report,
                                        std::vector<std::string>& warnings) {
  std::vector<MergedBundle> bundles;
  bundles.reserve(copies.bundles.size());
  const bool has_ledger_id = !copies.groups.empty() && !copies.groups.front().get_value(ledger_id_key).empty();
  for (auto entry = copies.bundles.begin(); entry != copies.bundles.end(); entry = copies.bundles.erase(entry)) {
    if (!has_ledger_id) check_subscriber_names(entry->first, entry->second);
    MergedBundle& bundle = bundles.emplace_back(merge_bundle_copies(entry->first, entry->second));
    if (!std::ranges::binary_search(copies.backup_ids, bundle.id) && !bundle.record.name().empty())
      report.set_recovered_count(report.recovered_count() + 1);
    complete_record(bundle, warnings);
  }
  report.set_subscriber_count(bundles.size());
  return bundles;
}

}  // namespace

MergeResult merge_copies(CopySet& copies, const GroupState& state, uint64_t generation, const ChangeStamp& stamp,
                         const EntryVisitor& write_entry) {
  MergeResult result;
  result.lineage.set_generation(generation);
  result.lineage.set_last_id(compute_last_id(copies, state.is_complete, stamp));
  write_entry({std::string(last_id_key), std::to_string(result.lineage.last_id())});

  std::vector<std::string> warnings;
  GroupSettings settings = merge_group_settings(copies.groups, warnings);
  const std::set<uint32_t> stopped_ids = evict_members(state, settings);
  keep_holders(state, settings);
  warn_of_drains(settings, warnings);
  write_shards(copies.groups, state, stamp.time, write_entry);

  std::vector<std::string> subscriber_warnings;
  result.report.set_lacks_history(!has_current_member(copies));
  std::vector<MergedBundle> bundles = merge_bundles(copies, result.report, subscriber_warnings);
  if (!state.is_complete) withhold_addresses(copies.groups, bundles, generation, settings);
  if (const auto withheld = settings.find(std::string(withheld_addresses_key));
      withheld != settings.end() && !withheld->second.value.empty()) {
    warnings.emplace_back(
        "the addresses that lost subscribers may have are withheld: add those subscribers again with --address, and "
        "then run `ledger confirm-restore`");
  }
  write_group_settings(settings, write_entry, result.lineage);
  const std::vector<ledger::PoolRecord> pools = list_merged_pools(settings);
  const auto min_epoch = static_cast<uint32_t>(std::clamp<int64_t>((stamp.time - epoch_origin) / 1s, 0, INT32_MAX));
  for (MergedBundle& bundle : bundles) {
    release_bundle(bundle.record, min_epoch);
    // One copy has started a rotation to the key that another one has.
    if (!bundle.record.public_key().empty() && bundle.record.next_public_key() == bundle.record.public_key())
      complete_rotation(bundle.record);
  }
  rebuild_indexes(bundles, pools, write_entry, subscriber_warnings);
  std::set<ShardId> shard_ids;
  for (MergedBundle& bundle : bundles) {
    ledger::BundleRecord& record = bundle.record;
    if (state.are_all_servers_stopped || stopped_ids.contains(record.fenced_owner_id())) record.clear_fenced_owner_id();
    if (record.gateway_id() != 0) shard_ids.insert(static_cast<ShardId>(record.gateway_id()));
    write_bundle(bundle, stamp, write_entry);
  }
  auto [key, value] =
      make_audit_write(restore_subject, "restore", {"backup_time=" + format_wall_time(stamp.earliest_time)}, stamp);
  write_entry({std::move(key), value.value_or("")});

  warn_of_missing_profiles(bundles, settings, warnings);
  const bool has_all_counters = check_counters(shard_ids, state, copies.accounts, warnings);
  const bool has_all_pools = check_pools(bundles, shard_ids, pools, warnings);
  result.report.set_is_complete(state.is_complete && has_all_counters && has_all_pools);
  if (const size_t count = subscriber_warnings.size(); count > max_subscriber_warning_count) {
    subscriber_warnings.resize(max_subscriber_warning_count);
    subscriber_warnings.push_back(fmt::format("{} more warnings about subscribers are left out: see `history list`",
                                              count - max_subscriber_warning_count));
  }
  for (const auto* texts : {&subscriber_warnings, &warnings})
    result.report.mutable_warnings()->Add(texts->begin(), texts->end());
  return result;
}

}  // namespace stackbond
