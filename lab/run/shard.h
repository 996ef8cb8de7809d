#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>
#include <stop_token>

#include "lab/checker/histogram.h"
#include "lab/deployment/deployment.h"
#include "lab/run/bulk_tcp_site.h"
#include "lab/run/core_inbox.h"
#include "lab/run/sizing.h"
#include "lab/workload/workload.h"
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

struct ShardStatistics {
  // How far the thread was behind its schedule, weighted by microseconds.
  Histogram lag;
  // Indexed by gateway.
  std::vector<uint64_t> core_packet_counts;
  uint64_t sent_datagram_count = 0;
  uint64_t received_datagram_count = 0;
  // Site datagrams that the kernel did not send, or dropped from a full receive buffer.
  uint64_t lost_datagram_count = 0;
  // Datagrams at the core that were not Geneve with the position of a provisioned bundle.
  uint64_t malformed_core_datagram_count = 0;
  double cpu_seconds = 0;
};

// One thread of the generator. It connects a Workload to sockets and the clock, and is the core for its own sites.
class Shard final : public WorkloadNetwork {
 public:
  Shard(ShardEnvironment& environment, size_t index, EventSink& sink);

  // Call this on the thread that will call run_workload().
  void prepare_thread() const;
  // Call it on the shard's thread.
  void run_workload(TimePoint start_time, const std::stop_token& stop_token);
  // Call it after the thread has ended.
  [[nodiscard]] ShardStatistics get_statistics() const;

  // These two are thread-safe.
  [[nodiscard]] size_t get_connected_count() const { return connected_count_.load(std::memory_order_relaxed); }
  // Returns the highest lag since the previous call.
  Duration take_recent_lag() { return recent_lag_.exchange({}, std::memory_order_relaxed); }

 private:
  void send_site_datagram(const DatagramPath& path, ByteView datagram) override;
  void send_core_packet(size_t site_index, ByteView packet) override;
  [[nodiscard]] bool is_path_broken(const DatagramPath& path) const override;
  void set_tcp_site_online(size_t site_index, bool is_online) override;
  void deliver_tcp_packet(size_t site_index, Direction direction, ByteView packet) override;

  void add_tcp_site(size_t site_index);
  template <typename Handler>
  void read_socket(const UdpSocket& socket, Handler handle_datagram);
  void read_site_socket();
  void read_core_socket(const UdpSocket& socket);
  void read_inbox();
  void record_lag(Duration lag, Duration weight);

  ShardEnvironment& environment_;
  size_t index_;
  EventSink& sink_;
  TimePoint start_time_;
  EventLoop loop_;
  UdpReceiver receiver_;
  UdpSocket site_socket_;
  UdpSender site_sender_;
  // Indexed by gateway.
  std::deque<UdpSender> core_senders_;
  // Indexed by site.
  std::vector<uint8_t> gateway_indexes_;
  // Indexed by thread.
  std::vector<Bytes> inbox_batches_;
  std::map<size_t, BulkTcpSite> tcp_sites_;
  SystemRandom random_;
  std::unique_ptr<Workload> workload_;
  ShardStatistics statistics_;
  std::atomic<size_t> connected_count_ = 0;
  std::atomic<Duration> recent_lag_{};
};

// Opens the core's socket for each gateway.
std::vector<UdpSocket> open_core_sockets(const Deployment& deployment);

}  // namespace stackbond::lab
