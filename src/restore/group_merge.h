#pragma once

// Merges the copies of the group's settings: servers, gateways, drains, pools, profiles, API tokens, the outage policy
// and the retention.

#include "restore/copy_set.h"

namespace stackbond {

struct GroupSetting {
  // For a deleted key, its last value.
  std::string value;
  bool is_deleted = false;
  ledger::Stamp stamp;
};

// By name. That of a pool is pool_prefix and its IPv4 prefix, and that of any other setting is its key.
using GroupSettings = std::map<std::string, GroupSetting>;

// Returns the copy of each setting that has the highest stamp. Of two pools that overlap, the earlier one is removed,
// with an element of `warnings`.
GroupSettings merge_group_settings(const std::vector<GroupCopy>& copies, std::vector<std::string>& warnings);

// Returns the pools that are not removed.
std::vector<ledger::PoolRecord> list_merged_pools(const GroupSettings& settings);

// Visits the keys and the tombstones of `settings`, and adds their stamps to `lineage` or visits them as its pages.
void write_group_settings(const GroupSettings& settings, const EntryVisitor& write_entry,
                          ledger::LineageRecord& lineage);

}  // namespace stackbond
