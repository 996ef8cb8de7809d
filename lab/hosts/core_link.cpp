#include "lab/hosts/core_link.h"

#include "wire/codec.h"

namespace stackbond::lab {
namespace {

struct Position : GenevePosition {
  STACKBOND_FIELDS(bundle_id, epoch, sequence);
};

struct GeneratedPacket {
  uint16_t size = 0;
  UdpPacketFields fields;

  STACKBOND_FIELDS(size, fields.site_address, fields.flow, fields.id);
};

struct Message {
  std::optional<Position> position;
  std::optional<GeneratedPacket> generated;
  // Empty for a generated packet.
  ByteView packet;

  STACKBOND_FIELDS(position, generated, packet);
};

struct Greeting : CoreLinkGreeting {
  STACKBOND_FIELDS(fingerprint, site_host_index);
};

bool is_generated_size(size_t size) { return size >= min_packet_size && size <= max_packet_size; }

std::optional<GeneratedPacket> match_generated_packet(Direction direction, ByteView packet) {
  if (!is_generated_size(packet.size())) return std::nullopt;
  const UdpPacketFields fields = read_udp_packet_fields(direction, packet);
  std::array<uint8_t, max_packet_size> expected;
  write_udp_packet(fields, MutableByteView(expected).first(packet.size()));
  if (std::memcmp(expected.data(), packet.data(), packet.size()) != 0) return std::nullopt;
  return GeneratedPacket{static_cast<uint16_t>(packet.size()), fields};
}

template <typename T>
void write_message(const T& message, StreamTransport& transport, StreamId stream_id) {
  ByteWriter writer(transport.append_stream_data(stream_id, get_encoded_size(message)));
  encode_value(writer, message);
}

}  // namespace

void write_greeting(const CoreLinkGreeting& greeting, StreamTransport& transport, StreamId stream_id) {
  write_message(Greeting{greeting}, transport, stream_id);
}

void write_core_datagram(const GeneveDatagram& datagram, StreamTransport& transport, StreamId stream_id) {
  Message message{.generated =
                      match_generated_packet(datagram.position ? Direction::up : Direction::down, datagram.packet)};
  if (datagram.position) message.position = Position{*datagram.position};
  if (!message.generated) message.packet = datagram.packet;
  write_message(message, transport, stream_id);
}

bool CoreLinkReader::handle_data(ByteView data) {
  input_.insert(input_.end(), data.begin(), data.end());
  size_t unread_size = input_.size();
  for (ByteReader reader(input_); reader.get_remaining_size() > 0;) {
    if (!read_message(reader)) return false;
    if (reader.is_valid()) unread_size = reader.get_remaining_size();
  }
  input_.erase(input_.begin(), input_.end() - static_cast<ptrdiff_t>(unread_size));
  return true;
}

bool CoreLinkReader::read_message(ByteReader& reader) {
  if (handlers_.handle_greeting && !has_greeting_) {
    Greeting greeting;
    decode_value(reader, greeting);
    has_greeting_ = reader.is_valid();
    return !has_greeting_ || handlers_.handle_greeting(greeting);
  }
  Message message;
  decode_value(reader, message);
  if (!reader.is_valid()) return true;
  if (message.generated) {
    if (!is_generated_size(message.generated->size)) return false;
    const MutableByteView packet = MutableByteView(packet_).first(message.generated->size);
    message.generated->fields.direction = message.position ? Direction::up : Direction::down;
    write_udp_packet(message.generated->fields, packet);
    message.packet = packet;
  }
  handlers_.handle_datagram({message.position, message.packet});
  return true;
}

}  // namespace stackbond::lab
