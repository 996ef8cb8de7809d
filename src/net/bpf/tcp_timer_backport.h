#pragma once

#include <memory>

struct tcp_timers_bpf;

namespace stackbond {

// While it exists, the processes of this control group have the socket options of tcp_timer_options.h on a kernel
// older than 6.15 too. That needs CAP_BPF and CAP_NET_ADMIN; otherwise it logs a warning.
class TcpTimerBackport {
 public:
  TcpTimerBackport();

 private:
  std::unique_ptr<tcp_timers_bpf, void (*)(tcp_timers_bpf*)> object_;
};

}  // namespace stackbond
