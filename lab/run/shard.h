#pragma once

#include <deque>

#include "lab/deployment/core_sockets.h"
#include "lab/run/core_inbox.h"
#include "lab/run/generator_report.h"
#include "lab/run/sizing.h"
#include "lab/run/workload_loop.h"
#include "net/udp_receiver.h"
#include "net/udp_sender.h"

namespace stackbond::lab {

// What the threads of a generator share.
struct ShardEnvironment {
  const RunPlan& plan;
  const Deployment& deployment;
  RunSizing sizing;
  // Indexed by site.
  std::vector<Subscriber> subscribers;
  absl::flat_hash_map<uint32_t, BundleId> bundle_ids_by_address;
  // Indexed by thread.
  std::deque<CoreInbox> inboxes;
};

// One thread of the generator. It connects a Workload to sockets, and is the core for its own sites.
class Shard final : public WorkloadLoop {
 public:
  Shard(ShardEnvironment& environment, size_t index, EventSink& sink);

  // Call these two after the thread has ended. The second result is indexed by gateway.
  [[nodiscard]] ShardStatistics get_statistics() const;
  [[nodiscard]] std::vector<CoreStatistics> get_core_statistics() const;
  // Thread-safe.
  [[nodiscard]] double get_interrupt_seconds() const { return core_sender_.get_interrupt_seconds(); }

 private:
  void send_site_datagram(const DatagramPath& path, ByteView datagram) override;
  void send_core_packet(size_t site_index, ByteView packet) override;
  void flush_output() override;

  void read_core_datagrams(size_t gateway_index, UdpReceiver& receiver);
  void read_site_socket();
  void read_core_packets();
  void post_inbox_batches();
  void read_inbox();

  ShardEnvironment& environment_;
  size_t index_;
  UdpReceiver receiver_;
  UdpSocket site_socket_;
  std::unique_ptr<FrameSocket> frame_socket_;
  UdpSender site_sender_;
  CoreSender core_sender_;
  // Without Geneve.
  std::optional<CorePacketReceiver> core_receiver_;
  // Indexed by site: the gateway of its latest Geneve datagram.
  std::vector<std::optional<uint8_t>> source_indexes_;
  // Exists if a fault can move a gateway's bundles. Thread 0 then reads every Geneve socket, to keep the order of
  // arrival.
  std::optional<UdpReceiver> previous_gateway_receiver_;
  // Indexed by thread.
  std::vector<Bytes> inbox_batches_;
  ShardStatistics statistics_;
  std::vector<CoreStatistics> core_statistics_;
};

}  // namespace stackbond::lab
