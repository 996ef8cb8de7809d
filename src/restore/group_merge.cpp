#include "restore/group_merge.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/keys.h"
#include "ledger/restore_keys.h"
#include "ledger/stamp.h"
#include "provisioning/ledger_client.h"
#include "provisioning/prefix_range.h"
#include "restore/legacy_stamps.h"

namespace stackbond {
namespace {

// Tombstones have no limit, unlike a value of the ledger.
constexpr size_t max_lineage_stamp_count = 500;

std::string get_pool_setting_name(const ledger::PoolRecord& pool) {
  const std::string name = std::string(pool_prefix) + pool.ipv4_prefix();
  return pool.is_replaced() ? fmt::format("{} {} {}", name, pool.ipv6_prefix(), pool.ipv6_length()) : name;
}

// The address history finds an earlier IPv6 prefix through the record of its pool.
void keep_replaced_pool(GroupSetting earlier, const GroupSetting& later, GroupSettings& settings) {
  auto pool = parse_ledger_record<ledger::PoolRecord>({std::string(pool_prefix), earlier.value});
  const auto later_pool = parse_ledger_record<ledger::PoolRecord>({std::string(pool_prefix), later.value});
  if (pool.ipv6_prefix() == later_pool.ipv6_prefix() && pool.ipv6_length() == later_pool.ipv6_length()) return;
  pool.set_is_removed(true);
  pool.set_is_replaced(true);
  earlier.value = pool.SerializeAsString();
  settings.try_emplace(get_pool_setting_name(pool), std::move(earlier));
}

// Returns nothing if `entry` is no setting.
std::optional<std::string> find_setting_name(const KeyValue& entry) {
  const std::string& key = entry.key;
  if (key.starts_with(tombstone_prefix)) return std::string(ledger_prefix) + key.substr(tombstone_prefix.size());
  if (key.starts_with(pool_prefix)) return get_pool_setting_name(parse_ledger_record<ledger::PoolRecord>(entry));
  if (key == history_retention_key) return key;
  const bool is_transient = key == lineage_key || key == rebalance_key || key.starts_with(shard_prefix) ||
                            key.starts_with(lineage_page_prefix);
  return key.starts_with(group_prefix) && !is_transient ? std::optional(key) : std::nullopt;
}

void merge_group_setting(const std::string& name, GroupSetting copy, GroupSettings& settings) {
  // Copies with one stamp differ only in what a restore or a migration has made of them.
  const auto get_order = [](const GroupSetting& setting) {
    return std::tuple(get_rank(setting.stamp), setting.is_deleted, std::string_view(setting.value));
  };
  const auto [entry, is_new] = settings.try_emplace(name, copy);
  if (is_new) return;
  if (get_order(copy) > get_order(entry->second)) std::swap(entry->second, copy);
  if (name.starts_with(pool_prefix)) keep_replaced_pool(std::move(copy), entry->second, settings);
}

void merge_group_copy(const GroupCopy& copy, GroupSettings& settings) {
  ledger::LineageRecord lineage = copy.parse_lineage();
  for (const auto& [key, entry] : copy.entries) {
    if (!key.starts_with(lineage_page_prefix)) continue;
    const auto page = parse_ledger_record<ledger::LineageRecord>(entry);
    lineage.mutable_stamps()->insert(page.stamps().begin(), page.stamps().end());
  }
  const Revision restore_revision = copy.generation == 0 ? 0 : copy.entries.at(std::string(lineage_key)).revision;
  for (const auto& [key, entry] : copy.entries) {
    const std::optional<std::string> name = find_setting_name(entry);
    if (!name) continue;
    const bool is_restored = entry.revision <= restore_revision && lineage.stamps().contains(*name);
    ledger::Stamp stamp = is_restored ? lineage.stamps().at(*name)
                                      : find_legacy_stamp(entry).value_or(make_stamp(copy.generation, entry.revision));
    merge_group_setting(*name, {entry.value, key.starts_with(tombstone_prefix), std::move(stamp)}, settings);
  }
}

void merge_legacy_deletions(const GroupCopy& legacy_copy, const std::vector<GroupCopy>& copies,
                            GroupSettings& settings) {
  for (const auto& [key, entry] : legacy_copy.entries) {
    for (const GroupCopy& other_copy : copies) {
      if (std::optional<ledger::Stamp> stamp = find_legacy_deletion(legacy_copy, entry, other_copy))
        merge_group_setting(key, {entry.value, true, std::move(*stamp)}, settings);
    }
  }
}

bool have_overlap(const ledger::PoolRecord& left, const ledger::PoolRecord& right) {
  const auto overlaps = [](const std::string& left_text, const std::string& right_text) {
    const std::optional<IpPrefix> left_prefix = IpPrefix::parse(left_text);
    const std::optional<IpPrefix> right_prefix = IpPrefix::parse(right_text);
    return left_prefix && right_prefix && PrefixRange(*left_prefix).overlaps(PrefixRange(*right_prefix));
  };
  return overlaps(left.ipv4_prefix(), right.ipv4_prefix()) || overlaps(left.ipv6_prefix(), right.ipv6_prefix());
}

void remove_overlapping_pools(GroupSettings& settings, std::vector<std::string>& warnings) {
  std::vector<GroupSetting*> pool_settings;
  for (auto& [name, setting] : settings) {
    if (name.starts_with(pool_prefix)) pool_settings.push_back(&setting);
  }
  std::ranges::stable_sort(pool_settings, std::greater(), [](const auto* setting) { return get_rank(setting->stamp); });
  std::vector<ledger::PoolRecord> kept_pools;
  for (GroupSetting* setting : pool_settings) {
    auto pool = parse_ledger_record<ledger::PoolRecord>({std::string(pool_prefix), setting->value});
    if (pool.is_removed()) continue;
    const auto later_pool = std::ranges::find_if(kept_pools, std::bind_front(have_overlap, pool));
    if (later_pool == kept_pools.end()) {
      kept_pools.push_back(std::move(pool));
      continue;
    }
    warnings.push_back(fmt::format("the pool {} is removed, because it overlaps the later pool {}", pool.ipv4_prefix(),
                                   later_pool->ipv4_prefix()));
    pool.set_is_removed(true);
    setting->value = pool.SerializeAsString();
    setting->stamp.set_completion_epoch(setting->stamp.completion_epoch() + 1);
  }
}

void apply_retention_setting(GroupSettings& settings) {
  const auto chosen = settings.find(std::string(retention_setting_key));
  if (chosen == settings.end()) return;
  const auto [entry, is_new] = settings.try_emplace(std::string(history_retention_key), chosen->second);
  auto retention = parse_ledger_record<provisioning::HistoryRetention>({entry->first, entry->second.value});
  retention.set_day_count(
      parse_ledger_record<provisioning::HistoryRetention>({chosen->first, chosen->second.value}).day_count());
  entry->second.value = retention.SerializeAsString();
}

}  // namespace

GroupSettings merge_group_settings(const std::vector<GroupCopy>& copies, std::vector<std::string>& warnings) {
  GroupSettings settings;
  for (const GroupCopy& copy : copies) {
    merge_group_copy(copy, settings);
    if (copy.is_legacy) merge_legacy_deletions(copy, copies, settings);
  }
  remove_overlapping_pools(settings, warnings);
  apply_retention_setting(settings);
  return settings;
}

std::vector<ledger::PoolRecord> list_merged_pools(const GroupSettings& settings) {
  std::vector<ledger::PoolRecord> pools;
  for (const auto& [name, setting] : settings) {
    if (name.starts_with(pool_prefix)) pools.push_back(parse_ledger_record<ledger::PoolRecord>({name, setting.value}));
  }
  std::erase_if(pools, std::mem_fn(&ledger::PoolRecord::is_removed));
  return pools;
}

void write_group_settings(const GroupSettings& settings, const EntryVisitor& write_entry,
                          ledger::LineageRecord& lineage) {
  std::vector<const GroupSetting*> pools;
  std::vector<ledger::LineageRecord> pages(1);
  for (const auto& [name, setting] : settings) {
    if (pages.back().stamps().size() == max_lineage_stamp_count) pages.emplace_back();
    (*pages.back().mutable_stamps())[name] = setting.stamp;
    if (name.starts_with(pool_prefix)) {
      pools.push_back(&setting);
    } else {
      write_entry({setting.is_deleted ? make_tombstone({name}).key : name, setting.value});
    }
  }
  *lineage.mutable_stamps() = pages.front().stamps();
  for (size_t index = 1; index < pages.size(); ++index)
    write_entry({fmt::format("{}{}", lineage_page_prefix, index), pages[index].SerializeAsString()});
  // The pools' keys are consecutive, in the order of their creation.
  std::ranges::stable_sort(pools, {}, [](const GroupSetting* pool) { return get_rank(pool->stamp); });
  for (size_t index = 0; index < pools.size(); ++index)
    write_entry({fmt::format("{}{}", pool_prefix, index), pools[index]->value});
}

}  // namespace stackbond
