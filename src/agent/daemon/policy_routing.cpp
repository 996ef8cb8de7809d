#include "agent/daemon/policy_routing.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <system_error>

#include "agent/daemon/uplink_state.h"

namespace stackbond {
namespace {

std::optional<KernelRoute> find_default_route(const UplinkConfig& uplink, unsigned interface_index,
                                              const std::vector<KernelRoute>& main_routes, bool is_ipv4) {
  if (uplink.gateway && uplink.gateway->is_ipv4() == is_ipv4) {
    return KernelRoute{.destination = is_ipv4 ? IpAddress::from_ipv4(0) : IpAddress{},
                       .interface_index = interface_index,
                       .gateway = uplink.gateway};
  }
  std::optional<KernelRoute> best;
  for (const KernelRoute& route : main_routes) {
    if (route.prefix_length != 0 || route.destination.is_ipv4() != is_ipv4 || route.interface_index != interface_index)
      continue;
    if (!best || route.metric < best->metric) best = route;
  }
  return best;
}

}  // namespace

template <typename Function>
void PolicyRouting::log_failure(const Function& function) {
  try {
    function();
  } catch (const std::system_error& error) {
    if (logged_failures_.insert(error.what()).second) spdlog::error("{}", error.what());
  }
}

PolicyRouting::PolicyRouting(const AgentConfig& config, unsigned device_index)
    : config_(config), device_index_(device_index) {
  log_failure([this] { remove_leftovers(); });
  refresh_tables();
}

PolicyRouting::~PolicyRouting() { install_entries({}); }

uint32_t PolicyRouting::get_table_id(size_t channel_index) const {
  return config_.first_routing_table + static_cast<uint32_t>(channel_index);
}

void PolicyRouting::remove_leftovers() {
  for (const KernelRoute& route : tables_.list_routes()) {
    if (route.table_id >= get_table_id(0) && route.table_id < get_table_id(max_channel_count))
      tables_.remove_entry(route);
  }
  for (size_t index = 0; index < max_channel_count; ++index) {
    for (const bool is_ipv4 : {true, false}) {
      while (tables_.remove_entry(KernelRule{get_table_id(index), is_ipv4})) {
      }
    }
  }
}

void PolicyRouting::refresh_tables() {
  monitor_.discard_notifications();
  log_failure([this] {
    std::vector<KernelRoute> main_routes = tables_.list_routes();
    std::erase_if(main_routes, [](const KernelRoute& route) { return route.table_id != Netlink::main_table_id; });
    Entries entries;
    for (size_t index = 0; index < config_.uplinks.size(); ++index) {
      for (const bool is_ipv4 : {true, false}) plan_table(index, main_routes, is_ipv4, entries);
    }
    install_entries(std::move(entries));
  });
}

void PolicyRouting::plan_table(size_t channel_index, const std::vector<KernelRoute>& main_routes, bool is_ipv4,
                               Entries& entries) const {
  const UplinkConfig& uplink = config_.uplinks[channel_index];
  UplinkState state = read_uplink_state(uplink);
  std::erase_if(state.addresses, [&](const IpAddress& address) { return address.is_ipv4() != is_ipv4; });
  if (state.interface_index == 0 || state.addresses.empty()) return;
  const auto default_route = find_default_route(uplink, state.interface_index, main_routes, is_ipv4);
  if (!default_route) return;

  const uint32_t table_id = get_table_id(channel_index);
  entries.routes.insert({table_id, default_route->destination, 0, state.interface_index, default_route->gateway});
  entries.rules.insert({.table_id = table_id, .is_ipv4 = is_ipv4, .output_interface = uplink.interface});
  for (const IpAddress& address : state.addresses) entries.rules.insert({table_id, is_ipv4, address});

  // The main table keeps deciding for the LAN and for this uplink's own networks.
  std::set<unsigned> excluded_indexes{device_index_};
  for (const UplinkConfig& other : config_.uplinks) {
    if (!other.interface.empty() && other.interface != uplink.interface)
      excluded_indexes.insert(if_nametoindex(other.interface.c_str()));
  }
  for (const KernelRoute& route : main_routes) {
    if (route.prefix_length > 0 && route.destination.is_ipv4() == is_ipv4 &&
        !excluded_indexes.contains(route.interface_index)) {
      entries.routes.insert({table_id, route.destination, route.prefix_length});
    }
  }
}

// Adds every entry again, because the kernel deletes the routes of an interface that goes down without a notification.
void PolicyRouting::install_entries(Entries entries) {
  const auto replace_entries = [this](const auto& old_entries, const auto& new_entries) {
    for (const auto& entry : old_entries) {
      if (!new_entries.contains(entry)) log_failure([&] { tables_.remove_entry(entry); });
    }
    for (const auto& entry : new_entries) log_failure([&] { tables_.add_entry(entry); });
  };
  replace_entries(installed_.routes, entries.routes);
  replace_entries(installed_.rules, entries.rules);
  installed_ = std::move(entries);
}

}  // namespace stackbond
