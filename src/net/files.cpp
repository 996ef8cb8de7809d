#include "net/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/bounded_file.h"
#include "net/file_descriptor.h"

namespace stackbond {

void write_file_atomically(const std::filesystem::path& path, std::string_view bytes) {
  const std::string action = "cannot write " + path.string();
  const std::string temporary_path = path.string() + ".partial";
  unlink(temporary_path.c_str());
  const FileDescriptor file(
      check_system_call(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), action));
  const absl::Cleanup removal = [&] { unlink(temporary_path.c_str()); };
  while (!bytes.empty()) bytes.remove_prefix(check_system_call(write(file.get(), bytes.data(), bytes.size()), action));
  check_system_call(fsync(file.get()), action);
  check_system_call(rename(temporary_path.c_str(), path.c_str()), action);
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(check_system_call(open(parent.c_str(), O_RDONLY | O_CLOEXEC), action));
  check_system_call(fsync(directory.get()), action);
}

void create_private_directory(const std::filesystem::path& path) {
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) throw_system_error("cannot create " + path.string());
}

std::string read_whole_file(const std::filesystem::path& path) { return read_bounded_file(path, SIZE_MAX); }

}  // namespace stackbond
