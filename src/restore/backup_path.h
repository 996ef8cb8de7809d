#pragma once

// Which file a backup replaces.

#include <filesystem>

#include "provisioning/ledger_client.h"

namespace stackbond {

// Follows symbolic links. Throws std::invalid_argument unless the result is a regular file or does not exist.
std::filesystem::path resolve_backup_path(const std::filesystem::path& path);

// `path` is written again every month. Returns it, unless it has this month's backup of a ledger that a restore or a
// bootstrap has replaced, and so perhaps changes that the ledger of `client` lacks. The result is then a path beside
// it. Deletes such files of an earlier month. Throws std::runtime_error.
std::filesystem::path choose_monthly_backup_path(const std::filesystem::path& path, LedgerClient& client);

}  // namespace stackbond
