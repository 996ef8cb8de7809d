#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "base/io.h"
#include "lab/deployment/fault_effects.h"
#include "lab/scenario/random_stream.h"
#include "lab/simulator/event_queue.h"

namespace stackbond::lab {

// One way, between a gateway and the core.
inline constexpr Duration core_link_delay = 100us;

// With the IPv4 header and the timestamp option.
inline constexpr size_t tcp_header_size = 52;

// Applies to everything that a host sends or receives, except on a gateway's link to the core.
struct Degradation {
  // Each packet is delayed by a uniform share of this, which reorders datagrams.
  Duration max_delay{};
  double loss_probability = 0;
  double duplication_probability = 0;
};

// Returns the inverse of FabricHost::get_address().
FabricHost get_fabric_host(const IpAddress& address);
std::string get_host_name(FabricHost host);

// The network between servers, gateways and the sites' side.
class FabricModel {
 public:
  struct HostState {
    bool has_power = true;
    bool is_paused = false;
    std::optional<Degradation> degradation;
  };
  using Receiver = std::function<void(const DatagramPath& path, Bytes datagram)>;
  // Returns the lane on which a host receives the datagrams for one of its addresses.
  using LaneSelector = std::function<LaneIndex(const SocketAddress& address)>;

  FabricModel(EventQueue& events, uint64_t seed);

  [[nodiscard]] HostState& get_host_state(FabricHost host) { return hosts_[get_host_index(host)]; }
  [[nodiscard]] const HostState& get_host_state(FabricHost host) const { return hosts_[get_host_index(host)]; }
  void set_zones(const HostLayout& layout, const ZoneSettings& zones);
  void set_zone_round_trip(Duration round_trip) { zones_.round_trip = round_trip; }
  void set_blocked_pairs(const HostPairs& pairs);
  void set_filters(std::vector<PacketFilter> filters) { filters_ = std::move(filters); }

  // True if both hosts have power and no partition drops the packets.
  [[nodiscard]] bool is_reachable(FabricHost source, FabricHost destination) const;
  [[nodiscard]] bool is_connected(FabricHost first, FabricHost second) const {
    return is_reachable(first, second) && is_reachable(second, first);
  }
  [[nodiscard]] bool is_running(FabricHost host) const {
    return get_host_state(host).has_power && !get_host_state(host).is_paused;
  }

  // Counts partitions, filters and degradations.
  [[nodiscard]] double get_loss_probability(FabricHost source, FabricHost destination,
                                            const PacketTraits& packet) const;
  bool draw_loss(FabricHost source, FabricHost destination, const PacketTraits& packet);
  // True if small TCP segments to and from `port` can pass.
  [[nodiscard]] bool is_port_connected(FabricHost client, FabricHost server, uint16_t port) const;
  Duration draw_segment_delay(FabricHost source, FabricHost destination) {
    return get_zone_delay(source, destination) + draw_delay(get_degradation(source, destination));
  }
  // One way. It is 0 within a zone.
  [[nodiscard]] Duration get_zone_delay(FabricHost source, FabricHost destination) const {
    return is_between_zones(source, destination) ? zones_.round_trip / 2 : Duration{};
  }

  // Without `select_lane` the receiver runs on the main queue.
  void set_receiver(FabricHost host, Receiver receiver, LaneSelector select_lane = {}) {
    endpoints_[get_host_index(host)] = {std::move(receiver), std::move(select_lane)};
  }
  // `path` is the sender's view. The receiver gets its own.
  void send_datagram(FabricHost source, FabricHost destination, const DatagramPath& path, Bytes datagram);

  // Counts an IP packet that has left `source`.
  void count_packet(FabricHost source, FabricHost destination, size_t size) {
    if (is_between_zones(source, destination)) lanes_.get_current().cross_zone_bytes += size;
  }
  [[nodiscard]] uint64_t sum_cross_zone_bytes() const;
  // Returns a hash of the time, the size and the last bytes of every datagram so far.
  [[nodiscard]] uint64_t get_traffic_digest() const;

 private:
  struct Endpoint {
    Receiver receiver;
    LaneSelector select_lane;
  };

  struct LaneState {
    RandomStream random;
    uint64_t traffic_digest = 0;
    uint64_t cross_zone_bytes = 0;
  };

  static constexpr size_t hosts_per_role = 256;
  static constexpr size_t host_count = (static_cast<size_t>(FabricHost::Role::management) + 1) * hosts_per_role;

  static size_t get_host_index(FabricHost host) { return static_cast<size_t>(host.role) * hosts_per_role + host.index; }
  static size_t get_pair_index(FabricHost source, FabricHost destination) {
    return get_host_index(source) * host_count + get_host_index(destination);
  }
  [[nodiscard]] bool is_between_zones(FabricHost source, FabricHost destination) const {
    return layout_.zone_count > 1 && layout_.is_between_zones(source, destination);
  }
  [[nodiscard]] Degradation get_degradation(FabricHost source, FabricHost destination) const;
  Duration draw_delay(const Degradation& degradation);
  void schedule_arrival(Duration delay, FabricHost destination, const DatagramPath& path, Bytes datagram);

  EventQueue& events_;
  PerLane<LaneState> lanes_;
  std::vector<HostState> hosts_{host_count};
  std::vector<Endpoint> endpoints_{host_count};
  HostLayout layout_;
  ZoneSettings zones_;
  std::vector<PacketFilter> filters_;
  // Indexed by get_pair_index().
  std::vector<bool> is_blocked_ = std::vector<bool>(host_count * host_count);
};

// Holds a thread's datagrams until it transmits.
class FabricSender final : public DatagramSender {
 public:
  // Every datagram goes to `destination`, or without one to the host of its remote address.
  FabricSender(FabricModel& fabric, FabricHost source, std::optional<FabricHost> destination = {})
      : fabric_(fabric), source_(source), destination_(destination) {}

  MutableByteView append_datagram(const DatagramPath& path, size_t size) override {
    return datagrams_.emplace_back(path, Bytes(size)).second;
  }
  void transmit_datagrams();
  void discard_datagrams() { datagrams_.clear(); }

 private:
  FabricModel& fabric_;
  FabricHost source_;
  std::optional<FabricHost> destination_;
  std::vector<std::pair<DatagramPath, Bytes>> datagrams_;
};

}  // namespace stackbond::lab
