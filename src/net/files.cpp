#include "net/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/bounded_file.h"
#include "net/file_descriptor.h"

namespace stackbond {
namespace {

void sync_parent_directory(const std::filesystem::path& path, const std::string& action) {
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(check_system_call(open(parent.c_str(), O_RDONLY | O_CLOEXEC), action));
  check_system_call(fsync(directory.get()), action);
}

}  // namespace

void write_file_atomically(const std::filesystem::path& path, std::string_view bytes, std::optional<FileOwner> owner) {
  const std::string action = "cannot write " + path.string();
  const std::string temporary_path = path.string() + ".partial";
  unlink(temporary_path.c_str());
  const FileDescriptor file(
      check_system_call(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), action));
  const absl::Cleanup removal = [&] { unlink(temporary_path.c_str()); };
  if (owner) check_system_call(fchown(file.get(), owner->user_id, owner->group_id), action);
  while (!bytes.empty()) bytes.remove_prefix(check_system_call(write(file.get(), bytes.data(), bytes.size()), action));
  check_system_call(fsync(file.get()), action);
  check_system_call(rename(temporary_path.c_str(), path.c_str()), action);
  sync_parent_directory(path, action);
}

void create_private_directory(const std::filesystem::path& path) {
  const std::string action = "cannot create " + path.string();
  if (mkdir(path.c_str(), 0700) == 0) return sync_parent_directory(std::filesystem::canonical(path), action);
  if (errno != EEXIST) throw_system_error(action);
}

std::string read_whole_file(const std::filesystem::path& path) { return read_bounded_file(path, SIZE_MAX); }

}  // namespace stackbond
