#include "gateway/daemon/frame_writer.h"

#include <net/ethernet.h>
#include <netinet/in.h>

#include "net/socket_calls.h"

namespace stackbond {
namespace {

constexpr int packet_socket_buffer_size = 16 << 20;

uint16_t get_ether_type(ByteView packet) { return htons(packet[0] >> 4 == 4 ? ETHERTYPE_IP : ETHERTYPE_IPV6); }

}  // namespace

// With protocol 0 the socket receives nothing.
FrameWriter::FrameWriter(const CorePrograms& programs, size_t thread_index)
    : programs_(programs),
      thread_index_(thread_index),
      socket_(check_system_call(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "cannot open a packet socket (it needs CAP_NET_RAW)")) {
  set_buffer_sizes(socket_.get(), packet_socket_buffer_size);
  programs.add_writer(socket_.get(), thread_index);
}

void FrameWriter::write_packets(std::span<CorePacket* const> packets, unsigned interface_index, uint64_t link_address,
                                TimePoint deadline) {
  sockaddr_ll destination{
      .sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(interface_index), .sll_halen = ETH_ALEN};
  boost::endian::store_big_u48(destination.sll_addr, link_address);
  programs_.set_deadline(thread_index_, deadline);
  // A batch that ends early limits the next, so that a failing link does not cost a whole batch for each packet.
  for (size_t max_count = max_batch_frame_count; !packets.empty();) {
    const size_t count = write_batch(packets.first(std::min(packets.size(), max_count)), destination);
    packets = packets.subspan(count);
    max_count = std::min<size_t>(2 * count, max_batch_frame_count);
  }
}

size_t FrameWriter::write_batch(std::span<CorePacket* const> packets, sockaddr_ll& destination) {
  const std::span<core_frame> frames = programs_.get_frames(thread_index_);
  size_t frame_count = 1;
  for (; frame_count < packets.size() && packets[frame_count]->packet.size() <= max_packet_size; ++frame_count) {
    const ByteView packet = packets[frame_count]->packet;
    frames[frame_count].packet_size = static_cast<uint16_t>(packet.size());
    frames[frame_count].ether_type = get_ether_type(packet);
    copy_bytes(packet, frames[frame_count].packet);
  }
  core_thread& thread = programs_.get_thread(thread_index_);
  thread.frame_count = frame_count > 1 ? frame_count : 0;
  thread.sent_frame_count = thread.refused_frames = 0;
  const ByteView first = packets.front()->packet;
  destination.sll_protocol = get_ether_type(first);
  const ssize_t size = sendto(socket_.get(), first.data(), first.size(), 0,
                              reinterpret_cast<const sockaddr*>(&destination), sizeof destination);
  if (thread.sent_frame_count == 0) {
    if (size >= 0) packets.front()->result = WriteResult::written;
    return 1;
  }
  for (size_t index = 0; index < thread.sent_frame_count; ++index) {
    if ((thread.refused_frames >> index & 1) == 0) packets[index]->result = WriteResult::written;
  }
  return thread.sent_frame_count;
}

}  // namespace stackbond
