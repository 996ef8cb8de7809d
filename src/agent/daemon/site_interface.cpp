#include "agent/daemon/site_interface.h"

#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include "net/socket_calls.h"

namespace stackbond {
namespace {

// The two halves of a default route take precedence over the uplinks' default routes, and a DHCP client that adds or
// replaces one of those does not collide with them.
std::vector<IpPrefix> split_default_routes(std::vector<IpPrefix> routes) {
  if (std::erase(routes, *IpPrefix::parse("0.0.0.0/0")) > 0)
    routes.insert(routes.end(), {*IpPrefix::parse("0.0.0.0/1"), *IpPrefix::parse("128.0.0.0/1")});
  // This one stays, for a daemon that advertises the router only while it has a default route. Its metric is unique.
  if (std::ranges::count(routes, *IpPrefix::parse("::/0")) > 0)
    routes.insert(routes.end(), {*IpPrefix::parse("::/1"), *IpPrefix::parse("8000::/1")});
  return routes;
}

bool is_interface_down(unsigned interface_index) {
  ifreq request{};
  return if_indextoname(interface_index, request.ifr_name) != nullptr &&
         ioctl(open_socket(IpAddress::from_ipv4(0), SOCK_DGRAM).get(), SIOCGIFFLAGS, &request) == 0 &&
         (request.ifr_flags & IFF_UP) == 0;
}

}  // namespace

SiteInterface::SiteInterface(const std::string& device_name, std::vector<IpPrefix> routes)
    : device_(device_name, /*allows_segmentation=*/true), configured_routes_(split_default_routes(std::move(routes))) {
  device_.bring_up(device_queue_length);
}

// A persistent device outlives the process, and must not keep an address that may be given to another subscriber.
SiteInterface::~SiteInterface() { remove_addresses(); }

void SiteInterface::configure_addresses(const SubscriberAddresses& addresses) {
  std::vector<IpPrefix> prefixes;
  if (addresses.ipv4_address != 0) prefixes.push_back({IpAddress::from_ipv4(addresses.ipv4_address), 32});
  if (addresses.ipv6_prefix != 0) prefixes.push_back({addresses.get_ipv6_address(), 128});
  if (prefixes == installed_addresses_) return;
  remove_addresses();
  installed_addresses_ = std::move(prefixes);
  for (const IpPrefix& address : installed_addresses_) spdlog::info("the site has the address {}", address.to_string());
  apply_to_prefixes(&Netlink::add_address, installed_addresses_);
  if (are_routes_enabled_) add_routes();
}

void SiteInterface::set_routes_enabled(bool are_enabled) {
  if (std::exchange(are_routes_enabled_, are_enabled) == are_enabled) return;
  if (are_enabled) return add_routes();
  apply_to_prefixes(&Netlink::remove_route, std::exchange(installed_routes_, {}));
}

void SiteInterface::set_routes(std::vector<IpPrefix> routes) {
  configured_routes_ = split_default_routes(std::move(routes));
  std::vector<IpPrefix> former_routes = std::exchange(installed_routes_, {});
  if (are_routes_enabled_) add_routes();
  std::erase_if(former_routes,
                [this](const IpPrefix& route) { return std::ranges::count(installed_routes_, route) > 0; });
  apply_to_prefixes(&Netlink::remove_route, former_routes);
}

void SiteInterface::add_routes() {
  for (const IpPrefix& address : installed_addresses_) {
    std::ranges::copy_if(configured_routes_, std::back_inserter(installed_routes_),
                         [&](const IpPrefix& route) { return route.address.is_ipv4() == address.address.is_ipv4(); });
  }
  apply_to_prefixes(&Netlink::add_route, installed_routes_);
}

void SiteInterface::restore_configuration() {
  failure_log_.run_step([this] {
    if (is_interface_down(device_.get_interface_index())) device_.bring_up(device_queue_length);
  });
  apply_to_prefixes(&Netlink::add_address, installed_addresses_);
  apply_to_prefixes(&Netlink::add_route, installed_routes_);
}

void SiteInterface::remove_addresses() {
  apply_to_prefixes(&Netlink::remove_route, std::exchange(installed_routes_, {}));
  apply_to_prefixes(&Netlink::remove_address, std::exchange(installed_addresses_, {}));
}

void SiteInterface::apply_to_prefixes(Operation operation, const std::vector<IpPrefix>& prefixes) {
  for (const IpPrefix& prefix : prefixes)
    failure_log_.run_step([&] { (netlink_.*operation)(device_.get_interface_index(), prefix); });
}

}  // namespace stackbond
