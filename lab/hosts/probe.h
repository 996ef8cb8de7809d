#pragma once

// The UDP probes by which the processes of a run exercise their paths and follow the observer's clock.

#include <functional>

#include "lab/hosts/host_run.h"
#include "net/event_loop.h"
#include "net/udp_receiver.h"
#include "net/udp_sender.h"
#include "wire/codec.h"

namespace stackbond::lab {

// preparing     Time 0 is not chosen yet.
// counters_read The observer has read the gateways, so the sites may stop.
// finished      The observer has read the servers and the ledger too.
STACKBOND_NAMED_ENUM(RunPhase, preparing, running, counters_read, finished);

// A reply repeats `send_time_us` of its request. Times are readings of a monotonic clock.
struct Probe {
  uint64_t fingerprint = 0;
  bool is_reply = false;
  HostRole role{};
  uint16_t index = 0;
  int64_t send_time_us = 0;

  // In a request.
  bool is_ready = false;
  uint32_t connected_site_count = 0;
  uint32_t recent_lag_us = 0;

  // In a reply of the observer.
  RunPhase phase{};
  uint64_t run_id = 0;
  int64_t observer_time_us = 0;
  int64_t start_time_us = 0;

  STACKBOND_FIELDS(fingerprint, is_reply, role, index, send_time_us, is_ready, connected_site_count, recent_lag_us,
                   phase, run_id, observer_time_us, start_time_us);
};

// The probe socket of one process.
class ProbeSocket {
 public:
  // Handles a probe of a listed host of this run. For a request, it may fill in the reply, which starts as a copy.
  using Handler = std::function<void(Probe&)>;

  // Throws std::system_error.
  ProbeSocket(const HostRun& run, Handler handle_probe);

  // `destination` has any role but `sites`.
  void send_request(HostId destination, Probe probe);
  // Handles and answers probes until `deadline` or until some have arrived.
  void receive_probes(TimePoint deadline) { loop_.run_once(deadline); }

 private:
  void handle_datagram(const ReceivedDatagram& datagram);
  void send_probe(const SocketAddress& destination, Probe probe);

  const HostRun& run_;
  Handler handle_probe_;
  EventLoop loop_;
  UdpSocket socket_;
  UdpSender sender_{socket_};
  UdpReceiver receiver_;
  bool has_logged_mismatch_ = false;
};

}  // namespace stackbond::lab
