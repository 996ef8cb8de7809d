#pragma once

#include <set>
#include <string>

#include "base/time.h"
#include "net/netlink.h"

namespace stackbond {

// Returns why the host could drop a packet for the device `interface_index` after its write has succeeded, as a
// predicate for the subject "the gateway". Empty if every qdisc of that device and its lower devices drops at the tail,
// and every drop reaches the sender.
std::string find_silent_drop_cause(const std::vector<NetworkDevice>& devices, const std::vector<Qdisc>& qdiscs,
                                   unsigned interface_index);

// Keeps a device and its lower devices, such as the cards of a bond, from changing or silently dropping packets. It
// turns LRO off, and replaces each qdisc that drops accepted packets and is no shaper with `pfifo_fast`.
class DeviceGuard {
 public:
  explicit DeviceGuard(std::string device_name) : device_name_(std::move(device_name)) {}

  // Call it periodically. Returns the latest result of find_silent_drop_cause(). It may wait for the kernel's RTNL
  // lock, and logs an error instead of throwing it.
  const std::string& check_devices();
  // Returns the devices for a QdiscMonitor: all, unless none has a qdisc with a lock.
  [[nodiscard]] const std::set<unsigned>& get_monitored_indexes() const { return monitored_indexes_; }

 private:
  void correct_device(const NetworkDevice& device, std::vector<Qdisc>& qdiscs);
  void log_error(const std::exception& error);

  std::string device_name_;
  Netlink netlink_;
  TimePoint next_check_time_ = distant_past;
  std::string silent_drop_cause_;
  std::set<unsigned> monitored_indexes_;
  std::string logged_error_;
};

}  // namespace stackbond
