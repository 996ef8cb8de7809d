#pragma once

#include <unistd.h>

#include <string_view>
#include <utility>

namespace stackbond {

// Throws std::system_error for errno, with `action` (such as "cannot bind 192.0.2.1:4700") before the cause.
[[noreturn]] void throw_system_error(std::string_view action);

// Returns `result`, or calls throw_system_error() if it is negative.
template <typename T>
T check_system_call(T result, std::string_view action) {
  if (result < 0) throw_system_error(action);
  return result;
}

// Owns a file descriptor and closes it on destruction.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close(value_);
  }

  [[nodiscard]] int get() const { return value_; }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

}  // namespace stackbond
