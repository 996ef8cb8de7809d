#pragma once

#include <absl/strings/escaping.h>

#include <string>

#include "base/bytes.h"
#include "crypto/keys.h"

namespace stackbond {

inline Bytes decode_hex(const std::string& text) {
  const std::string bytes = absl::HexStringToBytes(text);
  return {bytes.begin(), bytes.end()};
}

// Pads a shorter value with zeros.
inline Key decode_hex_key(const std::string& text) {
  Key key{};
  std::ranges::copy(decode_hex(text), key.begin());
  return key;
}

}  // namespace stackbond
