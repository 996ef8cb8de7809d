#include "multilink/ip_packet.h"

#include "base/internet_checksum.h"
#include "base/random.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::load_big_u64;

constexpr size_t tcp_header_size = 20;
constexpr uint8_t tcp_protocol = 6;
constexpr uint8_t udp_protocol = 17;
constexpr uint8_t expedited_code_point = 46;

bool is_ipv4(ByteView packet) { return packet.size() >= ipv4_header_size && packet[0] >> 4 == 4; }
bool is_ipv6(ByteView packet) { return packet.size() >= ipv6_header_size && packet[0] >> 4 == 6; }

bool is_handshake(uint8_t protocol, ByteView segment) {
  if (segment.size() < tcp_header_size) return false;
  if (protocol == tcp_protocol) return (segment[13] & 2) != 0;
  // The long header (RFC 8999) with the version of RFC 9000 or RFC 9369. RTP never has the fixed bit. QUIC may omit it
  // (RFC 9287), but pads its first datagram.
  constexpr size_t min_initial_size = 8 + 1200;
  const uint32_t version = load_big_u32(&segment[9]);
  return protocol == udp_protocol && (version == 1 || version == 0x6b3343cf) && (segment[8] & 0x80) != 0 &&
         ((segment[8] & 0x40) != 0 || segment.size() >= min_initial_size);
}

bool has_data(uint8_t protocol, ByteView segment) {
  // QUIC's acknowledgements are shorter than this, and a SYN in a VPN is longer.
  constexpr size_t min_encrypted_data_size = 80;
  if (protocol == tcp_protocol)
    return segment.size() >= tcp_header_size && segment.size() > size_t{4} * (segment[12] >> 4);
  const bool is_icmp = protocol == 1 || protocol == 58;
  return segment.size() >= min_encrypted_data_size && !is_icmp;
}

uint64_t hash_addresses(uint64_t hash, ByteView addresses) {
  for (size_t offset = 0; offset < addresses.size(); offset += 8)
    hash = mix_bits(hash) ^ load_big_u64(&addresses[offset]);
  return mix_bits(hash);
}

struct IpHeaders {
  uint8_t traffic_class = 0;
  ByteView addresses;
  uint8_t protocol = 0;
  // It is empty in a fragment with an offset.
  ByteView transport_header;
  bool is_fragment = false;
  bool has_offset = false;
  uint32_t identification = 0;
};

IpHeaders parse_ipv4_headers(ByteView packet) {
  const uint16_t fragment_field = load_big_u16(&packet[6]);
  const bool has_offset = (fragment_field & 0x1fff) != 0;
  // A length below the minimum would make header fields count as ports.
  const size_t header_size = std::clamp(size_t{packet[0] & 0x0fU} * 4, ipv4_header_size, packet.size());
  return {.traffic_class = packet[1],
          .addresses = packet.subspan(12, 8),
          .protocol = packet[9],
          .transport_header = has_offset ? ByteView() : packet.subspan(header_size),
          .is_fragment = (fragment_field & 0x3fff) != 0,
          .has_offset = has_offset,
          // IPv4 datagrams of different protocols may have the same identification (RFC 791).
          .identification = uint32_t{packet[9]} << 16 | load_big_u16(&packet[4])};
}

// Skips the extension headers of RFC 8200, which only some packets of a flow may have.
IpHeaders parse_ipv6_headers(ByteView packet) {
  constexpr uint8_t hop_by_hop_header = 0;
  constexpr uint8_t routing_header = 43;
  constexpr uint8_t fragment_header = 44;
  constexpr uint8_t destination_header = 60;
  constexpr size_t length_unit = 8;
  IpHeaders headers{.traffic_class = static_cast<uint8_t>(load_big_u16(packet.data()) >> 4),
                    .addresses = packet.subspan(8, 32),
                    .protocol = packet[6]};
  ByteView rest = packet.subspan(ipv6_header_size);
  while (rest.size() >= length_unit) {
    size_t size = length_unit;
    if (headers.protocol == fragment_header) {
      headers.is_fragment = true;
      headers.has_offset = load_big_u16(&rest[2]) >> 3 != 0;
      headers.identification = load_big_u32(&rest[4]);
    } else if (headers.protocol == hop_by_hop_header || headers.protocol == routing_header ||
               headers.protocol == destination_header) {
      size += rest[1] * length_unit;
    } else {
      break;
    }
    headers.protocol = rest[0];
    rest = headers.has_offset ? ByteView() : rest.subspan(std::min(size, rest.size()));
  }
  headers.transport_header = rest;
  return headers;
}

}  // namespace

FlowIdentity identify_flow(ByteView packet) {
  if (!is_ipv6(packet) && !is_ipv4(packet)) return {};
  const IpHeaders headers = is_ipv6(packet) ? parse_ipv6_headers(packet) : parse_ipv4_headers(packet);
  const uint8_t protocol = headers.protocol;
  uint64_t seed = uint64_t{protocol} << 32;
  if ((protocol == tcp_protocol || protocol == udp_protocol) && headers.transport_header.size() >= 4)
    seed |= load_big_u32(headers.transport_header.data());
  const bool has_handshake = is_handshake(protocol, headers.transport_header);
  return {.hash = hash_addresses(seed, headers.addresses),
          .is_tcp = protocol == tcp_protocol,
          .is_handshake = has_handshake,
          .is_timed = has_handshake || has_data(protocol, headers.transport_header),
          .is_expedited = headers.traffic_class >> 2 == expedited_code_point,
          .is_unmatched_fragment = headers.has_offset,
          .identification = headers.identification,
          .fragment_address_hash = headers.is_fragment ? hash_addresses(0, headers.addresses) | 1 : 0};
}

uint64_t hash_address_pair(ByteView packet) {
  if (is_ipv6(packet)) return hash_addresses(0, parse_ipv6_headers(packet).addresses);
  return is_ipv4(packet) ? hash_addresses(0, parse_ipv4_headers(packet).addresses) : 0;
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
