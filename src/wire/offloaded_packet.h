#pragma once

// Inside the kernel, one buffer may stand for many TCP or UDP packets (GRO and GSO). These must become ordinary packets
// before they leave the host.

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"

namespace stackbond {

class OffloadedPacket {
 public:
  // `segment_size` is the payload of each packet but the last, or 0 for a single one. An `ecn` above 0 replaces the
  // ECN field. `buffer` may end in the padding of a short frame, and must outlive this object. The checksum of a single
  // packet stays as it is.
  OffloadedPacket(ByteView buffer, size_t segment_size, uint8_t ecn);

  // Returns the buffer without padding if it needs no change, and otherwise an empty view.
  [[nodiscard]] ByteView get_unchanged_packet() const { return needs_checksum_ || ecn_ > 0 ? ByteView() : packet_; }
  // Returns 0 for a buffer of several packets that are neither TCP nor UDP, directly or inside IP-in-IP or GRE.
  [[nodiscard]] size_t get_packet_count() const { return packet_count_; }
  [[nodiscard]] size_t get_packet_size(size_t index) const {
    return header_size_ + std::min(segment_size_, packet_.size() - header_size_ - index * segment_size_);
  }
  // `output` has get_packet_size(index) bytes.
  void write_packet(size_t index, MutableByteView output) const;

 private:
  struct Header {
    // An IP protocol number.
    uint8_t protocol = 0;
    uint16_t offset = 0;
  };

  // Returns true if the headers end with TCP or UDP.
  bool parse_headers();
  // Returns the sum of the pseudo-header, for the last header of a packet of `size` bytes.
  [[nodiscard]] uint16_t sum_pseudo_header(size_t size) const;
  [[nodiscard]] size_t get_checksum_offset() const;
  void update_header(Header header, size_t index, MutableByteView output) const;

  ByteView packet_;
  uint8_t ecn_;
  boost::container::static_vector<Header, 8> headers_;
  // What every packet repeats.
  size_t header_size_ = 0;
  size_t segment_size_ = 0;
  size_t packet_count_ = 1;
  bool needs_checksum_ = false;
};

}  // namespace stackbond
