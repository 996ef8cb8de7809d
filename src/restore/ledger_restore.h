#pragma once

// The two commands' work. Both throw std::runtime_error, and std::invalid_argument for a damaged backup.

#include <filesystem>

#include "ledger/etcd/etcd_options.h"
#include "restore/group_survey.h"

namespace stackbond {

struct BackupResult {
  size_t key_count = 0;
  std::vector<std::string> warnings;
};

// Replaces `path` atomically. Its memory does not grow with the history.
// `timeout` applies to each request.
BackupResult back_up_ledger(const EtcdOptions& options, Duration timeout, const std::filesystem::path& path);

struct RestoreResult {
  backup::RestoreReport report;
  // Unless the report is complete, changes and usage between these two times may be missing.
  WallTime backup_time;
  WallTime restore_time;
  // The keys that an interrupted command had written.
  size_t resumed_key_count = 0;
};

// Creates a cluster from the backup at `path`, the members' data and the running processes' copies. A repeat continues
// wherever an earlier call has ended. `timeout` applies to each step that shows no progress.
RestoreResult restore_ledger(const EtcdOptions& options, Duration timeout, const std::filesystem::path& path,
                             const SurveyOptions& survey_options);

}  // namespace stackbond
