#include "wire/ip_packet.h"

#include <cstring>

#include "base/internet_checksum.h"

namespace stackbond {
namespace {

constexpr uint8_t hop_limit = 64;
constexpr uint32_t dont_fragment_flag = 0x4000;

void write_ipv4_header(const DatagramPath& path, size_t udp_size, std::optional<uint16_t> identification,
                       ByteWriter& writer) {
  const MutableByteView header = writer.reserve(ipv4_header_size);
  ByteWriter fields(header);
  fields.write<uint16_t>(0x4500);
  fields.write(static_cast<uint16_t>(ipv4_header_size + udp_size));
  // RFC 6864 allows any identification in a datagram that cannot be fragmented.
  fields.write<uint32_t>(identification ? uint32_t{*identification} << 16 : dont_fragment_flag);
  fields.write(hop_limit);
  fields.write(ip_protocol_udp);
  fields.write<uint16_t>(0);
  fields.write(path.local.address.to_ipv4());
  fields.write(path.remote.address.to_ipv4());
  boost::endian::store_big_u16(&header[ipv4_checksum_offset], complement_sum(sum_words(header)));
}

void write_ipv6_header(const DatagramPath& path, size_t udp_size, ByteWriter& writer) {
  writer.write<uint32_t>(6U << 28);
  writer.write(static_cast<uint16_t>(udp_size));
  writer.write(ip_protocol_udp);
  writer.write(hop_limit);
  writer.write_bytes(path.local.address.bytes);
  writer.write_bytes(path.remote.address.bytes);
}

}  // namespace

void write_udp_headers(const DatagramPath& path, size_t udp_size, std::optional<uint16_t> identification,
                       ByteWriter& writer) {
  if (path.remote.address.is_ipv4()) {
    write_ipv4_header(path, udp_size, identification, writer);
  } else {
    write_ipv6_header(path, udp_size, writer);
  }
  writer.write(path.local.port);
  writer.write(path.remote.port);
  writer.write(static_cast<uint16_t>(udp_size));
  writer.write(fold_sum(sum_words(path.local.address.get_bytes()) + sum_words(path.remote.address.get_bytes()) +
                        ip_protocol_udp + static_cast<uint32_t>(udp_size)));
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
