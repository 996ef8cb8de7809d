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
  // its last route while that process runs, so that the checker can expect those packets to be counted.
  void route_packet(ByteView packet);
  // Reports every shard's gateway, or 0, now and after each change.
  void observe_routes(std::function<void(ShardId, GatewayId)> handle_route);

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
    // Of the process that last announced the block.
    uint64_t start_count = 0;
  };

  void update_routes();
  void report_route(size_t shard_index) const;
  [[nodiscard]] std::optional<size_t> select_gateway(const IpPrefix& prefix, std::optional<size_t> current_index) const;

  EventQueue& events_;
  std::deque<VirtualGateway>& gateways_;
  std::vector<PoolBlock> blocks_;
  std::set<size_t> unannounced_indexes_;
  std::vector<Peer> peers_;
  std::vector<ShardRoute> routes_;
  std::function<void(ShardId, GatewayId)> handle_route_;
};

}  // namespace stackbond::lab
