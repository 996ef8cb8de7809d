#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "ledger/keys.h"
#include "ledger/store.h"
#include "wire/management.pb.h"

namespace stackbond {

inline bool is_drain_key(std::string_view key) {
  return key.starts_with(drained_server_prefix) || key.starts_with(drained_gateway_prefix);
}

inline bool is_process_key(std::string_view key) {
  return key.starts_with(member_prefix) || key.starts_with(gateway_prefix);
}

// The servers, gateways, drains, outage policy and pools that a process has read, for a restore of the ledger.
class SettingsCopy {
 public:
  // `update` is from a watch of `prefix`, which is group_prefix or pool_prefix.
  void apply_update(std::string_view prefix, const WatchUpdate& update) {
    has_group_ |= prefix == group_prefix;
    if (update.is_snapshot && prefix == group_prefix) group_revision_ = 0;
    if (prefix == group_prefix) group_revision_ = std::max(group_revision_, update.revision);
    if (update.is_snapshot) std::erase_if(entries_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
    for (const KeyValue& entry : update.entries) {
      if (prefix == group_prefix) group_revision_ = std::max(group_revision_, entry.revision);
      if (entry.revision == 0) {
        entries_.erase(entry.key);
      } else if (is_process_key(entry.key) || is_drain_key(entry.key) || entry.key == outage_policy_key ||
                 entry.key == lineage_key || prefix == pool_prefix) {
        entries_[entry.key] = entry;
      }
    }
  }

  void export_settings(management::RecordPage& page) const {
    if (!has_group_ || page.has_settings()) return;
    management::CachedSettings& settings = *page.mutable_settings();
    settings.set_group_revision(group_revision_);
    settings.set_lineage("");
    for (const auto& [key, entry] : entries_) {
      if (key == lineage_key) {
        settings.set_lineage(entry.value);
        continue;
      }
      if (is_process_key(key)) {
        (*settings.mutable_process_records())[key] = entry.value;
        continue;
      }
      management::CachedSettings::Entry& exported = (*settings.mutable_entries())[key];
      exported.set_value(entry.value);
      exported.set_revision(entry.revision);
    }
  }

 private:
  std::map<std::string, KeyValue> entries_;
  Revision group_revision_ = 0;
  bool has_group_ = false;
};

}  // namespace stackbond
