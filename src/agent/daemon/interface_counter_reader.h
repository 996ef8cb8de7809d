#pragma once

#include "agent/daemon/failure_log.h"
#include "agent/quota_meter.h"

namespace stackbond {

// Reads the byte counts that `ip -s link` shows.
class InterfaceCounterReader {
 public:
  InterfaceCounterReader();

  // Returns nothing if the interface does not exist. Any other failure is logged too.
  std::optional<InterfaceCounter> read_counter(const std::string& interface);

 private:
  // Derives from the kernel's boot_id.
  uint64_t boot_hash_ = 0;
  FailureLog failure_log_;
};

}  // namespace stackbond
