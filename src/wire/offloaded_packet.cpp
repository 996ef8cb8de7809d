#include "wire/offloaded_packet.h"

#include <bit>

#include "base/internet_checksum.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

using boost::endian::load_big_u16;
using boost::endian::store_big_u16;

constexpr uint8_t protocol_hop_by_hop = 0;
constexpr uint8_t protocol_ipv4 = 4;
constexpr uint8_t protocol_tcp = 6;
constexpr uint8_t protocol_ipv6 = 41;
constexpr uint8_t protocol_routing = 43;
constexpr uint8_t protocol_gre = 47;
constexpr uint8_t protocol_none = 59;
constexpr uint8_t protocol_destination_options = 60;
constexpr uint8_t protocol_ethernet = 143;

constexpr uint8_t gre_checksum_flag = 0x80;
constexpr uint8_t gre_key_flag = 0x20;

struct HeaderExtent {
  // 0 for a header that is truncated, or that the kernel does not aggregate.
  size_t size = 0;
  uint8_t next_protocol = protocol_none;
};

uint8_t get_ether_protocol(uint16_t ether_type) {
  if (ether_type == 0x6558) return protocol_ethernet;
  if (ether_type == 0x86dd) return protocol_ipv6;
  return ether_type == 0x0800 ? protocol_ipv4 : protocol_none;
}

HeaderExtent measure_header(uint8_t protocol, ByteView bytes) {
  constexpr uint16_t fragment_mask = 0x3fff;
  const auto make_extent = [&](size_t min_size, size_t size, size_t protocol_offset = SIZE_MAX) {
    if (size < min_size || size > bytes.size()) return HeaderExtent{};
    return HeaderExtent{size, protocol_offset < size ? bytes[protocol_offset] : protocol_none};
  };
  if (bytes.size() < 8) return {};
  switch (protocol) {
    case protocol_ipv4:
      if ((load_big_u16(&bytes[6]) & fragment_mask) != 0) return {};
      return make_extent(ipv4_header_size, size_t{4} * (bytes[0] & 0xf), 9);
    case protocol_ipv6:
      return make_extent(0, ipv6_header_size, 6);
    case protocol_hop_by_hop:
    case protocol_routing:
    case protocol_destination_options:
      return make_extent(0, 8 + size_t{8} * bytes[1], 0);
    case protocol_gre:
      if ((bytes[0] & ~(gre_checksum_flag | gre_key_flag)) != 0 || bytes[1] != 0) return {};
      return {make_extent(0, 4 + size_t{4} * std::popcount(bytes[0])).size,
              get_ether_protocol(load_big_u16(&bytes[2]))};
    case protocol_ethernet:
      return bytes.size() < 14 ? HeaderExtent{} : HeaderExtent{14, get_ether_protocol(load_big_u16(&bytes[12]))};
    case protocol_tcp:
      return bytes.size() < 20 ? HeaderExtent{} : make_extent(20, size_t{4} * (bytes[12] >> 4));
    case ip_protocol_udp:
      return make_extent(0, 8);
    default:
      return {};
  }
}

ByteView remove_padding(ByteView buffer) {
  if (buffer.size() < ipv4_header_size) return buffer;
  const size_t size = buffer[0] >> 4 == 4 ? load_big_u16(&buffer[2]) : ipv6_header_size + load_big_u16(&buffer[4]);
  return size >= ipv4_header_size && size < buffer.size() ? buffer.first(size) : buffer;
}

// The incremental update (RFC 1624) leaves a wrong IPv4 header checksum wrong.
void write_ecn(uint8_t ecn, MutableByteView packet) {
  if (packet[0] >> 4 == 6) {
    packet[1] = static_cast<uint8_t>((packet[1] & 0xcf) | ecn << 4);
    return;
  }
  const uint32_t sum = 2 * 0xffffU - load_big_u16(&packet[ipv4_checksum_offset]) - load_big_u16(packet.data());
  packet[1] = (packet[1] & 0xfc) | ecn;
  store_big_u16(&packet[ipv4_checksum_offset], complement_sum(sum + load_big_u16(packet.data())));
}

}  // namespace

OffloadedPacket::OffloadedPacket(ByteView buffer, size_t segment_size, uint8_t ecn)
    : packet_(remove_padding(buffer)), ecn_(buffer.size() >= ipv4_header_size ? ecn : 0) {
  needs_checksum_ = segment_size > 0;
  segment_size_ = needs_checksum_ ? segment_size : packet_.size();
  if (!needs_checksum_) return;
  packet_count_ =
      parse_headers() ? std::max<size_t>((packet_.size() - header_size_ + segment_size - 1) / segment_size, 1) : 0;
}

bool OffloadedPacket::parse_headers() {
  if (packet_.empty()) return false;
  for (uint8_t protocol = packet_[0] >> 4 == 4 ? protocol_ipv4 : protocol_ipv6;
       headers_.size() < headers_.capacity();) {
    const HeaderExtent extent = measure_header(protocol, packet_.subspan(header_size_));
    if (extent.size == 0) return false;
    headers_.push_back({protocol, static_cast<uint16_t>(header_size_)});
    header_size_ += extent.size;
    if (protocol == protocol_tcp || protocol == ip_protocol_udp) return true;
    protocol = extent.next_protocol;
  }
  return false;
}

size_t OffloadedPacket::get_checksum_offset() const {
  return headers_.back().protocol == protocol_tcp ? 16 : udp_checksum_offset;
}

uint16_t OffloadedPacket::sum_pseudo_header(size_t size) const {
  const auto ip_header = std::find_if(headers_.rbegin(), headers_.rend(), [](const Header& header) {
    return header.protocol == protocol_ipv4 || header.protocol == protocol_ipv6;
  });
  const ByteView header = packet_.subspan(ip_header->offset);
  const uint32_t address_sum =
      ip_header->protocol == protocol_ipv4 ? sum_words(header.subspan(12, 8)) : sum_words(header.subspan(8, 32));
  return fold_sum(address_sum + headers_.back().protocol + static_cast<uint32_t>(size - headers_.back().offset));
}

void OffloadedPacket::write_packet(size_t index, MutableByteView output) const {
  std::ranges::copy(packet_.first(header_size_), output.begin());
  std::ranges::copy(packet_.subspan(header_size_ + index * segment_size_, output.size() - header_size_),
                    output.subspan(header_size_).begin());
  if (needs_checksum_) {
    // An outer checksum covers the inner headers.
    for (size_t count = headers_.size(); count > 0; --count) update_header(headers_[count - 1], index, output);
  }
  if (ecn_ > 0) write_ecn(ecn_, output);
}

void OffloadedPacket::update_header(Header header, size_t index, MutableByteView output) const {
  constexpr uint8_t tcp_fin_and_push_flags = 0x09;
  constexpr uint8_t tcp_window_reduced_flag = 0x80;
  const MutableByteView bytes = output.subspan(header.offset);
  const auto size = static_cast<uint16_t>(bytes.size());
  const auto write_checksum = [](MutableByteView covered, size_t offset, uint16_t initial_sum) {
    store_big_u16(&covered[offset], initial_sum);
    complete_checksum(covered, offset);
  };
  switch (header.protocol) {
    case protocol_ipv4:
      store_big_u16(&bytes[2], size);
      store_big_u16(&bytes[4], static_cast<uint16_t>(load_big_u16(&bytes[4]) + index));
      return write_checksum(bytes.first(size_t{4} * (bytes[0] & 0xf)), ipv4_checksum_offset, 0);
    case protocol_ipv6:
      return store_big_u16(&bytes[4], static_cast<uint16_t>(size - ipv6_header_size));
    case protocol_gre:
      if ((bytes[0] & gre_checksum_flag) != 0) write_checksum(bytes, 4, 0);
      return;
    case protocol_tcp:
      boost::endian::store_big_u32(
          &bytes[4], boost::endian::load_big_u32(&bytes[4]) + static_cast<uint32_t>(index * segment_size_));
      if (index > 0) bytes[13] &= ~tcp_window_reduced_flag;
      if (index + 1 < packet_count_) bytes[13] &= ~tcp_fin_and_push_flags;
      return write_checksum(bytes, get_checksum_offset(), sum_pseudo_header(output.size()));
    case ip_protocol_udp:
      store_big_u16(&bytes[4], size);
      return write_checksum(bytes, get_checksum_offset(), sum_pseudo_header(output.size()));
    default:
      return;
  }
}

}  // namespace stackbond
