#pragma once

#include <filesystem>

#include "ledger/etcd/supervisor.pb.h"
#include "net/file_descriptor.h"

namespace stackbond::supervisor {

// The data directory of one member, locked against a second supervisor. Every function throws std::runtime_error.
class MemberDisk {
 public:
  explicit MemberDisk(const std::filesystem::path& directory);

  // etcd's --data-dir. The state file is inside it, so that no copy of one lacks the other.
  [[nodiscard]] std::filesystem::path get_etcd_directory() const { return directory_ / "current"; }
  // On the same file system, for a trial run of etcd or a copy of its data.
  [[nodiscard]] std::filesystem::path get_scratch_directory() const { return directory_ / "trial"; }
  // Returns an empty state unless etcd's log and an undamaged state file both exist.
  [[nodiscard]] DiskState read_state() const;
  void write_state(const DiskState& state) const;
  // The last state of data that the member has discarded. It is outside etcd's directory, and never gives a vote.
  [[nodiscard]] DiskState read_discarded_state() const;
  void write_discarded_state(const DiskState& state) const;
  // Both are outside etcd's directory, so they outlast a replacement of its data.
  [[nodiscard]] std::filesystem::path get_saved_ledger_path() const;
  [[nodiscard]] std::filesystem::path get_usage_directory() const { return directory_ / "usage"; }
  // Returns 0 if etcd has no database.
  [[nodiscard]] uint64_t get_database_size() const;
  // Starts an empty etcd directory. Existing data moves to a new directory replaced-GENERATION or
  // replaced-GENERATION.NUMBER.
  void archive_data() const;
  // Starts an empty etcd directory, and keeps nothing.
  void delete_data() const;
  [[nodiscard]] bool has_etcd_log() const;

 private:
  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace stackbond::supervisor
