#pragma once

#include "agent/daemon/agent_config.h"
#include "agent/daemon/forwarding_block.h"
#include "agent/daemon/outage_timer.h"
#include "agent/daemon/record_file.h"
#include "agent/daemon/route_overrides.h"
#include "agent/daemon/site_interface.h"

namespace stackbond {

// Applies the session's addresses and the outage policy to the router's routes and its LAN interface.
class SiteRouting {
 public:
  // Both arguments must outlive this object.
  SiteRouting(const AgentConfig& config, SiteInterface& site_interface, TimePoint now);
  SiteRouting(const SiteRouting&) = delete;
  SiteRouting& operator=(const SiteRouting&) = delete;
  ~SiteRouting() { record_file_.poll(timer_.get_record(), distant_past); }

  // Lifts the forwarding block, unless the subscriber is refused. Any other exit of the agent leaves the block.
  void handle_stop();

  // Nothing means that the site has no session, or that its lease has expired.
  void set_addresses(const std::optional<SubscriberAddresses>& addresses, TimePoint now);
  void handle_refusal(RefusalReason reason, TimePoint now) { timer_.handle_refusal(reason, now); }
  // Undoes the changes of other programs, and applies those of `config`. Call it when an interface, an address, a
  // route, a rule or `config` has changed.
  void restore_configuration();
  // Ends a fallback that `contact` has outdated. Call it before a packet is written to the device, because
  // reverse-path filtering drops the packet while the device has no routes.
  void prepare_delivery(const OwnerContact& contact, TimePoint now) {
    if (lan_route_ == LanRoute::uplink) poll(contact, now);
  }
  // Returns the next deadline.
  TimePoint poll(const OwnerContact& contact, TimePoint now);

  // Returns the /64 that the LAN may use, or 0.
  [[nodiscard]] uint64_t get_lan_prefix() const { return lan_prefix_; }
  [[nodiscard]] LanRoute get_lan_route() const { return lan_route_; }
  [[nodiscard]] const OutageRecord& get_outage_record() const { return timer_.get_record(); }

 private:
  void update_lan_route(TimePoint now);
  void update_route_overrides(std::optional<LanRoute> lan_route);
  void update_lan_prefix();
  void change_lan_address(void (Netlink::*operation)(unsigned, const IpPrefix&));

  const AgentConfig& config_;
  SiteInterface& site_interface_;
  FailureLog failure_log_;
  RecordFile<OutageRecord> record_file_;
  OutageTimer timer_;
  // The IPv6 prefix on the LAN interface, or 0. At first it is what the previous agent may have left there.
  uint64_t lan_prefix_ = timer_.get_record().ipv6_prefix;
  std::string lan_interface_ = config_.lan_interface;
  bool has_addresses_ = false;
  LanRoute lan_route_ = LanRoute::blocked;
};

}  // namespace stackbond
