#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"

namespace stackbond {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

inline ByteView view_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string to_byte_string(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

// Copies `source` to the start of `destination`. libstdc++ 12 compiles std::ranges::copy() from const bytes to a loop,
// at -O2 one byte at a time.
inline void copy_bytes(ByteView source, MutableByteView destination) {
  if (!source.empty()) std::memcpy(destination.data(), source.data(), source.size());
}

// Reads big-endian fields. A read past the end yields zeros and makes is_valid() false, so a parser checks once.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  // T is an unsigned integer or an enumeration.
  template <typename T>
  T read() {
    const ByteView bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(bytes.data());
  }

  template <size_t Size>
  std::array<uint8_t, Size> read_array() {
    std::array<uint8_t, Size> result{};
    copy_bytes(read_bytes(Size), result);
    return result;
  }

  ByteView read_bytes(size_t size) {
    if (size > input_.size()) {
      invalidate();
      return {};
    }
    const ByteView result = input_.first(size);
    input_ = input_.subspan(size);
    return result;
  }

  ByteView read_remaining() { return read_bytes(input_.size()); }

  void invalidate() {
    is_valid_ = false;
    input_ = {};
  }

  [[nodiscard]] size_t get_remaining_size() const { return input_.size(); }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  ByteView input_;
  bool is_valid_ = true;
};

// Writes big-endian fields. The caller sizes the output; an overflow is a defect.
class ByteWriter {
 public:
  explicit ByteWriter(MutableByteView output) : output_(output) {}

  // T is an unsigned integer or an enumeration.
  template <typename T>
  void write(T value) {
    boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(reserve(sizeof(T)).data(), value);
  }

  void write_bytes(ByteView bytes) { copy_bytes(bytes, reserve(bytes.size())); }

  // Advances by `size` bytes and returns them for the caller to fill.
  MutableByteView reserve(size_t size) {
    STACKBOND_CHECK(size <= get_remaining_size());
    size_ += size;
    return output_.subspan(size_ - size, size);
  }

  [[nodiscard]] MutableByteView get_written() const { return output_.first(size_); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t get_remaining_size() const { return output_.size() - size_; }

 private:
  MutableByteView output_;
  size_t size_ = 0;
};

}  // namespace stackbond
