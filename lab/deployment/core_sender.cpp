#include "lab/deployment/core_sender.h"

#include <net/ethernet.h>

#include "wire/geneve.h"

namespace stackbond::lab {

CoreSender::CoreSender(const Deployment& deployment, InterruptMeter* interrupt_meter)
    : interrupt_meter_(interrupt_meter),
      routes_(deployment.get_core_router().get_routes()),
      sent_counts_(deployment.get_gateway_count()) {
  const DeploymentOptions& options = deployment.get_options();
  if (options.core_port == CorePortKind::geneve) {
    deployment.get_namespace(core_host).run_inside([&] {
      geneve_socket_ = std::make_unique<UdpSocket>(
          UdpOptions{.local_address = {core_host.get_address(), 0}, .is_fragmentation_allowed = true});
    });
    while (geneve_senders_.size() < sent_counts_.size()) {
      geneve_senders_.emplace_back(*geneve_socket_,
                                   UdpSenderOptions{options.servers.fabric_mtu - ipv4_and_udp_header_size});
    }
    return;
  }
  injector_ = std::make_unique<FrameInjector>(deployment.get_namespace(core_host));
}

void CoreSender::send_packet(ByteView packet) {
  if (!table_) table_ = routes_.get_table();
  const std::optional<size_t> index = table_->find_gateway(packet);
  if (!index || !table_->is_reachable(*index)) return;
  ++sent_counts_[*index];
  if (!geneve_senders_.empty()) {
    const GeneveDatagram datagram{.packet = packet};
    return write_geneve_datagram(datagram,
                                 geneve_senders_[*index].append_datagram({.remote = get_gateway_geneve_address(*index)},
                                                                         get_geneve_size(datagram)));
  }
  ByteWriter writer(injector_->append_frame(ETH_HLEN + packet.size()));
  writer.write_bytes(get_mac_address(get_gateway_host(*index)));
  writer.write_bytes(get_mac_address(core_host));
  writer.write(uint16_t{ETHERTYPE_IP});
  writer.write_bytes(packet);
  if (injector_->is_full()) send_frames();
}

// A packet that the kernel refuses is in sent_counts_ and reaches no gateway, which makes the run invalid.
void CoreSender::send_frames() {
  const auto send_batch = [this] { injector_->send_frames(); };
  interrupt_meter_ != nullptr ? interrupt_meter_->measure_interrupts(send_batch) : send_batch();
}

void CoreSender::flush() {
  for (UdpSender& sender : geneve_senders_) sender.flush();
  if (injector_ && !injector_->empty()) send_frames();
  table_.reset();
}

}  // namespace stackbond::lab
