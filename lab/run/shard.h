#pragma once

#include <deque>

#include "lab/deployment/deployment.h"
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
  // Indexed by gateway. Any thread sends; the thread with the gateway's index modulo the thread count receives.
  std::vector<UdpSocket> core_sockets;
  // Indexed by thread.
  std::deque<CoreInbox> inboxes;
};

// One thread of the generator. It connects a Workload to sockets, and is the core for its own sites.
class Shard final : public WorkloadLoop {
 public:
  Shard(ShardEnvironment& environment, size_t index, EventSink& sink);

  // Call these two after the thread has ended. The second result is indexed by gateway.
  [[nodiscard]] ShardStatistics get_statistics() const;
  [[nodiscard]] const std::vector<CoreStatistics>& get_core_statistics() const { return core_statistics_; }

 private:
  void send_site_datagram(const DatagramPath& path, ByteView datagram) override;
  void send_core_packet(size_t site_index, ByteView packet) override;
  void flush_output() override;

  void read_core_datagrams(size_t gateway_index, UdpReceiver& receiver);
  void send_to_gateway(size_t gateway_index, ByteView packet);
  void read_site_socket();
  void read_core_socket(size_t gateway_index);
  void read_inbox();

  ShardEnvironment& environment_;
  size_t index_;
  UdpReceiver receiver_;
  UdpSocket site_socket_;
  std::unique_ptr<FrameSocket> frame_socket_;
  UdpSender site_sender_;
  // Indexed by gateway.
  std::deque<UdpSender> core_senders_;
  // Indexed by site: its home gateway.
  std::vector<uint8_t> gateway_indexes_;
  // Indexed by home gateway: where its packets go, and where the latest one came from.
  std::vector<size_t> holder_indexes_;
  std::vector<size_t> source_indexes_;
  // Exists if a fault can move a gateway's bundles. Thread 0 then reads every core socket, to keep the order of
  // arrival.
  std::optional<UdpReceiver> previous_gateway_receiver_;
  // Indexed by thread.
  std::vector<Bytes> inbox_batches_;
  ShardStatistics statistics_;
  std::vector<CoreStatistics> core_statistics_;
};

// Opens the core's socket for each gateway.
std::vector<UdpSocket> open_core_sockets(const Deployment& deployment);

}  // namespace stackbond::lab
