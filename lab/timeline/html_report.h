#pragma once

#include <filesystem>

#include "lab/checker/report.h"

namespace stackbond::lab {

// Returns one page without scripts or external assets. `report` has the result of Timeline::finish() as "timeline".
std::string format_html_report(const std::string& title, const Report& report);

// Throws std::runtime_error with the path and the cause.
void write_html_report(const std::filesystem::path& path, const std::string& title, const Report& report);

}  // namespace stackbond::lab
