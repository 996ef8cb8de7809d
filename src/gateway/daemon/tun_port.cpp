#include "gateway/daemon/tun_port.h"

namespace stackbond {

TunPort::TunPort(const std::string& device_name) : device_(device_name) {
  // Holds 40 ms of 400,000 packets per second.
  constexpr uint32_t queue_length = 16384;
  device_.bring_up(queue_length);
}

void TunPort::write_packets(std::span<CorePacket> packets) {
  for (CorePacket& packet : packets) packet.is_written = device_.write_packet(packet.packet);
}

bool TunPort::read_packets(size_t max_count, const std::function<void(ByteView)>& handle_packet) {
  return device_.read_packets(max_count, handle_packet);
}

}  // namespace stackbond
