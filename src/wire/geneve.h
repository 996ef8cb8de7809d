#pragma once

// The Geneve encapsulation (RFC 8926) of a gateway's core port: an IP packet without an Ethernet header, in VNI 0.

#include <cstdint>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"

namespace stackbond {

inline constexpr size_t geneve_base_header_size = 8;
// The size of a header with the position option.
inline constexpr size_t geneve_position_header_size = 28;
inline constexpr uint16_t geneve_protocol_ipv4 = 0x0800;
inline constexpr uint16_t geneve_protocol_ipv6 = 0x86dd;
// Class 0xff53, from the experimental range, and type 1.
inline constexpr uint32_t geneve_position_option = 0xff5301;
// Class 0xff52 and type 1. It has the size of the position option, and its value is 0.
inline constexpr uint32_t geneve_padding_option = 0xff5201;

// The option that every upstream packet carries.
struct GenevePosition {
  BundleId bundle_id{};
  Epoch epoch{};
  SequenceNumber sequence = 0;

  friend bool operator==(const GenevePosition&, const GenevePosition&) = default;
};

struct GeneveDatagram {
  std::optional<GenevePosition> position;
  ByteView packet;
  // Without `position`, selects the padding option. parse_geneve_datagram() leaves it false.
  bool is_padded = false;
};

inline uint16_t get_geneve_protocol(ByteView packet) {
  return !packet.empty() && packet[0] >> 4 == 6 ? geneve_protocol_ipv6 : geneve_protocol_ipv4;
}

inline size_t get_geneve_size(const GeneveDatagram& datagram) {
  const bool has_option = datagram.position || datagram.is_padded;
  return (has_option ? geneve_position_header_size : geneve_base_header_size) + datagram.packet.size();
}

// `output` has get_geneve_size(datagram) bytes.
inline void write_geneve_datagram(const GeneveDatagram& datagram, MutableByteView output) {
  constexpr uint8_t position_word_count = 4;
  ByteWriter writer(output);
  writer.write<uint8_t>(datagram.position || datagram.is_padded ? 1 + position_word_count : 0);
  writer.write<uint8_t>(0);
  writer.write(get_geneve_protocol(datagram.packet));
  writer.write<uint32_t>(0);
  if (datagram.position) {
    writer.write(geneve_position_option << 8 | position_word_count);
    writer.write(datagram.position->bundle_id);
    writer.write(datagram.position->epoch);
    writer.write(datagram.position->sequence);
  } else if (datagram.is_padded) {
    writer.write(geneve_padding_option << 8 | position_word_count);
    for (uint8_t index = 0; index < position_word_count; ++index) writer.write<uint32_t>(0);
  }
  writer.write_bytes(datagram.packet);
}

// Returns nothing for a truncated datagram, a control message, an unknown critical option, or another version, VNI or
// protocol. Other unknown options are ignored.
inline std::optional<GeneveDatagram> parse_geneve_datagram(ByteView input) {
  constexpr uint8_t control_flag = 0x80;
  constexpr uint32_t critical_type_flag = 0x80;
  ByteReader reader(input);
  const auto version_and_length = reader.read<uint8_t>();
  const auto flags = reader.read<uint8_t>();
  const auto protocol = reader.read<uint16_t>();
  const uint32_t vni = reader.read<uint32_t>() >> 8;
  ByteReader options(reader.read_bytes((version_and_length & 0x3fU) * size_t{4}));
  GeneveDatagram result{.packet = reader.read_remaining()};
  if (result.packet.empty() || version_and_length >> 6 != 0 || (flags & control_flag) != 0 || vni != 0 ||
      protocol != get_geneve_protocol(result.packet)) {
    return std::nullopt;
  }
  while (options.get_remaining_size() > 0) {
    const auto option_header = options.read<uint32_t>();
    const uint32_t class_and_type = option_header >> 8;
    ByteReader value(options.read_bytes((option_header & 0x1fU) * size_t{4}));
    if (class_and_type == geneve_position_option) {
      result.position = {value.read<BundleId>(), value.read<Epoch>(), value.read<SequenceNumber>()};
    }
    if (!options.is_valid() || !value.is_valid() || (class_and_type & critical_type_flag) != 0) return std::nullopt;
  }
  return result;
}

}  // namespace stackbond
