#pragma once

// The records of a tunnel datagram between two workers. A PeerEnvelope protects each datagram.

#include "wire/codec.h"

namespace stackbond {

// The ingress server is the one at which a channel enters the group.
//   forward             Ingress to owner: a datagram of a channel that has a slot at the ingress server.
//   forward_unadmitted  Ingress to owner: a datagram of a channel that has no slot.
//   admit               Owner to ingress: that datagram again, because it is authentic.
//   forward_refused     Ingress to owner: that datagram once more, because no slot is free.
//   relay               Owner to ingress: a datagram to send to the site.
//   release             Owner to ingress: a channel header that names a channel whose slot is no longer needed.
STACKBOND_NAMED_ENUM(TunnelRecordKind, forward, forward_unadmitted, admit, forward_refused, relay, release);

// As the first byte of a record, it means that the rest of the datagram is padding.
inline constexpr uint8_t tunnel_padding_byte = 0xff;

struct TunnelRecord {
  TunnelRecordKind kind{};
  // As seen by the ingress server.
  DatagramPath path;
  ByteView datagram;
  STACKBOND_FIELDS(kind, path, datagram);
};

// The whole payload of a tunnel datagram. An older server takes it for padding.
struct TunnelSizeReport {
  static constexpr size_t encoded_size = 6;

  uint8_t marker = tunnel_padding_byte;
  bool is_answer = false;
  // The largest payload that the querying worker has sent since its previous query, and the largest that has arrived.
  uint16_t sent_size = 0;
  uint16_t received_size = 0;
  STACKBOND_FIELDS(marker, is_answer, sent_size, received_size);
};

// Encodes a TunnelRecord up to its datagram, and returns the `datagram_size` bytes that the caller must fill.
inline MutableByteView reserve_tunnel_record(ByteWriter& writer, TunnelRecordKind kind, const DatagramPath& path,
                                             size_t datagram_size) {
  encode_value(writer, kind);
  encode_value(writer, path);
  writer.write(static_cast<uint16_t>(datagram_size));
  return writer.reserve(datagram_size);
}

}  // namespace stackbond
