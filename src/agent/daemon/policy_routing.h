#pragma once

#include <set>

#include "agent/daemon/agent_config.h"
#include "agent/daemon/failure_log.h"
#include "agent/daemon/routing_tables.h"

namespace stackbond {

// Gives each channel that names an interface a routing table with that uplink's default route, and selects it for
// packets that are bound to the interface or have its address as their source. Replies then leave by the uplink on
// which the request arrived, and strict reverse-path filtering accepts the channel's datagrams.
class PolicyRouting {
 public:
  // Removes what a killed agent has left in its tables. `config` must outlive this object.
  PolicyRouting(const AgentConfig& config, unsigned device_index);
  PolicyRouting(const PolicyRouting&) = delete;
  PolicyRouting& operator=(const PolicyRouting&) = delete;
  // Removes the routes and the rules.
  ~PolicyRouting();

  // Readable when an interface, an address or a route has changed. Call refresh_tables() then.
  [[nodiscard]] int get_descriptor() const { return monitor_.get_descriptor(); }
  // A step that fails is logged and skipped.
  void refresh_tables();
  // Refreshes the tables if one of an uplink's equivalent IPv6 routers has changed its reachability, and solicits the
  // unreachable ones. Returns the next deadline.
  TimePoint poll(TimePoint now);
  // While enabled, the main table has a last default route through one uplink that has the key `gateway`.
  void set_fallback_enabled(bool is_enabled);

 private:
  struct Entries {
    std::set<KernelRoute> routes;
    std::set<KernelRule> rules;
  };

  [[nodiscard]] uint32_t get_table_id(size_t table_index) const;
  [[nodiscard]] uint32_t get_fallback_metric() const;
  void remove_leftovers();
  void remove_routes_with_cleared_source(const std::vector<KernelRoute>& kernel_routes);
  std::set<KernelHop> find_unresolved_routers();
  void plan_tables(const std::vector<KernelRoute>& main_routes, bool is_ipv4, Entries& entries) const;
  void install_entries(Entries entries);

  const AgentConfig& config_;
  unsigned device_index_;
  InterfaceMonitor monitor_{InterfaceMonitor::Scope::with_routes};
  RoutingTables tables_;
  Entries installed_;
  // The gateways of the IPv6 default routes that share their interface and metric with another one.
  std::set<KernelHop> equivalent_routers_;
  // A subset of `equivalent_routers_`.
  std::set<KernelHop> unresolved_routers_;
  TimePoint next_router_check_time_ = distant_past;
  bool is_fallback_enabled_ = false;
  FailureLog failure_log_;
};

}  // namespace stackbond
