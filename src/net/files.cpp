#include "net/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "base/bounded_file.h"

namespace stackbond {
namespace {

void sync_parent_directory(const std::filesystem::path& path, const std::string& action) {
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(check_system_call(open(parent.c_str(), O_RDONLY | O_CLOEXEC), action));
  check_system_call(fsync(directory.get()), action);
}

}  // namespace

AtomicFile::AtomicFile(const std::filesystem::path& path, std::optional<FileOwner> owner)
    : path_(path), temporary_path_(path.string() + ".partial"), action_("cannot write " + path.string()) {
  unlink(temporary_path_.c_str());
  file_ = FileDescriptor(
      check_system_call(open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), action_));
  absl::Cleanup removal = [this] { unlink(temporary_path_.c_str()); };
  if (owner) check_system_call(fchown(file_.get(), owner->user_id, owner->group_id), action_);
  std::move(removal).Cancel();
}

AtomicFile::~AtomicFile() {
  if (is_temporary_file_own()) unlink(temporary_path_.c_str());
}

// A second writer of the same path replaces the temporary file.
bool AtomicFile::is_temporary_file_own() const {
  struct stat own_status {};
  struct stat named_status {};
  return fstat(file_.get(), &own_status) == 0 && stat(temporary_path_.c_str(), &named_status) == 0 &&
         own_status.st_ino == named_status.st_ino;
}

void AtomicFile::append_bytes(std::string_view bytes) {
  while (!bytes.empty())
    bytes.remove_prefix(check_system_call(write(file_.get(), bytes.data(), bytes.size()), action_));
}

void AtomicFile::commit_file() {
  check_system_call(fsync(file_.get()), action_);
  if (!is_temporary_file_own()) throw std::system_error(EBUSY, std::generic_category(), action_);
  check_system_call(rename(temporary_path_.c_str(), path_.c_str()), action_);
  sync_parent_directory(path_, action_);
}

void write_file_atomically(const std::filesystem::path& path, std::string_view bytes, std::optional<FileOwner> owner) {
  AtomicFile file(path, owner);
  file.append_bytes(bytes);
  file.commit_file();
}

void create_private_directory(const std::filesystem::path& path) {
  const std::string action = "cannot create " + path.string();
  if (mkdir(path.c_str(), 0700) == 0) return sync_parent_directory(std::filesystem::canonical(path), action);
  if (errno != EEXIST) throw_system_error(action);
}

std::optional<std::string> read_file_part(const std::filesystem::path& path, uint64_t offset, size_t max_size) {
  const std::string action = "cannot read " + path.string();
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  const FileDescriptor file(check_system_call(descriptor, action));
  struct stat status {};
  check_system_call(fstat(file.get(), &status), action);
  const auto file_size = static_cast<uint64_t>(status.st_size);
  std::string bytes(std::min<uint64_t>(max_size, file_size - std::min(offset, file_size)), '\0');
  for (size_t size = 0; size < bytes.size();) {
    const ssize_t count = check_system_call(
        pread(file.get(), bytes.data() + size, bytes.size() - size, static_cast<off_t>(offset + size)), action);
    size += count;
    if (count == 0) bytes.resize(size);
  }
  return bytes;
}

std::string read_whole_file(const std::filesystem::path& path) { return read_bounded_file(path, SIZE_MAX); }

}  // namespace stackbond
