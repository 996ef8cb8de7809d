#pragma once

// The daemons, with virtual threads and a modelled network in place of the operating system.

#include <deque>
#include <memory>

#include "gateway/gateway.h"
#include "lab/simulator/modelled_store.h"
#include "lab/simulator/route_table.h"
#include "lab/simulator/stream_network.h"
#include "server/control_plane.h"
#include "server/worker.h"

namespace stackbond::lab {

// What the processes of one simulation share.
struct Infrastructure {
  Infrastructure(std::vector<FabricHost> ledger_hosts, uint64_t seed, size_t lane_count = 0, size_t thread_count = 1);

  RandomStream seeds;
  EventQueue events;
  FabricModel fabric;
  StreamNetwork streams;
  LedgerModel ledger;
};

// The one daemon on a host, across its restarts.
class VirtualProcess {
 public:
  VirtualProcess(Infrastructure& infrastructure, FabricHost host, size_t thread_count, double max_clock_drift);
  VirtualProcess(const VirtualProcess&) = delete;
  VirtualProcess& operator=(const VirtualProcess&) = delete;
  virtual ~VirtualProcess() = default;

  // A stop loses all memory and all output that was not transmitted.
  void set_running(bool is_running);

  // Like SIGTERM. The process may stop once is_finished(), which requires is_running().
  virtual void start_shutdown() {}
  [[nodiscard]] virtual bool is_finished() const { return true; }

  [[nodiscard]] bool is_running() const { return threads_.front().is_started(); }
  [[nodiscard]] FabricHost get_host() const { return host_; }
  [[nodiscard]] size_t get_thread_count() const { return threads_.size(); }
  [[nodiscard]] VirtualThread& get_thread(size_t index) { return threads_.at(index); }
  [[nodiscard]] uint64_t get_start_count() const { return start_count_; }

  // The ledger has the daemon's drain key.
  bool is_drained = false;

 protected:
  virtual void start_components() = 0;
  virtual void destroy_components() = 0;
  // The store's callbacks run on thread 0.
  [[nodiscard]] const HostClock& get_clock() const { return clock_; }
  Store& get_store() { return store_; }
  RandomSource& get_random() { return random_; }

 private:
  static std::deque<VirtualThread> make_threads(Infrastructure& infrastructure, FabricHost host, size_t thread_count,
                                                const HostClock& clock);

  FabricHost host_;
  HostClock clock_;
  SeededRandom random_;
  std::deque<VirtualThread> threads_;
  ModelledStore store_;
  uint64_t start_count_ = 0;
};

class VirtualServer final : public VirtualProcess {
 public:
  VirtualServer(Infrastructure& infrastructure, size_t index, ServerOptions options, double max_clock_drift);

  void start_shutdown() override;
  [[nodiscard]] bool is_finished() const override { return control_plane_->is_finished(); }
  // Requires is_running().
  [[nodiscard]] RouteState get_route_state() const { return control_plane_->get_route_state(); }
  [[nodiscard]] bool is_shutting_down() const { return is_shutting_down_; }
  [[nodiscard]] bool is_draining() const { return is_drained || is_shutting_down_; }

 private:
  struct WorkerSlot {
    WorkerSlot(Infrastructure& infrastructure, FabricHost host, VirtualThread& worker_thread);

    VirtualThread& thread;
    FabricSender site_sender;
    FabricSender tunnel_sender;
    StreamEndpoint trunks;
    size_t event_backlog = 0;
    size_t command_backlog = 0;
    std::unique_ptr<Worker> worker;
  };

  void start_components() override;
  void destroy_components() override;
  void start_worker(uint16_t index);
  void post_command(uint16_t worker_index, WorkerCommand command);
  void post_event(uint16_t worker_index, WorkerEvent event);
  void receive_datagram(const DatagramPath& path, Bytes datagram);

  ServerOptions options_;
  FabricSender control_sender_;
  StreamEndpoint management_streams_;
  std::optional<ChannelQuota> channel_quota_;
  std::deque<WorkerSlot> workers_;
  std::unique_ptr<ControlPlane> control_plane_;
  bool is_shutting_down_ = false;
};

// The routers, as a gateway's port sees them.
class CoreUplink {
 public:
  virtual ~CoreUplink() = default;
  [[nodiscard]] virtual uint32_t get_router_count() const = 0;
  [[nodiscard]] virtual IpAddress get_link_address(size_t gateway_index, size_t router_index,
                                                   RouteFamily family) const = 0;
  [[nodiscard]] virtual bool has_lost_uplink(size_t gateway_index) const = 0;
  virtual void send_packet(size_t gateway_index, size_t router_index, const CorePacket& packet) = 0;
};

class VirtualGateway final : public VirtualProcess, private CorePort {
 public:
  VirtualGateway(Infrastructure& infrastructure, size_t index, const GroupKeyring& group_key, std::string zone,
                 CoreUplink& uplink, double max_clock_drift);

  // The queue of a paused gateway overflows.
  void send_core_packet(ByteView packet, Duration delay);

  void start_shutdown() override;
  [[nodiscard]] bool is_finished() const override { return gateway_->is_finished(); }
  [[nodiscard]] const GatewayRoutes& get_routes() const { return routes_; }

 private:
  void start_components() override;
  void destroy_components() override;
  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override;
  [[nodiscard]] uint32_t get_router_count() const override { return uplink_.get_router_count(); }
  [[nodiscard]] bool has_lost_uplink(uint32_t /*router_index*/) const override {
    return uplink_.has_lost_uplink(get_host().index);
  }
  [[nodiscard]] std::optional<IpAddress> find_link_address(uint32_t router_index, bool is_ipv4) const override {
    return uplink_.get_link_address(get_host().index, router_index, is_ipv4 ? RouteFamily::ipv4 : RouteFamily::ipv6);
  }
  [[nodiscard]] std::optional<TimePoint> find_arrival_time(size_t /*packet_index*/) const override {
    return arrival_time_;
  }
  void add_destination(const IpPrefix& prefix, BundleId bundle_id) override {
    destinations_[{prefix.length, prefix.address}] = bundle_id;
  }

  GatewayOptions options_;
  const EventQueue& events_;
  TimePoint stop_time_ = distant_past;
  CoreUplink& uplink_;
  VirtualThread& thread_;
  StreamEndpoint streams_;
  std::unique_ptr<Gateway> gateway_;
  GatewayRoutes routes_;
  // By the length and the address of a prefix.
  std::map<std::pair<uint8_t, IpAddress>, BundleId> destinations_;
  size_t queued_count_ = 0;
  // Of the packet that the gateway is handling.
  TimePoint arrival_time_;
  std::map<BundleId, uint64_t> dropped_counts_;
};

}  // namespace stackbond::lab
