#pragma once

#include <filesystem>

#include "operations/report.h"

namespace stackbond::ctl {

std::vector<std::string> list_config_kinds();

// Reads the file as its program would. An empty `kind_name` follows from the file's keys. Throws ConfigError.
Report run_config_check(const std::filesystem::path& path, const std::string& kind_name);

}  // namespace stackbond::ctl
