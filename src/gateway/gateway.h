#pragma once

#include <memory>
#include <string>

#include "base/io.h"
#include "base/random.h"
#include "base/time.h"
#include "crypto/group_keyring.h"
#include "gateway/core_port.h"
#include "ledger/store.h"

namespace stackbond {

struct GatewayOptions {
  GatewayId gateway_id{};
  std::string name;
  GroupKeyring group_key;
  // Where the gateway accepts TCP connections: trunks and management queries.
  SocketAddress trunk_address;
};

// The protocol logic of a gateway: it terminates trunks, fences what enters the core and steers downstream packets.
class Gateway {
 public:
  Gateway(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port, RandomSource& random);
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway();

  // `packet` is an IP packet from the core.
  void handle_core_packet(ByteView packet);
  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now);
  void handle_stream_closed(StreamId stream_id);
  // Also call this after the store has run callbacks.
  TimePoint poll(TimePoint now);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace stackbond
