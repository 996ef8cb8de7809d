#pragma once

// The keys that a restore copies one by one instead of merging them in memory: the history, which only grows, the usage
// snapshots, and the others of KeyRule::copy.

#include "backup/usage_archive.h"
#include "ledger/history_records.h"
#include "restore/copy_set.h"

namespace stackbond {

class KeyTransfer {
 public:
  // `copies` are those of the backup and the members. `write_entry` must ignore a key that it has had before.
  KeyTransfer(const std::vector<GroupCopy>& copies, UsageArchive& archive, EntryVisitor write_entry);

  // Returns the indexes of `copies`, the latest first.
  [[nodiscard]] const std::vector<size_t>& get_source_indexes() const { return source_indexes_; }
  // Call it for each key of each source, in the order of get_source_indexes(). Throws std::runtime_error if `archive`
  // does not store a file.
  void transfer_entry(size_t source_index, KeyValue entry);
  // Writes the keys of the usage snapshots. Returns a warning for each one whose totals no source had.
  std::vector<std::string> finish_transfer();

 private:
  struct Snapshot {
    size_t source_index = 0;
    provisioning::UsageSnapshot record;
    bool is_stored = false;
  };

  void store_snapshot(Snapshot& snapshot, const std::string& content);
  // Moves the chunks that were collected into a file.
  void archive_chunks();

  UsageArchive& archive_;
  EntryVisitor write_entry_;
  std::vector<size_t> source_indexes_;
  // The latest complete snapshot of each date.
  std::map<std::string, Snapshot> snapshots_;
  // The date and the concatenated values of the chunks that are being read.
  std::string chunk_date_;
  std::string chunk_content_;
};

}  // namespace stackbond
