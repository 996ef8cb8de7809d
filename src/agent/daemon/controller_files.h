#pragma once

// The state files of a SiteController. Each parser throws ConfigError.

#include "agent/daemon/record_file.h"
#include "agent/prefix_delegator.h"
#include "agent/site_controller.h"
#include "net/files.h"

namespace stackbond {

std::string format_profile_record(BundleId bundle_id, const ProfileRecord& record);
// Returns an empty record for the file of another subscriber.
ProfileRecord parse_profile_record(BundleId bundle_id, const ConfigFile& file);

std::string format_quota_records(BundleId bundle_id, const Key& public_key, const QuotaRecords& records);
// Omits the counts of another subscriber, whose `bundle_id` and `public_key` both differ. A subscriber that is added
// again after a restore keeps only its key, and one whose key is replaced keeps only its id.
QuotaRecords parse_quota_records(BundleId bundle_id, const Key& public_key, const ConfigFile& file);

std::string format_delegation_record(const DelegationRecord& record);
DelegationRecord parse_delegation_record(const ConfigFile& file);

// A file that is missing or damaged counts as empty.
template <typename Record>
RecordFile<Record> open_record_file(const std::filesystem::path& path,
                                    const std::function<Record(const ConfigFile&)>& parse_record,
                                    const std::function<std::string(const Record&)>& format_record) {
  Record record;
  try {
    if (exists(path)) record = parse_record(ConfigFile(path));
  } catch (const std::runtime_error& error) {
    spdlog::error("ignoring a state file, whose values the group sends again: {}", error.what());
  }
  return {std::move(record), [=](const Record& value) { write_file_atomically(path, format_record(value)); }};
}

}  // namespace stackbond
