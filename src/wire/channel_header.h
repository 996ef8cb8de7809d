#pragma once

#include <cstdint>
#include <variant>

#include "base/bytes.h"
#include "base/ids.h"
#include "wire/reasons.h"

namespace stackbond {

inline constexpr uint8_t wire_version = 1;
inline constexpr size_t channel_header_size = 16;
// Site and tunnel datagrams have a 32-bit value at this offset. Modulo the worker count it selects the worker.
inline constexpr size_t worker_selector_offset = 4;
// The largest UDP payload on a channel.
inline constexpr size_t max_channel_datagram_size = 1472;
// The size of an announcement. A server answers no shorter datagram with one.
inline constexpr size_t announcement_size = 52;

// The values of join_request and version_refusal are the same in every wire version.
enum class DatagramType : uint8_t {
  data,
  join_request,
  join_response,
  confirmation,
  announcement,
  channel_refusal,
  cookie_challenge,
  version_refusal,
  stall_report,
  stall_reply,
  ping,
  pong
};

// The clear header of every datagram between an agent and a server.
struct ChannelHeader {
  DatagramType type = DatagramType::data;
  ChannelIndex channel = 0;
  // Set by the agent: reply through the server that received this datagram.
  // From the owner: the datagram is relayed.
  bool requests_relay = false;
  ServerId owner{};
  BundleId bundle_id{};
  Epoch epoch{};
  // The low 8 bits of Term::claim_index.
  uint8_t claim_tag = 0;
  // The low 24 bits of the channel's datagram number.
  uint32_t datagram_number = 0;

  [[nodiscard]] bool matches_term(Term term) const {
    return epoch == term.epoch && claim_tag == static_cast<uint8_t>(term.claim_index);
  }
};

inline void write_channel_header(const ChannelHeader& header, ByteWriter& writer) {
  writer.write(static_cast<uint8_t>(wire_version << 4 | to_underlying(header.type)));
  writer.write(static_cast<uint8_t>((header.requests_relay ? 0x80 : 0) | header.channel));
  writer.write(header.owner);
  writer.write(header.bundle_id);
  writer.write(header.epoch);
  writer.write(uint32_t{header.claim_tag} << 24 | (header.datagram_number & 0xffffff));
}

using EncodedChannelHeader = std::array<uint8_t, channel_header_size>;

// Replaces the number in the header of `datagram` with the low bits of `number`.
inline void set_datagram_number(uint64_t number, MutableByteView datagram) {
  boost::endian::store_big_u24(&datagram[channel_header_size - 3], static_cast<uint32_t>(number));
}

inline std::variant<ChannelHeader, DropReason> parse_channel_header(ByteView datagram) {
  if (datagram.size() < channel_header_size || datagram.size() > max_channel_datagram_size)
    return DropReason::malformed;
  ByteReader reader(datagram);
  const auto version_and_type = reader.read<uint8_t>();
  if (version_and_type >> 4 != wire_version) return DropReason::unsupported_version;
  const auto flags_and_channel = reader.read<uint8_t>();
  ChannelHeader header;
  header.type = static_cast<DatagramType>(version_and_type & 0x0f);
  header.requests_relay = (flags_and_channel & 0x80) != 0;
  header.channel = flags_and_channel & 0x7f;
  if (header.type > DatagramType::pong || header.channel >= max_channel_count) return DropReason::malformed;
  header.owner = reader.read<ServerId>();
  header.bundle_id = reader.read<BundleId>();
  header.epoch = reader.read<Epoch>();
  const auto tag_and_number = reader.read<uint32_t>();
  header.claim_tag = static_cast<uint8_t>(tag_and_number >> 24);
  header.datagram_number = tag_and_number & 0xffffff;
  return header;
}

}  // namespace stackbond
