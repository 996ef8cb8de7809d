#pragma once

#include <deque>

#include "lab/deployment/core_sender.h"
#include "lab/run/core_reader.h"
#include "lab/run/generator_report.h"
#include "lab/run/site_rings.h"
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
  // These two are indexed by site.
  std::vector<Subscriber> subscribers;
  std::vector<uint16_t> thread_indexes = assign_sites(plan, sizing.thread_count);
  CoreReader core_reader{deployment, subscribers, thread_indexes};
  // Null if a fault filters packets with nftables.
  std::unique_ptr<SiteRings> site_rings;
  // Without Geneve.
  std::unique_ptr<InterruptMeter> interrupt_meter;
};

// One thread of the generator. It connects a Workload to sockets, and is the core for its own sites.
class Shard final : public WorkloadLoop {
 public:
  Shard(ShardEnvironment& environment, size_t index, EventSink& sink);

  // Call these two after the thread has ended. The second result is indexed by gateway.
  [[nodiscard]] ShardStatistics get_statistics() const;
  [[nodiscard]] const std::vector<uint64_t>& get_core_packet_counts() const { return core_sender_.get_sent_counts(); }

 private:
  void send_site_datagram(const DatagramPath& path, ByteView datagram) override;
  void send_core_packet(size_t site_index, ByteView packet) override;
  void flush_output() override;

  void handle_site_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint now);
  void read_inbox();

  CoreInbox& inbox_;
  UdpReceiver receiver_;
  UdpSocket site_socket_;
  std::unique_ptr<FrameSocket> frame_socket_;
  UdpSender site_sender_;
  CoreSender core_sender_;
  ShardStatistics statistics_;
};

}  // namespace stackbond::lab
