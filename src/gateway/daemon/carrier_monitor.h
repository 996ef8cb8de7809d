#pragma once

#include <set>

#include "base/time.h"
#include "net/netlink.h"

namespace stackbond {

// Follows the carrier of some interfaces through the kernel's notifications. Unlike a query, that waits for no lock.
class CarrierMonitor {
 public:
  // Throws std::system_error.
  explicit CarrierMonitor(std::set<unsigned> interface_indexes);

  // Returns `now` of the latest call before which an interface lacked its carrier, or distant_past.
  TimePoint read_last_loss_time(TimePoint now);

 private:
  NetlinkSocket socket_;
  std::set<unsigned> interface_indexes_;
  std::set<unsigned> failed_indexes_;
  TimePoint last_loss_time_ = distant_past;
};

}  // namespace stackbond
