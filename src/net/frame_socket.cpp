#include "net/frame_socket.h"

#include <net/ethernet.h>
#include <netinet/in.h>
#include <netinet/udp.h>

#include <random>

#include "net/offload_header.h"
#include "net/socket_calls.h"
#include "net/udp_socket.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

// With the kernel's metadata, such a frame fits the largest slab object of 8 KiB, which costs less than separate pages.
constexpr size_t max_linear_size = 7800;

}  // namespace

// With protocol 0 the socket receives nothing.
FrameSocket::FrameSocket()
    : descriptor_(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                    "cannot open a packet socket (it needs CAP_NET_RAW)")),
      next_identification_(static_cast<uint16_t>(std::random_device()())) {
  set_socket_option(descriptor_.get(), SOL_PACKET, PACKET_VNET_HDR, 1, "PACKET_VNET_HDR");
  set_buffer_sizes(descriptor_.get(), UdpOptions().buffer_size);
}

void FrameSocket::start_batch() {
  batch_time_ = read_monotonic_clock();
  next_hops_.read_changes(batch_time_);
}

bool FrameSocket::write_header(const DatagramPath& path, size_t payload_size, size_t segment_size,
                               bool is_fragmentation_allowed, FrameHeader& header) {
  const bool is_segmented = payload_size > segment_size;
  if (is_segmented && !is_segmentation_enabled_) return false;
  const NextHopCache::Entry* const entry = next_hops_.find_entry(path, batch_time_);
  if (entry == nullptr || !entry->link || segment_size > get_udp_payload_size(path.remote.address, entry->link->mtu)) {
    return false;
  }
  const bool is_ipv4 = path.remote.address.is_ipv4();
  const uint16_t ether_type = is_ipv4 ? ETHERTYPE_IP : ETHERTYPE_IPV6;
  header.destination = {.sll_family = AF_PACKET,
                        .sll_protocol = htons(ether_type),
                        .sll_ifindex = static_cast<int>(entry->next_hop.interface_index)};

  ByteWriter writer(MutableByteView(header.bytes).subspan(sizeof(OffloadHeader)));
  writer.write_bytes(entry->link->destination);
  writer.write_bytes(entry->link->source);
  writer.write(ether_type);
  const size_t udp_size = sizeof(udphdr) + payload_size;
  write_udp_headers(path, udp_size, is_fragmentation_allowed ? std::optional(next_identification_) : std::nullopt,
                    writer);
  // Segmentation gives each datagram the next value.
  if (is_fragmentation_allowed)
    next_identification_ += is_segmented ? (payload_size + segment_size - 1) / segment_size : 1;
  const auto udp_offset = static_cast<uint16_t>(writer.size() - sizeof(udphdr));

  const size_t frame_size = writer.size() + payload_size;
  const OffloadHeader offload{
      .flags = OffloadHeader::needs_checksum,
      .segmentation_type = is_segmented ? OffloadHeader::udp_segmentation : uint8_t{0},
      .linear_size = static_cast<uint16_t>(frame_size > max_linear_size ? writer.size() : frame_size),
      .segment_size = static_cast<uint16_t>(is_segmented ? segment_size : 0),
      .checksum_start = udp_offset,
      .checksum_offset = offsetof(udphdr, check)};
  std::memcpy(header.bytes.data(), &offload, sizeof offload);
  header.size = sizeof offload + writer.size();
  return true;
}

}  // namespace stackbond
