#include "base/bounded_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>
#include <utility>

namespace stackbond {

std::string read_bounded_file(const std::filesystem::path& path, size_t max_size) {
  const std::string action = "cannot read " + path.string();
  const auto check_result = [&](auto result) {
    if (result < 0) throw std::system_error(errno, std::generic_category(), action);
    return result;
  };
  const auto check_size = [&](auto size) {
    if (std::cmp_greater(size, max_size))
      throw std::runtime_error(fmt::format("{}: it has more than {} bytes", action, max_size));
  };
  // Without O_NONBLOCK, opening a named pipe waits until it has a writer.
  const int descriptor = check_result(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const absl::Cleanup closing = [descriptor] { close(descriptor); };
  check_result(fcntl(descriptor, F_SETFL, 0));
  struct stat status {};
  check_result(fstat(descriptor, &status));
  if (S_ISCHR(status.st_mode) || S_ISBLK(status.st_mode)) throw std::runtime_error(action + ": it is a device");
  if (S_ISREG(status.st_mode)) check_size(status.st_size);
  std::string bytes;
  std::array<char, 65536> buffer{};
  while (const ssize_t size = check_result(read(descriptor, buffer.data(), buffer.size()))) {
    check_size(bytes.append(buffer.data(), size).size());
  }
  return bytes;
}

bool is_transient_read_error(const std::exception& error) {
  const auto* const system_error = dynamic_cast<const std::system_error*>(&error);
  const int code = system_error != nullptr ? system_error->code().value() : 0;
  return code == EMFILE || code == ENFILE || code == ENOMEM || code == EIO;
}

}  // namespace stackbond
