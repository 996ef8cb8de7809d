#include "multilink/ip_packet.h"

#include "base/internet_checksum.h"
#include "base/random.h"

namespace stackbond {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_big_u64;

constexpr size_t ipv4_header_size = 20;
constexpr size_t ipv6_header_size = 40;
constexpr uint8_t tcp_protocol = 6;
constexpr uint8_t udp_protocol = 17;
constexpr uint16_t quic_port = 443;
constexpr uint8_t expedited_code_point = 46;

bool is_ipv4(ByteView packet) { return packet.size() >= ipv4_header_size && packet[0] >> 4 == 4; }
bool is_ipv6(ByteView packet) { return packet.size() >= ipv6_header_size && packet[0] >> 4 == 6; }

bool is_timed_segment(uint8_t protocol, ByteView segment) {
  // QUIC hides its frames, and its acknowledgements are shorter than this.
  constexpr size_t min_quic_data_size = 100;
  constexpr size_t tcp_header_size = 20;
  constexpr uint8_t syn_flag = 2;
  if (protocol != tcp_protocol) return segment.size() >= min_quic_data_size;
  return segment.size() >= tcp_header_size &&
         ((segment[13] & syn_flag) != 0 || segment.size() > size_t{4} * (segment[12] >> 4));
}

FlowIdentity hash_flow(uint8_t traffic_class, ByteView addresses, uint8_t protocol, ByteView transport_header) {
  uint64_t hash = uint64_t{protocol} << 32;
  bool is_responsive = protocol == tcp_protocol;
  if ((protocol == tcp_protocol || protocol == udp_protocol) && transport_header.size() >= 4) {
    const uint32_t ports = load_big_u32(transport_header.data());
    hash |= ports;
    is_responsive = is_responsive || ports >> 16 == quic_port || (ports & 0xffff) == quic_port;
  }
  for (size_t offset = 0; offset < addresses.size(); offset += 8)
    hash = mix_bits(hash) ^ load_big_u64(&addresses[offset]);
  return {.hash = mix_bits(hash),
          .is_responsive = is_responsive,
          .is_tcp = protocol == tcp_protocol,
          .is_timed = is_responsive && is_timed_segment(protocol, transport_header),
          .is_expedited = traffic_class >> 2 == expedited_code_point};
}

}  // namespace

FlowIdentity identify_flow(ByteView packet) {
  if (is_ipv6(packet)) {
    const auto traffic_class = static_cast<uint8_t>(load_big_u16(packet.data()) >> 4);
    return hash_flow(traffic_class, packet.subspan(8, 32), packet[6], packet.subspan(ipv6_header_size));
  }
  if (!is_ipv4(packet)) return {};
  // Only the first IP fragment has ports, and all fragments must stay in one flow.
  const bool is_fragment = (load_big_u16(&packet[6]) & 0x3fff) != 0;
  // A length below the minimum would make header fields count as ports.
  const size_t header_size = std::clamp(size_t{packet[0] & 0x0fU} * 4, ipv4_header_size, packet.size());
  return hash_flow(packet[1], packet.subspan(12, 8), packet[9], is_fragment ? ByteView() : packet.subspan(header_size));
}

bool is_tcp_segment(ByteView packet) {
  return is_ipv6(packet) ? packet[6] == tcp_protocol : is_ipv4(packet) && packet[9] == tcp_protocol;
}

bool mark_congestion(MutableByteView packet) {
  if (is_ipv6(packet) && (packet[1] & 0x30) != 0) {
    packet[1] |= 0x30;
    return true;
  }
  if (!is_ipv4(packet) || (packet[1] & 0x03) == 0) return false;
  // The incremental checksum update of RFC 1624, equation 3.
  uint32_t sum = (load_big_u16(&packet[10]) ^ 0xffffU) + (load_big_u16(packet.data()) ^ 0xffffU);
  packet[1] |= 0x03;
  sum += load_big_u16(packet.data());
  boost::endian::store_big_u16(&packet[10], complement_sum(sum));
  return true;
}

}  // namespace stackbond
