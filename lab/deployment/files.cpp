#include "lab/deployment/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mount.h>

#include <fstream>

#include "net/files.h"

namespace stackbond::lab {

FileDescriptor open_file(const std::filesystem::path& path, int flags) {
  return FileDescriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0644), "cannot open " + path.string()));
}

std::filesystem::path get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.get());
}

void write_text_file(const std::filesystem::path& path, std::string_view text) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  while (!text.empty()) {
    text.remove_prefix(
        static_cast<size_t>(check_system_call(write(file.get(), text.data(), text.size()), path.string())));
  }
}

void replace_key_file(const std::filesystem::path& path, const Key& key) {
  std::filesystem::remove(path);
  write_key_file(path, key);
}

std::string read_log_tail(const std::filesystem::path& path) {
  constexpr size_t max_size = 2000;
  std::ifstream file(path);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  return text.size() <= max_size ? text : text.substr(text.find('\n', text.size() - max_size) + 1);
}

FileDescriptor create_memory_file_system() {
  const FileDescriptor context(check_system_call(fsopen("tmpfs", FSOPEN_CLOEXEC), "fsopen(tmpfs)"));
  check_system_call(fsconfig(context.get(), FSCONFIG_SET_STRING, "mode", "700", 0), "fsconfig(mode)");
  check_system_call(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), "fsconfig(create)");
  return FileDescriptor(check_system_call(fsmount(context.get(), FSMOUNT_CLOEXEC, 0), "fsmount(tmpfs)"));
}

}  // namespace stackbond::lab
