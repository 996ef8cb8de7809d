#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "lab/simulator/virtual_process.h"
#include "ledger/shard_layout.h"

namespace stackbond::lab {

// The routing table of the simulated core, which follows the gateways' announcements as a router with BGP and BFD does.
class CoreRoutes {
 public:
  // `blocks` has one element for each shard, in order.
  CoreRoutes(EventQueue& events, std::deque<VirtualGateway>& gateways, std::vector<PoolBlock> blocks);

  // The core has no BGP session with these gateways.
  void set_unannounced_gateways(std::set<size_t> indexes) { unannounced_indexes_ = std::move(indexes); }
  // Sends the IPv4 `packet` to the gateway that its destination is routed to. A block that no gateway announces keeps
  // its last route, so that the checker can expect every packet at a gateway's host.
  void route_packet(ByteView packet);

  [[nodiscard]] const std::vector<PoolBlock>& get_blocks() const { return blocks_; }

 private:
  struct Peer {
    // Empty while the core has withdrawn them.
    GatewayRoutes routes;
    TimePoint last_session_time = distant_past;
  };

  // Indexes of gateways.
  struct ShardRoute {
    std::optional<size_t> block;
    std::optional<size_t> standby_probe;
  };

  void update_routes();
  [[nodiscard]] std::optional<size_t> select_gateway(const IpPrefix& prefix, std::optional<size_t> current_index) const;

  EventQueue& events_;
  std::deque<VirtualGateway>& gateways_;
  std::vector<PoolBlock> blocks_;
  std::set<size_t> unannounced_indexes_;
  std::vector<Peer> peers_;
  std::vector<ShardRoute> routes_;
};

}  // namespace stackbond::lab
