#pragma once

// An encoding of STACKBOND_FIELDS structures for values that are mostly small or 0. A number is a varint. A structure
// or an array starts with its size in bytes and omits trailing zeros, so a later release can append fields.

#include "wire/codec.h"
#include "wire/varint.h"

namespace stackbond {

template <typename T>
void append_compact(const T& value, Bytes& output) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    emit_varint(static_cast<uint64_t>(value), [&](uint8_t byte) { output.push_back(byte); });
  } else if constexpr (codec_detail::Optional<T>) {
    append_compact(value.has_value(), output);
    if (value) append_compact(*value, output);
  } else if constexpr (codec_detail::Vector<T>) {
    append_compact(value.size(), output);
    for (const auto& element : value) append_compact(element, output);
  } else {
    // Most sizes need only this byte.
    output.push_back(0);
    const size_t start = output.size();
    if constexpr (std::ranges::range<T>) {
      for (const auto& element : value) append_compact(element, output);
    } else {
      std::apply([&](const auto&... fields) { (append_compact(fields, output), ...); },
                 codec_detail::tie_fields(value));
    }
    while (output.size() > start && output.back() == 0) output.pop_back();
    size_t index = start - 1;
    emit_varint(output.size() - start, [&](uint8_t byte) {
      if (index >= start) output.insert(output.begin() + static_cast<ptrdiff_t>(index), 0);
      output[index++] = byte;
    });
  }
}

// `input` continues with zeros beyond its end. Returns false if it is malformed. `value` must start at its default.
template <typename T>
bool read_compact(ByteView& input, T& value) {
  if (input.empty()) return true;
  ByteReader reader(input);
  const uint64_t number = read_varint(reader);
  if (!reader.is_valid()) return false;
  input = input.last(reader.get_remaining_size());
  const auto read_elements = [](ByteView& bytes, auto& range) {
    return std::ranges::all_of(range, [&](auto& element) { return read_compact(bytes, element); });
  };
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(number);
    return true;
  } else if constexpr (codec_detail::Optional<T>) {
    return number == 0 || read_compact(input, value.emplace());
  } else if constexpr (codec_detail::Vector<T>) {
    // The elements are distinct, so at most one has no bytes.
    if (number > input.size() + 1) return false;
    value.resize(number);
    return read_elements(input, value);
  } else {
    if (number > input.size()) return false;
    const ByteView all_bytes = std::exchange(input, input.subspan(number));
    ByteView bytes = all_bytes.first(number);
    if constexpr (std::ranges::range<T>) {
      return read_elements(bytes, value);
    } else {
      return std::apply([&](auto&... fields) { return (read_compact(bytes, fields) && ...); },
                        codec_detail::tie_fields(value));
    }
  }
}

}  // namespace stackbond
