#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "net/file_descriptor.h"

namespace stackbond {

struct FileOwner {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

// Writes a file with the mode 0600 in parts. Every function throws std::system_error.
class AtomicFile {
 public:
  explicit AtomicFile(const std::filesystem::path& path, std::optional<FileOwner> owner = std::nullopt);
  AtomicFile(const AtomicFile&) = delete;
  AtomicFile& operator=(const AtomicFile&) = delete;
  ~AtomicFile();

  void append_bytes(std::string_view bytes);
  // Replaces `path` durably. Until then, and after a crash, it has its old contents.
  void commit_file();

 private:
  [[nodiscard]] bool is_temporary_file_own() const;

  std::filesystem::path path_;
  std::string temporary_path_;
  std::string action_;
  FileDescriptor file_;
};

// Gives `path` the mode 0600 and the contents `bytes`, durably. After a crash it has the old or the new contents.
// Throws std::system_error.
void write_file_atomically(const std::filesystem::path& path, std::string_view bytes,
                           std::optional<FileOwner> owner = std::nullopt);

// Creates `path` with the mode 0700 unless it exists. Throws std::system_error.
void create_private_directory(const std::filesystem::path& path);

// Returns up to `max_size` bytes from `offset` on, or nothing if `path` does not exist. Throws std::system_error.
std::optional<std::string> read_file_part(const std::filesystem::path& path, uint64_t offset, size_t max_size);

// For a file that the program has written itself. Throws std::runtime_error.
std::string read_whole_file(const std::filesystem::path& path);

}  // namespace stackbond
