#pragma once

// The command `init`.

#include <filesystem>

#include "ctl/cli/report.h"

namespace stackbond::ctl {

Report run_init(const std::filesystem::path& plan_path, const std::filesystem::path& output_directory);

}  // namespace stackbond::ctl
