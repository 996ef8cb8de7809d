#pragma once

#include <deque>

#include "lab/deployment/deployment.h"
#include "lab/deployment/frame_injector.h"
#include "lab/deployment/interrupt_meter.h"
#include "net/udp_sender.h"

namespace stackbond::lab {

// Sends one thread's downstream IPv4 packets to the gateways that the router selects.
class CoreSender {
 public:
  // `interrupt_meter` gets the gateways' receive interrupts of plain IP packets.
  explicit CoreSender(const Deployment& deployment, InterruptMeter* interrupt_meter = nullptr);

  void send_packet(ByteView packet);
  // The routes change only here, so that a previous gateway receives its packets first. The next packet reads them,
  // because this thread may sleep until then.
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
  std::unique_ptr<FrameInjector> injector_;
};

}  // namespace stackbond::lab
