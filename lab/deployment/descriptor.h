#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <string_view>
#include <system_error>
#include <utility>

namespace stackbond::lab {

// Returns the `result` of a system call, or throws std::system_error with `operation` if it is negative.
template <typename T>
T check_system_call(T result, std::string_view operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), std::string(operation));
  return result;
}

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  // Takes the `result` of a system call, like check_system_call().
  Descriptor(int result, std::string_view operation) : value_(check_system_call(result, operation)) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (value_ >= 0) close(value_);
  }

  [[nodiscard]] int get() const { return value_; }
  // Returns a path by which other processes can open the same file.
  [[nodiscard]] std::filesystem::path get_path() const { return fmt::format("/proc/{}/fd/{}", getpid(), value_); }

 private:
  int value_ = -1;
};

}  // namespace stackbond::lab
