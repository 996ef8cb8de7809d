#pragma once

// The records of a tunnel datagram between two workers. A PeerEnvelope protects each datagram.

#include "base/time.h"
#include "wire/codec.h"

namespace stackbond {

// The ingress server is the one at which a channel enters the group.
//   forward             Ingress to owner: a datagram of a channel that has a slot at the ingress server.
//   forward_unadmitted  Ingress to owner: a datagram of a channel that has no slot.
//   admit               Owner to ingress: that datagram again, because it is authentic.
//   forward_refused     Ingress to owner: that datagram once more, because no slot is free.
//   relay               Owner to ingress: a datagram to send to the site.
//   release             Owner to ingress: a channel header that names a channel whose slot is no longer needed.
//   call                Owner to ingress: a channel header that names the bundle of a trunk::CallNotice.
STACKBOND_NAMED_ENUM(TunnelRecordKind, forward, forward_unadmitted, admit, forward_refused, relay, release, call);

// As the first byte of a record, it means that the rest of the datagram is padding.
inline constexpr uint8_t tunnel_padding_byte = 0xff;

struct TunnelRecord {
  void add_queue_delay(Duration delay) {
    queue_delay_ms = static_cast<uint16_t>(std::min<int64_t>(queue_delay_ms + delay / 1ms, UINT16_MAX));
  }

  TunnelRecordKind kind{};
  // As seen by the ingress server.
  DatagramPath path;
  ByteView datagram;
  // How long a site's datagram has waited in the sockets of servers. The site must not take that for its channel's
  // queue.
  uint16_t queue_delay_ms = 0;
  STACKBOND_FIELDS(kind, queue_delay_ms, path, datagram);
};

// These may precede the records of a tunnel datagram. The first byte is no TunnelRecordKind.
struct TunnelSizeReport {
  static constexpr uint8_t type_byte = 0xfe;

  uint8_t type = type_byte;
  bool is_answer = false;
  // The largest payload that the querying worker has sent since its previous query, and the largest that has arrived.
  uint16_t sent_size = 0;
  uint16_t received_size = 0;
  STACKBOND_FIELDS(type, is_answer, sent_size, received_size);
};

// The whole payload of a datagram between the first workers of two servers. See TunnelLossMonitor.
struct TunnelProbe {
  static constexpr uint8_t type_byte = 0xfd;

  uint8_t type = type_byte;
  bool is_answer = false;
  uint64_t number = 0;
  // The sender has seen loss, and needs has_lossless_tunnels.
  bool requests_measurement = false;
  // In an answer: the sender has just measured no loss to most of its other peers.
  bool has_lossless_tunnels = false;
  STACKBOND_FIELDS(type, is_answer, number, requests_measurement, has_lossless_tunnels);
};

// Encodes `record` up to its datagram, and returns the `datagram_size` bytes that the caller must fill.
inline MutableByteView reserve_tunnel_record(ByteWriter& writer, const TunnelRecord& record, size_t datagram_size) {
  encode_value(writer, record.kind);
  encode_value(writer, record.queue_delay_ms);
  encode_value(writer, record.path);
  writer.write(static_cast<uint16_t>(datagram_size));
  return writer.reserve(datagram_size);
}

}  // namespace stackbond
