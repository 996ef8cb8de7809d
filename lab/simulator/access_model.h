#pragma once

#include <map>

#include "lab/simulator/bulk_tcp_model.h"
#include "lab/simulator/fault_scheduler.h"
#include "lab/simulator/rotation.h"
#include "lab/workload/channel_addresses.h"
#include "lab/workload/workload.h"

namespace stackbond::lab {

// Connects the Workload of one lane to a group: its sites through the published address, and its core to the gateways.
class AccessShard final : private WorkloadNetwork {
 public:
  AccessShard(const RunPlan& plan, VirtualGroup& group, Rotation& rotation, const FaultScheduler& faults,
              EventSink& sink, size_t shard_index, size_t shard_count);

  // `path` is the site's view.
  void receive_site_datagram(const DatagramPath& path, Bytes datagram);
  void receive_core_packet(const CorePacket& packet);

 private:
  // `path` is the site's view.
  struct RecordedDatagram {
    Direction direction{};
    DatagramPath path;
    Bytes datagram;
  };

  // A uniform sample of the datagrams so far.
  struct Sample {
    uint64_t seen_count = 0;
    std::vector<RecordedDatagram> datagrams;
  };

  void send_site_datagram(const DatagramPath& path, ByteView datagram) override;
  void send_core_packet(size_t site_index, ByteView packet) override;
  void set_tcp_site_online(size_t site_index, bool is_online) override;
  void deliver_tcp_packet(size_t site_index, Direction direction, ByteView packet) override;

  void route_to_server(const DatagramPath& path, ByteView datagram);
  void deliver_site_datagram(const DatagramPath& path, Bytes datagram);
  void record_datagram(Direction direction, const DatagramPath& path, ByteView datagram);
  void replay_datagram();

  VirtualGroup& group_;
  Rotation& rotation_;
  const FaultScheduler& faults_;
  EventSink& sink_;
  RandomStream random_;
  SeededRandom agent_random_;
  HostClock clock_;
  VirtualThread thread_;
  // For each direction and DatagramType.
  std::map<std::pair<Direction, uint8_t>, Sample> samples_;
  Workload workload_;
  std::map<size_t, BulkTcpModel> tcp_models_;
};

// All sites, in one shard per lane.
class AccessModel {
 public:
  AccessModel(const RunPlan& plan, VirtualGroup& group, Rotation& rotation, const FaultScheduler& faults,
              EventSink& sink);

  void receive_core_packet(const CorePacket& packet);

 private:
  [[nodiscard]] size_t find_shard_index(const SocketAddress& channel_address) const;

  ChannelAddresses addresses_;
  std::vector<std::unique_ptr<AccessShard>> shards_;
};

}  // namespace stackbond::lab
