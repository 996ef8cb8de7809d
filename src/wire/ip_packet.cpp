#include "wire/ip_packet.h"

#include <cstring>

#include "base/internet_checksum.h"

namespace stackbond {
namespace {

constexpr uint8_t hop_limit = 64;
constexpr uint32_t dont_fragment_flag = 0x4000;
constexpr uint16_t fragment_offset_mask = 0x1fff;
constexpr uint8_t protocol_icmp = 1;
constexpr uint8_t protocol_icmpv6 = 58;
constexpr size_t icmp_header_size = 8;
constexpr size_t icmp_checksum_offset = 2;
// The type and the code.
constexpr uint16_t fragmentation_needed = 0x0304;
constexpr uint16_t packet_too_big = 0x0200;
constexpr size_t max_ipv4_error_size = 576;
constexpr size_t max_ipv6_error_size = 1280;

// No ICMP error is as large as `packet`, so only its source and its fragment offset matter.
bool may_answer_with_error(ByteView packet, const IpAddress& source) {
  if (!source.is_ipv4()) return source.bytes[0] >> 5 == 1 || source.bytes[0] >> 1 == 0x7e;
  const uint32_t first_byte = source.to_ipv4() >> 24;
  return first_byte != 0 && first_byte != 127 && first_byte < 224 &&
         (boost::endian::load_big_u16(&packet[6]) & fragment_offset_mask) == 0;
}

void write_ipv4_header(const DatagramPath& path, uint8_t protocol, size_t payload_size,
                       std::optional<uint16_t> identification, ByteWriter& writer) {
  const MutableByteView header = writer.reserve(ipv4_header_size);
  ByteWriter fields(header);
  fields.write<uint16_t>(0x4500);
  fields.write(static_cast<uint16_t>(ipv4_header_size + payload_size));
  // RFC 6864 allows any identification in a datagram that cannot be fragmented.
  fields.write<uint32_t>(identification ? uint32_t{*identification} << 16 : dont_fragment_flag);
  fields.write(hop_limit);
  fields.write(protocol);
  fields.write<uint16_t>(0);
  fields.write(path.local.address.to_ipv4());
  fields.write(path.remote.address.to_ipv4());
  boost::endian::store_big_u16(&header[ipv4_checksum_offset], complement_sum(sum_words(header)));
}

void write_ipv6_header(const DatagramPath& path, uint8_t protocol, size_t payload_size, ByteWriter& writer) {
  writer.write<uint32_t>(6U << 28);
  writer.write(static_cast<uint16_t>(payload_size));
  writer.write(protocol);
  writer.write(hop_limit);
  writer.write_bytes(path.local.address.bytes);
  writer.write_bytes(path.remote.address.bytes);
}

}  // namespace

void write_udp_headers(const DatagramPath& path, size_t udp_size, std::optional<uint16_t> identification,
                       ByteWriter& writer) {
  if (path.remote.address.is_ipv4()) {
    write_ipv4_header(path, ip_protocol_udp, udp_size, identification, writer);
  } else {
    write_ipv6_header(path, ip_protocol_udp, udp_size, writer);
  }
  writer.write(path.local.port);
  writer.write(path.remote.port);
  writer.write(static_cast<uint16_t>(udp_size));
  writer.write(fold_sum(sum_words(path.local.address.get_bytes()) + sum_words(path.remote.address.get_bytes()) +
                        ip_protocol_udp + static_cast<uint32_t>(udp_size)));
}

std::optional<Bytes> make_packet_too_big(ByteView packet, uint16_t mtu) {
  const std::optional<IpAddress> source = read_ip_source(packet);
  if (!source || source->is_ipv4() != (packet[0] >> 4 == 4) || !may_answer_with_error(packet, *source))
    return std::nullopt;
  const DatagramPath path{{read_ip_destination(packet).value()}, {*source}};
  const bool is_ipv4 = source->is_ipv4();
  Bytes error(is_ipv4 ? max_ipv4_error_size : max_ipv6_error_size);
  const size_t icmp_size = error.size() - (is_ipv4 ? ipv4_header_size : ipv6_header_size);
  ByteWriter writer(error);
  is_ipv4 ? write_ipv4_header(path, protocol_icmp, icmp_size, std::nullopt, writer)
          : write_ipv6_header(path, protocol_icmpv6, icmp_size, writer);
  writer.write(is_ipv4 ? fragmentation_needed : packet_too_big);
  const uint32_t pseudo_header_sum = sum_words(path.local.address.bytes) + sum_words(path.remote.address.bytes) +
                                     protocol_icmpv6 + static_cast<uint32_t>(icmp_size);
  writer.write(is_ipv4 ? uint16_t{0} : fold_sum(pseudo_header_sum));
  writer.write(uint32_t{mtu});
  writer.write_bytes(packet.first(icmp_size - icmp_header_size));
  complete_checksum(MutableByteView(error).last(icmp_size), icmp_checksum_offset);
  return error;
}

void complete_checksum(MutableByteView segment, size_t checksum_offset) {
  // The sum does not depend on the byte order (RFC 1071), and four independent sums keep the adders busy.
  std::array<uint64_t, 4> sums{};
  std::array<uint32_t, 4> words{};
  const auto add_words = [&] {
    for (size_t index = 0; index < sums.size(); ++index) sums[index] += words[index];
  };
  size_t offset = 0;
  for (; offset + sizeof words <= segment.size(); offset += sizeof words) {
    std::memcpy(words.data(), &segment[offset], sizeof words);
    add_words();
  }
  words = {};
  std::memcpy(words.data(), segment.data() + offset, segment.size() - offset);
  add_words();
  const uint64_t sum = sums[0] + sums[1] + sums[2] + sums[3];
  uint16_t checksum = complement_sum(sum_words(static_cast<uint32_t>(sum)) + static_cast<uint32_t>(sum >> 32));
  // In UDP, 0 means that there is no checksum.
  if (checksum == 0 && checksum_offset == udp_checksum_offset) checksum = 0xffff;
  std::memcpy(&segment[checksum_offset], &checksum, sizeof checksum);
}

}  // namespace stackbond
