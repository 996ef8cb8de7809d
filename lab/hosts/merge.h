#pragma once

#include <filesystem>
#include <span>

#include "lab/checker/report.h"

namespace stackbond::lab {

// Checks the promises from the records of one multi-host run. Each of `paths` is a record, or a directory that is
// searched for records. `fault_path` lists the faults that were applied to servers, gateways and the ledger, and is
// empty if there were none. Throws std::runtime_error for a bad file and for an incomplete set of records.
Report merge_records(std::span<const std::filesystem::path> paths, const std::filesystem::path& fault_path);

}  // namespace stackbond::lab
