#pragma once

// The TCP stream between a site host and a core. It carries the packets that the core sends and receives, so that one
// process sees both ends of a site's traffic on one clock. A packet that write_udp_packet() reproduces byte for byte
// travels as its fields.

#include <array>
#include <functional>

#include "base/io.h"
#include "lab/workload/packets.h"
#include "wire/geneve.h"

namespace stackbond::lab {

inline constexpr uint16_t core_link_port = 4720;

// The first message of a site host.
struct CoreLinkGreeting {
  uint64_t fingerprint = 0;
  uint16_t site_host_index = 0;
};

void write_greeting(const CoreLinkGreeting& greeting, StreamTransport& transport, StreamId stream_id);
// An upstream datagram has a position, and a downstream one has none.
void write_core_datagram(const GeneveDatagram& datagram, StreamTransport& transport, StreamId stream_id);

class CoreLinkReader {
 public:
  struct Handlers {
    // If this is set, the stream starts with a greeting. Returns false to reject it.
    std::function<bool(const CoreLinkGreeting&)> handle_greeting;
    std::function<void(const GeneveDatagram&)> handle_datagram;
  };

  explicit CoreLinkReader(Handlers handlers) : handlers_(std::move(handlers)) {}

  // Returns false if the stream is invalid.
  bool handle_data(ByteView data);

 private:
  // Returns false for an invalid message. A truncated one invalidates `reader` instead.
  bool read_message(ByteReader& reader);

  Handlers handlers_;
  bool has_greeting_ = false;
  Bytes input_;
  std::array<uint8_t, max_packet_size> packet_{};
};

}  // namespace stackbond::lab
