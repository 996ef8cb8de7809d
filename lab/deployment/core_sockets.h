#pragma once

// How a load generator plays the core behind the router, with any kind of port.

#include <linux/if_packet.h>

#include <atomic>
#include <deque>

#include "lab/deployment/deployment.h"
#include "net/udp_sender.h"

namespace stackbond::lab {

// Sends one thread's downstream IPv4 packets to the gateways that the router selects.
class CoreSender {
 public:
  explicit CoreSender(const Deployment& deployment);

  void send_packet(ByteView packet);
  // The routes change only here, so that a previous gateway receives its packets first.
  void flush();

  // Indexed by gateway.
  [[nodiscard]] const std::vector<uint64_t>& get_sent_counts() const { return sent_counts_; }
  // Returns the CPU time of the system calls that send plain IP packets. The kernel runs the gateway's receive
  // interrupt inside them, so this is an upper bound of that. Thread-safe.
  [[nodiscard]] double get_interrupt_seconds() const { return interrupt_seconds_; }

 private:
  void send_frames();

  const SharedRoutingTable& routes_;
  std::shared_ptr<const RoutingTable> table_;
  std::vector<uint64_t> sent_counts_;
  // With Geneve. The senders are indexed by gateway.
  std::unique_ptr<UdpSocket> geneve_socket_;
  std::deque<UdpSender> geneve_senders_;
  // With plain IP.
  FileDescriptor packet_socket_;
  std::vector<sockaddr_ll> gateway_addresses_;
  Bytes buffer_;
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> messages_;
  std::atomic<double> interrupt_seconds_ = 0;
};

// Receives a share of the plain IPv4 packets that the gateways write to core_ipv4_prefix. The receivers of a deployment
// divide them by their source address, so each site's packets stay in their order of arrival.
class CorePacketReceiver {
 public:
  explicit CorePacketReceiver(const Deployment& deployment);
  CorePacketReceiver(const CorePacketReceiver&) = delete;
  CorePacketReceiver& operator=(const CorePacketReceiver&) = delete;

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  // Returns an empty batch if no packet is queued. The result is valid until the next call.
  std::span<const ByteView> receive_batch();
  // Returns the packets that found the socket full since the previous call.
  [[nodiscard]] uint64_t take_drop_count() const;

 private:
  static constexpr size_t batch_size = 64;

  FileDescriptor socket_;
  Bytes buffer_ = Bytes(batch_size * max_packet_size);
  std::array<iovec, batch_size> vectors_{};
  std::array<mmsghdr, batch_size> messages_{};
  std::vector<ByteView> packets_;
};

double read_thread_cpu_seconds();

}  // namespace stackbond::lab
