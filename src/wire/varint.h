#pragma once

// Unsigned LEB128.

#include <limits>

#include "base/bytes.h"

namespace stackbond {

template <typename Handler>
void emit_varint(uint64_t value, const Handler& handle_byte) {
  for (; value >= 0x80; value >>= 7) handle_byte(static_cast<uint8_t>(value | 0x80));
  handle_byte(static_cast<uint8_t>(value));
}

inline void write_varint(uint64_t value, ByteWriter& writer) {
  emit_varint(value, [&](uint8_t byte) { writer.write(byte); });
}

inline uint64_t read_varint(ByteReader& reader, uint64_t max_value = std::numeric_limits<uint64_t>::max()) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = reader.read<uint8_t>();
    value |= uint64_t{byte & 0x7fU} << shift;
    if (value > max_value) break;
    if (byte < 0x80) return value;
  }
  reader.invalidate();
  return 0;
}

}  // namespace stackbond
