#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "net/file_descriptor.h"

namespace stackbond {

inline constexpr uint16_t tcp_checksum_offset = 16;

// Describes a packet that stands for several TCP segments. Its TCP checksum field has the sum of the pseudo-header.
struct TcpSegmentation {
  bool is_ipv6 = false;
  uint16_t tcp_offset = 0;
  // The IP and TCP headers.
  uint16_t header_size = 0;
  // The payload of each segment but the last.
  uint16_t segment_size = 0;
};

// A non-blocking TUN device that carries plain IP packets.
class TunDevice {
 public:
  // Creates the device in the calling thread's network namespace, or attaches to a persistent one. Does not bring it
  // up. It uses `inherited` if that is attached to the device. Throws std::system_error.
  explicit TunDevice(const std::string& name, bool allows_segmentation = false, FileDescriptor inherited = {});

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] unsigned get_interface_index() const { return interface_index_; }

  // Sets the MTU to max_packet_size and brings the device up without a link-local address. The kernel queues up to
  // `queue_length` packets for read_packet(). Throws std::system_error.
  void bring_up(uint32_t queue_length) const;

  // Returns the next packet, valid until the next call, or nothing if none is queued. Throws std::system_error if the
  // device was deleted.
  std::optional<ByteView> read_packet();
  // Calls `handle_packet(ByteView)` until none is queued, at most `max_count` times. Returns true if it stopped at
  // `max_count`.
  template <typename Handler>
  bool read_packets(size_t max_count, const Handler& handle_packet) {
    for (size_t count = 0; count < max_count; ++count) {
      const std::optional<ByteView> packet = read_packet();
      if (!packet) return false;
      handle_packet(*packet);
    }
    return true;
  }
  // Returns true if the kernel took the packet. `segmentation` requires `allows_segmentation`.
  bool write_packet(ByteView packet, const std::optional<TcpSegmentation>& segmentation = std::nullopt);

 private:
  FileDescriptor descriptor_;
  unsigned interface_index_ = 0;
  // The size of the offload header that precedes each packet.
  size_t header_size_;
  Bytes input_;
};

}  // namespace stackbond
