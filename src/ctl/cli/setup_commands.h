#pragma once

// The commands `init` and `secrets restore`.

#include <filesystem>

#include "operations/report.h"

namespace stackbond::ctl {

// Saves the plan and the secrets unless `passphrase_path` is empty.
Report run_init(const std::filesystem::path& plan_path, const std::filesystem::path& output_directory,
                const std::filesystem::path& passphrase_path);
Report run_secrets_restore(const std::filesystem::path& path, const std::filesystem::path& output_directory,
                           const std::filesystem::path& passphrase_path);

}  // namespace stackbond::ctl
