#pragma once

// A backup is a sequence of blocks of keys, each with a checksum that also covers the earlier ones. It is independent
// of etcd's version. The keys under group_prefix come first.

#include <chrono>
#include <filesystem>
#include <functional>
#include <string>

#include "backup/backup.pb.h"
#include "ledger/store.h"
#include "net/files.h"

namespace stackbond {

using EntryVisitor = std::function<void(KeyValue)>;

// Followed by the name of a file of the UsageArchive. Only backups have these keys.
inline constexpr std::string_view usage_file_prefix = "/stackbond/usage_files/";

struct BackupSummary {
  std::chrono::sys_seconds creation_time;
  // 0 if it is unknown.
  Revision revision = 0;
  // Identifies the contents.
  std::string checksum;
  // Release 0.3.0 or an earlier one has written it.
  bool is_legacy = false;
};

// Every function throws std::system_error.
class BackupWriter {
 public:
  explicit BackupWriter(const std::filesystem::path& path);

  void add_entry(KeyValue entry);
  // Replaces the file at `path` atomically.
  void commit_backup(std::chrono::sys_seconds creation_time, Revision revision);
  // Instead of keys: read_backup() rejects the file, and states `cause`.
  void commit_failure(const std::string& cause);
  [[nodiscard]] size_t get_key_count() const { return key_count_; }

 private:
  void write_block();

  AtomicFile file_;
  backup::Block block_;
  size_t block_size_ = 0;
  size_t key_count_ = 0;
  std::string checksum_;
};

struct BackupSource {
  // For error messages.
  std::string name;
  // Returns fewer than `size` bytes only at the end. Throws std::runtime_error.
  std::function<std::string(uint64_t offset, size_t size)> read_bytes;
};

// Throws std::runtime_error.
BackupSource open_backup_file(const std::filesystem::path& path);

// Reads a backup of any release. A key that has no revision of its own gets the backup's. Throws std::invalid_argument
// if `source` is not a complete and unchanged backup; the entries that were visited until then are unchanged.
BackupSummary read_backup(const BackupSource& source, const EntryVisitor& visit_entry);
// Returns the keys under group_prefix, and reads no further block. Throws like read_backup().
std::vector<KeyValue> read_group_keys(const BackupSource& source);

}  // namespace stackbond
