#pragma once

#include <string>

#include "base/bytes.h"

namespace stackbond {

// Named byte strings on the gateway's host that outlive its process. They keep the counts that no witness has.
// Different threads use different names. A failure only loses the string.
class CountArchive {
 public:
  virtual ~CountArchive() = default;

  // Returns nothing for an unknown `name`.
  virtual Bytes read_bytes(const std::string& name) = 0;
  virtual void append_bytes(const std::string& name, ByteView bytes) = 0;
  virtual void remove_bytes(const std::string& name) = 0;
};

}  // namespace stackbond
