#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "ledger/keys.h"
#include "ledger/store.h"
#include "wire/management.pb.h"

namespace stackbond {

// The keys of the group and the pools that a process has read, for a restore of the ledger.
class SettingsCopy {
 public:
  // `update` is from a watch of `prefix`, which is group_prefix or pool_prefix.
  void apply_update(std::string_view prefix, const WatchUpdate& update) {
    if (update.is_snapshot) std::erase_if(entries_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
    Revision revision = update.revision;
    for (const KeyValue& entry : update.entries) {
      revision = std::max(revision, entry.revision);
      entries_.erase(entry.key);
      if (entry.revision != 0 && entry.key != rebalance_key) entries_[entry.key] = entry;
    }
    if (prefix == group_prefix) group_revision_ = std::max(group_revision_.value_or(0), revision);
  }

  void export_settings(management::RecordPage& page) const {
    if (!group_revision_ || page.has_settings()) return;
    management::CachedSettings& settings = *page.mutable_settings();
    settings.set_group_revision(*group_revision_);
    for (const auto& [key, entry] : entries_) {
      management::CachedSettings::Entry& exported = (*settings.mutable_entries())[key];
      exported.set_value(entry.value);
      exported.set_revision(entry.revision);
    }
  }

 private:
  std::map<std::string, KeyValue> entries_;
  // Nothing until the group's keys have been read.
  std::optional<Revision> group_revision_;
};

}  // namespace stackbond
