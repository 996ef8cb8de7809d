#pragma once

#include "base/time.h"
#include "net/udp_sender.h"

namespace stackbond {

// Logs how many datagrams a socket has lost in each direction, at most once per interval.
class UdpDropLog {
 public:
  // Returns true once per interval. The caller then calls log_new_drops() with its totals.
  bool start_interval(TimePoint now);
  void log_new_drops(const SocketAddress& address, uint32_t receive_drop_count, const UdpSendCounters& send_counters);

 private:
  TimePoint next_log_time_ = distant_past;
  uint32_t logged_receive_drop_count_ = 0;
  uint64_t logged_send_failure_count_ = 0;
};

}  // namespace stackbond
