#pragma once

#include <algorithm>
#include <cstdint>

#include "net/udp_endpoint.h"

namespace stackbond {

// Bounds how long datagrams wait in a socket whose reader is overloaded. A large buffer absorbs bursts, but a standing
// queue in it delays every datagram by seconds, so that all senders time out and their retries sustain the overload.
class BacklogLimiter {
 public:
  static constexpr Duration max_backlog_duration = 250ms;

  // Call it after each read, with the result of UdpEndpoint::receive_datagrams(). Empties a socket that has not been
  // empty for max_backlog_duration, and returns the number of discarded datagrams.
  uint64_t limit_backlog(const UdpEndpoint& endpoint, UdpReceiver& receiver, bool has_backlog, TimePoint now) {
    backlog_start_time_ = has_backlog ? std::min(backlog_start_time_, now) : no_deadline;
    if (!has_backlog || now - backlog_start_time_ < max_backlog_duration) return 0;
    backlog_start_time_ = no_deadline;
    uint64_t count = 0;
    endpoint.receive_datagrams(receiver, max_discard_count, [&](const ReceivedDatagram&, TimePoint) { ++count; });
    return count;
  }

 private:
  // More than a socket buffer holds. It ends the call if a flood arrives as fast as it is discarded.
  static constexpr size_t max_discard_count = 32768;

  TimePoint backlog_start_time_ = no_deadline;
};

}  // namespace stackbond
