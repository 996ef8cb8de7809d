#pragma once

#include <span>

#include "base/bytes.h"
#include "base/ids.h"

namespace stackbond {

struct CorePacket {
  BundleId bundle_id{};
  Epoch epoch{};
  SequenceNumber sequence = 0;
  // An IPv4 or IPv6 packet.
  ByteView packet;
  // Set by the core port.
  bool is_written = false;
  // The deadline filter may have dropped the packet.
  bool is_unconfirmed = false;
};

// Where the gateway writes upstream packets.
class CorePort {
 public:
  virtual ~CorePort() = default;
  // Hands the packets to the kernel before it returns, keeping the order within each bundle, and sets each is_written.
  virtual void write_packets(std::span<CorePacket> packets) = 0;
};

}  // namespace stackbond
