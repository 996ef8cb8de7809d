#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "tests/crypto/hex.h"

namespace stackbond {

// Expects that `message` has the bytes of the line `name` in `path`, which is relative to this directory.
inline void expect_stored_message(const std::string& name, ByteView message,
                                  const std::string& path = "15c68c6/messages.txt") {
  std::ifstream file(STACKBOND_SOURCE_DIRECTORY "/tests/compatibility/" + path);
  std::string stored_name;
  std::string stored_hex;
  while (file >> stored_name >> stored_hex && stored_name != name) {
  }
  EXPECT_EQ(stored_name + ' ' + stored_hex, name + ' ' + absl::BytesToHexString(to_byte_string(message)));
}

}  // namespace stackbond
