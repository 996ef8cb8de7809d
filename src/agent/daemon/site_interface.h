#pragma once

#include <string>
#include <vector>

#include "agent/daemon/failure_log.h"
#include "base/address.h"
#include "net/netlink.h"
#include "net/tun_device.h"

namespace stackbond {

// The agent's TUN device. It has the subscriber's addresses and the configured routes only during a session.
class SiteInterface {
 public:
  static constexpr uint32_t device_queue_length = 4096;

  // Throws std::system_error.
  SiteInterface(const std::string& device_name, std::vector<IpPrefix> routes);
  ~SiteInterface();

  // Replaces any earlier configuration. A step that fails, as IPv6 does on a host without it, is logged and skipped.
  void configure_addresses(const SubscriberAddresses& addresses);
  void remove_addresses();
  // The routes are enabled at first. While they are not, the device has only its addresses.
  void set_routes_enabled(bool are_enabled);
  // Adds the new routes before it removes the others.
  void set_routes(std::vector<IpPrefix> routes);
  // Adds again what another program has removed. It causes no notification if nothing is missing.
  void restore_configuration();

  [[nodiscard]] const std::vector<IpPrefix>& get_addresses() const { return installed_addresses_; }
  TunDevice& get_device() { return device_; }

 private:
  using Operation = void (Netlink::*)(unsigned, const IpPrefix&);

  void add_routes();
  void apply_to_prefixes(Operation operation, const std::vector<IpPrefix>& prefixes);

  TunDevice device_;
  Netlink netlink_;
  FailureLog failure_log_;
  std::vector<IpPrefix> configured_routes_;
  std::vector<IpPrefix> installed_addresses_;
  std::vector<IpPrefix> installed_routes_;
  bool are_routes_enabled_ = true;
};

}  // namespace stackbond
