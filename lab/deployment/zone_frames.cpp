#include "lab/deployment/zone_frames.h"

#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <cstring>

#include "lab/deployment/address_plan.h"
#include "net/offload_header.h"
#include "wire/ip_packet.h"

namespace stackbond::lab {
namespace {

// The hosts of a lab send no IP options.
struct ZoneFrameHeader {
  OffloadHeader offload;
  ether_header ethernet;
  iphdr ip;
  union {
    tcphdr tcp;
    udphdr udp;
  };
};

constexpr size_t zone_frame_ip_offset = offsetof(ZoneFrameHeader, ip);
constexpr size_t zone_frame_transport_offset = offsetof(ZoneFrameHeader, tcp);
static_assert(zone_frame_ip_offset == sizeof(OffloadHeader) + ETH_HLEN);

struct SegmentedFrame {
  ZoneFrameHeader header{};
  size_t header_size = 0;
  size_t segment_count = 1;

  explicit SegmentedFrame(ByteView frame) {
    std::memcpy(static_cast<void*>(&header), frame.data(), std::min(sizeof header, frame.size()));
    const size_t segment_size = header.offload.segment_size;
    if (segment_size == 0) return;
    header_size = zone_frame_transport_offset +
                  (header.ip.protocol == IPPROTO_TCP ? size_t{4} * header.tcp.doff : sizeof(udphdr));
    segment_count = (frame.size() - header_size + segment_size - 1) / segment_size;
  }
};

// The receiver verifies no checksum that the sender has left to its device, so the transport's stays as it is.
Bytes extract_segments(ByteView frame, SegmentedFrame parsed, size_t first_index, size_t end_index) {
  ZoneFrameHeader& header = parsed.header;
  const size_t offset = first_index * header.offload.segment_size;
  const ByteView rest = frame.subspan(parsed.header_size + offset);
  const ByteView payload = rest.first(std::min(rest.size(), (end_index - first_index) * header.offload.segment_size));
  Bytes part(frame.data(), frame.data() + parsed.header_size);
  part.insert(part.end(), payload.begin(), payload.end());

  header.offload.linear_size = static_cast<uint16_t>(parsed.header_size - sizeof(OffloadHeader));
  if (end_index == first_index + 1) header.offload.segmentation_type = header.offload.segment_size = 0;
  header.ip.tot_len = htons(static_cast<uint16_t>(part.size() - zone_frame_ip_offset));
  header.ip.check = 0;
  complete_checksum({reinterpret_cast<uint8_t*>(&header.ip), sizeof header.ip}, offsetof(iphdr, check));
  if (header.ip.protocol == IPPROTO_TCP) {
    header.tcp.seq = htonl(ntohl(header.tcp.seq) + static_cast<uint32_t>(offset));
    if (end_index < parsed.segment_count) header.tcp.fin = 0;
  } else {
    header.udp.len = htons(static_cast<uint16_t>(part.size() - zone_frame_transport_offset));
  }
  std::memcpy(part.data(), &header, std::min(sizeof header, parsed.header_size));
  return part;
}

}  // namespace

size_t count_frame_bytes(ByteView frame) {
  const SegmentedFrame parsed(frame);
  const size_t size = frame.size() - zone_frame_ip_offset;
  return parsed.segment_count == 1 ? size
                                   : size + (parsed.segment_count - 1) * (parsed.header_size - zone_frame_ip_offset);
}

std::vector<Bytes> forward_zone_frame(ByteView frame, const std::function<bool()>& is_lost) {
  const SegmentedFrame parsed(frame);
  std::vector<Bytes> parts;
  for (size_t index = 0, first_index = 0; index <= parsed.segment_count; ++index) {
    if (index < parsed.segment_count && !is_lost()) continue;
    if (index - first_index == parsed.segment_count) {
      parts.emplace_back(frame.begin(), frame.end());
    } else if (index > first_index) {
      parts.push_back(extract_segments(frame, parsed, first_index, index));
    }
    first_index = index + 1;
  }
  const auto destination =
      get_mac_address(FabricHost::from_address(IpAddress::from_ipv4(ntohl(parsed.header.ip.daddr))));
  for (Bytes& part : parts) std::ranges::copy(destination, &part[sizeof(OffloadHeader)]);
  return parts;
}

}  // namespace stackbond::lab
