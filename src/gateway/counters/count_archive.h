#pragma once

#include <string>

#include "base/bytes.h"
#include "base/ids.h"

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
  // Returns how many of the bundle's packets the kernel had received for the previous process, or 0 if that is unknown.
  [[nodiscard]] virtual uint64_t get_previous_arrival_count(BundleId /*bundle_id*/) const { return 0; }
};

}  // namespace stackbond
