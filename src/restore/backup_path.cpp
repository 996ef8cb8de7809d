#include "restore/backup_path.h"

#include <fmt/core.h>

#include "backup/backup_file.h"
#include "ledger/keys.h"
#include "ledger/restore_keys.h"
#include "restore/copy_set.h"

namespace stackbond {
namespace {

bool is_of_earlier_month(const std::filesystem::path& path) {
  return last_write_time(path) < std::filesystem::file_time_type::clock::now() - std::chrono::days(26);
}

// Returns a text for file names that differs after each restore and each bootstrap. `entries` are the group's keys.
std::string describe_cluster(const std::vector<KeyValue>& entries) {
  GroupCopy copy;
  for (const KeyValue& entry : entries) copy.entries[entry.key] = entry;
  const std::string_view id = copy.get_value(ledger_id_key);
  return fmt::format("{}-{}", copy.parse_lineage().generation(), id.empty() ? "0" : id.substr(id.find(' ') + 1));
}

}  // namespace

std::filesystem::path resolve_backup_path(const std::filesystem::path& path) {
  if (is_regular_file(path)) return canonical(path);
  if (!exists(symlink_status(path))) return path;
  throw std::invalid_argument(
      fmt::format("cannot write {}: expected a regular file, a link to one, or a new name", path.string()));
}

std::filesystem::path choose_monthly_backup_path(const std::filesystem::path& path, LedgerClient& client) {
  if (!is_regular_file(path)) return path;
  const std::string cluster =
      describe_cluster(client.read_keys({std::string(ledger_id_key), std::string(lineage_key)}));
  const std::string file_prefix = path.filename().string() + ".ledger-";
  for (const std::filesystem::path& other : std::filesystem::directory_iterator(absolute(path).parent_path())) {
    if (other.filename().string().starts_with(file_prefix) && is_of_earlier_month(other)) remove(other);
  }
  try {
    if (is_of_earlier_month(path) || describe_cluster(read_group_keys(open_backup_file(path))) == cluster) return path;
  } catch (const std::invalid_argument&) {
    // The file is damaged.
    return path;
  }
  return path.parent_path() / (file_prefix + cluster);
}

}  // namespace stackbond
