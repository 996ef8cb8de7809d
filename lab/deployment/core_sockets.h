#pragma once

// How a load generator plays the core behind the router, with any kind of port.

#include <linux/if_packet.h>

#include <deque>

#include "lab/deployment/deployment.h"
#include "lab/deployment/interrupt_meter.h"
#include "net/udp_sender.h"

namespace stackbond::lab {

// Sends one thread's downstream IPv4 packets to the gateways that the router selects.
class CoreSender {
 public:
  // `interrupt_meter` gets the gateways' receive interrupts of plain IP packets.
  explicit CoreSender(const Deployment& deployment, InterruptMeter* interrupt_meter = nullptr);

  void send_packet(ByteView packet);
  // The routes change only here, so that a previous gateway receives its packets first.
  void flush();

  // Indexed by gateway.
  [[nodiscard]] const std::vector<uint64_t>& get_sent_counts() const { return sent_counts_; }

 private:
  void send_frames();

  InterruptMeter* interrupt_meter_;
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

}  // namespace stackbond::lab
