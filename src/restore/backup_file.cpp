#include "restore/backup_file.h"

#include <fmt/core.h>

#include "base/bounded_file.h"
#include "crypto/keys.h"
#include "net/files.h"
#include "restore/backup.pb.h"

namespace stackbond {
namespace {

// A checksum and a backup.Contents message follow.
constexpr std::string_view backup_header = "stackbond ledger backup 1\n";
// The limit of a Protocol Buffers message.
constexpr size_t max_body_size = INT32_MAX;

std::string compute_checksum(std::string_view body) {
  return to_byte_string(derive_key(Key{}, backup_header, view_bytes(body)));
}

}  // namespace

void write_backup_file(const std::filesystem::path& path, const Backup& backup) {
  backup::Contents message;
  message.set_creation_time(backup.creation_time.time_since_epoch().count());
  message.set_revision(backup.revision);
  message.mutable_process_revisions()->insert(backup.process_revisions.begin(), backup.process_revisions.end());
  for (const auto& [key, value] : backup.contents) {
    backup::Contents::Entry& entry = *message.add_entries();
    entry.set_key(key);
    entry.set_value(value);
  }
  if (message.ByteSizeLong() > max_body_size)
    throw std::runtime_error(fmt::format("the ledger has more than the {} bytes that a backup holds", max_body_size));
  const std::string body = message.SerializeAsString();
  write_file_atomically(path, std::string(backup_header) + compute_checksum(body) + body);
}

Backup read_backup_file(const std::filesystem::path& path) {
  const std::string bytes = read_bounded_file(path, backup_header.size() + sizeof(Key) + max_body_size);
  if (!bytes.starts_with(backup_header)) {
    throw std::invalid_argument(fmt::format("{} was not written by `stackbondctl ledger backup`", path.string()));
  }
  const std::string body = bytes.substr(std::min(bytes.size(), backup_header.size() + sizeof(Key)));
  backup::Contents message;
  if (bytes.substr(backup_header.size(), sizeof(Key)) != compute_checksum(body) || !message.ParseFromString(body)) {
    throw std::invalid_argument(fmt::format("{} is truncated or damaged: its checksum differs", path.string()));
  }
  Backup backup{.creation_time = std::chrono::sys_seconds(std::chrono::seconds(message.creation_time())),
                .revision = message.revision(),
                .process_revisions = {message.process_revisions().begin(), message.process_revisions().end()}};
  for (const backup::Contents::Entry& entry : message.entries()) backup.contents[entry.key()] = entry.value();
  return backup;
}

}  // namespace stackbond
