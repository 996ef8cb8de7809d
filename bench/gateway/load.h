#pragma once

// The core and the owners of the gateway benchmark. They do the least work that loads a gateway like a real group.

#include <atomic>
#include <mutex>
#include <stop_token>

#include "lab/checker/histogram.h"
#include "lab/deployment/deployment.h"

namespace stackbond::lab {

// Packets of 64 bytes toward one subscriber, toward unassigned addresses, or from one site.
enum class FloodKind : uint8_t { none, subscriber, unassigned, upstream };

struct GatewayLoadOptions {
  double down_gbps = 4;
  // The default is the ratio of the busy-hour mix.
  double up_packets_per_down_packet = 0.31;
  uint32_t bundle_count = 5000;
  uint32_t trunk_count = 6;
  uint32_t core_thread_count = 2;
  uint32_t owner_thread_count = 2;
  FloodKind flood = FloodKind::none;
  double flood_packet_rate = 2e6;
  uint32_t flood_thread_count = 2;
};

// One direction, without the flood.
struct TrafficCounts {
  std::atomic<uint64_t> offered_count = 0;
  std::atomic<uint64_t> packet_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  std::mutex mutex;
  // From the sender to the receiver, taken from the oldest packet of each batch.
  Histogram delays;
};

// Loads the shards of gateway 0 with the packet sizes of the busy-hour mix, over bundles with a Zipf distribution.
class GatewayLoad {
 public:
  GatewayLoad(const Deployment& deployment, const GatewayLoadOptions& options);

  // Each runs one thread until `stop_token` stops it. `index` is below the thread count of its role.
  void run_core(const std::stop_token& stop_token, uint32_t index);
  void run_owners(const std::stop_token& stop_token, uint32_t index);
  void run_flood(const std::stop_token& stop_token, uint32_t index);

  [[nodiscard]] bool is_claimed() const { return claimed_count_ > options_.bundle_count; }

  TrafficCounts down;
  TrafficCounts up;
  std::atomic<uint64_t> flood_packet_count = 0;

 private:
  class Owner;

  struct HeldShard {
    PoolBlock block;
    SocketAddress trunk_address;
  };

  // The bundle with the index `bundle_count` is the one of the flood.
  [[nodiscard]] const HeldShard& get_shard(uint32_t bundle_index) const {
    return shards_[bundle_index % shards_.size()];
  }
  [[nodiscard]] uint32_t get_site_address(uint32_t bundle_index) const {
    return get_shard(bundle_index).block.ipv4_prefix.address.to_ipv4() + 2 +
           bundle_index / static_cast<uint32_t>(shards_.size());
  }

  const Deployment& deployment_;
  GatewayLoadOptions options_;
  std::vector<HeldShard> shards_;
  std::atomic<uint32_t> claimed_count_ = 0;
};

}  // namespace stackbond::lab
