#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace stackbond {

struct FileOwner {
  uid_t user_id = 0;
  gid_t group_id = 0;
};

// Gives `path` the mode 0600 and the contents `bytes`, durably. After a crash it has the old or the new contents.
// Throws std::system_error.
void write_file_atomically(const std::filesystem::path& path, std::string_view bytes,
                           std::optional<FileOwner> owner = std::nullopt);

// Creates `path` with the mode 0700 unless it exists. Throws std::system_error.
void create_private_directory(const std::filesystem::path& path);

// For a file that the program has written itself. Throws std::runtime_error.
std::string read_whole_file(const std::filesystem::path& path);

}  // namespace stackbond
