#pragma once

// The core's routers, their BGP sessions with the gateways, and their links to them.

#include <deque>
#include <map>
#include <set>

#include "lab/simulator/simulation_plan.h"
#include "lab/simulator/virtual_process.h"

namespace stackbond::lab {

// What became of a downstream packet.
struct CoreDelivery {
  // Empty if no router had a route.
  std::optional<size_t> gateway_index;
  // It arrived at that gateway's interface.
  bool has_arrived = false;
};

class CoreModel final : public CoreUplink {
 public:
  // `core_port` receives the subscribers' packets that reach a router.
  CoreModel(const SimulationPlan& plan, Infrastructure& infrastructure, std::deque<VirtualGateway>& gateways,
            CorePort& core_port);

  // No router has a BGP session with the gateways of `unannounced_indexes`. `disturbances` are the active ones.
  // Call it at each start and end of any fault.
  void set_faults(std::set<size_t> unannounced_indexes, std::vector<Disturbance> disturbances);
  // A packet from the Internet enters at a working router, which its flow's hash selects.
  CoreDelivery route_packet(ByteView packet);
  [[nodiscard]] std::optional<size_t> find_gateway(size_t router_index, const IpAddress& address) const;
  // Returns whether the gateway has a link to a working router, and no blackhole.
  [[nodiscard]] bool is_connected(size_t gateway_index) const;

  [[nodiscard]] uint32_t get_router_count() const override { return static_cast<uint32_t>(routers_.size()); }
  [[nodiscard]] IpAddress get_link_address(size_t gateway_index, size_t router_index,
                                           RouteFamily family) const override;
  [[nodiscard]] bool has_lost_uplink(size_t gateway_index) const override;
  void send_packet(size_t gateway_index, size_t router_index, const CorePacket& packet) override;

 private:
  struct Announcement {
    RouteTable::NextHop next_hop;
    GatewayRoutes routes;

    friend bool operator==(const Announcement&, const Announcement&) = default;
  };

  struct Session {
    // Empty after the session's timeout.
    std::optional<GatewayRoutes> routes;
    TimePoint last_update_time = distant_past;
    // The latest that the router has queued for its tables.
    Announcement announcement;
  };

  struct Table {
    RouteTable routes;
    // With their arrival times, in order.
    std::deque<std::pair<TimePoint, Announcement>> pending_updates;
  };

  struct Router {
    // By gateway index and by RouteFamily.
    std::vector<Session> sessions;
    std::vector<Table> tables;
  };

  void update_routers();
  void update_session(size_t router_index, size_t gateway_index);
  void queue_announcement(size_t router_index, size_t gateway_index);
  [[nodiscard]] Duration find_route_delay(size_t router_index, RouteFamily family, size_t gateway_index) const;
  void apply_updates(size_t router_index, RouteFamily family);
  [[nodiscard]] std::optional<RouteTable::NextHop> find_next_hop(size_t router_index, const IpAddress& address) const;
  CoreDelivery forward_packet(size_t router_index, ByteView packet);
  [[nodiscard]] bool is_router_running(size_t router_index) const;
  [[nodiscard]] bool has_link(const RouteTable::NextHop& link) const;
  [[nodiscard]] Duration find_link_delay(const RouteTable::NextHop& link) const;
  // `direction` is inbound or outbound, as seen from the gateway.
  bool draw_link_loss(const RouteTable::NextHop& link, FaultDirection direction, ByteView packet, bool is_probe);

  Duration session_timeout_;
  Duration update_interval_;
  std::vector<Duration> extra_delays_;
  EventQueue& events_;
  FabricModel& fabric_;
  std::deque<VirtualGateway>& gateways_;
  CorePort& core_port_;
  std::vector<Router> routers_;
  std::set<size_t> unannounced_indexes_;
  std::vector<Disturbance> disturbances_;
  // By gateway index: when its uplink_failure began.
  std::map<size_t, TimePoint> uplink_failure_times_;
  TimePoint fault_change_time_;
};

}  // namespace stackbond::lab
