#include "agent/daemon/site_routing.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

namespace stackbond {
namespace {

IpPrefix make_lan_address(uint64_t ipv6_prefix) {
  IpPrefix address{SubscriberAddresses{.ipv6_prefix = ipv6_prefix}.get_ipv6_address(), 64};
  ++address.address.bytes.back();
  return address;
}

void remove_address_from_other_interfaces(const IpPrefix& address, unsigned excluded_index) {
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> interfaces(if_nameindex(), if_freenameindex);
  if (!interfaces) throw_system_error("cannot list the interfaces");
  Netlink netlink;
  for (const auto* entry = interfaces.get(); entry->if_index != 0; ++entry) {
    if (entry->if_index == excluded_index) continue;
    try {
      netlink.remove_address(entry->if_index, address);
    } catch (const std::system_error& error) {
      // An interface without IPv6 gives ENXIO.
      if (error.code() != std::errc::no_such_device_or_address) throw;
    }
  }
}

}  // namespace

SiteRouting::SiteRouting(const AgentConfig& config, SiteInterface& site_interface, TimePoint now)
    : config_(config),
      site_interface_(site_interface),
      record_file_(load_outage_record(config.state_path, config.options.bundle_id),
                   std::bind_front(save_outage_record, config.state_path, config.options.bundle_id)),
      timer_(record_file_.get_record(), now) {
  // The interface that has the previous prefix is unknown: lan_interface may have changed, and `enrol` writes none.
  // Without lan_interface, the subscriber's own prefix stays, because the administrator may have assigned it.
  const uint64_t previous_prefix = load_lan_prefix(config.state_path);
  const bool is_own_prefix = previous_prefix == lan_prefix_;
  if (previous_prefix != 0 && (!is_own_prefix || !config.lan_interface.empty())) {
    const unsigned excluded_index = is_own_prefix ? if_nametoindex(config.lan_interface.c_str()) : 0;
    failure_log_.run_step(
        [&] { remove_address_from_other_interfaces(make_lan_address(previous_prefix), excluded_index); });
  }
  restore_configuration();
}

void SiteRouting::handle_stop() {
  const bool is_refused = timer_.get_record().is_refused;
  set_forwarding_blocked(config_, is_refused, failure_log_);
  update_route_overrides(is_refused ? std::optional(LanRoute::blocked) : std::nullopt);
}

void SiteRouting::update_route_overrides(std::optional<LanRoute> lan_route) {
  const std::vector<IpPrefix>& addresses = site_interface_.get_addresses();
  const bool has_ipv4_address = !addresses.empty() && addresses.front().address.is_ipv4();
  set_route_overrides(config_, lan_route, site_interface_.get_device().get_interface_index(),
                      has_ipv4_address ? std::optional(addresses.front().address) : std::nullopt, failure_log_);
}

void SiteRouting::set_addresses(const std::optional<SubscriberAddresses>& addresses, TimePoint now) {
  has_addresses_ = addresses.has_value();
  if (addresses) {
    site_interface_.configure_addresses(*addresses);
    timer_.set_ipv6_prefix(addresses->ipv6_prefix);
  } else {
    site_interface_.remove_addresses();
  }
  update_lan_route(now);
  update_route_overrides(lan_route_);
  update_lan_prefix();
}

void SiteRouting::restore_configuration() {
  set_forwarding_blocked(config_, lan_route_ != LanRoute::uplink, failure_log_);
  site_interface_.restore_configuration();
  update_route_overrides(lan_route_);
  if (lan_interface_ != config_.lan_interface) change_lan_address(&Netlink::remove_address);
  lan_interface_ = config_.lan_interface;
  update_lan_prefix();
  change_lan_address(&Netlink::add_address);
}

// The prefix of a refused subscriber may go to another one, and no fallback needs it.
void SiteRouting::update_lan_prefix() {
  const OutageRecord& record = timer_.get_record();
  const uint64_t prefix = record.is_refused && !has_addresses_ ? 0 : record.ipv6_prefix;
  if (prefix == lan_prefix_) return;
  change_lan_address(&Netlink::remove_address);
  lan_prefix_ = prefix;
  change_lan_address(&Netlink::add_address);
}

void SiteRouting::change_lan_address(void (Netlink::*operation)(unsigned, const IpPrefix&)) {
  if (lan_prefix_ == 0 || lan_interface_.empty()) return;
  const unsigned interface_index = if_nametoindex(lan_interface_.c_str());
  if (interface_index == 0) return;
  failure_log_.run_step([&] { (Netlink().*operation)(interface_index, make_lan_address(lan_prefix_)); });
}

TimePoint SiteRouting::poll(const OwnerContact& contact, TimePoint now) {
  timer_.handle_contact(contact);
  update_lan_route(now);
  update_lan_prefix();
  return std::min(record_file_.poll(timer_.get_record(), now),
                  lan_route_ == LanRoute::uplink ? no_deadline : timer_.get_fallback_time());
}

void SiteRouting::update_lan_route(TimePoint now) {
  // The data caps have closed every channel, so the silence says nothing about the group.
  if (!config_.uplinks.empty() && std::ranges::none_of(config_.uplinks, &UplinkConfig::is_enabled))
    timer_.restart_delay(now);
  const LanRoute route = now >= timer_.get_fallback_time() ? LanRoute::uplink
                         : has_addresses_                  ? LanRoute::bundle
                                                           : LanRoute::blocked;
  const LanRoute previous = std::exchange(lan_route_, route);
  if (route == previous) return;
  site_interface_.set_routes_enabled(route != LanRoute::uplink);
  update_route_overrides(route);
  set_forwarding_blocked(config_, route != LanRoute::uplink, failure_log_);
  if (route == LanRoute::uplink) {
    spdlog::warn("the site has had no service for {} s, and falls back to its uplinks",
                 timer_.get_record().policy.fallback_delay_s);
  } else if (previous == LanRoute::uplink) {
    spdlog::info("the fallback to the uplinks has ended: lan_route={}", get_name(route));
  }
}

}  // namespace stackbond
