#pragma once

#include <filesystem>
#include <string>

namespace stackbond {

// The limit for a configuration file, and for a token, certificate or key file that one names.
inline constexpr size_t max_config_file_size = 1 << 20;

// Returns the contents of a regular file or a pipe. Throws std::runtime_error, which names the path and the cause, for
// a device, for more than `max_size` bytes and for a failed system call.
std::string read_bounded_file(const std::filesystem::path& path, size_t max_size);

// True if `error` of read_bounded_file() says nothing about the file, so that another attempt may succeed.
bool is_transient_read_error(const std::exception& error);

}  // namespace stackbond
