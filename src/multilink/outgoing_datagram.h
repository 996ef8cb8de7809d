#pragma once

#include <array>

#include "crypto/aead.h"
#include "multilink/packet_source.h"
#include "wire/channel_header.h"

namespace stackbond {

inline constexpr size_t datagram_overhead = channel_header_size + aead_tag_size;
using PlaintextBuffer = std::array<uint8_t, max_channel_datagram_size - datagram_overhead>;

// A datagram under construction.
class OutgoingDatagram {
 public:
  // `max_size` includes the header and the authentication tag.
  explicit OutgoingDatagram(size_t max_size) : writer(MutableByteView(buffer_).first(max_size - datagram_overhead)) {
    writer.write(encode_flags({}));
  }
  OutgoingDatagram(const OutgoingDatagram&) = delete;
  OutgoingDatagram& operator=(const OutgoingDatagram&) = delete;
  ~OutgoingDatagram() = default;

  [[nodiscard]] size_t size() const { return writer.size() + datagram_overhead; }
  [[nodiscard]] bool empty() const { return writer.size() == 1; }
  void pad_to(size_t min_size) {
    if (size() < min_size) write_padding(min_size - size(), writer);
  }
  void request_receipt(ReceiptMode mode) { flags.receipt_mode = std::max(flags.receipt_mode, mode); }

 private:
  PlaintextBuffer buffer_;

 public:
  ByteWriter writer;
  DatagramFlags flags;
  PieceList pieces;
  uint8_t state_items = 0;
  bool is_mtu_probe = false;
};

}  // namespace stackbond
