#include "restore/key_transfer.h"

#include <fmt/core.h>

#include <algorithm>

#include "provisioning/ledger_client.h"
#include "restore/key_rules.h"
#include "supervisor/member_client.h"

namespace stackbond {

KeyTransfer::KeyTransfer(const std::vector<GroupCopy>& copies, UsageArchive& archive, EntryVisitor write_entry)
    : archive_(archive), write_entry_(std::move(write_entry)) {
  std::map<std::string, std::pair<uint64_t, Revision>> versions;
  for (size_t index = 0; index < copies.size(); ++index) {
    source_indexes_.push_back(index);
    for (const auto& [key, entry] : copies[index].entries) {
      if (!key.starts_with(usage_snapshot_prefix)) continue;
      const auto record = parse_ledger_record<provisioning::UsageSnapshot>(entry);
      const std::string date = key.substr(usage_snapshot_prefix.size());
      const std::pair version(copies[index].generation, entry.revision);
      if (record.time() == 0 || (versions.contains(date) && version <= versions[date])) continue;
      versions[date] = version;
      snapshots_[date] = {index, record};
    }
  }
  std::ranges::stable_sort(source_indexes_, std::greater(),
                           [&](size_t index) { return std::pair(copies[index].generation, copies[index].revision); });
}

void KeyTransfer::transfer_entry(size_t source_index, KeyValue entry) {
  const std::string& key = entry.key;
  const KeyRule rule = find_key_rule(key).value_or(KeyRule::copy);
  if (key.starts_with(usage_chunk_prefix)) {
    const std::string date = key.substr(usage_chunk_prefix.size(), key.rfind('/') - usage_chunk_prefix.size());
    const auto snapshot = snapshots_.find(date);
    if (snapshot == snapshots_.end() || snapshot->second.source_index != source_index ||
        !snapshot->second.record.file_name().empty())
      return;
    if (date != chunk_date_) archive_chunks();
    chunk_date_ = date;
    chunk_content_ += entry.value;
  } else if (key.starts_with(usage_file_prefix)) {
    for (auto& [date, snapshot] : snapshots_) {
      if (snapshot.record.file_name() == key.substr(usage_file_prefix.size())) store_snapshot(snapshot, entry.value);
    }
  } else if (rule == KeyRule::revoke) {
    write_entry_({key, std::string(supervisor::removed_value)});
  } else if (rule == KeyRule::copy) {
    write_entry_(std::move(entry));
  }
}

std::vector<std::string> KeyTransfer::finish_transfer() {
  archive_chunks();
  std::vector<std::string> warnings;
  for (auto& [date, snapshot] : snapshots_) {
    // A snapshot without a file has no subscriber. A member's file is still on its disk.
    if (const std::string& name = snapshot.record.file_name(); !snapshot.is_stored && !name.empty()) {
      if (const std::optional<std::string> content = archive_.read_file(name)) store_snapshot(snapshot, *content);
      if (!snapshot.is_stored) {
        warnings.push_back(
            fmt::format("the usage snapshot of {} is lost: neither the backup nor a member has its file", date));
        continue;
      }
    }
    write_entry_({std::string(usage_snapshot_prefix) + date, snapshot.record.SerializeAsString()});
  }
  return warnings;
}

void KeyTransfer::store_snapshot(Snapshot& snapshot, const std::string& content) {
  snapshot.is_stored = archive_.store_file(snapshot.record.file_name(), content);
  if (!snapshot.is_stored)
    throw std::runtime_error("the ledger's members cannot store the usage snapshot " + snapshot.record.file_name());
}

void KeyTransfer::archive_chunks() {
  if (chunk_date_.empty()) return;
  Snapshot& snapshot = snapshots_.at(chunk_date_);
  snapshot.record.set_file_name(make_usage_file_name(std::exchange(chunk_date_, {}), chunk_content_));
  store_snapshot(snapshot, std::exchange(chunk_content_, {}));
}

}  // namespace stackbond
