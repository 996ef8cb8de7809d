#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <string>

namespace stackbond {

// Values by key.
using LedgerContents = std::map<std::string, std::string>;
using KeyRevisions = std::map<std::string, int64_t>;

struct Backup {
  LedgerContents contents;
  std::chrono::sys_seconds creation_time;
  // The highest revision of the keys, or 0 if it is unknown.
  int64_t revision = 0;
  // Of the servers' and gateways' records. Empty if they are unknown.
  KeyRevisions process_revisions;
};

// Replaces `path` atomically. The file is independent of etcd's version. Throws std::runtime_error.
void write_backup_file(const std::filesystem::path& path, const Backup& backup);
// Throws std::invalid_argument if the file is not a complete and unchanged backup.
Backup read_backup_file(const std::filesystem::path& path);

}  // namespace stackbond
