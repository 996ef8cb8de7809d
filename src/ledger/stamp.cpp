#include "ledger/stamp.h"

#include <algorithm>

#include "base/ids.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

uint64_t get_setting_bit(Setting setting) { return uint64_t{1} << to_underlying(setting); }

}  // namespace

ledger::Stamp make_stamp(uint64_t generation, Revision revision) {
  ledger::Stamp stamp;
  stamp.set_generation(generation);
  stamp.set_revision(revision);
  return stamp;
}

const ledger::Stamp* find_stamp(const ledger::BundleRecord& record, Setting setting) {
  for (const ledger::SettingStamp& entry : record.stamps()) {
    if ((entry.setting_mask() & get_setting_bit(setting)) != 0) return &entry.stamp();
  }
  return nullptr;
}

void set_stamp(ledger::BundleRecord& record, Setting setting, ledger::Stamp stamp) {
  auto& entries = *record.mutable_stamps();
  for (ledger::SettingStamp& entry : entries) entry.set_setting_mask(entry.setting_mask() & ~get_setting_bit(setting));
  const auto is_unused = [](const ledger::SettingStamp& entry) { return entry.setting_mask() == 0; };
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_unused), entries.end());
  const auto equal_entry = std::ranges::find_if(entries, [&](const ledger::SettingStamp& entry) {
    return get_rank(entry.stamp()) == get_rank(stamp) && entry.stamp().generation() == stamp.generation();
  });
  ledger::SettingStamp& entry = equal_entry != entries.end() ? *equal_entry : *entries.Add();
  entry.set_setting_mask(entry.setting_mask() | get_setting_bit(setting));
  *entry.mutable_stamp() = std::move(stamp);
}

void stamp_completion(ledger::BundleRecord& record, Setting setting, Setting cause) {
  const auto get_stamp = [&](Setting stamped_setting) {
    if (const ledger::Stamp* stamp = find_stamp(record, stamped_setting)) return *stamp;
    // Every earlier copy of this record has a lower epoch.
    ledger::Stamp legacy_stamp;
    legacy_stamp.set_legacy_epoch(record.epoch() + 1);
    return legacy_stamp;
  };
  ledger::Stamp stamp = std::ranges::max(get_stamp(setting), get_stamp(cause), {}, get_rank);
  stamp.set_completion_epoch(std::max(stamp.completion_epoch() + 1, record.epoch()));
  set_stamp(record, setting, std::move(stamp));
}

Transaction::Write make_tombstone(const KeyValue& entry) {
  return {std::string(tombstone_prefix) + entry.key.substr(ledger_prefix.size()), entry.value};
}

}  // namespace stackbond
