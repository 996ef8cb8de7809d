#pragma once

#include <string>

#include "base/time.h"
#include "net/netlink.h"

namespace stackbond {

// Keeps a device's qdiscs from dropping a packet after its write has succeeded, which would count as delivered.
class QdiscGuard {
 public:
  explicit QdiscGuard(std::string device_name) : device_name_(std::move(device_name)) {}

  // Call it periodically. It may wait for the kernel's RTNL lock, and logs an error instead of throwing it.
  void check_qdiscs();

 private:
  std::string device_name_;
  Netlink netlink_;
  TimePoint next_check_time_ = distant_past;
};

}  // namespace stackbond
