#pragma once

#include <deque>
#include <thread>

#include "lab/deployment/core_ring.h"
#include "lab/deployment/fabric.h"
#include "lab/deployment/routing_table.h"
#include "net/event_loop.h"
#include "net/udp_receiver.h"

namespace stackbond::lab {

// The core's router. It learns what each gateway announces from that host's kernel tables, as BIRD does, notices a lost
// link or host as BFD does, and returns the gateways' path probes. Thread-safe.
class CoreRouter {
 public:
  // What `stackbondctl init` configures for a gateway.
  static constexpr Duration bfd_timeout = 200ms;

  // `options` and `fabric` must outlive the router.
  CoreRouter(const DeploymentOptions& options, Fabric& fabric);

  void apply_fault_effects(const FaultEffects& effects);

  [[nodiscard]] const SharedRoutingTable& get_routes() const { return routes_; }
  // With Geneve: the socket that receives the upstream packets of all gateways.
  [[nodiscard]] const UdpSocket& get_geneve_socket() const { return sockets_.at(1); }
  // Returns null with Geneve, or if the kernel of the core answers the sites.
  [[nodiscard]] CoreRing* find_ring() const { return ring_.get(); }
  [[nodiscard]] std::optional<std::string> find_failure() const;

 private:
  struct Peer {
    explicit Peer(const NetworkNamespace& host);

    std::optional<InterfaceMonitor> monitor;
    RouteSocket tables;
    // The kernel table and the metric of each prefix, as the session last reported them. They stand for the length of
    // the AS path and the MED, so the lowest pair is preferred.
    std::map<PrefixKey, std::pair<uint8_t, uint32_t>> announcements;
    // The kernel reports a device's end before it removes the routes, so the tables are read repeatedly until then.
    TimePoint read_deadline = distant_past;
    // When BFD's packets stopped, or no_deadline.
    TimePoint link_loss_time = no_deadline;
  };

  void run_router(const std::stop_token& stop_token);
  void return_probes(const std::stop_token& stop_token) const;
  void update_announcements(size_t index, const FaultEffects& effects, TimePoint now);
  [[nodiscard]] GatewayRouteMap select_routes() const;
  void install_routes(const FaultEffects& effects);

  const DeploymentOptions& options_;
  Fabric& fabric_;
  std::deque<Peer> peers_;
  // With Geneve: for probes, and for all other datagrams.
  std::vector<UdpSocket> sockets_;
  std::unique_ptr<CoreRing> ring_;
  // Only the thread uses these two.
  GatewayRouteMap selected_routes_;
  std::set<size_t> unreachable_indexes_;
  SharedRoutingTable routes_;
  Notifier fault_notifier_;
  mutable std::mutex mutex_;
  FaultEffects effects_;
  std::optional<std::string> failure_;
  std::jthread probe_thread_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
