#pragma once

#include <filesystem>

namespace stackbond::supervisor {

// Raises the commit index in the write-ahead log of `etcd_directory` to the last entry. etcd confirms a change before
// it stores that index, and --force-new-cluster drops the entries above it. Only for a copy of the data, because no
// quorum may have those entries. A log that is damaged before its last write stays unchanged, so that etcd refuses it.
// Throws std::runtime_error.
void commit_log_entries(const std::filesystem::path& etcd_directory);

}  // namespace stackbond::supervisor
