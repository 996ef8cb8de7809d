#include "agent/daemon/site_routing.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include "agent/daemon/forwarding_block.h"

namespace stackbond {

SiteRouting::SiteRouting(const AgentConfig& config, SiteInterface& site_interface, TimePoint now)
    : config_(config),
      site_interface_(site_interface),
      saved_record_(load_outage_record(config.state_path)),
      timer_(saved_record_, now) {
  set_forwarding_blocked(config_, true);
  refresh_lan_address();
}

SiteRouting::~SiteRouting() { set_forwarding_blocked(config_, timer_.get_record().is_refused); }

void SiteRouting::set_addresses(const std::optional<SubscriberAddresses>& addresses, TimePoint now) {
  has_addresses_ = addresses.has_value();
  // The routes and the block overlap, so that no packet leaves through an uplink between them.
  if (addresses) site_interface_.configure_addresses(*addresses);
  update_lan_route(now);
  if (!addresses) site_interface_.remove_addresses();
  if (!addresses || addresses->ipv6_prefix == timer_.get_record().ipv6_prefix) return;
  change_lan_address(&Netlink::remove_address);
  timer_.set_ipv6_prefix(addresses->ipv6_prefix);
  refresh_lan_address();
}

void SiteRouting::change_lan_address(void (Netlink::*operation)(unsigned, const IpPrefix&)) const {
  const SubscriberAddresses addresses{.ipv6_prefix = timer_.get_record().ipv6_prefix};
  if (addresses.ipv6_prefix == 0 || config_.lan_interface.empty()) return;
  const unsigned interface_index = if_nametoindex(config_.lan_interface.c_str());
  if (interface_index == 0) return;
  IpPrefix address{addresses.get_ipv6_address(), 64};
  ++address.address.bytes.back();
  try {
    (Netlink().*operation)(interface_index, address);
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
  }
}

TimePoint SiteRouting::poll(const OwnerContact& contact, TimePoint now) {
  timer_.handle_contact(contact);
  update_lan_route(now);
  if (std::exchange(saved_record_, timer_.get_record()) != timer_.get_record())
    save_outage_record(config_.state_path, saved_record_);
  return lan_route_ == LanRoute::uplink ? no_deadline : timer_.get_fallback_time();
}

void SiteRouting::update_lan_route(TimePoint now) {
  const LanRoute route = now >= timer_.get_fallback_time() ? LanRoute::uplink
                         : has_addresses_                  ? LanRoute::bundle
                                                           : LanRoute::blocked;
  const LanRoute previous = std::exchange(lan_route_, route);
  if (route == previous) return;
  site_interface_.set_routes_enabled(route != LanRoute::uplink);
  set_forwarding_blocked(config_, route == LanRoute::blocked);
  if (route == LanRoute::uplink) {
    spdlog::warn("the site has had no service for {} s, and falls back to its uplinks",
                 timer_.get_record().policy.fallback_delay_s);
  } else if (previous == LanRoute::uplink) {
    spdlog::info("the fallback to the uplinks has ended: lan_route={}", get_name(route));
  }
}

}  // namespace stackbond
