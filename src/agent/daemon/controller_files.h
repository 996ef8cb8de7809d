#pragma once

// The state files of a SiteController. Each parser throws ConfigError.

#include "agent/site_controller.h"

namespace stackbond {

std::string format_profile_record(BundleId bundle_id, const ProfileRecord& record);
// Returns an empty record for the file of another subscriber.
ProfileRecord parse_profile_record(BundleId bundle_id, const ConfigFile& file);

// The counts belong to the modems, so they outlast a change of the subscriber.
std::string format_quota_records(const QuotaRecords& records);
QuotaRecords parse_quota_records(const ConfigFile& file);

}  // namespace stackbond
